#include "txn/bucket_layout.h"

#include <set>

namespace snapshard {
namespace {

// Returns each pair of a source and a target.
std::set<std::pair<GroupId, GroupId>> ListMoves(const Resize& resize) {
  std::set<std::pair<GroupId, GroupId>> moves;
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
    if (resize.old_map.GetGroup(bucket) != resize.new_map.GetGroup(bucket))
      moves.emplace(resize.old_map.GetGroup(bucket), resize.new_map.GetGroup(bucket));
  }
  for (GroupId group = resize.old_map.group_count; group < resize.new_map.group_count; ++group)
    moves.emplace(0, group);
  return moves;
}

}  // namespace

BucketSet Resize::ListMovedBuckets(GroupId source, GroupId target) const {
  BucketSet buckets = old_map.ListBuckets(source) & new_map.ListBuckets(target);
  buckets[kReplicatedBucket] = source == 0 && target >= old_map.group_count;
  buckets[kUnknownBucket] = false;
  return buckets;
}

std::vector<GroupId> Resize::ListTargets(GroupId source) const {
  std::vector<GroupId> targets;
  for (const auto& move : ListMoves(*this)) {
    if (move.first == source) targets.push_back(move.second);
  }
  return targets;
}

std::vector<GroupId> Resize::ListSources(GroupId target) const {
  std::vector<GroupId> sources;
  for (const auto& move : ListMoves(*this)) {
    if (move.second == target) sources.push_back(move.first);
  }
  return sources;
}

const BucketMap* BucketLayout::FindMap(SnapshotVersion version) const {
  if (version >= map.version) return &map;
  return resize && version >= resize->old_map.version ? &resize->old_map : nullptr;
}

GroupId BucketLayout::GetActiveGroupCount() const {
  if (!resize || resize->phase == ResizePhase::kCancelled) return map.group_count;
  return std::max(resize->old_map.group_count, resize->new_map.group_count);
}

std::shared_ptr<const BucketLayout> CreateInitialLayout(GroupId group_count) {
  return std::make_shared<BucketLayout>(BucketLayout{.map = BucketMap::CreateInitial(group_count)});
}

}  // namespace snapshard
