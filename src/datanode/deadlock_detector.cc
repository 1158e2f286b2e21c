#include "datanode/deadlock_detector.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <set>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
using data_protocol::Probe;

// Probes are repeated, because a link can lose one, and a cycle can close at any time.
constexpr Duration kMinProbeInterval = 10ms;
constexpr Duration kMaxProbeInterval = 100ms;
constexpr Duration kMinProbeIntervalAfterCycle = 1ms;
constexpr Duration kRecentCycleDuration = 1s;
// A transaction with more locks meets many cycles in turn, so its first probe is not delayed.
constexpr size_t kMaxLockCountForDelay = 256;
constexpr Duration kMinWaitTimeForAllBlockers = 50ms;
// Bounds the probes between thousands of waiters and thousands of shared holders.
constexpr size_t kMaxExtraBlockerCountPerSecond = 50'000;

Counter probe_counter("data_deadlock_probes_total", "Deadlock probes that were sent or forwarded.");
Counter deadlock_counter("data_deadlocks_total", "Lock requests that failed to end a deadlock.");

TransactionId GetDisplayedId(const LockOwner& owner) {
  return owner.is_reservation ? owner.age : owner.transaction_id;
}

}  // namespace

DeadlockDetector::Watch::Watch(DeadlockDetector& detector, LockRequest& request,
                               std::string_view row_key)
    : detector_(detector),
      request_(request),
      storage_id_(
          boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(row_key.data()))),
      cycle_expiry_time_(
          detector.cycle_expiry_times_[request.lock->hash % detector.cycle_expiry_times_.size()]),
      entry_(detector.watches_.emplace(request.owner->age, this)),
      start_time_(detector.loop_.GetTime()),
      backoff_start_time_(start_time_),
      first_probe_id_(detector.last_probe_id_ + 1),
      timer_(detector.loop_.CreateTimer([this] { StartProbes(); })) {
  const bool is_large = request.owner->acquisitions.GetSize() > kMaxLockCountForDelay;
  timer_->Start(is_large || HasRecentCycle() ? 0s : kMinProbeInterval);
}

bool DeadlockDetector::Watch::HasRecentCycle() const {
  return detector_.loop_.GetTime() < cycle_expiry_time_;
}

void DeadlockDetector::Watch::RecordCycle() {
  cycle_expiry_time_ = detector_.loop_.GetTime() + kRecentCycleDuration;
}

bool DeadlockDetector::Watch::ConfirmWait() {
  if (request_.is_linked()) LockTable::GrantIfUnblocked(request_);
  return request_.is_linked();
}

std::vector<const LockOwner*> DeadlockDetector::Watch::SelectBlockers() {
  const TimePoint now = detector_.loop_.GetTime();
  if (now >= detector_.count_reset_time_) {
    detector_.extra_blocker_count_ = 0;
    detector_.count_reset_time_ = now + 1s;
  }
  if (now - start_time_ < kMinWaitTimeForAllBlockers ||
      detector_.extra_blocker_count_ >= kMaxExtraBlockerCountPerSecond) {
    return {LockTable::FindBlocker(request_)};
  }
  std::vector<const LockOwner*> blockers = LockTable::ListBlockers(request_);
  detector_.extra_blocker_count_ += blockers.size() - 1;
  return blockers;
}

Probe::Wait DeadlockDetector::Watch::DescribeWait(const LockOwner& blocker) const {
  return {request_.owner->age, detector_.group_, blocker.age};
}

void DeadlockDetector::Watch::ScheduleProbes() {
  const Duration elapsed_time = detector_.loop_.GetTime() - backoff_start_time_;
  const Duration min_interval = HasRecentCycle() ? kMinProbeIntervalAfterCycle : kMinProbeInterval;
  timer_->Start(std::clamp(elapsed_time / 4, min_interval, kMaxProbeInterval));
}

