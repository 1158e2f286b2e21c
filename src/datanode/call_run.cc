#include "datanode/call_run.h"

#include "datanode/request_access.h"
#include "txn/call_access.h"

namespace snapshard::datanode {
namespace {

// The limits of one run. A larger call gains little, and belongs on the coordinator.
constexpr size_t kMaxFragmentCount = 1024;
constexpr size_t kMaxResultSize = size_t{1} << 20;  // Of all its fragments, in bytes.
constexpr size_t kMaxWriteCount = 4096;
// It includes the decoding of the catalog, which a declined call may leave unfinished.
constexpr Duration kMaxRunTime = std::chrono::milliseconds(50);

class CallRun final : public CallAccess {
 public:
  explicit CallRun(Request& request)
      : request_(request),
        transactions_(request.GetContext().transactions),
        last_command_id_(request.GetMessage().command_id) {}

  TransactionId GetTransactionId() const override { return request_.GetMessage().transaction_id; }
  GroupId GetGroup() const override { return request_.GetGroup(); }
  CommandId StartCommand() override { return ++last_command_id_; }

  void StartQuery(bool acquires_locks) override {
    validates_reads_ |= acquires_locks;
    query_start_write_count_ = request_.GetTransaction()->writes.GetWriteCount();
  }

  Task<Result<bool>> FinishQuery(bool may_restart) override {
    const std::vector<KeyAccess> reads = std::exchange(unlocked_reads_, {});
    if (reads.empty()) co_return true;
    CO_RETURN_IF_ERROR(co_await LockRequester(request_).WaitForPredecessors());
    CO_RETURN_IF_ERROR(CheckStoreIsVisible());
    if (!MayMissVersion(reads)) co_return true;
    if (!may_restart || !request_.GetGroupSnapshot().AdvanceToKnownCommits())
      co_return MakeOutdatedCallError();
    request_.GetTransaction()->writes.Truncate(query_start_write_count_);
    co_return false;
  }

  Task<Result<std::vector<ResultChunk>>> RunFragment(const Fragment& fragment,
                                                     const FragmentRequest& nested) override {
    if (fragment.IsLargeScan()) co_return MakeDeclinedCallError("it scans a large table");
    if (++fragment_count_ > kMaxFragmentCount)
      co_return MakeDeclinedCallError("it has too many queries");
    request_.SetCommand(nested.command_id, nested.read_command_offset, nested.acquires_locks);
    WriteBuffer& writes = request_.GetTransaction()->writes;
    const size_t initial_write_count = writes.GetWriteCount();
    RequestAccess access(request_);
    for (int restart_count = 0; restart_count <= Request::kMaxRestartCount; ++restart_count) {
      request_.GetReadTracker() = {};
      AccessRecorder recorder;
      auto chunks = co_await ProduceChunks(fragment, nested.arguments, access, recorder);
      if (!request_.GetReadTracker().HasOutdatedKey() || IsLockFailure(chunks.GetStatus())) {
        AddUnlockedReads(recorder);
        if (chunks.IsOk()) {
          for (const ResultChunk& chunk : *chunks) access_counts_ += chunk.access_counts;
        }
        co_return chunks;
      }
      writes.Truncate(initial_write_count);
    }
    co_return MakeOutdatedCallError();
  }

  // The concatenation of ResultChunk::access_counts of all fragments.
  std::string TakeAccessCounts() { return std::exchange(access_counts_, {}); }

 private:
  static Error MakeOutdatedCallError() {
    return MakeError(kOutdatedCall, "a row that the call has read has a newer version");
  }

  Task<Result<std::vector<ResultChunk>>> ProduceChunks(const Fragment& fragment,
                                                       std::string_view arguments,
                                                       RequestAccess& access,
                                                       AccessRecorder& recorder) {
    RecordingAccess recording_access(access, recorder);
    CO_ASSIGN_OR_RETURN(
        const auto execution,
        fragment.Start(arguments, /*skipped_row_count=*/0,
                       validates_reads_ ? static_cast<ShardAccess&>(recording_access) : access));
    std::vector<ResultChunk> chunks;
    while (chunks.empty() || !chunks.back().is_last) {
      Result<ResultChunk> chunk = co_await execution->ProduceChunk();
      CO_RETURN_IF_ERROR(co_await request_.ValidateChunk(access, !chunk.IsOk()));
      CO_RETURN_IF_ERROR(chunk.GetStatus());
      result_size_ += sizeof(ResultChunk) + chunk->bytes.size();
      if (result_size_ > kMaxResultSize ||
          request_.GetTransaction()->writes.GetWriteCount() > kMaxWriteCount)
        co_return MakeDeclinedCallError("it reads or writes too many rows");
      chunks.push_back(*std::move(chunk));
    }
    co_return chunks;
  }

