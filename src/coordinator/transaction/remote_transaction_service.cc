#include "coordinator/transaction/remote_transaction_service.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/transaction/distributed_transaction.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;
using coordinator::DistributedTransaction;

constexpr Duration kTimeSlice = 1ms;
constexpr Duration kCatalogInterval = 200ms;

// What a session may read of an attempt without asking the host.
struct AttemptState {
  TransactionId id = kInvalidTransactionId;
  Snapshot snapshot;
  std::shared_ptr<const CatalogImage> catalog;
  GroupId group_count = 0;
  CommandId last_command_id = 0;
  bool needs_commit_reply = false;
  bool has_final_request = false;
  Status fatal_status;
};

AttemptState CopyAttemptState(const Transaction& transaction) {
  return {.id = transaction.GetId(),
          .snapshot = transaction.GetSnapshot(),
          .catalog = transaction.GetCatalog(),
          .group_count = transaction.GetGroupCount()};
}

}  // namespace

template <typename T>
struct RemoteTransactionService::Call : std::enable_shared_from_this<Call<T>> {
  Call(EventLoop& loop, Function<Task<T>()> start) : start(std::move(start)), finished(loop) {}

  Function<Task<T>()> start;
  Task<> host_task;
  std::optional<T> result;  // Written by the host, and read once is_finished is set.
  bool is_finished = false;
  Condition finished;
};

template <typename T>
Task<T> RemoteTransactionService::CallHost(Function<Task<T>()> start) {
  const auto call = std::make_shared<Call<T>>(loop_, std::move(start));
  to_host_.Push([this, &call = *call] { (call.host_task = RunCall(call)).Start(); });
  const absl::Cleanup cancel = [&] {
    if (!call->is_finished) to_host_.Push([call] { call->host_task = {}; });
  };
  while (!call->is_finished) co_await call->finished.Wait();
  co_return *std::move(call->result);
}

template <typename T>
Task<> RemoteTransactionService::RunCall(Call<T>& call) {
  call.result.emplace(co_await call.start());
  ForwardCatalog();
  to_sessions_.Push([call = call.shared_from_this()] {
    call->is_finished = true;
    call->finished.NotifyAll();
  });
}

void RemoteTransactionService::ForwardCatalog() {
  if (forwarded_catalog_ == host_.GetCachedCatalog()) return;
  forwarded_catalog_ = host_.GetCachedCatalog();
  to_sessions_.Push([this, catalog = forwarded_catalog_] { catalog_ = catalog; });
}

class RemoteTransactionService::RemoteTransaction final : public Transaction {
 public:
  explicit RemoteTransaction(RemoteTransactionService& service)
      : service_(service), progress_(service.loop_) {}
  ~RemoteTransaction() override {
    service_.to_host_.Push([hosted = std::move(hosted_)]() mutable { hosted.reset(); });
  }

  Task<Status> Begin() {
    CO_ASSIGN_OR_RETURN(
        attempt_, co_await service_.CallHost<Result<AttemptState>>(
                      [&host = service_.host_, &hosted = *hosted_]() -> Task<Result<AttemptState>> {
                        CO_ASSIGN_OR_RETURN(hosted, co_await host.Begin());
                        co_return CopyAttemptState(*hosted);
                      }));
    co_return Status();
  }

  const Snapshot& GetSnapshot() const override { return attempt_.snapshot; }
  const std::shared_ptr<const CatalogImage>& GetCatalog() const override {
    return attempt_.catalog;
  }
  TransactionId GetId() const override { return attempt_.id; }
  void ExposeId() override {
    is_id_exposed_ = true;
    Push([](Transaction& hosted) { hosted.ExposeId(); });
  }

  GroupId GetGroupCount() const override { return attempt_.group_count; }
  GroupId GetGroupOfBucket(BucketId bucket) const override { return bucket % GetGroupCount(); }

  CommandId StartCommand() override { return ++attempt_.last_command_id; }
  std::unique_ptr<ResultStream> Execute(FragmentRequest request) override;
  Task<Status> TakeLatestSnapshot() override {
    return CallHosted(&Transaction::TakeLatestSnapshot);
  }
  void ImportSnapshot(Snapshot snapshot) override {
    is_id_exposed_ = true;
    attempt_.snapshot = snapshot;
    Push(
        [snapshot = std::move(snapshot)](Transaction& hosted) { hosted.ImportSnapshot(snapshot); });
  }
  // A failure that only the host knows is fatal there, so the next request reports it.
  Status RollBackToCommand(CommandId command_id) override {
    Push([command_id](Transaction& hosted) { std::ignore = hosted.RollBackToCommand(command_id); });
    if (attempt_.fatal_status.IsOk() && attempt_.has_final_request) {
      attempt_.fatal_status = MakeError(sql_state::kSerializationFailure,
                                        "a prepared transaction cannot be rolled back in part");
    }
    return attempt_.fatal_status;
  }