void DeadlockDetector::Watch::StartProbes() {
  if (!ConfirmWait()) return;
  ScheduleProbes();
  for (const LockOwner* claim : LockTable::ListRevocableClaims(request_)) {
    detector_.send_probe_(
        claim->link_id,
        {.target_age = claim->age, .target_id = claim->transaction_id, .revokes_claim = true});
  }
  const uint64_t probe_id = ++detector_.last_probe_id_;
  for (const LockOwner* blocker : SelectBlockers()) {
    const Probe::Wait wait = DescribeWait(*blocker);
    ForwardProbe({.initiator = wait, .probe_id = probe_id, .victim = wait}, *blocker);
    if (request_.owner->has_priority) ForwardProbe({.passes_priority = true}, *blocker);
  }
}

void DeadlockDetector::Watch::HandleProbe(Probe probe) {
  if (!ConfirmWait()) return;
  if (probe.passes_priority) return LockTable::PrioritizeOwner(request_);
  const std::vector<const LockOwner*> blockers = SelectBlockers();
  if (probe.has_found_cycle) RecordCycle();
  const auto has_wait = [&](const Probe::Wait& wait) {
    return std::ranges::any_of(
        blockers, [&](const LockOwner* blocker) { return DescribeWait(*blocker) == wait; });
  };
  if (probe.victim == Probe::Wait{.age = request_.owner->age}) {
    deadlock_counter.Increment();
    return request_.Complete(LockResult::kDeadlockAfterReordering);
  }
  if (request_.owner->age == probe.initiator.age) {
    if (probe.has_found_cycle || !has_wait(probe.initiator) || probe.probe_id < first_probe_id_)
      return;
    probe.has_found_cycle = true;
    RecordCycle();
    backoff_start_time_ = detector_.loop_.GetTime();
    ScheduleProbes();
    probe.probe_id = ++detector_.last_probe_id_;
  } else if (probe.has_found_cycle && has_wait(probe.victim)) {
    deadlock_counter.Increment();
    return request_.Complete(probe.has_reordered_locks ? LockResult::kDeadlockAfterReordering
                                                       : LockResult::kDeadlock);
  }
  const bool becomes_victim = !probe.has_found_cycle && request_.owner->age > probe.victim.age;
  for (const LockOwner* blocker : blockers) {
    if (becomes_victim) probe.victim = DescribeWait(*blocker);
    ForwardProbe(probe, *blocker);
  }
}

void DeadlockDetector::Watch::ForwardProbe(Probe probe, const LockOwner& blocker) const {
  // A blocker of the same age is an aborted earlier attempt, or a batch that the owner is spilling.
  if (blocker.age < probe.initiator.age || blocker.age == request_.owner->age) return;
  if (blocker.is_releasing) return;  // A later probe finds the cycle if the lock stays.
  probe.target_age = blocker.age;
  probe.target_id = blocker.is_reservation ? kInvalidTransactionId : blocker.transaction_id;
  probe_counter.Increment();
  detector_.send_probe_(blocker.link_id, probe);
}

void DeadlockDetector::HandleProbe(const Probe& probe) {
  const auto [begin, end] = watches_.equal_range(probe.target_age);
  for (auto entry = begin; entry != end; ++entry) entry->second->HandleProbe(probe);
}

void DeadlockDetector::SendReport(const LockOwner& owner, Probe report) {
  report.initiator.group = group_;
  report.target_age = owner.age;
  report.target_id = owner.transaction_id;
  send_probe_(owner.link_id, report);
}

void DeadlockDetector::CollectWaits(GroupActivity& activity) {
  // The requests of a queue have the same blockers, apart from each one's own lock. So two of them
  // cover all.
  std::map<std::pair<const RowLock*, uint8_t>, int> request_counts;
  std::set<TransactionId> blocker_ids;
  for (const auto& [age, watch] : watches_) {
    if (!watch->ConfirmWait()) continue;
    const LockRequest& request = watch->request_;
    activity.lock_waits.push_back({GetDisplayedId(*request.owner),
                                   GetDisplayedId(*LockTable::FindBlocker(request)),
                                   watch->storage_id_});
    if (++request_counts[{request.lock, request.queue_index}] > 2) continue;
    for (const LockOwner* blocker : LockTable::ListBlockers(request))
      blocker_ids.insert(GetDisplayedId(*blocker));
  }
  activity.blocker_ids.assign(blocker_ids.begin(), blocker_ids.end());
}

}  // namespace snapshard::datanode
