#include "coordinator/transaction/fragment_stream.h"

#include <algorithm>

#include "common/metrics.h"
#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {
namespace {

constexpr size_t kMaxRequestSize = kMaxLinkMessageSize / 2;

Counter conflict_counter("coordinator_conflicts_total", "Requests that failed on a contended row.");

std::shared_ptr<const SharedSnapshot> GetRequestSnapshot(const FragmentRequest& request,
                                                         const Attempt& attempt) {
  if (request.retained_snapshot != nullptr)
    return std::static_pointer_cast<const SharedSnapshot>(request.retained_snapshot);
  return request.uses_latest_snapshot ? attempt.latest_snapshot : attempt.start.shared_snapshot;
}

}  // namespace

FragmentStream::FragmentStream(GroupClient& client, FragmentRequest request, Attempt& attempt,
                               WaitContext& context)
    : GroupCall(client),
      request_(std::move(request)),
      attempt_(attempt),
      context_(context),
      shared_snapshot_(GetRequestSnapshot(request_, attempt)) {
  CHECK(shared_snapshot_ != nullptr);
  memory_charge_.SetSize(std::ssize(request_.arguments));
  const size_t size = request_.code->bytes.size() + request_.arguments.size();
  if (size <= kMaxRequestSize) return;
  status_ = MakeError(sql_state::kProgramLimitExceeded,
                      "request of {} bytes to group {} exceeds the limit of {} bytes", size,
                      request_.group, kMaxRequestSize);
}

FragmentStream::~FragmentStream() {
  EndOvertaking();
  EndLockingRequest();
  for (const ResultChunk& chunk : chunks_) context_.buffered_chunk_size -= std::ssize(chunk.bytes);
}

void FragmentStream::Send(bool precedes_commit, bool is_last_of_group) {
  request_.is_final |= precedes_commit && is_last_of_group;
  defers_response_ = precedes_commit && !is_last_of_group;
  is_queued_ = request_.acquires_locks;
  attempt_.queued_request_count += is_queued_ ? 1 : 0;
  is_overtaking_ = CanOvertake();
  if (is_overtaking_) ++context_.overtaking_read_count;
  Start();
}

Task<Result<ResultChunk>> FragmentStream::ReadChunk() {
  while (true) {
    if (!attempt_.fatal_status.IsOk()) co_return attempt_.fatal_status;
    if (!context_.interrupt.IsOk()) co_return context_.interrupt;
    if (next_chunk_index_ < chunks_.size()) break;
    if (!status_.IsOk()) co_return status_;
    SendDueFetch();
    co_await context_.progress.Wait();
  }
  ResultChunk chunk = std::exchange(chunks_[next_chunk_index_++], {});
  context_.buffered_chunk_size -= std::ssize(chunk.bytes);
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
  if (!attempt_.fatal_status.IsOk()) return Fail(attempt_.fatal_status, /*is_fatal=*/true);
  const Participant* participant = attempt_.FindParticipant(GetClient());
  if (participant != nullptr && participant->is_prepare_requested) {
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
      .transaction_id = attempt_.start.id,
      .age_offset = attempt_.start.id - attempt_.age,
      .snapshot = shared_snapshot_->snapshot.GetHeader(),
      .command_id = request_.command_id,
      .locking_request_count = participant == nullptr ? 0 : participant->locking_request_count,
      .acquires_locks = request_.acquires_locks,
      .is_snapshot_provisional = is_snapshot_provisional_,
      .locks_first = locks_first_,
      .is_read_committed = is_read_committed_,
      .is_dry_run = attempt_.is_dry_run,
      .stable_storage_ids = stable_storage_ids_,
      .lock_timeout_ms = static_cast<uint32_t>(context_.lock_timeout.count()),
      .skipped_row_count = received_row_count_,
      .fragment_id = request_.code->id,
      .arguments = request_.arguments};
  if (request_.acquires_locks) RegisterLockingRequest(execute);
  route_ = GetClient().GetRoute();
  GetClient().DefineFragment(*request_.code);
  GetClient().Send(execute);
}

void FragmentStream::RegisterLockingRequest(data_protocol::Execute& execute) {
  GroupClient& client = GetClient();
  auto& participants = attempt_.participants;
  Participant* participant = attempt_.FindParticipant(client);
  if (participant == nullptr) {
    participant = &participants.emplace_back(Participant{&client, client.GetCopyTracker()});
  }
  ++participant->locking_request_count;
  execute.prepares = participant->is_prepare_requested = request_.is_final;
  execute.defers_response = defers_response_;
  if (execute.prepares && locks_first_) RequestEarlyReports(attempt_, *participant, execute);
  ++participant->outstanding_request_count;
  --attempt_.queued_request_count;
  is_queued_ = false;
  is_locking_ = true;
  if (request_.is_final) context_.advance_call.Schedule();
  attempt_.has_overlapping_requests |= std::ranges::any_of(participants, [&](const auto& other) {
    return &other != participant && other.outstanding_request_count > 0;
  });
}