  void RecordTableWrite(ObjectId table_id) override {
    Push([table_id](Transaction& hosted) { hosted.RecordTableWrite(table_id); });
  }
  void SetCatalogChange(CatalogChange change) override {
    attempt_.needs_commit_reply = true;
    Push([change = std::move(change)](Transaction& hosted) { hosted.SetCatalogChange(change); });
  }

  void SetLockTimeout(std::chrono::milliseconds timeout) override {
    if (std::exchange(lock_timeout_, timeout) == timeout) return;
    Push([timeout](Transaction& hosted) { hosted.SetLockTimeout(timeout); });
  }
  // The host reads streams ahead of the session, so it is interrupted only during CallHosted().
  void Interrupt(Status reason) override {
    interrupt_ = std::move(reason);
    progress_.NotifyAll();
    if (is_calling_) PushInterrupt();
  }
  void ClearInterrupt() override { interrupt_ = {}; }
  Task<Status> Yield() override {
    const TimePoint now = service_.loop_.GetTime();
    if (!time_slice_end_) time_slice_end_ = now + kTimeSlice;
    if (now >= *time_slice_end_) {
      co_await Sleep(service_.loop_, Duration::zero());
      time_slice_end_.reset();
    }
    co_return interrupt_;
  }

  Task<Status> Commit() override {
    if (!attempt_.needs_commit_reply && !is_id_exposed_ && attempt_.fatal_status.IsOk()) {
      Push([](Transaction& hosted) { std::ignore = RunSynchronously(hosted.Commit()); });
      co_return Status();
    }
    is_deciding_ = true;
    Status status = co_await CallHosted(&Transaction::Commit);
    is_deciding_ = status.HasCode(sql_state::kTransactionResolutionUnknown);
    co_return status;
  }
  void Abort() override {
    Push([](Transaction& hosted) { hosted.Abort(); });
    SetFatalStatus(MakeError(sql_state::kInFailedSqlTransaction, "transaction is aborted"));
  }

  Task<> WaitForConflictingHolder() override {
    std::ignore = co_await CallHosted([](Transaction& hosted) -> Task<Status> {
      co_await hosted.WaitForConflictingHolder();
      co_return Status();
    });
  }
  bool CanRetry(const Status& error) const override {
    return error.HasCode(sql_state::kSerializationFailure) && !is_id_exposed_ && !is_deciding_;
  }
  Task<Status> Retry() override {
    const auto next = std::make_shared<std::optional<AttemptState>>();
    auto retry = [next](Transaction& hosted) -> Task<Status> {
      const TransactionId previous_id = hosted.GetId();
      Status status = co_await hosted.Retry();
      if (hosted.GetId() != previous_id) *next = CopyAttemptState(hosted);
      co_return status;
    };
    Status status = co_await CallHosted(std::move(retry));
    if (*next) attempt_ = std::move(**next);
    co_return status;
  }

 private:
  friend class RemoteStream;

  static const Status& GetFatalStatus(const Transaction& hosted) {
    return static_cast<const DistributedTransaction&>(hosted).GetFatalStatus();
  }

  void SetFatalStatus(Status status) {
    if (attempt_.fatal_status.IsOk()) attempt_.fatal_status = std::move(status);
    progress_.NotifyAll();
  }

  template <typename Callback>
  void Push(Callback callback) {
    service_.to_host_.Push(
        [&hosted = *hosted_, callback = std::move(callback)]() mutable { callback(*hosted); });
  }

  void PushInterrupt() {
    is_host_interrupted_ = true;
    Push([reason = interrupt_](Transaction& hosted) { hosted.Interrupt(reason); });
  }

  template <typename Method>
  Task<Status> CallHosted(Method method) {
    using Statuses = std::pair<Status, Status>;
    is_calling_ = true;
    if (!interrupt_.IsOk()) PushInterrupt();
    const absl::Cleanup end_call = [this] {
      is_calling_ = false;
      if (!std::exchange(is_host_interrupted_, false)) return;
      Push([](Transaction& hosted) { hosted.ClearInterrupt(); });
    };
    auto start = [&hosted = *hosted_, method = std::move(method)]() -> Task<Statuses> {
      Status status = co_await std::invoke(method, *hosted);
      co_return Statuses(std::move(status), GetFatalStatus(*hosted));
    };
    Statuses statuses = co_await service_.CallHost<Statuses>(std::move(start));
    SetFatalStatus(std::move(statuses.second));
    co_return std::move(statuses.first);
  }

  RemoteTransactionService& service_;
  // The inner pointer is used on the host only.
  std::unique_ptr<std::unique_ptr<Transaction>> hosted_ =
      std::make_unique<std::unique_ptr<Transaction>>();
  AttemptState attempt_;
  Condition progress_;
  Status interrupt_;
  std::chrono::milliseconds lock_timeout_{0};
  std::optional<TimePoint> time_slice_end_;
  bool is_id_exposed_ = false;
  bool is_deciding_ = false;
  bool is_calling_ = false;
  bool is_host_interrupted_ = false;
};

