#pragma once

#include <memory>
#include <string>
#include <vector>

#include "changelog/write_reader.h"
#include "common/hash_map.h"
#include "coordinator/session/replication/pgoutput_writer.h"
#include "sql/executor/stored_table.h"
#include "storage/write_set.h"

namespace snapshard {

// The publications of a stream. In an earlier catalog, one may have another name or another ID.
struct PublicationFilter {
  std::vector<std::string> names;
  std::vector<ObjectId> ids;
};

// Turns the logged writes of consecutive commits into pgoutput messages. No I/O.
//
// A transaction's net changes leave in an order that keeps every unique key: truncations,
// deletions, updates, insertions. So its writes are read in several passes, and need not fit into
// memory.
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
  void FinishPass();
  bool IsInCommit() const { return pass_ != Pass::kFinished; }

  // Calls the above for each commit.
  Status DecodeBatch(const changelog::CommitBatch& batch);

 private:
  // An update is split into a deletion and an insertion if another one takes its old unique key.
  enum class Pass : uint8_t { kDeletions, kSplitUpdates, kUpdates, kInsertions, kFinished };

  // What the stream sends of one table.
  struct Route {
    const sql::TableDefinition* target = nullptr;  // The table itself, its parent, or null.
    uint8_t actions = 0;
  };
  struct Table {
    Route route;
    sql::StoredTable stored;
    std::vector<bool> is_identity_column;
  };
  struct SpillRollback {
    GroupId group = 0;
    CommandId first_command_id = 0;
    CommandId last_command_id = 0;
  };

  Route FindRoute(const sql::TableDefinition& table) const;
  void AddTable(const sql::TableDefinition& definition);
  Status ApplyCatalogChange(const CatalogChange& change, SnapshotVersion version);
  void RequirePass(Pass pass) { required_passes_ |= 1 << static_cast<int>(pass); }

  // The first pass. It also finds out what the others have to do.
  Status AnalyzeWrite(const Table& table, const RowWrite& write);
  Status DecodeWrite(const Table& table, const RowWrite& write, bool is_spilled);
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

  Pass pass_ = Pass::kFinished;
  uint8_t required_passes_ = 0;
  std::vector<SpillRollback> spill_rollbacks_;
  HashSet<std::pair<uint64_t, uint64_t>> replaced_spill_hashes_;  // Of the rows' keys.
  HashSet<uint64_t> taken_key_hashes_;
  sql::Row row_;
  sql::Row old_row_;
};

}  // namespace snapshard
