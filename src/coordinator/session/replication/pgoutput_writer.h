#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "pgwire/frontend_messages.h"
#include "sql/catalog/catalog.h"
#include "sql/types/value_io.h"
#include "txn/change_log_protocol.h"

namespace snapshard {

// Writes the messages of PostgreSQL's output plugin pgoutput, each in an XLogData message. The
// first change of a transaction is preceded by its Begin, and that of a table by its Relation.
class PgoutputWriter {
 public:
  PgoutputWriter(pgwire::Format format, const sql::SessionSettings& settings)
      : format_(format), settings_(settings) {}

  // Each of `changed_ids` is described again before its next change.
  void SetCatalog(std::shared_ptr<const sql::Catalog> catalog,
                  std::span<const ObjectId> changed_ids);
  // Until FinishTransaction(), `table` is described with the schemas and types of `catalog`, unless
  // the current catalog has the same definition.
  void AddFormerTable(const sql::TableDefinition& table,
                      std::shared_ptr<const sql::Catalog> catalog);
  // A timestamptz value.
  void SetSendTime(int64_t timestamp) { send_timestamp_ = timestamp; }

  void StartTransaction(const change_log_protocol::CommitEntry& commit);
  void FinishTransaction();

  // Rows have all columns of `table`. An old row has NULL outside the replica identity.
  void WriteInsert(const sql::TableDefinition& table, sql::RowView row);
  void WriteUpdate(const sql::TableDefinition& table, const sql::Row* old_row, sql::RowView row);
  void WriteDelete(const sql::TableDefinition& table, sql::RowView old_row);
  void WriteTruncate(std::span<const sql::TableDefinition* const> tables);

  std::string TakeOutput() { return std::exchange(output_, {}); }
  // The tables of the Relation messages since the last call.
  std::vector<ObjectId> TakeDescribedIds() { return std::exchange(described_ids_, {}); }

 private:
  class DataMessage;

  // Returns the position of the change.
  Lsn StartChange(const sql::TableDefinition& table);
  void WriteRelation(const sql::TableDefinition& table);
  void WriteType(const sql::Catalog& catalog, const sql::ColumnDefinition& column);
  void AppendOldTuple(const sql::TableDefinition& table, sql::RowView row);
  void AppendTuple(char kind, const sql::TableDefinition& table, sql::RowView row);

  const pgwire::Format format_;
  const sql::SessionSettings settings_;
  std::shared_ptr<const sql::Catalog> catalog_;
  // By ID: the definition of the last Relation message. The pointers are only compared.
  std::map<ObjectId, const sql::TableDefinition*> described_tables_;
  std::map<const sql::TableDefinition*, std::shared_ptr<const sql::Catalog>> former_catalogs_;
  int64_t send_timestamp_ = 0;
  const change_log_protocol::CommitEntry* commit_ = nullptr;
  uint64_t change_count_ = 0;  // Of the transaction.
  std::string output_;
  std::vector<ObjectId> described_ids_;
};

}  // namespace snapshard
