#include "datanode/primary.h"

#include <algorithm>
#include <limits>

#include "common/logging.h"
#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;

// The standbys are asked whether they reach the manager after this time without a reply.
constexpr Duration kProbeDelay = 750ms;
constexpr Duration kHandoverInterval = 2s;
// Requests that were sent before a coordinator learned of the drain arrive within about this time.
constexpr Duration kMinDrainDuration = 20ms;
constexpr Duration kMaxDrainDuration = 250ms;

// Reads the applied log, because a decision that has only taken effect is lost in a failover.
TransactionId FindMinUndecidedId(const GroupState& state) {
  TransactionId min_id = std::numeric_limits<TransactionId>::max();
  for (const auto& [id, transaction] : state.GetPreparedTransactions())
    min_id = std::min(min_id, id);
  for (const TransactionId id : state.GetBulkLoads().ListUndecidedIds())
    min_id = std::min(min_id, id);
  return min_id;
}

HistoryPosition FindUndecidedWritePosition(const GroupState& state) {
  if (FindMinUndecidedId(state) == std::numeric_limits<TransactionId>::max()) return {};
  return state.GetWriteHistoryPosition();
}

}  // namespace

Primary::Primary(NodeEnvironment& environment, Term term, GroupState& state, ReplicatedLog& log,
                 ReadWorkers& workers, FragmentDecoder& fragment_decoder,
                 const DataNodeOptions& options)
    : environment_(environment),
      state_(state),
      log_(log),
      log_writer_(environment.loop, log),
      transactions_(environment.loop, options, state, log_writer_,
                    [this] { heartbeat_sender_.RequestHeartbeat(); }),
      deadlock_detector_(environment.loop, environment.node_id.group,
                         [this](uint64_t link_id, const data_protocol::Probe& probe) {
                           SendDeadlockProbe(link_id, probe);
                         }),
      workers_(workers),
      resizer_(environment, state, log, log_writer_, transactions_, workers.move_worker,
               [this] { heartbeat_sender_.RequestHeartbeat(); }),
      slot_hold_keeper_(state, log, log_writer_, options.max_slot_backlog_size),
      command_handler_(environment.loop, state, transactions_.GetOverlay(), log, log_writer_,
                       workers.scan_worker, workers.move_worker),
      context_(new PrimaryContext{environment, term, log, state, transactions_, deadlock_detector_,
                                  mirror_, fragment_decoder, workers.read_worker,
                                  workers.scan_worker, resizer_, command_handler_}),
      heartbeat_sender_(
          environment, [this] { return BuildHeartbeat(); },
          [this](group_protocol::HeartbeatReply reply) { HandleHeartbeatReply(std::move(reply)); }),
      last_reply_time_(environment.loop.GetTime()),
      next_handover_time_(last_reply_time_ + kHandoverInterval),
      periodic_timer_(environment.loop.CreateTimer([this] { RunPeriodicWork(); })) {
  transactions_.GetChains().SetProbeSender(std::bind_front(&Primary::SendDeadlockProbe, this));
  periodic_timer_->Start(kHeartbeatInterval);
}

Primary::~Primary() {
  for (const auto& [link_id, link] : links_) link->AnnounceDemotion();
  links_.clear();
  // A request on a worker reaches the row store through the context.
  workers_.CallAfterSubmittedJobs([context = std::move(context_)] {});
}

void Primary::AcceptLink(std::unique_ptr<Link> link) {
  if (!is_registered_ || transactions_.IsRestoring()) return;
  const uint64_t link_id = ++last_link_id_;
  links_[link_id] = std::make_unique<CoordinatorLink>(*context_, link_id, std::move(link),
                                                      [this, link_id] { links_.erase(link_id); });
}

void Primary::HandleSynchronousIndex(LogIndex index) {
  for (const auto& [link_id, link] : links_) link->HandleSynchronousIndex(index);
}

bool Primary::PollHandoverDrain() {
  const TimePoint now = environment_.loop.GetTime();
  const bool is_empty = transactions_.ListAllIds().empty();
  if (!drain_start_time_ || now - *drain_start_time_ >= kHandoverInterval) {
    if (is_empty) return true;
    drain_start_time_ = now;
    for (const auto& [link_id, link] : links_) link->SendReply(data_protocol::Draining{});
  }
  const Duration duration = now - *drain_start_time_;
  return duration >= kMaxDrainDuration || (duration >= kMinDrainDuration && is_empty);
}

