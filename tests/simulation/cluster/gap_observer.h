#pragma once

#include <re2/re2.h>

#include "simulation/cluster/archived_run.h"

namespace snapshard::simulation {

// Tells the gaps that a cluster could not avoid from false ones.
class GapObserver {
 public:
  // Must not be destroyed while the simulation runs.
  GapObserver(SimulatedCluster& cluster, const ArchivedRun& run) : cluster_(cluster), run_(run) {
    Observe();
  }

  // Expects that each gap in `text` lies in a range that no member could have uploaded.
  void ExpectUnavoidable(const std::string& text) const {
    re2::StringPiece rest(text);
    std::string name;
    archive::IndexRange gap;
    while (RE2::FindAndConsume(&rest, R"(log of (\S+) lacks indexes (\d+) to (\d+))", &name,
                               &gap.first_index, &gap.last_index)) {
      const auto [begin, end] = lost_ranges_.equal_range(name);
      EXPECT_TRUE(std::any_of(begin, end,
                              [&](const auto& entry) {
                                return entry.second.first_index <= gap.last_index &&
                                       gap.last_index <= entry.second.last_index;
                              }))
          << "false gap of " << name << " in: " << text;
    }
  }

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
  // Each standby starts to upload within 7 poll intervals of 250 ms.
  static constexpr int kTakeoverSampleCount = 50;

  void Observe() {
    ObserveGroup(run_.archive, GetManagerId(0));
    for (GroupId group = 0; group < cluster_.GetGroupCount(); ++group)
      ObserveGroup(run_.archive.GetDataArchive(group, 0), GetDataNodeId(group, 0));
    cluster_.simulation.Schedule(kSampleInterval, [this] { Observe(); });
  }

  void ObserveGroup(const archive::GroupArchive& archive, NodeId member) {
    const auto object = run_.store.objects.find(archive.GetHeadKey());
    if (object == run_.store.objects.end()) return;
    MemoryObjectStore store_without_failures;
    store_without_failures.objects.insert(*object);
    const auto head = *ReadObject<archive::LogHead>(store_without_failures, object->first);
    const archive::LogHead previous = heads_.try_emplace(archive.GetName(), head).first->second;
    heads_[archive.GetName()] = head;
    bool could_upload = false;
    for (member.index = 0; member.index < kMemberCount; ++member.index) {
      int& sample_count = holding_sample_counts_[member];
      const bool is_writer = member.index == head.member_index;
      could_upload |= sample_count >= (is_writer ? 1 : kTakeoverSampleCount);
      sample_count = HoldsEntry(member, head.last_index + 1) ? sample_count + 1 : 0;
    }
    if (head.start_index > previous.start_index && !could_upload)
      lost_ranges_.insert({archive.GetName(), {previous.last_index + 1, head.start_index}});
  }

  bool HoldsEntry(NodeId member, LogIndex index) const {
    SimulatedNode& node = cluster_.GetNode(member);
    if (!node.IsRunning() || node.IsPaused()) return false;
    const LogBounds bounds = node.Get<Application>()->GetLog()->GetBounds();
    return bounds.base_index < index &&
           index <= std::min(bounds.committed_index, bounds.applied_index);
  }

  SimulatedCluster& cluster_;
  const ArchivedRun& run_;
  std::map<std::string, archive::LogHead> heads_;  // By the group's name.
  // For how long the member has had the next entry of the archive.
  std::map<NodeId, int> holding_sample_counts_;
  std::multimap<std::string, archive::IndexRange> lost_ranges_;
};

}  // namespace snapshard::simulation
