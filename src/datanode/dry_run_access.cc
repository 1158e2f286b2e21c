#include "datanode/dry_run_access.h"

namespace snapshard::datanode {

Task<Result<LockedRow>> DryRunAccess::ProbeRow(std::string_view key) {
  if (const std::optional<LockedRow> row = access_.FindOwnRow(key)) co_return *row;
  CO_ASSIGN_OR_RETURN(const auto value, co_await access_.Read(key));
  co_return LockedRow{.value = value};
}

Task<Result<bool>> DryRunAccess::Insert(std::string_view key, std::string_view value,
                                        BucketId bucket, RowChange change) {
  const WriteBuffer::Write* write = request_.GetTransaction()->writes.Find(key);
  bool has_row = write != nullptr && write->row.value;
  if (write == nullptr) {
    std::string buffer;  // Read() would invalidate the caller's earlier result.
    CO_ASSIGN_OR_RETURN(const auto visible_value, co_await access_.ReadVisible(key, buffer));
    has_row = visible_value.has_value();
    request_.GetReadTracker().RecordUnlockedRead();
  }
  if (!has_row) CO_RETURN_IF_ERROR(Write(key, value, bucket, change));
  co_return !has_row;
}

Status DryRunAccess::Write(std::string_view key, std::optional<std::string_view> value,
                           BucketId bucket, RowChange change) {
  // It cannot spill, so it could exceed a limit that the real run does not.
  const size_t max_size = request_.GetContext().transactions.GetOptions().spill_threshold_size;
  if (request_.GetTransaction()->writes.GetSize() <= max_size)
    return access_.Write(key, value, bucket, change);
  return MakeError(sql_state::kSerializationFailure, "a dry run has written over {} bytes",
                   max_size);
}

}  // namespace snapshard::datanode
