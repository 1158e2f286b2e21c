#include "manager/manager_state.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include <algorithm>
#include <functional>

#include "manager/exported_snapshots.h"
#include "manager/resize_driver.h"

namespace snapshard::manager {

using session_protocol::Commit;
using session_protocol::RejectionReason;

struct ManagerState::Step {
  SnapshotVersion version = 0;  // The version that the step yields, if it yields one.
  Delta delta;
  StepResult result;
};

StepResult ManagerState::ApplyStep(std::span<const Command> commands) {
  CHECK_LE(commands.size(), kMaxStepCommandCount);
  const TransactionId previous_xmax = xmax_;
  Step step{.version = version_ + 1};
  step.result.opened_session_ids.reserve(commands.size());
  for (const Command& command : commands) {
    step.result.opened_session_ids.push_back(0);
    std::visit([&](const auto& alternative) { Apply(alternative, step); }, command);
  }
  DecideDeferredCommits(step);

  step.delta.begin_count = xmax_ - previous_xmax;
  if (step.result.has_skipped_ids) {
    version_ = step.version;
  } else if (step.delta.begin_count > 0 || !step.delta.finished_ids.empty() ||
             routes_version_ == step.version) {
    auto& ids = step.delta.finished_ids;
    boost::sort::pdqsort_branchless(ids.begin(), ids.end(), std::greater());
    step.result.encoded_delta = EncodeDelta(step.delta, previous_xmax);
    version_ = step.version;
  }
  if (change_log_.IsActive()) change_log_.FinishStep(version_);
  return std::move(step.result);
}

void ManagerState::Apply(const OpenSession& command, Step& step) {
  Session session{.proxy = command.proxy, .retention = {.horizon = version_}};
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    auto& [session_id, earlier] = *entry;
    const bool is_same_proxy = earlier.proxy == command.proxy;
    const bool is_restarted =
        earlier.proxy.coordinator_index == command.proxy.coordinator_index &&
        earlier.proxy.process_incarnation != command.proxy.process_incarnation;
    if (!is_same_proxy && !is_restarted) {
      ++entry;
      continue;
    }
    // The reports of a proxy that lost its session are still running.
    if (!is_same_proxy) earlier.retention.pinned_snapshots.clear();
    Apply(ExpireSession{session_id}, step);
    if (is_same_proxy) {
      session.retention.pinned_snapshots = earlier.retention.pinned_snapshots;
      session.exported_snapshots = std::exchange(earlier.exported_snapshots, {});
    }
    entry = earlier.exported_snapshots.empty() ? sessions_.erase(entry) : std::next(entry);
  }
  step.result.opened_session_ids.back() = next_session_id_;
  sessions_.emplace(next_session_id_++, std::move(session));
}

void ManagerState::Apply(const Batch& batch, Step& step) {
  const auto entry = sessions_.find(batch.session_id);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  if (session.is_expired || batch.sequence != session.last_sequence + 1) return;
  session.last_sequence = batch.sequence;
  if (session.recent_results.size() == session_protocol::kMaxOutstandingBatchCount) {
    session.recent_results.pop_front();
  }
  BatchResult& result = session.recent_results.emplace_back(BatchResult{.first_id = xmax_});

  // Their commits are then rejected a second time, but the proxy uses the first reason.
  for (const TransactionId id : batch.unserializable_ids) {
    if (!Finish(id, batch.session_id, step)) continue;
    RecordAbort(id, step);
    result.rejections.push_back({id, RejectionReason::kUnserializable});
  }
  for (const Commit& commit : batch.commits) {
    if (const auto reason = DecideCommit(commit, batch.session_id, step)) {
      result.rejections.push_back({commit.transaction_id, *reason});
    }
  }
  for (const TransactionId id : batch.read_only_commit_ids) Finish(id, batch.session_id, step);
  for (const TransactionId id : batch.abort_ids) {
    if (Finish(id, batch.session_id, step)) RecordAbort(id, step);
  }
  in_flight_.Add(xmax_, batch.begin_count, batch.session_id);
  xmax_ += batch.begin_count;
  if (batch.min_xmax > xmax_) {
    skipped_ranges_.emplace(batch.min_xmax, std::exchange(xmax_, batch.min_xmax));
    step.result.has_skipped_ids = true;
  }
  for (const auto& operation : batch.counter_operations) {
    result.previous_counter_values.push_back(catalog_.ApplyCounterOperation(operation));
  }
  for (SequenceOperation operation : batch.sequence_operations) {
    if (operation.IsSetval()) operation.context = {step.version, ComputeXmin(), xmax_};
    const std::optional<SequencePosition> position = catalog_.ApplySequenceOperation(operation);
    if (!position)
      result.rejected_sequence_indexes.push_back(result.previous_sequence_positions.size());
    result.previous_sequence_positions.push_back(position.value_or(SequencePosition()));
  }
  for (const auto& operation : batch.lock_operations) {
    const auto* lock = std::get_if<session_protocol::AcquireLock>(&operation.action);
    const bool is_finished = lock != nullptr && lock->transaction_id != kInvalidTransactionId &&
                             !IsInFlight(lock->transaction_id);
    UpdateLocks(step, [&](const auto& context) {
      locks_.Apply(batch.session_id, operation, is_finished, context);
    });
  }
  if (batch.retention) UpdateRetention(*batch.retention, session.retention);
  if (batch.retention || !batch.exported_snapshots.empty()) {
    UpdateExportedSnapshots(batch.exported_snapshots, session.retention,
                            catalog_.GetImage().version, session.exported_snapshots);
  }
}

