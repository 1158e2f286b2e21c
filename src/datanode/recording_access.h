#pragma once

#include <absl/functional/function_ref.h>

#include "txn/key_access_set.h"
#include "txn/shard_access.h"

namespace snapshard::datanode {

// The keys that a request of a SERIALIZABLE transaction has used since its last response.
class AccessRecorder {
 public:
  // A plan reads a row before it locks it, so the kind of such an access is decided later.
  void RecordKey(std::string_view key);
  void RecordAccess(KeyAccess::Kind kind, std::string_view begin, std::string_view end = {});
  // `is_locked` tells whether the transaction excludes the other writers of a key.
  std::vector<KeyAccess> TakeAccesses(absl::FunctionRef<bool(std::string_view)> is_locked);

 private:
  static constexpr size_t kMaxUndecidedSize = size_t{1} << 20;

  std::vector<std::string> undecided_keys_;
  size_t undecided_size_ = 0;
  KeyAccessSet accesses_;
};

// Passes each call on to `access`, and its keys to `recorder`.
class RecordingAccess final : public ShardAccess {
 public:
  RecordingAccess(ShardAccess& access, AccessRecorder& recorder)
      : access_(access), recorder_(recorder) {}

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override {
    recorder_.RecordKey(key);
    return access_.Read(key);
  }
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override;
  bool RecordsReads() const override { return true; }
  Task<Result<std::vector<std::string>>> SampleKeys(KeyRange range, size_t range_count) override {
    return access_.SampleKeys(std::move(range), range_count);
  }
  Task<> AcquireScanThread() override { return access_.AcquireScanThread(); }
  Task<> ReleaseScanThread() override { return access_.ReleaseScanThread(); }

  Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode,
                               LockWaitPolicy policy) override {
    recorder_.RecordAccess(KeyAccess::Kind::kLocked, key);
    return access_.Lock(key, mode, policy);
  }
  Task<Result<LockedRow>> ProbeRow(std::string_view key) override {
    recorder_.RecordKey(key);
    return access_.ProbeRow(key);
  }
  Task<Result<bool>> ProbeLock(std::string_view key, LockMode mode) override {
    return access_.ProbeLock(key, mode);
  }
  void UndoLock(std::string_view key, LockMode mode) override {
    recorder_.RecordKey(key);
    access_.UndoLock(key, mode);
  }
  Task<Result<bool>> Insert(std::string_view key, std::string_view value, BucketId bucket,
                            RowChange change) override;
  Task<Result<std::optional<bool>>> ProbeUniqueKey(std::string_view key,
                                                   LockWaitPolicy policy) override;
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override {
    recorder_.RecordAccess(KeyAccess::Kind::kWrite, key);
    return access_.Write(key, value, bucket, change);
  }
  Status DeleteUnlockedEntry(std::string_view key, BucketId bucket) override {
    recorder_.RecordAccess(KeyAccess::Kind::kWrite, key);
    return access_.DeleteUnlockedEntry(key, bucket);
  }
  void RaiseRowSizeLimit() override { access_.RaiseRowSizeLimit(); }

 private:
  ShardAccess& access_;
  AccessRecorder& recorder_;
};

}  // namespace snapshard::datanode
