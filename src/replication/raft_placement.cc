// Connects a Raft to its PrimaryPlacement.

#include <utility>
#include <vector>

#include "replication/raft.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxStandbyProbeDelay = 25ms;
constexpr size_t kMaxReportedSampleCount = 16;

}  // namespace

void Raft::AssignPrimary(MemberIndex target) {
  if (!IsPrimary()) return;
  if (target == member_index_) return placement_.PinPrimary();
  transfer_ = {target, now_ + kElectionTimeout, {.is_pinned = true}};
}

void Raft::UpdatePlacement() {
  if (!placement_.IsEnabled()) return;
  if (now_ >= placement_.GetWindowEnd()) {
    const Peer& first = peers_.front();
    const auto handover = placement_.EndWindow(
        now_,
        {.cpu_time = get_thread_times_().cpu_time,
         .is_first_member_recovered = first.is_connected && !first.progress.is_recovering,
         .is_first_member_current = first.lag.IsCurrent(now_) && !first.progress.is_stalled &&
                                    now_ - first.progress.reply_time < 2 * kHeartbeatInterval});
    if (handover && !transfer_) {
      host_.ReportHandover(handover->reason);
      transfer_ = {handover->target, now_ + kElectionTimeout, handover->state};
    }
    ExcludeDegradedStandbys();
  }
  if (now_ < next_probe_time_) return;
  if (const auto wait_us = SampleCpuWait()) {
    placement_.GetHealth().RecordMemberSample(Signal::kCpuWait, member_index_, *wait_us);
  }
  // It counts from its scheduled time, and so includes the time for which this member did not run.
  for (const Peer& peer : peers_) Send(peer, Probe{next_probe_time_ / 1us});
  // The intervals are random, so that the probes do not run in step with a scheduler.
  const Duration interval = placement_.GetProbeInterval();
  next_probe_time_ = now_ + interval / 2 + Duration(host_.GenerateRandom() % interval.count());
}

// Such a standby would delay most acknowledgements, without being late enough for an exclusion.
void Raft::ExcludeDegradedStandbys() {
  for (Peer& peer : peers_) {
    if (placement_.IsDegraded(peer.index)) peer.lag.ExcludeUntil(now_ + 2 * kHealthWindowDuration);
  }
}

// Returns the mean wait per time slice since the previous call, in microseconds.
std::optional<int64_t> Raft::SampleCpuWait() {
  const ThreadTimes previous = std::exchange(thread_times_, get_thread_times_());
  const int64_t slice_count = thread_times_.time_slice_count - previous.time_slice_count;
  if (slice_count <= 0) return std::nullopt;
  return (thread_times_.wait_time - previous.wait_time) / 1us / slice_count;
}

void Raft::HandleProbe(Peer& peer, const Probe& probe) {
  const uint32_t loss_ppm = host_.MeasureLossPpm(peer.index);
  if (primary_index_ != peer.index) return Send(peer, ProbeReply{probe.send_time_us, loss_ppm});
  next_probe_reply_.send_time_us = probe.send_time_us;
  next_probe_reply_.loss_ppm = loss_ppm;
  next_probe_reply_.cpu_wait_us = SampleCpuWait();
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
  const LinkSample sample{.round_trip_us = now_ / 1us - reply.send_time_us,
                          .loss_ppm = reply.loss_ppm + host_.MeasureLossPpm(peer.index)};
  if (!IsPrimary()) {
    std::vector<LinkSample>& samples = next_probe_reply_.standby_link_samples;
    if (samples.size() < kMaxReportedSampleCount) samples.push_back(sample);
    return;
  }
  MemberHealth& health = placement_.GetHealth();
  health.RecordLinkSample(member_index_, peer.index, sample);
  for (const LinkSample& standby_sample : reply.standby_link_samples) {
    health.RecordLinkSample(peer.index, GetThirdMember(member_index_, peer.index), standby_sample);
  }
  if (reply.cpu_wait_us)
    health.RecordMemberSample(Signal::kCpuWait, peer.index, *reply.cpu_wait_us);
}

void Raft::HandleCampaignRequest(const CampaignRequest& request) {
  requested_campaign_ = {state_.term + 1, request.state};
  StartCampaign(Role::kCandidate);
}

}  // namespace snapshard::replication
