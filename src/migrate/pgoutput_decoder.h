#pragma once

#include <map>
#include <optional>
#include <string>

#include "migrate/change_batch.h"
#include "migrate/migration.h"
#include "pgwire/message_reader.h"

namespace snapshard::migrate {

// Turns the messages of a replication connection, with version 1 of pgoutput, into net changes.
// There is no I/O.
class PgoutputDecoder {
 public:
  // `copy_positions` has, for each Table::id, the position whose transactions its copy includes.
  // `tables` must outlive the decoder and the batches.
  PgoutputDecoder(const std::vector<Table>& tables, std::map<uint32_t, Lsn> copy_positions,
                  Lsn start_position);

  // Fails with 55000 at the source's DDL. `batch` then has a part of that transaction.
  Status Decode(std::string message, ChangeBatch& batch);

  // Every transaction below it has been decoded.
  Lsn GetPosition() const { return position_; }
  // Whether a change of the open transaction has been decoded.
  bool IsWithinTransaction() const { return has_changes_; }

 private:
  Status DecodeRelation(pgwire::MessageReader& reader);
  Status DecodeRow(char type, pgwire::MessageReader& reader, ChangeBatch& batch);
  Status DecodeTruncation(pgwire::MessageReader& reader, ChangeBatch& batch);
  Result<const Table*> GetTable(uint32_t id) const;
  bool IsInCopy(const Table& table) const;

  HashMap<uint32_t, const Table*> tables_;
  std::map<uint32_t, Lsn> copy_positions_;
  Lsn position_;
  std::optional<Lsn> commit_position_;  // Of the open transaction.
  bool has_changes_ = false;
};

}  // namespace snapshard::migrate