void FragmentStream::EndOvertaking() {
  if (!std::exchange(is_overtaking_, false)) return;
  --context_.overtaking_read_count;
  context_.advance_call.Schedule();
}

void FragmentStream::EndLockingRequest(bool has_succeeded) {
  if (std::exchange(is_queued_, false)) {
    --attempt_.queued_request_count;
    context_.advance_call.Schedule();
  }
  if (!std::exchange(is_locking_, false)) return;
  Participant& participant = *attempt_.FindParticipant(GetClient());
  participant.has_unsuccessful_request |= !has_succeeded;
  if (--participant.outstanding_request_count == 0 &&
      participant.policy == data_protocol::ContentionPolicy::kSuspended) {
    participant.policy = data_protocol::ContentionPolicy::kUndecided;  // As after its rollback.
  }
  context_.advance_call.Schedule();
}

void FragmentStream::RecordStableReads(const TableWrites& table_writes,
                                       const TableAccessSet& accesses) {
  if (!locks_first_ || !context_.is_whole || request_.is_hint) return;
  const std::vector<FragmentCode::UnlockedScan>& scans = request_.code->unlocked_scans;
  bool needs_own_writes = false;
  for (const auto& [table_id, storage_id] : scans) {
    if (!table_writes.IsStable(table_id, shared_snapshot_->snapshot.GetVersion())) continue;
    stable_storage_ids_.push_back(storage_id);
    if (std::ranges::count(attempt_.stable_table_ids, table_id) == 0)
      attempt_.stable_table_ids.push_back(table_id);
    needs_own_writes |= std::ranges::any_of(accesses.GetAccesses(), [&](const TableAccess& access) {
      return access.table_id == table_id && (access.kinds & TableAccess::kWrite) != 0;
    });
  }
  can_overtake_ |= !request_.acquires_locks && !scans.empty() &&
                   stable_storage_ids_.size() == scans.size() && !needs_own_writes;
}

Status FragmentStream::RecordSnapshotUse(const data_protocol::Response& response) {
  if (request_.is_hint) return {};
  const bool has_new_predecessor = attempt_.AddPredecessors(response.predecessor_ids);
  attempt_.needs_new_snapshot |= has_new_predecessor && locks_first_;
  if (has_new_predecessor || response.snapshot_use.required_version > 0)
    ++context_.lock_handover_count;
  const bool is_repeated = is_snapshot_provisional_ && !locks_first_ && !response.status.IsOk();
  if (!uses_transaction_snapshot_ || is_repeated || !attempt_.fatal_status.IsOk()) return {};
  if (request_.acquires_locks) {
    attempt_.last_locking_command_id =
        std::max(attempt_.last_locking_command_id, request_.command_id);
  }
  const auto [has_unlocked_read, required_version] = response.snapshot_use;
  if (has_unlocked_read || (required_version > 0 && attempt_.has_released_read)) {
    attempt_.RecordUnlockedRead(shared_snapshot_->snapshot.GetVersion());
  }
  if (locks_first_) {
    attempt_.needs_new_snapshot |= required_version > 0;
  } else if (required_version > attempt_.required_version) {
    attempt_.required_version = required_version;
    attempt_.required_row = {request_.group, response.conflict_key};
  }
  if (IsConflict(response.status) && !response.conflict_key.empty()) {
    conflict_counter.Increment();
    attempt_.contended_row = {request_.group, response.conflict_key};
    return {};
  }
  // A statement that runs to its end locks all the rows that its next attempt needs.
  const bool continues =
      is_read_committed_ || (locks_first_ && request_.acquires_locks && !is_snapshot_provisional_);
  if (continues || !attempt_.HasOutdatedRead()) return {};
  if (!locks_first_) {
    conflict_counter.Increment();
    attempt_.contended_row = attempt_.required_row;
  }
  return Attempt::MakeOutdatedReadError();
}

void FragmentStream::RecordStatementResponse(data_protocol::Response& response) {
  StatementState& statement = *attempt_.statement;
  if (!statement.first_group) statement.first_group = request_.group;
  statement.uses_several_groups |= statement.first_group != request_.group;
  // Such a request has no other conflict on a row.
  if (response.status.HasCode(sql_state::kSerializationFailure) && !response.is_fatal &&
      !response.conflict_key.empty()) {
    statement.has_reordering_deadlock = true;
    response.status = MakeError(sql_state::kDeadlockDetected, "deadlock detected");
  }
}