void ManagerState::Apply(const ExpireSession& command, Step& step) {
  const auto entry = sessions_.find(command.session_id);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  Retention& retention = session.retention;
  if (!session.is_expired && command.pins_recent_snapshots)
    retention.AddPin({retention.horizon, xmax_, version_ - retention.horizon});
  for (ExportedSnapshot& snapshot : session.exported_snapshots) {
    snapshot.is_orphaned = true;
    retention.AddPin(snapshot.pin);
  }
  session.is_expired = true;
  UpdateLocks(step,
              [&](const auto& context) { locks_.RemoveSession(command.session_id, context); });
  for (const TransactionId id : in_flight_.ListOwnedIds(command.session_id)) {
    Finish(id, command.session_id, step);
    RecordAbort(id, step);
  }
}

void ManagerState::Apply(const ForgetSession& command, Step& /*step*/) {
  if (FindLiveSession(command.session_id) == nullptr) sessions_.erase(command.session_id);
}

void ManagerState::Apply(const RecordOverdueTime& command, Step& /*step*/) {
  const auto entry = sessions_.find(command.session_id);
  if (entry != sessions_.end()) entry->second.overdue_ms = command.overdue_ms;
}

void ManagerState::Apply(const RegisterPrimary& command, Step& step) {
  if (command.route.term <= GetRegisteredTerm(command.route.group)) return;
  routes_[command.route.group] = {.route = command.route, .version = step.version};
  routes_version_ = step.version;
  if (!command.applied_index) return;
  // An inactive group with writes has been released. Its indexes must not count for its successor.
  if (layout_ != nullptr && command.route.group >= layout_->GetActiveGroupCount() &&
      command.last_write_index > 0)
    return;
  write_indexes_.try_emplace(command.route.group,
                             WriteIndexes{.untracked_index = *command.applied_index});
  auto& initial_indexes = write_indexes_[command.route.group].initial_indexes;
  auto& previous_terms = write_indexes_[command.route.group].previous_terms;
  if (initial_indexes.size() == WriteIndexes::kMaxTermCount) {
    previous_terms.erase(initial_indexes.begin()->first);
    initial_indexes.erase(initial_indexes.begin());
  }
  initial_indexes[command.route.term] = command.last_write_index;
  previous_terms[command.route.term] = command.logged_term;
}

void ManagerState::Apply(const RecordHistoryId& command, Step& /*step*/) {
  history_.RecordStart({command.history_id, version_});
}

void ManagerState::Apply(const RecordRestoreBounds& command, Step& /*step*/) {
  change_log_.RecordTime(command.time_us);
  for (const auto& [group, index] : command.applied_indexes)
    reported_indexes_[group] = std::max(reported_indexes_[group], index);
}

void ManagerState::Apply(const change_log_protocol::ChangeSlot& command, Step& /*step*/) {
  change_log_.ApplySlotChange(command, version_);
}

void ManagerState::Apply(const ChangeLayout& command, Step& step) {
  const auto& dropped = catalog_.GetDroppedStorage();
  const auto next_drop = dropped.upper_bound(ComputeRetention().GetOldestVersion());
  const auto previous =
      layout_ != nullptr ? layout_ : CreateInitialLayout(command.initial_group_count);
  std::optional<BucketLayout> layout =
      ApplyLayoutChange(*previous, command, step.version,
                        next_drop == dropped.begin() ? 0 : std::prev(next_drop)->first);
  if (!layout) return;
  layout_ = std::make_shared<BucketLayout>(*std::move(layout));
  routes_version_ = step.version;
  for (const auto& position : command.write_positions) RecordWriteIndex(position);
  // A group that has left can return with empty disks.
  erase_if(write_indexes_,
           [&](const auto& entry) { return entry.first >= layout_->GetActiveGroupCount(); });
  // Its last report can follow its release in the log, and must not count for its successor.
  const GroupId kept_group_count =
      std::min(previous->GetActiveGroupCount(), layout_->GetActiveGroupCount());
  reported_indexes_.erase(reported_indexes_.lower_bound(kept_group_count), reported_indexes_.end());
}

