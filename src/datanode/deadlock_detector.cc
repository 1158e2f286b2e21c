#include "datanode/deadlock_detector.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
using data_protocol::Probe;

// Probes are repeated, because a link can lose one, and a cycle can close at any time.
constexpr Duration kMinProbeInterval = 10ms;
constexpr Duration kMaxProbeInterval = 100ms;
// A transaction with more locks meets many cycles in turn, so its first probe is not delayed.
constexpr size_t kMaxLockCountForDelay = 256;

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
      entry_(detector.watches_.emplace(request.owner->age, this)),
      start_time_(detector.loop_.GetTime()),
      first_probe_id_(detector.last_probe_id_ + 1),
      timer_(detector.loop_.CreateTimer([this] { StartProbe(); })) {
  timer_->Start(request.owner->acquisitions.GetSize() > kMaxLockCountForDelay ? 0s
                                                                              : kMinProbeInterval);
}

Probe::Wait DeadlockDetector::Watch::DescribeWait() const {
  return {request_.owner->age, detector_.group_, LockTable::FindBlocker(request_)->age};
}

void DeadlockDetector::Watch::StartProbe() {
  if (!request_.is_linked()) return;
  const Duration wait_time = detector_.loop_.GetTime() - start_time_;
  timer_->Start(std::clamp(wait_time / 4, kMinProbeInterval, kMaxProbeInterval));
  const Probe::Wait wait = DescribeWait();
  ForwardProbe({.initiator = wait, .probe_id = ++detector_.last_probe_id_, .victim = wait});
}

void DeadlockDetector::Watch::HandleProbe(Probe probe) {
  if (!request_.is_linked()) return;
  const Probe::Wait wait = DescribeWait();
  if (wait.age == probe.initiator.age) {
    if (probe.has_found_cycle || wait != probe.initiator || probe.probe_id < first_probe_id_)
      return;
    probe.has_found_cycle = true;
    probe.probe_id = ++detector_.last_probe_id_;
  } else if (!probe.has_found_cycle) {
    if (wait.age > probe.victim.age) probe.victim = wait;
  } else if (wait == probe.victim) {
    deadlock_counter.Increment();
    return request_.Complete(probe.has_reordered_locks ? LockResult::kDeadlockAfterReordering
                                                       : LockResult::kDeadlock);
  }
  ForwardProbe(probe);
}

void DeadlockDetector::Watch::ForwardProbe(Probe probe) const {
  const LockOwner& blocker = *LockTable::FindBlocker(request_);
  // A blocker of the same age is an aborted earlier attempt, or a batch that the owner is spilling.
  if (blocker.age < probe.initiator.age || blocker.age == request_.owner->age) return;
  probe.target_age = blocker.age;
  probe.target_id = blocker.is_reservation ? kInvalidTransactionId : blocker.transaction_id;
  probe_counter.Increment();
  detector_.send_probe_(blocker.link_id, probe);
}

void DeadlockDetector::HandleProbe(const Probe& probe) {
  const auto [begin, end] = watches_.equal_range(probe.target_age);
  for (auto entry = begin; entry != end; ++entry) entry->second->HandleProbe(probe);
}

std::vector<GroupActivity::LockWait> DeadlockDetector::ListWaits() const {
  std::vector<GroupActivity::LockWait> waits;
  for (const auto& [age, watch] : watches_) {
    const LockRequest& request = watch->request_;
    if (!request.is_linked()) continue;
    waits.push_back({GetDisplayedId(*request.owner),
                     GetDisplayedId(*LockTable::FindBlocker(request)), watch->storage_id_});
  }
  return waits;
}

}  // namespace snapshard::datanode
