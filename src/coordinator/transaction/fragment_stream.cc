#include "coordinator/transaction/fragment_stream.h"

#include <algorithm>

#include "common/metrics.h"
#include "coordinator/transaction/contended_requests.h"
#include "coordinator/transaction/retained_locks.h"

namespace snapshard::coordinator {
namespace {

constexpr size_t kMaxRequestSize = kMaxLinkMessageSize / 2;
constexpr Duration kReplicaCheckInterval = std::chrono::milliseconds(50);

Counter conflict_counter("coordinator_conflicts_total", "Requests that failed on a contended row.");

// Whether a SERIALIZABLE transaction has met a duplicate that its snapshot does not see, after a
// read that may have shown the key to be free. No serial order gives 23505 then.
bool MayContradictRead(const data_protocol::Response& response,
                       const KeyAccessSet& earlier_accesses) {
  if (!response.status.HasCode(sql_state::kUniqueViolation) || response.conflict_key.empty())
    return false;
  // The insertion itself can count as a read of its key.
  return earlier_accesses.HasKind(KeyAccess::Kind::kRead) ||
         std::ranges::any_of(response.accesses, [&](const KeyAccess& access) {
           return access.kind == KeyAccess::Kind::kRead &&
                  (access.IsRange() || !response.conflict_key.starts_with(access.begin));
         });
}

size_t HashRequest(const FragmentRequest& request) {
  const std::hash<std::string_view> hash;
  return (hash(request.code->bytes) * 31 + hash(request.arguments)) * 31 + request.group;
}

// The timeout of a row's reservation counts only for the request that has conflicted on that row.
std::chrono::milliseconds ChooseLockTimeout(const FragmentRequest& request, WaitContext& context) {
  if (!context.timed_out_request_hash || context.timed_out_request_hash != HashRequest(request))
    return context.lock_timeout;
  context.timed_out_request_hash.reset();
  return std::min(context.lock_timeout, kRemainingLockTimeout);
}

}  // namespace

FragmentStream::FragmentStream(GroupClient& client, FragmentRequest request, Attempt& attempt,
                               WaitContext& context, const ManagerProxy& proxy)
    : GroupCall(client, &context.admission),
      request_(std::move(request)),
      attempt_(attempt),
      context_(context),
      proxy_(proxy) {
  if (request_.map_version != read_mode_.shared_snapshot->bucket_map->version) {
    status_ = MakeOutdatedMapError();
    return;
  }
  if (request_.acquires_locks) ++attempt_.incomplete_request_count;
  if (request_.acquires_locks && !attempt_.map_version) attempt_.map_version = request_.map_version;
  const size_t size = request_.code->bytes.size() + request_.arguments.size();
  memory_charge_.SetSize(std::ssize(request_.arguments));
  if (size <= kMaxRequestSize) return;
  status_ = MakeError(sql_state::kProgramLimitExceeded,
                      "request of {} bytes to group {} exceeds the limit of {} bytes", size,
                      request_.group, kMaxRequestSize);
}

void FragmentStream::HoldBack() {
  if (!request_.acquires_locks || !status_.IsOk()) return;
  is_held_ = is_unsent_ = true;
  ++attempt_.held_request_count;
  ++attempt_.unsent_request_count;
}

void FragmentStream::Send() {
  if (!status_.IsOk()) return;
  if (std::exchange(is_held_, false)) --attempt_.held_request_count;
  if (request_.acquires_locks && !std::exchange(is_unsent_, true)) ++attempt_.unsent_request_count;
  Start();
  ScheduleReplicaCheck();
}

Task<Result<ResultChunk>> FragmentStream::ReadChunk() {
  while (true) {
    if (attempt_.HasFailed()) co_return attempt_.GetStatus();
    if (!context_.interrupt.IsOk()) co_return context_.interrupt;
    if (next_chunk_index_ < chunks_.size()) break;
    if (!status_.IsOk()) co_return status_;
    SendDueFetch();
    co_await context_.progress.Wait();
  }
  ResultChunk chunk = std::exchange(chunks_[next_chunk_index_++], {});
  if (next_chunk_index_ == chunks_.size()) {
    chunks_.clear();
    next_chunk_index_ = 0;
    if (partial_chunk_.empty()) SendDueFetch();
  }
  // It was charged outside the caller's computation, so it must not lower that one's share.
  const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
  memory_charge_.AddSize(-std::ssize(chunk.bytes));
  co_return chunk;
}

void FragmentStream::SendDueFetch() {
  if (std::exchange(is_fetch_due_, false)) GetClient().Send(data_protocol::Fetch{GetRequestId()});
}

void FragmentStream::SendRequest() {
  if (attempt_.HasFailed()) return Fail(attempt_.GetStatus(), /*is_fatal=*/true);
  const Participant* participant = attempt_.FindParticipant(GetClient());
  if (participant != nullptr && participant->IsPrepareRequested()) {
    return Fail(MakeError(sql_state::kInternalError, "request to group {} after its final one",
                          request_.group),
                /*is_fatal=*/true);
  }
  if (participant != nullptr && participant->HasLostState()) {
    return Fail(participant->MakeLostStateError(),
                /*is_fatal=*/true);
  }

  data_protocol::Execute execute{
      .request_id = GetRequestId(),
      .transaction_id = attempt_.id,
      .age_offset = attempt_.id - attempt_.age,
      .snapshot = read_mode_.shared_snapshot->snapshot.GetHeader(),
      .command_id = request_.command_id,
      .locking_request_count = participant == nullptr ? 0 : participant->locking_request_count,
      .acquires_locks = request_.acquires_locks,
      .is_snapshot_provisional = read_mode_.is_snapshot_provisional,
      .locks_first = read_mode_.LocksFirst(),
      .is_read_committed = read_mode_.rule == ScopeStack::ReadRule::kStatement,
      .is_dry_run = attempt_.mode == AttemptMode::kDryRun,
      .lock_timeout_ms = static_cast<uint32_t>(ChooseLockTimeout(request_, context_).count()),
      .skipped_row_count = received_row_count_,
      .fragment_id = request_.code->id,
      .arguments = request_.arguments,
      .read_command_offset = request_.read_command_offset,
      .map_version = request_.map_version,
      .is_serializable = attempt_.scopes.GetIsolation() == Isolation::kSerializable,
      .source_groups = request_.source_groups,
      .reports_skipped_writers = read_mode_.rule == ScopeStack::ReadRule::kProvisionalRead};
  execute.accepts_increments =
      request_.has_increment_plan && !request_.is_final && request_.read_command_offset == 0 &&
      attempt_.scopes.GetIsolation() == Isolation::kReadCommitted &&
      (execute.is_read_committed || (execute.is_snapshot_provisional && !execute.locks_first));
  attempt_.may_have_increments |= execute.accepts_increments;
  if (request_.acquires_locks) RegisterLockingRequest(execute);
  route_ = GetClient().GetRoute();
  send_time_ = GetClient().GetLoop().GetTime();
  stable_time_ = send_time_ - GetClient().GetLossTime();
  if (latest_snapshot_ != nullptr) execute.latest_version = latest_snapshot_->snapshot.GetVersion();
  GetClient().DefineFragment(*request_.code);
  GetClient().Send(execute);
  if (attempt_.has_priority && execute.acquires_locks && execute.locking_request_count == 0)
    GetClient().Send(data_protocol::PrioritizeLocks{attempt_.id});
}

void FragmentStream::RegisterLockingRequest(data_protocol::Execute& execute) {
  GroupClient& client = GetClient();
  auto& participants = attempt_.participants;
  Participant* participant = attempt_.FindParticipant(client);
  if (participant == nullptr) {
    participant = &participants.emplace_back(Participant{&client, client.GetLinkEpoch()});
    execute.history_position = proxy_.GetHistoryPosition();
  }
  ++participant->locking_request_count;
  execute.prepares = request_.is_final;
  if (request_.is_final) participant->vote_state = VoteState::kRequested;
  if (request_.is_call) {
    // The primary assumes these without a Proceed.
    participant->policy = data_protocol::ContentionPolicy::kChaining;
    participant->lock_release = data_protocol::LockRelease::kAtPrepare;
  }
  execute.reports_finish =
      execute.prepares && execute.locks_first && IsTrialLikelyElsewhere(attempt_, *participant);
  if (request_.command_id != attempt_.broadcast_command_id) ++attempt_.last_request_number;
  if (request_.is_broadcast) attempt_.broadcast_command_id = request_.command_id;
  request_number_ = attempt_.last_request_number;
  if (!request_.is_statement_inserting || !ExemptsInsertsFromLockOrder(attempt_))
    participant->last_request_number = request_number_;
  if (participant->outstanding_request_count++ == 0) {
    participant->first_waiting_request_number = request_number_;
    participant->has_reported_wait = false;
  }
  is_locking_ = true;
  if (std::exchange(is_unsent_, false)) --attempt_.unsent_request_count;
  if (request_.is_final) context_.advance_call.Schedule();
  attempt_.has_overlapping_requests |= std::ranges::any_of(participants, [&](const auto& other) {
    return &other != participant && other.outstanding_request_count > 0;
  });
}

void FragmentStream::EndLockingRequest() {
  if (!is_unsent_ && !is_locking_) return;
  context_.progress.NotifyAll();
  context_.advance_call.Schedule();
  if (std::exchange(is_unsent_, false)) --attempt_.unsent_request_count;
  if (std::exchange(is_held_, false)) --attempt_.held_request_count;
  if (!std::exchange(is_locking_, false)) return;
  Participant& participant = *attempt_.FindParticipant(GetClient());
  if (--participant.outstanding_request_count == 0 &&
      participant.policy <= data_protocol::ContentionPolicy::kSuspended) {
    // As on the primary, after the rollback of a trial.
    participant.policy = data_protocol::ContentionPolicy::kUndecided;
    participant.contention.reset();
  }
}

Status FragmentStream::RecordSnapshotUse(const data_protocol::Response& response) {
  ScopeStack::ResponseEffect effect = attempt_.scopes.RecordResponse(
      request_, read_mode_, response, /*has_attempt_failed=*/attempt_.HasFailed());
  if (effect.contended_row) {
    conflict_counter.Increment();
    attempt_.conflict = {*std::move(effect.contended_row), HashRequest(request_)};
  } else if (response.snapshot_use.required_version > 0 && !response.conflict_key.empty() &&
             attempt_.scopes.IsOneShot() && attempt_.scopes.HasUnlockedRead() &&
             attempt_.changed_rows.size() < RetainedLocks::kMaxRowCount) {
    attempt_.changed_rows.push_back(
        {request_.group, response.conflict_key, !request_.is_statement_non_waiting});
  }
  return attempt_.Fail(AbortCause::kOutdatedRead, std::move(effect.status));
}

void FragmentStream::HandleResponse(data_protocol::Response& response) {
  context_.wait_times.lock += std::chrono::microseconds(response.lock_wait_us);
  attempt_.timestamp = std::max(attempt_.timestamp, response.timestamp);
  if (!read_mode_.LocksFirst() && MayContradictRead(response, attempt_.key_accesses)) {
    response.status =
        MakeError(sql_state::kSerializationFailure,
                  "could not serialize access due to read/write dependencies among transactions");
  }
  for (const KeyAccess& access : response.accesses)
    attempt_.key_accesses.Add(access.kind, access.begin, access.end, request_.command_id);
  attempt_.is_urgent |= response.has_lock_queue && !attempt_.scopes.IsOneShot();
  if (response.has_contended_increments)
    attempt_.FindParticipant(GetClient())->has_contended_increments = true;
  if (is_locking_ && (response.lock_wait_us > 0 || response.snapshot_use.required_version > 0))
    attempt_.FindParticipant(GetClient())->has_met_other_holder = true;
  attempt_.RequestPolling(GetClient().GetLoop());
  if (const Status status = RecordSnapshotUse(response); !status.IsOk()) {
    Cancel();
    return Fail(status, /*is_fatal=*/true);
  }
  if (!response.status.IsOk()) {
    if (request_.acquires_locks && attempt_.request_failure.IsOk()) {
      attempt_.request_failure = response.status;
      attempt_.FindParticipant(GetClient())->has_failed_in_one_chain =
          response.predecessor_ids.size() <= 1;
    }
    if (response.status.HasCode(sql_state::kSnapshotTooOld) &&
        read_mode_.rule != ScopeStack::ReadRule::kProvisionalRead) {
      // Age alone never ends a snapshot's retention, so a retry can succeed, and clients retry
      // 40001.
      return Fail(
          MakeError(sql_state::kSerializationFailure,
                    "snapshot too old: it lapsed when the coordinator's manager session expired"),
          /*is_fatal=*/true);
    }
    if (IsDeadlockAfterReordering(read_mode_, response))
      response.status = MakeError(sql_state::kDeadlockDetected, "deadlock detected");
    return Fail(response.status, response.is_fatal);
  }
  if (response.chunk.is_last) {
    Finish();
    EndLockingRequest();
    if (request_.acquires_locks) --attempt_.incomplete_request_count;
    if (request_.acquires_locks && request_.is_final) {
      Participant& participant = *attempt_.FindParticipant(GetClient());
      participant.vote_state = VoteState::kReceived;
      participant.write_position = GetClient().GetWritePosition(response);
    }
  } else if (request_.acquires_locks) {
    GetClient().Send(data_protocol::Fetch{GetRequestId()});
  } else {
    is_fetch_due_ = true;
  }
  context_.progress.NotifyAll();
  AddChunk(response);
}

void FragmentStream::AddChunk(data_protocol::Response& response) {
  ResultChunk& chunk = response.chunk;
  const size_t size = chunk.bytes.size() + response.remaining_chunk_size;
  if (partial_chunk_.empty()) memory_charge_.AddSize(static_cast<int64_t>(size));
  if (!chunk.is_last && ExceedsQueryMemoryShare(memory_charge_.GetSize())) {
    Cancel();
    return Fail(MakeQueryMemoryError(), /*is_fatal=*/false);
  }
  if (response.remaining_chunk_size > 0 || !partial_chunk_.empty()) {
    partial_chunk_.reserve(size);
    partial_chunk_ += chunk.bytes;
    if (response.remaining_chunk_size > 0) return;
    chunk.bytes = std::exchange(partial_chunk_, {});
  }
  if (is_resent_ && (chunk.row_count > 0 || chunk.is_last)) {
    context_.primary_losses.RecordProgress(request_.command_id, request_.group);
  }
  received_row_count_ += chunk.row_count;
  chunks_.push_back(std::move(chunk));
}

void FragmentStream::HandleStatusQuery(const data_protocol::StatusQuery& query) {
  const bool names_latest =
      latest_snapshot_ != nullptr && latest_snapshot_->snapshot.GetVersion() == query.version;
  GetClient().Send(
      query.BuildAnswer((names_latest ? latest_snapshot_ : read_mode_.shared_snapshot)->snapshot));
}

void FragmentStream::HandleSnapshotMiss() {
  GetClient().Send(data_protocol::AddSnapshot{read_mode_.shared_snapshot->snapshot});
}

void FragmentStream::HandleContention(const data_protocol::RowContended& report) {
  Participant& participant = *attempt_.FindParticipant(GetClient());
  participant.contention = report;
  participant.has_increment_plan = request_.has_increment_plan;
  participant.first_waiting_request_number = request_number_;
  context_.advance_call.Schedule();
}

void FragmentStream::HandleTimestampProposal(data_protocol::OrderTimestamp timestamp) {
  attempt_.timestamp = std::max(attempt_.timestamp, timestamp);
  attempt_.FindParticipant(GetClient())->proposal_state = ProposalState::kReceived;
  context_.advance_call.Schedule();
}

void FragmentStream::HandleFragmentFinished(data_protocol::OrderTimestamp timestamp) {
  attempt_.timestamp = std::max(attempt_.timestamp, timestamp);
  attempt_.FindParticipant(GetClient())->vote_state = VoteState::kFragmentsFinished;
  context_.advance_call.Schedule();
}

void FragmentStream::HandleFailure(const Status& status) {
  // A group leaves only once no retained snapshot has a map that names it.
  if (!GetClient().IsActive()) return Fail(MakeOutdatedMapError(), /*is_fatal=*/true);
  const bool was_running = !std::exchange(is_fetch_due_, false);
  const bool is_link_lost = status.HasCode(sql_state::kSerializationFailure);
  // A request that waits for a contended row or for its vote has not caused the loss.
  const Participant* waiter = attempt_.FindParticipant(GetClient());
  const bool was_waiting =
      waiter != nullptr && (waiter->contention || waiter->HasFinishedFragments());
  EventLoop& loop = GetClient().GetLoop();
  if (is_link_lost && was_running && !was_waiting && !GetClient().HasSteppedDown(route_.term)) {
    context_.primary_losses.RecordLoss(request_.command_id, route_, loop.GetTime() - send_time_,
                                       stable_time_);
  }
  const bool holds_state = attempt_.FindParticipant(GetClient()) != nullptr;
  const std::optional<Duration> backoff =
      context_.primary_losses.GetBackoff(request_.command_id, request_.group);
  if ((!is_link_lost && backoff) ||
      context_.primary_losses.IsCausedByCommand(request_.command_id, request_.group)) {
    return Fail(MakeError(sql_state::kSerializationFailure,
                          "{}, after several of its primaries were lost during this statement",
                          status.GetError().message),
                /*is_fatal=*/holds_state);
  }
  if (!is_link_lost || holds_state) {
    attempt_.loss_backoff = std::max(attempt_.loss_backoff, backoff);
    return Fail(status, /*is_fatal=*/holds_state);
  }
  partial_chunk_ = std::string();
  memory_charge_.SetSize(std::ssize(request_.arguments));
  for (const ResultChunk& chunk : chunks_) memory_charge_.AddSize(std::ssize(chunk.bytes));
  if (!backoff) return ResendRequest();
  resend_timer_ = loop.CreateTimer([this] { ResendRequest(); });
  resend_timer_->Start(*backoff);
}

void FragmentStream::ResendRequest() {
  if (choose_replica_) SetClient(choose_replica_());
  request_.group = GetClient().GetRoute().group;
  is_resent_ = true;
  Start();
  ScheduleReplicaCheck();
}

// A call is linked only while it waits for its admission or for a link.
void FragmentStream::ScheduleReplicaCheck() {
  if (!choose_replica_ || !is_linked()) return;
  if (replica_check_timer_ == nullptr)
    replica_check_timer_ = GetClient().GetLoop().CreateTimer([this] { MoveToOpenReplica(); });
  replica_check_timer_->Start(kReplicaCheckInterval);
}

void FragmentStream::MoveToOpenReplica() {
  // The requests to a participant must keep their order.
  if (!is_linked() || !attempt_.participants.empty()) return;
  if (AwaitsAdmission() || !choose_replica_().IsOpen()) return ScheduleReplicaCheck();
  Finish();
  ResendRequest();
}

void FragmentStream::Fail(const Status& status, bool is_fatal) {
  Finish();
  EndLockingRequest();
  is_fetch_due_ = false;
  status_ = status;
  if (is_fatal) std::ignore = attempt_.Fail(AbortCause::kOther, status);
  context_.progress.NotifyAll();
}

}  // namespace snapshard::coordinator