void ManagerState::Apply(const RecordStateLoss& command, Step& /*step*/) {
  state_loss_reporter_ = command.reporter;
}

void ManagerState::Apply(const AssignSequences& command, Step& /*step*/) {
  for (const auto& [counter_id, value] : command.last_values)
    catalog_.SetLastSequenceValue(counter_id, value);
}

void ManagerState::Apply(const ForgetDroppedStorage& command, Step& /*step*/) {
  catalog_.ForgetDroppedStorage(command.version);
}

void ManagerState::Apply(const ForgetOutcomes& command, Step& step) {
  step.result.first_retained_id = std::max(step.result.first_retained_id, command.end_id);
}

std::optional<RejectionReason> ManagerState::DecideCommit(const Commit& commit,
                                                          SessionId session_id, Step& step) {
  const TransactionId id = commit.transaction_id;
  if (!locks_.IsEmpty()) locks_.RecordCommitRequest(id);
  std::optional<RejectionReason> reason;
  for (const TransactionId predecessor_id : commit.predecessor_ids) {
    if (IsInFlight(predecessor_id) && IsInFlight(id)) {
      dependencies_.DeferCommit(predecessor_id, {session_id, commit});
      return RejectionReason::kDeferred;
    }
    if (dependencies_.MayHaveAborted(predecessor_id)) {
      reason = RejectionReason::kPredecessorAborted;
      break;
    }
  }
  if (!Finish(id, session_id, step)) return RejectionReason::kNotInFlight;
  if (!reason && layout_ != nullptr && commit.map_version &&
      *commit.map_version != layout_->map.version)
    reason = RejectionReason::kBucketsMoved;
  if (!reason && MayHaveLostWrites(commit)) reason = RejectionReason::kWritesLost;
  if (!reason && locks_.IsExcluded(commit)) reason = RejectionReason::kTableLocked;
  if (!reason) reason = catalog_.ApplyCommit(commit, step.version);
  reason ? RecordAbort(id, step) : RecordWriteIndexes(commit);
  if (commit.catalog_change && !reason) [[unlikely]] {
    const CatalogDelta undo = catalog_.BuildUndoDelta();
    for (auto& [other_id, session] : sessions_)
      ExtendCatalogUndos(undo, session.exported_snapshots);
  }
  if (change_log_.IsActive() && !reason) [[unlikely]]
    AddToChangeLog(commit, step);
  return reason;
}

void ManagerState::AddToChangeLog(const Commit& commit, Step& step) {
  change_log_.AddCommit(commit, step.version, step.result.commit_entries);
  if (commit.catalog_change)
    change_log_.AddCatalogUndo(catalog_.BuildUndoDelta(), *commit.catalog_change);
}

bool ManagerState::MayHaveLostWrites(const Commit& commit) const {
  for (const auto& [group, term, index, first_index, change_size] : commit.write_positions) {
    const auto& indexes = GetWriteIndexes(group).initial_indexes;
    if (indexes.upper_bound(term) == indexes.end()) [[likely]]
      continue;
    if (indexes.size() == WriteIndexes::kMaxTermCount && term < indexes.begin()->first) return true;
    for (auto later = indexes.upper_bound(term); later != indexes.end(); ++later) {
      if (later->second < index) return true;
    }
    const auto& terms = GetWriteIndexes(group).previous_terms;
    for (auto later = terms.upper_bound(term); later != terms.end(); ++later) {
      if (later->second < term) return true;
    }
  }
  return false;
}

void ManagerState::RecordWriteIndexes(const Commit& commit) {
  for (const auto& position : commit.write_positions) RecordWriteIndex(position);
}

void ManagerState::RecordWriteIndex(const session_protocol::WritePosition& position) {
  WriteIndexes& indexes = write_indexes_[position.group];
  indexes.committed_index = std::max(indexes.committed_index, position.index);
  indexes.committed_term = std::max(indexes.committed_term, position.term);
}

void ManagerState::DecideDeferredCommits(Step& step) {
  const auto& finished_ids = step.delta.finished_ids;  // It grows with each decision.
  for (size_t index = 0; index < finished_ids.size() && dependencies_.HasDeferredCommits();
       ++index) {
    for (const auto& [session_id, commit] :
         dependencies_.TakeDeferredCommits(finished_ids[index])) {
      DecideCommit(commit, session_id, step);
    }
  }
}

void ManagerState::RecordAbort(TransactionId transaction_id, Step& step) {
  step.result.aborted_ids.push_back(transaction_id);
  dependencies_.RecordAbort(transaction_id);
}

