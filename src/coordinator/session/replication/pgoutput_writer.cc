#include "coordinator/session/replication/pgoutput_writer.h"

#include <utility>

#include "common/metrics.h"
#include "coordinator/session/query/value_formats.h"
#include "pgwire/backend_messages.h"
#include "pgwire/message_writer.h"
#include "sql/catalog/publications.h"
#include "sql/types/datetime.h"

namespace snapshard {
namespace {

Counter transaction_counter(
    "coordinator_feed_transactions_total",
    "Transactions that were encoded for the consumers of replication slots.");
Counter change_counter("coordinator_feed_changes_total", "The changes in those transactions.");

bool IsSent(const sql::ColumnDefinition& column) {
  return !column.is_dropped && !column.is_generated;
}

ObjectId GetTypeId(const sql::ColumnDefinition& column) {
  return column.domain_id != 0 ? column.domain_id : column.type.GetOid();
}

}  // namespace

class PgoutputWriter::DataMessage : public pgwire::MessageWriter {
 public:
  DataMessage(PgoutputWriter& writer, char type, Lsn lsn)
      : MessageWriter(writer.output_, pgwire::backend::kCopyData) {
    std::array<char, 26> header = {'w'};
    pgwire::StoreInteger(&header[1], lsn);
    pgwire::StoreInteger(&header[9], lsn);
    pgwire::StoreInteger(&header[17], writer.send_timestamp_);
    header.back() = type;
    WriteBytes({header.data(), header.size()});
  }
};

void PgoutputWriter::SetCatalog(std::shared_ptr<const sql::Catalog> catalog,
                                std::span<const ObjectId> changed_ids) {
  catalog_ = std::move(catalog);
  for (const ObjectId id : changed_ids) {
    described_tables_.erase(id);
    if (catalog_->Find<sql::SchemaDefinition>(id) != nullptr) described_tables_.clear();
  }
}

void PgoutputWriter::AddFormerTable(const sql::TableDefinition& table,
                                    std::shared_ptr<const sql::Catalog> catalog) {
  if (catalog_->Find<sql::TableDefinition>(table.id) != &table)
    former_catalogs_[&table] = std::move(catalog);
}

void PgoutputWriter::StartTransaction(const change_log_protocol::CommitEntry& commit) {
  commit_ = &commit;
  change_count_ = 0;
}

// A consumer that resumes within a transaction, as Debezium does, tells its changes apart by their
// positions.
Lsn PgoutputWriter::StartChange(const sql::TableDefinition& table) {
  const Lsn commit_lsn = commit_->end_lsn - 1;
  const Lsn lsn = std::min(commit_->start_lsn + ++change_count_, commit_lsn - 1);
  if (change_count_ == 1) {
    DataMessage(*this, 'B', lsn)
        .WriteInteger<uint64_t>(commit_lsn)
        .WriteInteger<int64_t>(commit_->time_us - sql::kUnixToTimestampMicroseconds)
        .WriteInteger<uint32_t>(commit_->transaction_id);
  }
  WriteRelation(table);
  return lsn;
}

void PgoutputWriter::FinishTransaction() {
  for (const auto& [table, catalog] : former_catalogs_) described_tables_.erase(table->id);
  former_catalogs_.clear();
  if (change_count_ == 0) return;
  DataMessage(*this, 'C', commit_->end_lsn)
      .WriteInteger<uint8_t>(0)
      .WriteInteger<uint64_t>(commit_->end_lsn - 1)
      .WriteInteger<uint64_t>(commit_->end_lsn)
      .WriteInteger<int64_t>(commit_->time_us - sql::kUnixToTimestampMicroseconds);
  transaction_counter.Increment();
  change_counter.Increment(change_count_);
}

// The name is that of the base type.
void PgoutputWriter::WriteType(const sql::Catalog& catalog, const sql::ColumnDefinition& column) {
  sql::Type element_type = column.type;
  element_type.is_array = false;
  const auto* user_type = catalog.Find<sql::UserTypeDefinition>(element_type.GetOid());
  DataMessage(*this, 'Y', 0)
      .WriteInteger<uint32_t>(GetTypeId(column))
      .WriteString(user_type == nullptr
                       ? ""
                       : catalog.Find<sql::SchemaDefinition>(user_type->schema_id)->name)
      .WriteString(fmt::format(
          "{}{}", column.type.is_array ? "_" : "",
          user_type == nullptr ? std::string(column.type.GetDefinition().name) : user_type->name));
}

void PgoutputWriter::WriteRelation(const sql::TableDefinition& table) {
  if (std::exchange(described_tables_[table.id], &table) == &table) return;
  described_ids_.push_back(table.id);
  const auto former = former_catalogs_.find(&table);
  const sql::Catalog& catalog = former == former_catalogs_.end() ? *catalog_ : *former->second;
  for (const sql::ColumnDefinition& column : table.columns) {
    if (IsSent(column) && GetTypeId(column) >= sql::kFirstUserObjectId) WriteType(catalog, column);
  }
  DataMessage message(*this, 'R', 0);
  message.WriteInteger<uint32_t>(table.id)
      .WriteString(catalog.Find<sql::SchemaDefinition>(table.schema_id)->name)
      .WriteString(table.name)
      .WriteInteger<uint8_t>(static_cast<uint8_t>(table.replica_identity))
      .WriteInteger<uint16_t>(std::ranges::count_if(table.columns, IsSent));
  const std::vector<sql::ColumnPosition> key_columns = sql::ListIdentityKeyColumns(table);
  for (sql::ColumnPosition position = 0; position < table.columns.size(); ++position) {
    const sql::ColumnDefinition& column = table.columns[position];
    if (!IsSent(column)) continue;
    const bool is_key = table.replica_identity == sql::ReplicaIdentity::kFull ||
                        std::ranges::binary_search(key_columns, position);
    message.WriteInteger<uint8_t>(is_key ? 1 : 0)
        .WriteString(column.name)
        .WriteInteger<uint32_t>(GetTypeId(column))
        .WriteInteger<int32_t>(column.domain_id != 0 ? sql::Type::kNoModifier
                                                     : column.type.modifier);
  }
}

void PgoutputWriter::AppendTuple(char kind, const sql::TableDefinition& table, sql::RowView row) {
  output_.push_back(kind);
  pgwire::AppendInteger<uint16_t>(output_, std::ranges::count_if(table.columns, IsSent));
  for (size_t position = 0; position < table.columns.size(); ++position) {
    const sql::ColumnDefinition& column = table.columns[position];
    if (!IsSent(column)) continue;
    if (row[position].IsNull()) {
      output_.push_back('n');
      continue;
    }
    output_.push_back(format_ == pgwire::Format::kBinary ? 'b' : 't');
    pgwire::AppendValueWith(output_, [&] {
      AppendFormattedValue(column.type, row[position], format_, settings_, output_);
    });
  }
}

void PgoutputWriter::AppendOldTuple(const sql::TableDefinition& table, sql::RowView row) {
  AppendTuple(table.replica_identity == sql::ReplicaIdentity::kFull ? 'O' : 'K', table, row);
}

void PgoutputWriter::WriteInsert(const sql::TableDefinition& table, sql::RowView row) {
  DataMessage message(*this, 'I', StartChange(table));
  message.WriteInteger<uint32_t>(table.id);
  AppendTuple('N', table, row);
}

void PgoutputWriter::WriteUpdate(const sql::TableDefinition& table, const sql::Row* old_row,
                                 sql::RowView row) {
  DataMessage message(*this, 'U', StartChange(table));
  message.WriteInteger<uint32_t>(table.id);
  if (old_row != nullptr) AppendOldTuple(table, *old_row);
  AppendTuple('N', table, row);
}

void PgoutputWriter::WriteDelete(const sql::TableDefinition& table, sql::RowView old_row) {
  DataMessage message(*this, 'D', StartChange(table));
  message.WriteInteger<uint32_t>(table.id);
  AppendOldTuple(table, old_row);
}

void PgoutputWriter::WriteTruncate(std::span<const sql::TableDefinition* const> tables) {
  const Lsn lsn = StartChange(*tables.front());
  for (const sql::TableDefinition* table : tables) WriteRelation(*table);
  DataMessage message(*this, 'T', lsn);
  message.WriteInteger<uint32_t>(tables.size()).WriteInteger<uint8_t>(0);
  for (const sql::TableDefinition* table : tables) message.WriteInteger<uint32_t>(table->id);
}

}  // namespace snapshard