void FragmentStream::HandleResponse(data_protocol::Response& response) {
  EndOvertaking();
  context_.wait_times.lock += std::chrono::microseconds(response.lock_wait_us);
  attempt_.timestamp = std::max(attempt_.timestamp, response.timestamp);
  if (is_read_committed_) RecordStatementResponse(response);
  if (const Status status = RecordSnapshotUse(response); !status.IsOk()) {
    Cancel();
    return Fail(status, /*is_fatal=*/true);
  }
  if (!response.status.IsOk()) {
    if (request_.acquires_locks && attempt_.request_failure.IsOk()) {
      attempt_.request_failure = response.status;
      attempt_.FindParticipant(GetClient())->has_failed_with_one_lock = !response.has_several_locks;
    }
    if (response.status.HasCode(sql_state::kSnapshotTooOld)) {
      // Age alone never ends a snapshot's retention, so a retry can succeed, and clients retry
      // 40001.
      return Fail(
          MakeError(sql_state::kSerializationFailure,
                    "snapshot too old: it lapsed when the coordinator's manager session expired"),
          /*is_fatal=*/true);
    }
    return Fail(response.status, response.is_fatal);
  }
  if (response.chunk.is_last) {
    Finish();
    EndLockingRequest(/*has_succeeded=*/true);
    if (request_.acquires_locks && request_.is_final) {
      attempt_.FindParticipant(GetClient())->vote = {response.vote_index,
                                                     response.is_vote_conditional};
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
  if (chunk.is_last || (is_resent_ && chunk.row_count > 0))
    context_.primary_losses.RecordProgress(request_);
  request_.code->has_succeeded |= chunk.is_last;
  context_.buffered_chunk_size += std::ssize(chunk.bytes);
  received_row_count_ += chunk.row_count;
  chunks_.push_back(std::move(chunk));
}

void FragmentStream::HandleSnapshotMiss(const data_protocol::SnapshotMiss& miss) {
  GetClient().Send(data_protocol::AnswerSnapshotMiss(miss, shared_snapshot_->snapshot,
                                                     shared_snapshot_->encoded_snapshot));
}

void FragmentStream::HandleContention(const data_protocol::RowContended& report) {
  Participant& participant = *attempt_.FindParticipant(GetClient());
  participant.contention = report;
  participant.has_proposed_timestamp = report.timestamp != 0;
  attempt_.timestamp = std::max(attempt_.timestamp, report.timestamp);
  if (context_.handle_contention) context_.handle_contention();
  context_.advance_call.Schedule();
}

void FragmentStream::HandleTimestampProposal(data_protocol::OrderTimestamp timestamp) {
  attempt_.timestamp = std::max(attempt_.timestamp, timestamp);
  attempt_.FindParticipant(GetClient())->has_proposed_timestamp = true;
  context_.advance_call.Schedule();
}

void FragmentStream::HandleFragmentFinished(data_protocol::OrderTimestamp timestamp) {
  attempt_.timestamp = std::max(attempt_.timestamp, timestamp);
  attempt_.FindParticipant(GetClient())->has_finished_fragments = true;
  context_.advance_call.Schedule();
}

void FragmentStream::HandleFailure(const Status& status) {
  const bool was_running = !std::exchange(is_fetch_due_, false);
  const bool is_link_lost = status.HasCode(sql_state::kSerializationFailure);
  // A request that waits for a contended row or for its vote has not caused the loss.
  const Participant* waiter = attempt_.FindParticipant(GetClient());
  const bool was_waiting =
      waiter != nullptr && (waiter->contention || waiter->has_finished_fragments);
  if (is_link_lost && was_running && !was_waiting)
    context_.primary_losses.RecordLoss(route_, request_);
  const bool holds_state = attempt_.FindParticipant(GetClient()) != nullptr;
  if (!is_link_lost || holds_state || context_.primary_losses.IsRepeated()) {
    return Fail(status, /*is_fatal=*/holds_state);
  }
  partial_chunk_ = std::string();
  memory_charge_.SetSize(std::ssize(request_.arguments));
  for (const ResultChunk& chunk : chunks_) memory_charge_.AddSize(std::ssize(chunk.bytes));
  is_resent_ = true;
  Start();
}

void FragmentStream::Fail(const Status& status, bool is_fatal) {
  Finish();
  EndOvertaking();
  EndLockingRequest();
  is_fetch_due_ = false;
  status_ = status;
  if (is_fatal && attempt_.fatal_status.IsOk()) attempt_.fatal_status = status;
  context_.progress.NotifyAll();
}

}  // namespace snapshard::coordinator
