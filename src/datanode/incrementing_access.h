#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "datanode/request_access.h"

namespace snapshard::datanode {

// Lets a READ COMMITTED request increment rows, and adds the transaction's pending increments to
// the rows that any request reads or locks.
class IncrementingAccess final : public ShardAccess, private IncrementAccess {
 public:
  // The pending increments that a request sees, by key.
  using VisibleIncrements =
      absl::btree_map<std::string, std::vector<std::shared_ptr<const RowIncrement>>, std::less<>>;

  // Whether `request` needs this class.
  static bool IsNeeded(const Request& request);

  // `access` is `request_access`, or restricts it. Requires: IsNeeded(request), and the caller is
  // on the loop's thread.
  IncrementingAccess(Request& request, RequestAccess& request_access, ShardAccess& access);

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override;
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override;
  Task<Result<std::vector<std::string>>> SampleKeys(KeyRange range, size_t range_count) override {
    return access_.SampleKeys(std::move(range), range_count);
  }
  Task<> AcquireScanThread() override { return access_.AcquireScanThread(); }
  Task<> ReleaseScanThread() override { return access_.ReleaseScanThread(); }
  Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode, LockWaitPolicy policy) override;
  Task<Result<LockedRow>> ProbeRow(std::string_view key) override;
  Task<Result<bool>> ProbeLock(std::string_view key, LockMode mode) override {
    return access_.ProbeLock(key, mode);
  }
  void UndoLock(std::string_view key, LockMode mode) override { access_.UndoLock(key, mode); }
  Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                            RowChange change) override {
    return access_.Insert(key, value, bucket, change);
  }
  Task<Result<std::optional<bool>>> TryInsert(std::string_view key, std::string_view value,
                                              BucketId bucket) override {
    return access_.TryInsert(key, value, bucket);
  }
  Task<Result<std::optional<bool>>> ProbeUniqueKey(std::string_view key,
                                                   LockWaitPolicy policy) override {
    return access_.ProbeUniqueKey(key, policy);
  }
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override;
  Status DeleteUnlockedEntry(std::string_view key, BucketId bucket) override {
    return access_.DeleteUnlockedEntry(key, bucket);
  }
  void RaiseRowSizeLimit() override { access_.RaiseRowSizeLimit(); }
  IncrementAccess* FindIncrementAccess() override;

 private:
  Task<Result<std::optional<std::string_view>>> PeekRow(std::string_view key) override {
    return request_access_.ReadVisible(key, SwitchResultBuffer());
  }
  bool HasBucket(BucketId bucket) const override { return request_.GetBuckets()[bucket]; }
  Task<Result<bool>> TryIncrement(std::string_view key,
                                  std::shared_ptr<const RowIncrement> increment) override;

  LocalTransaction& GetTransaction() const { return *request_.GetTransaction(); }
  // The previous result stays valid during the call, because the key may point into it.
  std::string& SwitchResultBuffer() { return result_buffers_[buffer_index_ ^= 1]; }
  // Returns null unless the transaction has pending increments of `key`.
  const Escrow* FindPendingRow(std::string_view key) const;
  Task<Result<std::optional<std::string_view>>> ReadWithIncrements(
      std::string_view key, const VisibleIncrements::mapped_type& increments);
  // `lock` yields the row of `escrow` without the transaction's increments.
  Task<Result<LockedRow>> AddPendingIncrements(Task<Result<LockedRow>> lock, const Escrow& escrow);

  // Whether the state of the transaction allows another increment of `key`.
  bool CanIncrement(std::string_view key) const;
  // Returns the escrow of `key` with its committed version, or null if the row needs an ordinary
  // lock. Requires: the transaction has no escrow of `key`.
  Task<Result<Escrow*>> LockForIncrement(std::string_view key, const RowIncrement& increment);
  // Whether `increment` could have another result on the version that the snapshot sees.
  bool DependsOnNewerVersion(const Escrow& escrow, const RowIncrement& increment) const;

  Request& request_;
  RequestAccess& request_access_;
  ShardAccess& access_;
  TransactionTable& transactions_;
  VisibleIncrements visible_increments_;  // Constant, so workers can read it.
  std::array<std::string, 2> result_buffers_;
  size_t buffer_index_ = 0;
};

}  // namespace snapshard::datanode
