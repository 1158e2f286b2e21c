#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "changelog/write_reader.h"
#include "common/hash_map.h"
#include "coordinator/session/replication/pgoutput_writer.h"
#include "coordinator/session/replication/round_buffer.h"
#include "coordinator/session/replication/stream_routes.h"
#include "sql/executor/stored_table.h"
#include "storage/write_set.h"

namespace snapshard {

// Turns the logged writes of consecutive commits into pgoutput messages. No I/O.
//
// A transaction's net changes leave in an order that keeps every unique key: truncations,
// deletions, transient rows, updates, insertions. A transient row is one that the transaction has
// added and removed again, and is sent as an insertion and a deletion. So its writes are read in
// several passes, and need not fit into memory. Each of its CommitRounds has its own passes,
// which read a RoundBuffer if the round fits into one.
class ChangeDecoder {
 public:
  ChangeDecoder(PublicationFilter filter, PgoutputWriter writer)
      : filter_(std::move(filter)), writer_(std::move(writer)) {}

  // `image` is the catalog before the first commit.
  Status LoadCatalog(CatalogImage image);
  PgoutputWriter& GetWriter() { return writer_; }

  // Starts the first pass. `commit` must stay valid until the end of the last one.
  Status StartCommit(const change_log_protocol::CommitEntry& commit);
  // Each pass gets all parts of the commit, in the same order.
  Status DecodePart(GroupId group, const change_log_protocol::WritePart& part);
  // Starts the next pass, or finishes the commit.
  Status FinishPass();
  bool IsInCommit() const { return pass_ != Pass::kFinished; }

  // Calls the above for each commit.
  Status DecodeBatch(const changelog::CommitBatch& batch);

 private:
  // An update is split into a deletion and an insertion if another one, or a transient row, takes
  // its old unique key.
  enum class Pass : uint8_t {
    kDeletions,
    kTransientKeys,
    kSplitUpdates,
    kTransientRows,
    kUpdates,
    kInsertions,
    kLaterRounds,  // Fills `round_buffer_`.
    kFinished
  };

  struct Table {
    StreamRoute route;
    sql::StoredTable stored;
    std::vector<bool> is_identity_column;
    // Of a route that has ended, as in EndedRoute.
    size_t catalog_index = SIZE_MAX;
    bool is_in_first_round = false;
  };
  // A spilled row that a later write of its transaction replaces.
  struct ReplacedSpill {
    bool is_transient : 1 = false;
    bool is_removed_by_update : 1 = false;
    bool is_added_by_update : 1 = false;  // Known once a later pass has read the spill.
  };
  using KeyHash = std::array<unsigned char, 16>;
  struct SpillRollback {
    GroupId group = 0;
    CommandId first_command_id = 0;
    CommandId last_command_id = 0;
  };

  static KeyHash HashRowKey(std::string_view key);

  static Table MakeTable(const sql::StoredTable& stored, StreamRoute route);

  // Returns null if the stream omits the write.
  const Table* FindTable(StorageId storage_id, const RowChange& change) const;
  void AddTable(const sql::TableDefinition& definition);
  Status ApplyCatalogChange(const CatalogChange& change, SnapshotVersion version);
  void StartRound(size_t round);
  // Starts the next pass of the round, if any.
  void AdvancePass();
  // Runs all passes of the rounds in `round_buffer_`, and empties it.
  Status DecodeBufferedRounds();
  void RequirePass(Pass pass) { required_passes_ |= 1 << static_cast<int>(pass); }

  // Fails if the commit's DDL has made `write` undecodable, which release 3f5e11b6 could commit.
  Status CheckIsDecodable(StorageId storage_id, const RowWrite& write) const;
  // The first pass. It also finds out what the others have to do.
  Status AnalyzeWrite(const Table& table, const RowWrite& write);
  Status DecodeWrite(const Table& table, const RowWrite& write);
  Status DecodeSpilledWrite(const Table& table, const RowWrite& write);
  Status DecodeTransientRow(const Table& table, std::string_view value, const RowChange& change);
  Status DecodeInsertion(const Table& table, std::string_view value, bool is_added_by_update);
  Status DecodeDeletion(const Table& table, std::string_view value, bool is_removed_by_update);
  Status DecodeUpdate(const Table& table, const RowWrite& write);
  // Sets `old_row_` and `row_`. Calls `visit` with the hashes of each unique key that they differ
  // in.
  Status VisitChangedKeys(const Table& table, const RowWrite& write,
                          absl::FunctionRef<void(uint64_t old_hash, uint64_t new_hash)> visit);
  // Reduces `old_row_` to the replica identity.
  void ClearNonIdentityColumns(const Table& table);
  bool HasChangedIdentity(const Table& table) const;

  const PublicationFilter filter_;
  PgoutputWriter writer_;
  CatalogImage image_;
  std::shared_ptr<const sql::Catalog> catalog_;
  HashMap<StorageId, Table> tables_;
  // The routes that the commit has ended, in that order, and then that of a table whose unique
  // index it has dropped. They precede those of `tables_`.
  HashMap<StorageId, std::vector<Table>> former_tables_;

  CommitRounds rounds_;
  size_t round_ = 0;
  size_t next_round_ = 0;  // The lowest later one with a write so far, or SIZE_MAX.
  RoundBuffer round_buffer_;
  Pass pass_ = Pass::kFinished;
  uint8_t required_passes_ = 0;
  std::vector<SpillRollback> spill_rollbacks_;
  HashMap<KeyHash, ReplacedSpill> replaced_spills_;
  HashSet<uint64_t> taken_key_hashes_;
  HashSet<uint64_t> transient_key_hashes_;
  HashSet<ObjectId> key_update_table_ids_;  // Those with an update that has logged its old keys.
  // The published tables that the commit has rewritten, by their old storage, and those whose
  // replica identity it has removed.
  HashMap<StorageId, const sql::TableDefinition*> undecodable_tables_;
  sql::Row row_;
  sql::Row old_row_;
};

}  // namespace snapshard