// The host reads one chunk ahead of the session, and destroys its stream after the last one.
class RemoteTransactionService::RemoteStream final : public ResultStream {
 public:
  RemoteStream(RemoteTransaction& transaction, FragmentRequest request)
      : transaction_(transaction),
        state_(
            std::make_shared<State>(transaction.service_.to_sessions_, std::move(request), this)) {
    transaction_.Push([&state = *state_](Transaction& hosted) {
      state.stream = hosted.Execute(std::move(state.request));
      (state.host_task = state.ForwardChunk(hosted)).Start();
    });
  }

  ~RemoteStream() override {
    state_->reader = nullptr;
    if (is_host_finished_) return;
    transaction_.service_.to_host_.Push([state = std::move(state_)] {
      state->host_task = {};
      state->stream.reset();
    });
  }

  Task<Result<ResultChunk>> ReadChunk() override {
    while (true) {
      if (!transaction_.attempt_.fatal_status.IsOk()) co_return transaction_.attempt_.fatal_status;
      if (!transaction_.interrupt_.IsOk()) co_return transaction_.interrupt_;
      if (std::exchange(has_chunk_, false)) break;
      co_await transaction_.progress_.Wait();
    }
    Result<ResultChunk> chunk = *std::move(state_->chunk);
    if (!is_host_finished_) {
      transaction_.Push([&state = *state_](Transaction& hosted) {
        (state.host_task = state.ForwardChunk(hosted)).Start();
      });
    }
    co_return chunk;
  }

 private:
  struct State : std::enable_shared_from_this<State> {
    State(LoopQueue& to_sessions, FragmentRequest request, RemoteStream* reader)
        : to_sessions(to_sessions), request(std::move(request)), reader(reader) {}

    Task<> ForwardChunk(Transaction& hosted) {
      chunk.emplace(co_await stream->ReadChunk());
      fatal_status = RemoteTransaction::GetFatalStatus(hosted);
      if (!chunk->IsOk() || (*chunk)->is_last) stream.reset();
      to_sessions.Push([state = shared_from_this()] {
        if (state->reader != nullptr) state->reader->HandleChunk();
      });
    }

    LoopQueue& to_sessions;
    FragmentRequest request;
    std::unique_ptr<ResultStream> stream;
    Task<> host_task;
    // Written by the host, and read from HandleChunk() until the next chunk is requested.
    std::optional<Result<ResultChunk>> chunk;
    Status fatal_status;
    RemoteStream* reader;  // Never used on the host.
  };

  void HandleChunk() {
    has_chunk_ = true;
    is_host_finished_ = !state_->chunk->IsOk() || (*state_->chunk)->is_last;
    transaction_.SetFatalStatus(state_->fatal_status);
  }

  RemoteTransaction& transaction_;
  std::shared_ptr<State> state_;
  bool has_chunk_ = false;
  bool is_host_finished_ = false;
};

std::unique_ptr<ResultStream> RemoteTransactionService::RemoteTransaction::Execute(
    FragmentRequest request) {
  attempt_.needs_commit_reply |= request.acquires_locks;
  attempt_.has_final_request |= request.acquires_locks && request.is_final;
  return std::make_unique<RemoteStream>(*this, std::move(request));
}

RemoteTransactionService::RemoteTransactionService(EventLoop& loop, EventLoop& host_loop,
                                                   TransactionService& host)
    : loop_(loop),
      to_host_(loop, host_loop),
      catalog_(host.GetCachedCatalog()),
      host_(host),
      to_sessions_(host_loop, loop),
      catalog_timer_(host_loop.CreateTimer([this] {
        catalog_timer_->Start(kCatalogInterval);
        ForwardCatalog();
      })) {
  catalog_timer_->Start(kCatalogInterval);
}

Task<Result<std::unique_ptr<Transaction>>> RemoteTransactionService::Begin() {
  auto transaction = std::make_unique<RemoteTransaction>(*this);
  CO_RETURN_IF_ERROR(co_await transaction->Begin());
  co_return std::move(transaction);
}

Task<Result<TransactionOutcome>> RemoteTransactionService::GetOutcome(
    TransactionId transaction_id) {
  return CallHost<Result<TransactionOutcome>>(
      [this, transaction_id] { return host_.GetOutcome(transaction_id); });
}

Task<Result<GroupActivity>> RemoteTransactionService::GetGroupActivity(GroupId group) {
  return CallHost<Result<GroupActivity>>([this, group] { return host_.GetGroupActivity(group); });
}

Task<Result<uint64_t>> RemoteTransactionService::AdvanceCounter(ObjectId counter_id,
                                                                uint64_t amount) {
  return CallHost<Result<uint64_t>>([=, this] { return host_.AdvanceCounter(counter_id, amount); });
}

Task<Status> RemoteTransactionService::SetCounter(ObjectId counter_id, uint64_t value,
                                                  std::optional<uint64_t> expected_value) {
  return CallHost<Status>(
      [=, this] { return host_.SetCounter(counter_id, value, expected_value); });
}

}  // namespace snapshard
