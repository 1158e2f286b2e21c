#pragma once

#include <deque>
#include <map>

#include "runtime/event_loop.h"
#include "sql/planner/row_counts.h"
#include "txn/transaction.h"

namespace snapshard {

// The row counts of the tables that the statements of one loop join. A table is measured only while
// such statements run. The counts are in no catalog or log, so a change conflicts with nothing.
class RowCountCache {
 public:
  RowCountCache(EventLoop& loop, TransactionService& service);

  GroupId GetGroupCount() const { return service_.GetCachedGroupCount(); }
  // A count changes only by a large factor, because each change replaces plans.
  const sql::RowCounts& GetCounts() const { return counts_; }
  // Returns whether `used_counts`, those of a plan, are the current ones. Measures the
  // tables whose counts are missing or expired in the background.
  bool CheckCounts(const sql::RowCounts& used_counts);
  // Waits briefly for those tables of `used_counts` that have never been measured.
  Task<> WaitForFirstCounts(const sql::RowCounts& used_counts);
  void ClearCounts();

 private:
  struct Schedule {
    TimePoint wait_deadline;  // For WaitForFirstCounts().
    TimePoint expiry_time;    // The maximum while the table is in `queue_`.
  };

  Task<> MeasureQueuedTables();
  Task<Status> AddGroupCount(GroupId group, StorageId storage_id, double& total);

  EventLoop& loop_;
  TransactionService& service_;

  sql::RowCounts counts_;
  std::map<StorageId, Schedule> schedules_;
  std::deque<StorageId> queue_;
  Condition changed_{loop_};
  Task<> measurement_task_;
};

}  // namespace snapshard
