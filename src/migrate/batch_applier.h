#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

#include "migrate/change_batch.h"
#include "migrate/migration.h"

namespace snapshard::migrate {

// Writes batches concurrently, each in one transaction and on its own thread, and commits them in
// the order of Submit(). See README.md. One thread calls all methods. After an error, the caller
// must acquire the ownership again to learn the target's position.
class BatchApplier {
 public:
  struct Progress {
    Lsn position = 0;  // Committed on the target.
    uint64_t transaction_count = 0;
  };

  explicit BatchApplier(const Migration& migration);
  // Waits for the running statements. Batches that have not committed are rolled back.
  ~BatchApplier();

  Status Connect();
  size_t CountUncommittedBatches();
  // Returns the first error of any batch.
  Result<Progress> GetProgress();
  // Waits for an idle connection. The successor of a batch without an end position joins its
  // transaction.
  Status Submit(ChangeBatch batch);
  // Waits until every submitted batch with an end position has committed.
  Status Drain() { return WaitForBatches(0); }

 private:
  using BatchPointer = std::shared_ptr<const ChangeBatch>;
  struct Job {
    BatchPointer batch;
    std::future<void> completion;
  };

  // Waits until at most `max_count` batches are uncommitted.
  Status WaitForBatches(size_t max_count);
  // Requires: no other batch is uncommitted.
  Status ApplyAlone(const ChangeBatch& batch);
  Status ApplyConcurrently(Connection& connection, uint64_t number, const ChangeBatch& batch,
                           const std::vector<BatchPointer>& predecessors);
  // Leaves an open transaction. Returns false if it has yielded to an earlier batch.
  Result<bool> WriteInTwoSteps(Connection& connection, uint64_t number, const ChangeBatch& batch,
                               const std::vector<BatchPointer>& predecessors);
  Status Commit(Connection& connection, const ChangeBatch& batch);
  // Waits until batch `number` is the oldest uncommitted one, or until `is_done()`, which runs
  // under the mutex. Returns whether it is the oldest.
  Result<bool> WaitUntilOldest(uint64_t number, const std::function<bool()>& is_done);
  void Fail(const Status& status);

  const Migration& migration_;
  std::vector<Connection> connections_;  // Batch N uses the one at N modulo their count.
  std::deque<Job> jobs_;                 // Of the latest batches.
  uint64_t submitted_count_ = 0;
  bool has_open_transaction_ = false;  // On the first connection, for ApplyAlone().

  std::mutex mutex_;
  std::condition_variable condition_;
  // Guarded by `mutex_`:
  uint64_t committed_count_ = 0;
  Progress progress_;
  // The oldest batch is repeated in one step, and the others release their locks for it.
  bool is_oldest_repeated_ = false;
  Status first_error_;
};

}  // namespace snapshard::migrate