  // A key that a later fragment locks stays among them, because this one has used an older version.
  void AddUnlockedReads(AccessRecorder& recorder) {
    const auto is_locked = [&](std::string_view key) {
      return request_.GetTransaction()->ExcludesWriters(transactions_.GetLocks(), key);
    };
    for (KeyAccess& access : recorder.TakeAccesses(is_locked)) {
      if (access.kind == KeyAccess::Kind::kRead) unlocked_reads_.push_back(std::move(access));
    }
  }

  bool IsVisible(TransactionId id) const {
    return request_.GetGroupSnapshot().GetStatus(id) == WriterStatus::kFinished;
  }

  // Fails if the row store can have versions that the snapshot does not see.
  Status CheckStoreIsVisible() const {
    const SnapshotVersion version = request_.GetMessage().snapshot.version;
    if (request_.GetContext().state.IsBelowHorizon(version)) return MakeOutdatedCallError();
    if (!std::ranges::all_of(transactions_.GetWriters().ListStoredIds(
                                 version, 0, std::numeric_limits<TransactionId>::max()),
                             std::bind_front(&CallRun::IsVisible, this)))
      return MakeDeclinedCallError("a bulk load writes to its group");
    return {};
  }

  // Whether a snapshot that is taken now could give `reads` other results.
  // Requires: CheckStoreIsVisible() succeeds.
  bool MayMissVersion(std::span<const KeyAccess> reads) const {
    return std::ranges::any_of(reads, [&](const KeyAccess& read) {
      const KeyRange range{read.begin, read.IsRange() ? read.end : read.begin + '\0'};
      return transactions_.GetOverlay().MayHaveInvisibleVersion(
          range, [this](TransactionId id) { return IsVisible(id); });
    });
  }

  Request& request_;
  TransactionTable& transactions_;
  CommandId last_command_id_;
  // Until the first query that locks, a confirmed snapshot is recent enough.
  bool validates_reads_ = request_.GetMessage().is_snapshot_provisional;
  std::vector<KeyAccess> unlocked_reads_;  // Of the current query.
  size_t query_start_write_count_ = 0;     // A query with nested ones has no reads of its own.
  std::string access_counts_;
  size_t fragment_count_ = 0;
  size_t result_size_ = 0;
};

}  // namespace

Task<Result<ResultChunk>> RunCall(Request& request, std::string_view arguments) {
  const data_protocol::Execute& message = request.GetMessage();
  if (!message.acquires_locks || !message.prepares || !message.locks_first ||
      message.is_read_committed || message.is_serializable || message.is_dry_run ||
      message.locking_request_count > 0)
    co_return MakeError(sql_state::kProtocolViolation,
                        "a delegated call must be the only request of a one-shot transaction");
  // It needs no trial: no other group has to agree on an order, and it holds no row for a round
  // trip.
  LocalTransaction& transaction = *request.GetTransaction();
  transaction.policy = data_protocol::ContentionPolicy::kChaining;
  transaction.lock_release = data_protocol::LockRelease::kAtPrepare;
  const CommandId command_id = message.command_id;
  CallRun run(request);
  Result<ResultChunk> result = co_await request.FindCall()->Run(arguments, run);
  request.SetCommand(command_id, /*read_command_offset=*/0, /*acquires_locks=*/true);
  request.GetReadTracker() = {};
  if (!result.IsOk()) co_return result;
  result->access_counts = run.TakeAccessCounts();
  // So the coordinator uses the result only once the catalog, the map and this primary are known to
  // have been current.
  request.RequireVersion("", message.snapshot.version + 1);
  co_return result;
}

Task<Result<ResultChunk>> LimitCall(ComputationContext& context,
                                    Task<Result<ResultChunk>> computation) {
  static const Status kRunTimeError = MakeDeclinedCallError("it exceeds the limit of run time");
  context.LimitRunTime(kMaxRunTime, kRunTimeError);
  Result<ResultChunk> result = co_await computation;
  if (!result.GetStatus().HasCode(sql_state::kOutOfMemory)) co_return result;
  co_return MakeDeclinedCallError("it exceeds the query memory of the primary");
}

}  // namespace snapshard::datanode
