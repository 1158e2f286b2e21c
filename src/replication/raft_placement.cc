// Connects a Raft to its PrimaryPlacement.

#include <utility>

#include "replication/raft.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxStandbyProbeDelay = 25ms;

std::string_view DescribeCause(HandoverCause cause) {
  switch (cause) {
    case HandoverCause::kSlowDisk:
      return "its disk is much slower than the standbys' disks";
    case HandoverCause::kSlowNetwork:
      return "its round trips are much slower than those between the standbys";
    case HandoverCause::kLastingPauses:
      return "its process has been paused again and again";
    case HandoverCause::kCpuSteal:
      return "its host has much more CPU steal than a standby's";
    case HandoverCause::kPreferredMember:
      return "the preferred member is healthy again";
    case HandoverCause::kCpuContention:
      return "its host has much less CPU time for its load than a standby's";
  }
  return "the manager has requested it";
}

}  // namespace

void Raft::AssignPrimary(MemberIndex target) {
  if (!IsPrimary()) return;
  if (target == member_index_) return placement_.PinPrimary();
  transfer_ = {target, now_ + kElectionTimeout, {.is_pinned = true}, /*awaits_drain=*/true};
}

void Raft::MovePrimary(const HandoverRequest& request) {
  if (!IsPrimary() || transfer_ || request.target == member_index_) return;
  host_.ReportHandover(DescribeCause(request.cause));
  transfer_ = {request.target, now_ + kElectionTimeout, placement_.GetSuccessorState(request.cause),
               /*awaits_drain=*/true, request.cause == HandoverCause::kCpuContention};
}

void Raft::UpdatePlacement() {
  if (!placement_.IsEnabled()) return;
  placement_.RecordActivity(now_);
  if (now_ >= placement_.GetWindowEnd()) {
    const Peer& preferred = peers_[placement_.GetPreferredStandby()];
    const auto can_succeed = [&](const Peer& peer) {
      return IsStandbyAvailable(peer) && !peer.progress.is_stalled &&
             peer.progress.store_health == StoreHealth::kIntact;
    };
    const auto handover = placement_.EndWindow(
        now_, {.cpu_time = get_cpu_time_(),
               .is_preferred_member_recovered =
                   preferred.is_connected && !preferred.progress.is_recovering &&
                   preferred.progress.store_health == StoreHealth::kIntact,
               .is_preferred_member_current =
                   preferred.lag.IsCurrent(now_) && !preferred.progress.is_stalled &&
                   now_ - preferred.progress.reply_time < 2 * kHeartbeatInterval,
               .host_load = placement_.GetHostLoad(),
               .can_standby_succeed = {can_succeed(peers_[0]), can_succeed(peers_[1])}});
    if (handover && !placement_.IsPlacedByManager()) MovePrimary(*handover);
  }
  if (now_ < next_probe_time_) return;
  // It counts from its scheduled time, and so includes the time for which this member did not run.
  for (const Peer& peer : peers_) Send(peer, Probe{next_probe_time_ / 1us});
  placement_.RecordProbeDelay(now_ - next_probe_time_);
  // The intervals are random, so that the probes do not run in step with a scheduler.
  const Duration interval = placement_.GetProbeInterval();
  next_probe_time_ = now_ + interval / 2 + Duration(host_.GenerateRandom() % interval.count());
}

void Raft::HandleProbe(Peer& peer, const Probe& probe) {
  if (primary_index_ != peer.index) return Send(peer, ProbeReply{probe.send_time_us});
  next_probe_reply_.send_time_us = probe.send_time_us;
  next_probe_reply_.host_load = placement_.GetHostLoad();
  Send(peer, std::exchange(next_probe_reply_, {}));
  if (!standby_probe_time_)
    standby_probe_time_ = now_ + Duration(host_.GenerateRandom() % kMaxStandbyProbeDelay.count());
}

// It has its own schedule, so that it is measured like a primary's.
void Raft::SendStandbyProbe() {
  if (!standby_probe_time_ || now_ < *standby_probe_time_) return;
  const Probe probe{*std::exchange(standby_probe_time_, std::nullopt) / 1us};
  for (const Peer& peer : peers_) {
    if (primary_index_ && primary_index_ != peer.index) Send(peer, probe);
  }
}

void Raft::HandleProbeReply(const Peer& peer, const ProbeReply& reply) {
  const Duration round_trip_time = now_ - reply.send_time_us * 1us;
  if (IsPrimary())
    return placement_.RecordProbeReply(&peer - peers_.data(), round_trip_time, reply);
  next_probe_reply_.standby_round_trip_sum_us += round_trip_time / 1us;
  ++next_probe_reply_.standby_round_trip_count;
}

void Raft::HandleCampaignRequest(const CampaignRequest& request) {
  requested_campaign_ = {state_.term + 1, request.state};
  StartCampaign(Role::kCandidate);
}

}  // namespace snapshard::replication
