#pragma once

#include <optional>
#include <string>

#include "txn/shard_access.h"

namespace snapshard::datanode {

// Restricts a request under a provisional snapshot to what gives the same result under every later
// snapshot: reading rows that it then locks against writers. Lock() has checked that such a row's
// newest version is visible, and no other can follow. Anything else fails the request, as does a
// Lock() that would have to wait.
class ProvisionalAccess final : public ShardAccess {
 public:
  explicit ProvisionalAccess(ShardAccess& access) : access_(access) {}

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override;
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override;
  Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode, LockWaitPolicy policy) override;
  Task<Result<LockedRow>> ProbeRow(std::string_view key) override;
  Task<Result<bool>> ProbeLock(std::string_view key, LockMode mode) override;
  void UndoLock(std::string_view key, LockMode mode) override { access_.UndoLock(key, mode); }
  Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                            RowChange change) override;
  Task<Result<std::optional<bool>>> ProbeUniqueKey(std::string_view key,
                                                   LockWaitPolicy policy) override;
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override {
    return access_.Write(key, value, bucket, change);
  }
  Status DeleteUnlockedEntry(std::string_view key, BucketId bucket) override {
    return access_.DeleteUnlockedEntry(key, bucket);
  }

  // Fails if the result so far may depend on the snapshot.
  Status CheckResult() const;

 private:
  ShardAccess& access_;
  std::optional<std::string> unlocked_key_;  // It has been read.
};

}  // namespace snapshard::datanode