group_protocol::Heartbeat Primary::BuildHeartbeat() {
  group_protocol::Heartbeat heartbeat{
      .term = context_->term,
      .unresolved_ids = transactions_.ListUnresolvedIds(),
      .dropped_through_version = state_.GetDroppedThroughVersion(),
      .decided_before_id = std::min(manager_xmin_, FindMinUndecidedId(state_)),
      .applied_index = state_.GetAppliedIndex(),
      .last_write_index = state_.GetLastWriteIndex(),
      .logged_term = state_.GetLoggedTerm(),
      .known_version = state_.GetKnownVersion(),
      .committed_write_index = state_.GetCommittedWriteIndex(),
      .max_logged_id = state_.FindMaxLoggedId(),
      .history_position = context_->history_guard.GetPosition(),
      .write_history_positions = state_.ListWriteHistoryPositions(),
      .reported_aborts =
          is_registered_ ? std::vector<QualifiedTransactionId>() : state_.GetReportedAborts()};
  heartbeat.blocking_coordinator_indexes = std::exchange(blocking_coordinator_indexes_, {});
  heartbeat.placement_report = log_.TakePlacementReport();
  if (heartbeat.placement_report)
    context_->request_meter.CompleteReport(environment_.loop.GetTime(),
                                           *heartbeat.placement_report);
  resizer_.CompleteHeartbeat(heartbeat);
  slot_hold_keeper_.CompleteHeartbeat(heartbeat);
  if (const auto holder = FindHolderOfLeavingGroup())
    heartbeat.resize.pending_work = fmt::format("waits for {}", *holder);
  return heartbeat;
}

std::optional<std::string_view> Primary::FindHolderOfLeavingGroup() const {
  const BucketLayout& layout = state_.GetLayout();
  if (!layout.IsInPhase(ResizePhase::kPurging) ||
      environment_.node_id.group < layout.map.group_count)
    return std::nullopt;
  if (!slot_hold_keeper_.HasReleasedVersion(layout.map.version))
    return "a replication slot that still needs its log";
  // The record of this phase counts as a write, and follows each entry that a restore can need.
  if (log_.IsHeldBefore(LogHolder::kArchive, state_.GetLastWriteIndex()))
    return "the archive, which lacks the end of its log";
  return std::nullopt;
}

void Primary::HandleHeartbeatReply(group_protocol::HeartbeatReply reply) {
  last_reply_time_ = environment_.loop.GetTime();
  for (auto& probe : probes_) probe.reset();
  // Coordinators may have advanced the position since the heartbeat, so the manager checks it
  // again.
  HistoryGuard& guard = context_->history_guard;
  const HistoryPosition position{reply.history.history_id, reply.version};
  if (!reply.has_history_mismatch &&
      !(guard.AcceptTransition(reply.history) && guard.AcceptPosition(position)))
    return heartbeat_sender_.RequestHeartbeat();
  const bool was_registered = std::exchange(is_registered_, CheckRegistration(reply));
  if (!is_registered_) return;
  if (!was_registered) log_writer_.AppendLazily(RegistrationRecord{context_->term});
  RecordHistoryPosition(position);
  manager_xmin_ = std::max(manager_xmin_, reply.xmin);
  for (const auto& [transaction_id, is_committed] : reply.finished_transactions) {
    if (!is_committed) RecordReportedAbort(transaction_id);
    transactions_.Decide({transaction_id, is_committed, reply.version});
  }
  if (reply.last_commit_version > state_.GetKnownVersion())
    log_writer_.Append(CommitVersionRecord{reply.last_commit_version});
  if (reply.registered_term == context_->term)
    transactions_.GetWriters().RecordStartVersion(reply.version);
  transactions_.GetWriters().AdvanceHorizon(reply.retention);
  mirror_.DropUnretained(reply.retention);
  if (reply.is_unreachable && reply.registered_term == context_->term) {
    StartHandover(std::nullopt, "most coordinators cannot reach it");
  }
  blocking_coordinator_indexes_ = slow_lock_holders_.DisconnectBlockers(
      reply.slow_coordinators, last_reply_time_, transactions_, links_);
  if (!blocking_coordinator_indexes_.empty()) heartbeat_sender_.RequestHeartbeat();
  if (reply.handover_request) log_.MovePrimary(*reply.handover_request);
  slot_hold_keeper_.HandleRetention(reply.slot_retention,
                                    command_handler_.GetErasureDriver().TakeFileWait());
  resizer_.HandleHeartbeatReply(reply);
  command_handler_.GetErasureDriver().HandleHeartbeatReply(reply);
  if (!resizer_.DefersCleanup()) ProposeCleanup(std::move(reply));
}

