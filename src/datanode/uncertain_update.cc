#include "datanode/uncertain_update.h"

#include <string>
#include <vector>

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxValueSize = size_t{4} << 10;  // An UncertainWrite has up to 64 values.

// One locked row in memory. Any other access makes the run unusable.
class SingleRowAccess final : public ShardAccess {
 public:
  SingleRowAccess(KeyValue row, LockMode mode) : row_(row), mode_(mode) {}

  BucketId GetWrittenBucket() const { return bucket_; }
  RowChange GetChange() const { return change_; }
  // Returns nothing unless the run has updated the row, and has done nothing else.
  std::optional<std::string> TakeWrittenValue() {
    return has_other_access_ ? std::nullopt : std::move(written_value_);
  }

  Task<Result<std::optional<std::string_view>>> Read(std::string_view key) override {
    CO_RETURN_IF_ERROR(CheckAccess(key == row_.key));
    co_return std::optional(row_.value);
  }
  std::unique_ptr<RowCursor> OpenCursor(KeyRange /*range*/) override {
    has_other_access_ = true;
    return std::make_unique<EmptyCursor>();
  }
  Task<Result<LockedRow>> Lock(std::string_view key, LockMode mode,
                               LockWaitPolicy /*policy*/) override {
    CO_RETURN_IF_ERROR(CheckAccess(key == row_.key && mode <= mode_));
    co_return LockedRow{.value = row_.value};
  }
  Task<Result<LockedRow>> ProbeRow(std::string_view /*key*/) override {
    co_return CheckAccess(false);
  }
  Task<Result<bool>> ProbeLock(std::string_view /*key*/, LockMode /*mode*/) override {
    co_return CheckAccess(false);
  }
  void UndoLock(std::string_view /*key*/, LockMode /*mode*/) override { has_other_access_ = true; }
  Task<Result<bool>> Insert(std::string_view /*key*/, std::string_view /*value*/,
                            BucketId /*bucket*/, RowChange /*change*/) override {
    co_return CheckAccess(false);
  }
  Status Write(std::string_view key, std::optional<std::string_view> value, BucketId bucket,
               RowChange change) override {
    RETURN_IF_ERROR(CheckAccess(key == row_.key && value && value->size() <= kMaxValueSize &&
                                change.old_row.empty()));
    change_ = change;
    written_value_ = value;
    bucket_ = bucket;
    return {};
  }

 private:
  struct EmptyCursor final : RowCursor {
    Task<Result<std::span<const KeyValue>>> ReadRows(size_t /*max_row_count*/) override {
      co_return std::span<const KeyValue>();
    }
  };

  Status CheckAccess(bool is_supported) {
    has_other_access_ |= !is_supported || written_value_.has_value();
    if (!has_other_access_) return {};
    return MakeError(sql_state::kInternalError, "the fragment does not only update one row");
  }

  const KeyValue row_;
  const LockMode mode_;
  std::optional<std::string> written_value_;
  BucketId bucket_ = kUnknownBucket;
  RowChange change_;  // It has no old row, which would depend on the outcomes.
  bool has_other_access_ = false;
};

// Returns the values of `key` by the outcomes of `writers`, indexed as in UncertainWrite. Returns
// none if a writer changes the row's key or its existence.
std::vector<std::string> ListPossibleValues(std::string_view key, const RowVersion& committed,
                                            std::span<const LocalTransaction* const> writers) {
  if (!committed.value || committed.value->size() > kMaxValueSize) return {};
  std::vector<std::string> values = {std::string(*committed.value)};
  for (const LocalTransaction* writer : writers) {
    const RowVersion version = writer->writes.Find(key)->row.GetVersion(writer->GetId());
    if (!version.value || version.key_writer_id != committed.key_writer_id) return {};
    const size_t expected_count = 2 * values.size();
    if (const UncertainWrite* write = writer->FindUncertainWrite(key)) {
      if (&writer->writes.GetWrite(write->write_index) != writer->writes.Find(key)) return {};
      values.insert(values.end(), write->values.begin(), write->values.end());
    } else {
      values.emplace_back(*version.value);
    }
    if (values.size() != expected_count) return {};
  }
  return values;
}

}  // namespace

Task<Result<std::optional<ResultChunk>>> TryUncertainUpdate(Request& request, RequestAccess& access,
                                                            const Fragment& fragment,
                                                            std::string_view key) {
  TransactionTable& transactions = request.GetContext().transactions;
  LocalTransaction& transaction = *request.GetTransaction();
  const auto writers = transactions.GetHandovers().ListWriters(key);
  // A writer can end during a read of the store, or while a run is preempted.
  const auto has_writer_ended = [&] {
    return transactions.GetHandovers().ListWriters(key).size() != writers.size();
  };
  std::string buffer;
  CO_ASSIGN_OR_RETURN(const RowVersion committed, co_await access.ReadNewestCommitted(key, buffer));
  if (has_writer_ended()) co_return std::nullopt;

  const LockMode mode = transactions.GetLocks().FindHolder(key, transaction.owner)->mode;
  UncertainWrite write{.write_index = transaction.writes.GetWriteCount()};
  for (const LocalTransaction* writer : writers) write.writer_ids.push_back(writer->GetId());
  std::optional<ResultChunk> result;
  BucketId bucket = kUnknownBucket;
  RowChange change;
  for (const std::string& value : ListPossibleValues(key, committed, writers)) {
    SingleRowAccess row({key, value}, mode);
    CO_ASSIGN_OR_RETURN(const auto execution,
                        fragment.Start(request.GetMessage().arguments, 0, row));
    Result<ResultChunk> chunk = co_await execution->ProduceChunk();
    std::optional<std::string> written_value = row.TakeWrittenValue();
    if (!chunk.IsOk() || !chunk->is_last || !written_value) co_return std::nullopt;
    if (result && Encode(*result) != Encode(*chunk)) co_return std::nullopt;
    result = *std::move(chunk);
    bucket = row.GetWrittenBucket();
    change = row.GetChange();
    write.values.push_back(*std::move(written_value));
  }
  if (!result || has_writer_ended()) co_return std::nullopt;

  const LockHolder& holder = *transactions.GetLocks().FindHolder(key, transaction.owner);
  holder.key_writer_offset = static_cast<int64_t>(transaction.GetId() - committed.key_writer_id);
  holder.predecessor = RowWrite::kUnknownPredecessor;
  CO_RETURN_IF_ERROR(access.Write(key, write.values.back(), bucket, change));
  if (!writers.empty()) transaction.handover.uncertain_writes.push_back(std::move(write));
  co_return std::move(result);
}

}  // namespace snapshard::datanode
