#pragma once

#include "datanode/request_access.h"

namespace snapshard::datanode {

// Runs a request of a dry run as if its transaction were alone with its snapshot: every lock is
// available, and none is taken.
class DryRunAccess final : public ShardAccess {
 public:
  DryRunAccess(Request& request, RequestAccess& access) : request_(request), access_(access) {}

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override {
    return access_.Read(key);
  }
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override {
    return access_.OpenCursor(std::move(range));
  }
  Task<Result<LockedRow>> Lock(std::string_view key, LockMode /*mode*/,
                               LockWaitPolicy /*policy*/) override {
    return ProbeRow(key);
  }
  Task<Result<LockedRow>> ProbeRow(std::string_view key) override;
  Task<Result<bool>> ProbeLock(std::string_view /*key*/, LockMode /*mode*/) override {
    co_return true;
  }
  void UndoLock(std::string_view /*key*/, LockMode /*mode*/) override {}
  Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                            RowChange change) override;
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override;
  Status DeleteUnlockedEntry(std::string_view key, BucketId bucket) override {
    return Write(key, std::nullopt, bucket, {});
  }

 private:
  Request& request_;
  RequestAccess& access_;
};

}  // namespace snapshard::datanode
