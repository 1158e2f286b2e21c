#pragma once

#include <array>
#include <set>
#include <string>
#include <type_traits>

#include "datanode/lock_requester.h"
#include "datanode/request.h"
#include "txn/row_size_limits.h"
#include "txn/shard_access.h"

namespace snapshard::datanode {

// The limits of one transaction on one group, without spilled rows. Exceeding one is error 54000.
inline constexpr size_t kMaxRowSize = size_t{32} << 20;  // Bytes of a key and its value.
inline constexpr size_t kMaxBufferedSize = size_t{1} << 30;

// A request's view of the rows: its transaction's writes, then the overlay, then the row store.
// They are consulted in this order because versions move through them in this order.
class RequestAccess final : public ShardAccess {
 public:
  explicit RequestAccess(Request& request) : request_(request), context_(request.GetContext()) {
    // The requests of an index build are no traffic to which it should yield.
    if (request.GetMessage().acquires_locks && !request.IsLargeScan())
      context_.task_throttle->CountLockingRequest();
  }

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override;
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override;
  Task<> PrefetchRows(std::span<const std::string_view> keys) override;
  Task<Result<std::vector<std::string>>> SampleKeys(KeyRange range, size_t range_count) override;
  Task<> AcquireScanThread() override;
  Task<> ReleaseScanThread() override;
  Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode, LockWaitPolicy policy) override;
  Task<Result<LockedRow>> ProbeRow(std::string_view key) override;
  Task<Result<bool>> ProbeLock(std::string_view key, LockMode mode) override;
  void UndoLock(std::string_view key, LockMode mode) override;
  Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                            RowChange change) override;
  Task<Result<std::optional<bool>>> TryInsert(std::string_view key, std::string_view value,
                                              BucketId bucket) override;
  Task<Result<std::vector<bool>>> InsertUnusedKeys(std::span<const BulkRow> rows) override;
  Task<Result<std::optional<bool>>> ProbeUniqueKey(std::string_view key,
                                                   LockWaitPolicy policy) override;
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override {
    return BufferWrite({.key = key, .value = value, .bucket = bucket, .change = change});
  }
  Status DeleteUnlockedEntry(std::string_view key, BucketId bucket) override {
    return BufferWrite(
        {.key = key, .key_writer_offset = RowWrite::kUnlockedEntryOffset, .bucket = bucket});
  }
  void RaiseRowSizeLimit() override { max_row_size_ = kMaxRestoredRowSize; }

  // The possibly finished, undecided writers of index entries that Write() has deleted. An index
  // build locks no row, and commits are stored in the order of their decisions, so the request must
  // await these.
  std::set<TransactionId> TakeUndecidedWriterIds() {
    return std::exchange(undecided_writer_ids_, {});
  }

  // Returns what Lock() would for a key that the transaction has buffered a write to.
  std::optional<LockedRow> FindOwnRow(std::string_view key);
  // Ignores the buffered writes, and is not tracked as a read.
  Task<Result<std::optional<std::string_view>>> ReadVisible(std::string_view key,
                                                            std::string& buffer);
  LockedRow DescribeOwnRow(std::optional<std::string_view> value,
                           CommandId writing_command_id) const;
  // Returns the newest version that is committed, spilled or in a chain that the transaction joins.
  // Unless `key` is locked, a later commit can have superseded it.
  Task<Result<RowVersion>> ReadNewest(std::string_view key, std::string& buffer);
  // Reports the committed holders of `key`, in a conflicting mode, that the snapshot misses.
  Task<Status> CheckLockMarkers(std::string_view key, LockMode mode);

  // The rest is for cursors, on the loop's thread.

  bool HasScanThread() const { return task_permit_.has_value(); }  // Any thread may call it.
  // Whether the snapshot may see versions that have been superseded in the row store. Any thread
  // may call it, after it has read the newest versions.
  bool IsBelowHorizon() const;
  // Stops the node if `status`, the result of a store call, is an error, and returns it.
  Status CheckStoreStatus(const Status& status);

  // Returns `read(mode)`, which is first tried without blocking and then repeated on a worker.
  template <typename Read, typename Value = std::invoke_result_t<Read, ReadMode>>
  Task<Value> ReadStore(Read read) {
    Value result = read(ReadMode::kNonBlocking);
    if (IsWouldBlock(result.GetStatus())) {
      co_await request_.ResumeOnWorker(context_.read_worker);
      result = read(ReadMode::kBlocking);
      co_await request_.ResumeOnLoop();
    }
    CO_RETURN_IF_ERROR(CheckStoreStatus(result.GetStatus()));
    co_return std::move(result);
  }

 private:
  // The previous result stays valid during the call, because the key may point into it.
  std::string& SwitchResultBuffer() { return result_buffers_[buffer_index_ ^= 1]; }

  Status LockIfClaimed(std::string_view key);
  // Returns the newest committed version of `key` if it is a row that another transaction has
  // locked, and that none has written since. It takes no lock.
  Task<Result<std::optional<RowVersion>>> ReadUnmodifiedLockedRow(std::string_view key,
                                                                  std::string& buffer);
  // Locks `key`, and returns the transaction's own version or else the newest committed one.
  // Insert() for a null `is_skipped`, and otherwise TryInsert(), which sets it instead of waiting.
  // Counts a read of a request without locks.
  void RecordRead(BucketId bucket);
  Task<Result<bool>> InsertRow(std::string_view key, std::string_view value, BucketId bucket,
                               RowChange change, bool* is_skipped);
  // Returns nothing if `policy` skips the row.
  Task<Result<std::optional<RowVersion>>> LockNewest(std::string_view key, LockMode mode,
                                                     LockWaitPolicy policy, std::string& buffer);
  // Whether the last lookup or `newest` has a writer of unknown status. A trial ignores those,
  // because its result is discarded.
  bool MustResolveWriters(const std::optional<RowVersion>& newest);
  bool IsLockedAgainstWriters(std::string_view key) const;
  // Whether a lock in `mode` depends on a change in `newest` that the snapshot does not see.
  bool IsNewerThanSnapshot(const RowVersion& newest, LockMode mode) const;
  // Fails with 40001, unless the request may work on the newer version of `key`.
  Status AcceptNewerVersion(std::string_view key);

  Status BufferWrite(RowWrite write);
  // Makes `write.change` the net change of the transaction, and counts its size.
  Status RecordChange(RowWrite& write);
  // Fails unless the transaction may hold one more lock or write, of `size` bytes.
  Status ReserveCapacity(size_t size);
  // Whether ProvisionalAccess has replaced each wait policy by kFail. After a failure the request
  // is repeated with its own.
  bool IsPolicyReplaced() const;
  // Whether the lock that LockNewest() has just acquired must yield to the NewRowReservations.
  bool RespectsNewRowReservations(LockMode mode, LockWaitPolicy policy) const;
  // As in TransactionTable, for the transaction's lock request.
  Task<bool> WaitForPendingRelease();
  // Whether the running command is large enough, and runs in a mode, to spill its new rows.
  bool IsCommandSpilling() const;
  bool CanSpill(std::string_view key, const RowVersion& newest) const;

  Request& request_;
  PrimaryContext& context_;
  LockRequester requester_{request_};
  std::optional<TaskThrottle::Permit> task_permit_;
  std::array<std::string, 2> result_buffers_;
  std::string marker_key_;
  std::set<std::pair<std::string, LockMode>> skipped_locks_;
  std::set<TransactionId> undecided_writer_ids_;
  size_t max_row_size_ = kMaxRowSize;
  size_t buffer_index_ = 0;
  bool has_probed_row_ = false;
};

}  // namespace snapshard::datanode
