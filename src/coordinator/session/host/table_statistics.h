#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "rpc/node_environment.h"
#include "sql/catalog/catalog.h"
#include "sql/planner/row_counts.h"
#include "txn/transaction.h"

namespace snapshard {

using StorageSizes = std::map<StorageId, StorageSize>;

// The last measured sizes of tables, which the loops of a coordinator share. They are in no
// catalog and no log, so a change conflicts with nothing. Thread-safe.
class TableStatistics {
 public:
  // Immutable.
  struct State {
    uint64_t version = 0;
    StorageSizes sizes;
    // A plan is replaced when one of its counts changes, so these follow only large changes.
    sql::RowCounts planner_counts;
  };

  enum class Source : uint8_t {
    kPoll,     // It has measured all tables.
    kAnalyze,  // The planner gets its counts, however little they have changed.
  };

  void PublishRowCounts(const StorageSizes& sizes, GroupId group_count, Source source);
  // Replaces `state` by the current one. Takes no lock if it is current.
  void UpdateState(std::shared_ptr<const State>& state) const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const State> state_ = std::make_shared<const State>();
  std::atomic<uint64_t> version_ = 0;
};

// Returns the sum over all groups, in which a replicated entry counts once but its bytes count on
// each. `storage_id` is that of `table` or of one of its indexes. Fails if a group is unreachable.
Task<Result<StorageSize>> MeasureStorage(NodeEnvironment& environment, TransactionService& service,
                                         const sql::TableDefinition& table, StorageId storage_id);

}  // namespace snapshard
