#pragma once

#include <deque>
#include <map>
#include <span>

#include "runtime/event_loop.h"
#include "sql/planner/row_counts.h"
#include "sql/planner/table_sample.h"
#include "txn/transaction.h"

namespace snapshard {

// The samples of the tables whose statistics the statements of one loop use. A table is sampled
// only while such statements run. The samples are in no catalog, log or transaction.
class SampleCache {
 public:
  SampleCache(EventLoop& loop, TransactionService& service);

  // Returns the latest sample, or null. If that is missing or has expired, the table is sampled in
  // the background.
  const std::shared_ptr<const sql::TableSample>& GetSample(const sql::ScannedTable& table);
  // Waits briefly for those of `tables` that have never been sampled.
  Task<> WaitForFirstSamples(std::span<const sql::ScannedTable> tables);
  // Lets the sample of `table` expire early if the table's size has multiplied since.
  void CompareRowCounts(const sql::ScannedTable& table, const sql::RowCounts& row_counts);
  // Discards the samples of these tables, or all for an empty list, even if they are being taken.
  void ClearSamples(std::span<const StorageId> storage_ids);

 private:
  struct Entry {
    std::shared_ptr<const sql::TableSample> sample;
    TimePoint wait_deadline;  // For WaitForFirstSamples().
    TimePoint expiry_time;    // The maximum while the table is in `queue_`.
    TimePoint use_time;
    TimePoint sample_time;
    uint64_t request_number = 0;  // Of its latest element of `queue_`.
  };

  Task<> SampleQueuedTables();
  Task<Status> AddGroupSample(GroupId group, SampleRows command, SampleRows::Reply& blocks);
  // Removes the least recently used samples that exceed the memory limit.
  void EvictSamples();

  EventLoop& loop_;
  TransactionService& service_;

  std::map<StorageId, Entry> entries_;
  std::deque<std::pair<sql::ScannedTable, uint64_t>> queue_;  // With the number of each request.
  uint64_t request_count_ = 0;
  Condition changed_{loop_};
  Task<> sampling_task_;
};

}  // namespace snapshard