bool Primary::CheckRegistration(const group_protocol::HeartbeatReply& reply) {
  // An abort would be as wrong as a commit: the other history may have committed the transactions.
  if (reply.has_write_history_mismatch) {
    environment_.stop_node(MakeError(
        sql_state::kDataCorrupted,
        "the group has undecided writes from another history of the managers: "
        "their data directories have been replaced; restore the ones that were in use during those "
        "writes, or a backup"));
    return false;
  }
  if (reply.wrongly_aborted_id != kInvalidTransactionId) {
    environment_.stop_node(MakeError(
        sql_state::kDataCorrupted,
        "the group has discarded the writes of committed transaction {} under another history of "
        "the managers: their data directories have been replaced; restore a backup",
        reply.wrongly_aborted_id));
    return false;
  }
  // Either this member is deposed, or the group has forgotten terms with the disks of two members.
  // After a history mismatch, the new term discards all snapshots and unprepared transactions.
  if (reply.registered_term > context_->term || reply.is_other_member_registered ||
      reply.has_history_mismatch) {
    log_.AdvanceTerm(std::max(reply.registered_term, context_->term + 1));
    return false;
  }
  const bool has_committed_term = reply.committed_write_term <= state_.GetLoggedTerm();
  if (has_committed_term && reply.committed_write_index <= state_.GetLastWriteIndex())
    return !reply.has_unchecked_abort;
  environment_.stop_node(MakeError(sql_state::kDataCorrupted,
                                   "the group has lost committed writes: its last write has log "
                                   "index {} and term {}, but the manager has committed index {} "
                                   "and term {}; restore the newest data directories, or a backup",
                                   state_.GetLastWriteIndex(), state_.GetLoggedTerm(),
                                   reply.committed_write_index, reply.committed_write_term));
  return false;
}

void Primary::RecordHistoryPosition(HistoryPosition position) {
  const HistoryPosition write_position = FindUndecidedWritePosition(state_);
  const bool advances_write_position = write_position.history_id != 0 &&
                                       write_position.history_id == position.history_id &&
                                       write_position.version < position.version;
  if (position.history_id != reply_history_id_ || advances_write_position)
    log_writer_.AppendLazily(HistoryRecord{position});
  // The managers' steps already rely on this term's entries, and a restore needs their ID for that.
  if (position.history_id != reply_history_id_) log_writer_.Flush();
  reply_history_id_ = position.history_id;
}

void Primary::RecordReportedAbort(TransactionId transaction_id) {
  if (state_.GetWriteIndex(transaction_id) == 0) return;
  // A write of an earlier release has the empty position, which every history contains.
  const HistoryPosition position = state_.FindHistoryPosition(transaction_id);
  log_writer_.AppendLazily(ReportedAbortRecord{{transaction_id, position}});
}

