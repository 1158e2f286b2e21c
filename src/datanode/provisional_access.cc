#include "datanode/provisional_access.h"

namespace snapshard::datanode {
namespace {

Status MakeSnapshotRequiredError() {
  static const Status kError =
      MakeError(sql_state::kSerializationFailure, "the request needs a confirmed snapshot");
  return kError;
}

class RefusedCursor final : public RowCursor {
 public:
  Task<Result<std::span<const KeyValue>>> ReadRows(size_t /*max_row_count*/) override {
    co_return MakeSnapshotRequiredError();
  }
};

}  // namespace

Task<Result<std::optional<std::string_view>>> ProvisionalAccess::Read(std::string_view key) {
  CO_RETURN_IF_ERROR(CheckResult());
  unlocked_key_ = key;
  co_return co_await access_.Read(key);
}

std::unique_ptr<RowCursor> ProvisionalAccess::OpenCursor(KeyRange /*range*/) {
  return std::make_unique<RefusedCursor>();
}

Task<Result<LockedRow>> ProvisionalAccess::Lock(std::string_view key, LockMode mode,
                                                LockWaitPolicy /*policy*/) {
  if (mode == LockMode::kKeyShare) co_return MakeSnapshotRequiredError();
  if (unlocked_key_ == key) unlocked_key_.reset();
  co_return co_await access_.Lock(key, mode, LockWaitPolicy::kFail);
}

Task<Result<LockedRow>> ProvisionalAccess::ProbeRow(std::string_view /*key*/) {
  co_return MakeSnapshotRequiredError();
}

Task<Result<bool>> ProvisionalAccess::ProbeLock(std::string_view /*key*/, LockMode /*mode*/) {
  co_return MakeSnapshotRequiredError();
}

Task<Result<bool>> ProvisionalAccess::Insert(std::string_view key, std::string_view value,
                                             BucketId bucket, RowChange change) {
  CO_ASSIGN_OR_RETURN(const bool is_inserted, co_await access_.Insert(key, value, bucket, change));
  if (!is_inserted) co_return MakeSnapshotRequiredError();
  co_return true;
}

Task<Result<std::optional<bool>>> ProvisionalAccess::ProbeUniqueKey(std::string_view key,
                                                                    LockWaitPolicy policy) {
  CO_ASSIGN_OR_RETURN(const auto has_row, co_await access_.ProbeUniqueKey(key, policy));
  if (has_row != false) co_return MakeSnapshotRequiredError();
  co_return has_row;
}

Status ProvisionalAccess::CheckResult() const {
  return unlocked_key_ ? MakeSnapshotRequiredError() : Status();
}

}  // namespace snapshard::datanode