bool ManagerState::Finish(TransactionId transaction_id, SessionId session_id, Step& step) {
  if (!in_flight_.Remove(transaction_id, session_id)) return false;
  step.delta.finished_ids.push_back(transaction_id);
  if (!locks_.IsEmpty()) [[unlikely]] {
    UpdateLocks(step, [&](const auto& context) {
      locks_.ReleaseTransactionLocks(transaction_id, context);
    });
  }
  return true;
}

void ManagerState::UpdateLocks(const Step& step,
                               absl::FunctionRef<void(const GlobalLockTable::Context&)> update) {
  const auto list_live_sessions = [this] {
    std::set<SessionId> session_ids;
    for (const auto& [session_id, session] : sessions_) {
      if (!session.is_expired) session_ids.insert(session_id);
    }
    return session_ids;
  };
  update({step.delta.finished_ids.empty() ? version_ : step.version, catalog_, list_live_sessions});
  for (const ObjectId id : locks_.TakeReleasedTemporaryIds())
    catalog_.DropTemporaryStorage(id, step.version);
}

void ManagerState::UpdateRetention(const Retention& report, Retention& retention) const {
  Retention next{.horizon = std::clamp(report.horizon, retention.horizon, version_)};
  for (const PinnedSnapshot& snapshot : report.pinned_snapshots) {
    // Any other snapshot has lapsed: some of its row versions may be gone.
    if (retention.ContainsVersions(snapshot) || ComputeRetention().ContainsVersions(snapshot))
      next.AddPin(snapshot);
  }
  // The proxy can still use unpinned snapshots from before the expiry of its previous session.
  for (const PinnedSnapshot& range : retention.pinned_snapshots) {
    if (range.version < next.horizon && range.GetLastVersion() >= report.horizon)
      next.AddPin(range);
  }
  retention = std::move(next);
}

bool ManagerState::IsSkipped(TransactionId transaction_id) const {
  const auto range = skipped_ranges_.upper_bound(transaction_id);
  return range != skipped_ranges_.end() && range->second <= transaction_id;
}

TransactionId ManagerState::FindRecentId(uint64_t count) const {
  TransactionId end_id = xmax_;
  for (auto range = skipped_ranges_.rbegin();
       range != skipped_ranges_.rend() && end_id - range->first < count; ++range) {
    count -= end_id - range->first;
    end_id = range->second;
  }
  return end_id - std::min(end_id, count);
}

const Session* ManagerState::FindLiveSession(SessionId session_id) const {
  const auto entry = sessions_.find(session_id);
  return entry == sessions_.end() || entry->second.is_expired ? nullptr : &entry->second;
}

Retention ManagerState::ComputeRetention() const {
  Retention retention{.horizon = version_};
  auto& pinned = retention.pinned_snapshots;
  for (const auto& [session_id, session] : sessions_) {
    if (!session.is_expired)
      retention.horizon = std::min(retention.horizon, session.retention.horizon);
    const auto& session_pinned = session.retention.pinned_snapshots;
    pinned.insert(pinned.end(), session_pinned.begin(), session_pinned.end());
  }
  std::ranges::sort(pinned);
  pinned.erase(std::ranges::unique(pinned).begin(), pinned.end());
  return retention;
}

const WriteIndexes& ManagerState::GetWriteIndexes(GroupId group) const {
  static const WriteIndexes kNoIndexes;
  const auto entry = write_indexes_.find(group);
  return entry == write_indexes_.end() ? kNoIndexes : entry->second;
}

uint64_t ManagerState::GetRestoreIndex(GroupId group) const {
  const auto reported = reported_indexes_.find(group);
  return std::max(GetWriteIndexes(group).committed_index,
                  reported == reported_indexes_.end() ? 0 : reported->second);
}

Term ManagerState::GetRegisteredTerm(GroupId group) const {
  return FindRoute(group).value_or(Route()).term;
}

SnapshotVersion ManagerState::GetRegistrationVersion(GroupId group) const {
  const auto entry = routes_.find(group);
  return entry == routes_.end() ? 0 : entry->second.version;
}

std::optional<Route> ManagerState::FindRoute(GroupId group) const {
  const auto entry = routes_.find(group);
  return entry == routes_.end() ? std::nullopt : std::optional(entry->second.route);
}

std::vector<Route> ManagerState::ListRoutesChangedAfter(SnapshotVersion version) const {
  std::vector<Route> routes;
  if (routes_version_ <= version) return routes;
  for (const auto& [group, registered] : routes_) {
    if (registered.version > version) routes.push_back(registered.route);
  }
  return routes;
}

}  // namespace snapshard::manager