void Primary::ProposeCleanup(group_protocol::HeartbeatReply reply) {
  CleanupRecord record{std::move(reply.retention), reply.dropped_through_version,
                       std::move(reply.dropped_storage_ids)};
  SelectEarlyRemovals(record);
  // A version that is written back after the removal of its storage would stay there forever.
  const auto is_removal_blocked = [&] {
    return transactions_.IsRestoring() || resizer_.IsImporting() ||
           record.dropped_through_version > record.retention.GetOldestVersion() ||
           std::ranges::any_of(record.dropped_storage_ids, [&](StorageId storage_id) {
             return transactions_.GetOverlay().HasVersionIn(GetStorageRange(storage_id));
           });
  };
  const auto swap_removals = [&] {
    std::swap(record.dropped_through_version, deferred_removal_.dropped_through_version);
    std::swap(record.dropped_storage_ids, deferred_removal_.dropped_storage_ids);
  };
  if (is_removal_blocked()) {
    // Under frequent drops, the newest list is always blocked, so an earlier one takes its place.
    swap_removals();
    if (is_removal_blocked()) {
      swap_removals();
      record.dropped_through_version = 0;
      record.dropped_storage_ids.clear();
    }
  }
  if (state_.WouldFreeVersions(record)) log_writer_.Append(std::move(record));
}

void Primary::SelectEarlyRemovals(CleanupRecord& record) {
  if (!resizer_.IsImporting()) return early_removed_storage_ids_.clear();
  if (transactions_.IsRestoring()) return;
  for (const StorageId storage_id : record.dropped_storage_ids) {
    if (early_removed_storage_ids_.contains(storage_id) ||
        transactions_.GetOverlay().HasVersionIn(GetStorageRange(storage_id)))
      continue;
    early_removed_storage_ids_.insert(storage_id);
    record.early_removed_storage_ids.push_back(storage_id);
  }
}

void Primary::RunPeriodicWork() {
  periodic_timer_->Start(kHeartbeatInterval);
  // Coordinators report a restoring primary as unreachable, and a successor would start over.
  if (transactions_.IsRestoring())
    next_handover_time_ = environment_.loop.GetTime() + kHandoverInterval;
  log_writer_.Flush();

  if (environment_.loop.GetTime() - last_reply_time_ >= kProbeDelay) ProbeStandbys();
  if (IsBlockedByStore()) StartHandover(std::nullopt, "requests wait for its stalled store");
  // While a standby is down, reads that still progress do not justify an election.
  if (HasSlowReads() &&
      (log_.AreAllStandbysAvailable() || workers_.GetScanStallTime() >= kStoreStallTimeout))
    StartHandover(std::nullopt, "requests wait for slow reads of its store");
}

bool Primary::HasSlowReads() const { return workers_.GetSlowReadTime() >= kStoreStallTimeout; }

// A stalled write-back that delays no request or resize may only be a long flush or checkpoint.
bool Primary::IsBlockedByStore() const {
  const bool is_write_back_awaited =
      !state_.GetPendingSpills().empty() || state_.GetLastEditIndex() > state_.GetStoredIndex() ||
      state_.GetBacklogSize() > transactions_.GetOptions().max_backlog_size ||
      resizer_.GetReadiness().IsWaitingForWriteBack();
  return workers_.read_worker.GetStallTime() >= kStoreStallTimeout ||
         (is_write_back_awaited && state_.GetWriteBackStallTime() >= kStoreStallTimeout);
}

void Primary::SendDeadlockProbe(uint64_t link_id, const data_protocol::Probe& probe) {
  if (const auto link = links_.find(link_id); link != links_.end()) {
    return link->second->SendReply(probe);
  }
  // The blocker prepared on an earlier link or primary, and can still wait on another group.
  for (const auto& [id, link] : links_) link->SendReply(probe);
}

void Primary::ProbeStandbys() {
  for (uint16_t member_index = 0; member_index < kMemberCount; ++member_index) {
    if (member_index == environment_.node_id.index) continue;
    std::optional<ManagerProbe>& probe = probes_[member_index];
    if (!probe || probe->IsClosed()) {
      probe.emplace(environment_, member_index);
    } else if (probe->IsManagerReachable()) {
      StartHandover(member_index, "it cannot reach the manager, and a standby can");
    }
  }
}

void Primary::StartHandover(std::optional<uint16_t> member_index, std::string_view reason) {
  if (environment_.loop.GetTime() < next_handover_time_) return;
  next_handover_time_ = environment_.loop.GetTime() + kHandoverInterval;
  LogWarning("{} hands over term {}: {}", environment_.node_id.GetName(), context_->term, reason);
  log_.TransferPrimary(member_index);
}

}  // namespace snapshard::datanode
