#include "simulation/base_cluster/random_resizes.h"

#include <fmt/ranges.h>

namespace snapshard::simulation {

using namespace std::chrono_literals;

ClusterOptions GenerateResizableClusterOptions(uint64_t seed) {
  ClusterOptions options = GenerateClusterOptions(seed);
  Random random(seed + 1);
  options.data_node.export_batch_size = size_t{64} << random.GenerateBelow(8);
  if (random.IsOneIn(3)) {
    options.data_node.max_export_backlog_size = 1;
    options.data_node.export_backlog_timeout = 300ms;
  }
  return options;
}

RandomResizes::RandomResizes(BaseCluster& cluster, FaultInjector& faults, EventCounts& totals)
    : cluster_(cluster),
      faults_(faults),
      totals_(totals),
      max_group_count_(cluster.GetGroupCount() + 2) {
  for (GroupId group = cluster.GetGroupCount(); group < max_group_count_; ++group)
    cluster.deployment.AddGroup(NodeRole::kData, group);
  Poll();
}

void RandomResizes::Poll() {
  if (is_stopped_) return;
  Random& random = cluster_.simulation.GetRandom();
  cluster_.simulation.Schedule(random.GenerateDuration(1ms, 10ms), [this] { Poll(); });
  const Result<ResizeStatus> status = cluster_.SendResizeRequest({});
  if (!status.IsOk()) return;
  const BucketLayout& layout = status->layout;
  if (layout.revision > revision_) {
    revision_ = layout.revision;
    constexpr std::array kEvents = {"resize starts", "resize switches", "resize purges",
                                    "resize cancellations"};
    ++totals_[layout.resize ? kEvents[static_cast<size_t>(layout.resize->phase)] : "resize ends"];
    if (random.IsOneIn(5)) {
      cluster_.simulation.Schedule(
          random.GenerateDuration({}, 1ms * (1 << random.GenerateBelow(9))),
          [this] { InterruptPrimary(); });
    }
  }
  ResizeRequest request{
      .base_revision = layout.revision,
      .group_count = static_cast<GroupId>(random.GenerateBetween(1, max_group_count_)),
      .options = {.max_rows_per_second = uint64_t{200} << random.GenerateBelow(8),
                  .drain_ms = random.IsOneIn(3) ? 20U : 0U}};
  if (!layout.resize && request.group_count != layout.map.group_count) {
    request.action = ResizeRequest::Action::kStart;
  } else if (layout.IsInPhase(ResizePhase::kCopying) && random.IsOneIn(500)) {
    request.action = ResizeRequest::Action::kCancel;
  }
  CHECK_OK(cluster_.SendResizeRequest(request).GetStatus());
}

void RandomResizes::InterruptPrimary() {
  const GroupId group = cluster_.simulation.GetRandom().GenerateBelow(max_group_count_ + 1);
  SimulatedNode* node = cluster_.deployment.FindPrimary(
      group == max_group_count_ ? GetManagerId(0) : GetDataNodeId(group, 0));
  if (node != nullptr) faults_.InterruptNode(*node);
}

Status RandomResizes::CheckCompletion() {
  const auto check = [&]() -> Status {
    ASSIGN_OR_RETURN(const ResizeStatus status, cluster_.SendResizeRequest({}));
    if (!status.layout.resize) return CheckRowPlacement(status.layout.map);
    std::string work;
    for (const ResizeReport& report : status.reports)
      work += fmt::format("[{}]", report.pending_work);
    return MakeViolation("the resize stays in phase {}: {}",
                         static_cast<int>(status.layout.resize->phase), work);
  };
  return cluster_.PollUntilOk(check, 90s);
}

Status RandomResizes::CheckRowPlacement(const BucketMap& map) const {
  for (const SimulatedNode* node : cluster_.deployment.GetNodes()) {
    if (node->GetId().role != NodeRole::kData) continue;
    const BucketSet buckets = map.ListBuckets(node->GetId().group);
    for (const auto& [key, value] : cluster_.ReadKeyspace(node->GetId(), Keyspace::kRows)) {
      const int bucket = static_cast<uint8_t>(value[1]) + 256 * value[2];
      if (!buckets[bucket])
        return MakeViolation("{} keeps a row of bucket {}", node->GetId().GetName(), bucket);
    }
  }
  return {};
}

}  // namespace snapshard::simulation
