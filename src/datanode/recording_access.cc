#include "datanode/recording_access.h"

namespace snapshard::datanode {
namespace {

// Records only the part of its range that it has returned, because a LIMIT depends on no more.
class RecordingCursor final : public RowCursor {
 public:
  RecordingCursor(ShardAccess& access, AccessRecorder& recorder, KeyRange range)
      : recorder_(recorder), cursor_(access.OpenCursor(range)), remainder_(std::move(range)) {}

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
    CO_ASSIGN_OR_RETURN(const auto rows, co_await cursor_->ReadRows(max_row_count));
    KeyRange part = remainder_;
    if (!rows.empty() && part.is_reverse) part.begin = remainder_.end = rows.back().key;
    if (!rows.empty() && !part.is_reverse)
      part.end = remainder_.begin = std::string(rows.back().key) + '\0';
    if (part.begin < part.end) recorder_.RecordAccess(KeyAccess::Kind::kRead, part.begin, part.end);
    co_return rows;
  }

 private:
  AccessRecorder& recorder_;
  const std::unique_ptr<RowCursor> cursor_;
  KeyRange remainder_;
};

}  // namespace

void AccessRecorder::RecordKey(std::string_view key) {
  if (undecided_size_ >= kMaxUndecidedSize) return accesses_.Add(KeyAccess::Kind::kRead, key);
  undecided_size_ += sizeof(std::string) + key.size();
  undecided_keys_.emplace_back(key);
}

void AccessRecorder::RecordAccess(KeyAccess::Kind kind, std::string_view begin,
                                  std::string_view end) {
  accesses_.Add(kind, begin, end);
}

std::vector<KeyAccess> AccessRecorder::TakeAccesses(
    absl::FunctionRef<bool(std::string_view)> is_locked) {
  // The lock of any other key has been recorded, possibly by an earlier request.
  for (const std::string& key : std::exchange(undecided_keys_, {})) {
    if (!is_locked(key)) accesses_.Add(KeyAccess::Kind::kRead, key);
  }
  undecided_size_ = 0;
  return accesses_.TakeAccesses();
}

std::unique_ptr<RowCursor> RecordingAccess::OpenCursor(KeyRange range) {
  return std::make_unique<RecordingCursor>(access_, recorder_, std::move(range));
}

Task<Result<bool>> RecordingAccess::Insert(std::string_view key, std::string_view value,
                                           BucketId bucket, RowChange change) {
  CO_ASSIGN_OR_RETURN(const bool is_inserted, co_await access_.Insert(key, value, bucket, change));
  recorder_.RecordAccess(is_inserted ? KeyAccess::Kind::kWrite : KeyAccess::Kind::kLocked, key);
  if (!is_inserted) recorder_.RecordKey(key);
  co_return is_inserted;
}

Task<Result<std::optional<bool>>> RecordingAccess::ProbeUniqueKey(std::string_view key,
                                                                  LockWaitPolicy policy) {
  CO_ASSIGN_OR_RETURN(const auto has_row, co_await access_.ProbeUniqueKey(key, policy));
  // A later insertion of this key would fail on the caller's own entry.
  if (has_row != false) recorder_.RecordKey(key);
  co_return has_row;
}

}  // namespace snapshard::datanode
