#pragma once

#include <map>

#include "datanode/group_state.h"
#include "datanode/log_writer.h"
#include "datanode/transaction_table.h"
#include "runtime/blocking_call.h"
#include "runtime/lifetime.h"
#include "txn/bucket_resolver.h"

namespace snapshard::datanode {

// The write-back of a copy or a purge may lag by this many bytes, so that the scan continues while
// the store writes a table file.
inline constexpr size_t kMaxEditBacklogSize = size_t{16} << 20;

// What the exports, imports and purges of a primary share.
class ResizeContext {
 public:
  ResizeContext(NodeEnvironment& environment, const GroupState& state, const ReplicatedLog& log,
                LogWriter& log_writer, TransactionTable& transactions, Worker& worker)
      : environment(environment),
        state(state),
        log(log),
        log_writer(log_writer),
        transactions(transactions),
        changed(environment.loop),
        worker_(worker) {}

  // Returns `job()`, which runs on a worker and can outlive the caller. Of this object's members,
  // it may use only the row store.
  template <typename Job>
  Task<std::invoke_result_t<Job>> RunOnWorker(Job job) {
    std::optional<std::invoke_result_t<Job>> result;
    Lifetime lifetime;
    RunBlockingCall(worker_, std::move(job), lifetime.Guard([&](std::invoke_result_t<Job> value) {
      result = std::move(value);
      changed.NotifyAll();
    }));
    while (!result) co_await changed.Wait();
    co_return *std::move(result);
  }

  // Returns once the store has the spills and the edits that were applied before this primary's
  // promotion, or before the call. It does not wait for the edits while the write-back has fewer
  // than `allowed_backlog_size` bytes left.
  Task<> WaitForStore(size_t allowed_backlog_size = 0);
  // Returns the index of the entry.
  LogIndex ProposeEdits(const StoreEditRecord& record);
  Task<> WaitUntilStored(LogIndex index);

  // A target then accepts no batch.
  bool LacksFreeSpace() const {
    return state.GetLayout().IsInPhase(ResizePhase::kCopying) && log.DoesAnyMemberLackSpace();
  }

  // These enforce ResizeOptions::max_rows_per_second. A change of that ends the current delay.
  bool IsWithinRateLimit() const;
  uint64_t GetMaxSliceRowCount() const;
  void RecordRows(uint64_t row_count);

  NodeEnvironment& environment;
  const GroupState& state;
  const ReplicatedLog& log;
  const Term term = log.GetEpoch().term;
  LogWriter& log_writer;
  TransactionTable& transactions;
  // Notified when the ResizeState or the store changes, on each reply, and periodically.
  Condition changed;
  // Null until a scan has met an untagged row, and the manager has sent its catalog.
  std::shared_ptr<const BucketResolver> resolver;
  bool needs_catalog = false;
  // By source, the log index of the last ImportRecord that an ImportLink has proposed.
  std::map<GroupId, LogIndex> proposed_import_indexes;
  // The switch waits until all three members have the imports up to this index: every scanned row,
  // and all but the latest commits.
  LogIndex required_replicated_index = state.GetAppliedIndex();

 private:
  uint64_t GetMaxRowsPerSecond() const;

  Worker& worker_;
  TimePoint next_slice_time_ = TimePoint::min();
  uint64_t applied_rows_per_second_ = 0;  // From which `next_slice_time_` was computed.
};

}  // namespace snapshard::datanode
