#include "cluster/disk_space.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "cluster/http.h"

namespace snapshard::cluster {
namespace {

constexpr Duration kMetricsTimeout = std::chrono::seconds(10);

// Returns 0 if `metrics` lacks the gauge.
uint64_t ParseGauge(const std::string& metrics, std::string_view name) {
  const std::string prefix = fmt::format("\nsnapshard_{} ", name);
  const size_t line_begin = metrics.find(prefix);
  if (line_begin == std::string::npos) return 0;
  const size_t begin = line_begin + prefix.size();
  double value = 0;
  const bool is_number =
      absl::SimpleAtod(metrics.substr(begin, metrics.find('\n', begin) - begin), &value);
  return is_number && value > 0 && value < 0x1p62 ? static_cast<uint64_t>(value) : 0;
}

}  // namespace

std::map<NodeId, DiskUsage> QueryDiskUsage(const Config& config) {
  const std::vector<NodeId> members = config.GetNodes(NodeRole::kData);
  std::vector<Address> addresses;
  addresses.reserve(members.size());
  for (const NodeId member : members)
    addresses.push_back(config.nodes.at(member).GetMetricsAddress());
  const auto loop = SystemEventLoop::Create();
  const auto bodies = RunUntilDone(*loop, FetchAll(*loop, addresses, "/metrics", kMetricsTimeout));
  std::map<NodeId, DiskUsage> usage;
  for (size_t index = 0; index < members.size(); ++index) {
    const std::string metrics = bodies[index].value_or("");
    if (ParseGauge(metrics, "store_disk_bytes") == 0) continue;
    usage[members[index]] = {ParseGauge(metrics, "store_table_file_bytes"),
                             ParseGauge(metrics, "store_disk_available_bytes")};
  }
  return usage;
}

Status CheckSpaceForResize(const std::map<NodeId, DiskUsage>& usage, const BucketMap& old_map,
                           GroupId new_group_count) {
  std::vector<uint64_t> bucket_sizes(old_map.group_count);  // The mean of each group.
  for (const auto& [member, sizes] : usage) {
    const auto bucket_count = std::ranges::count(old_map.groups, member.group);
    if (bucket_count == 0) continue;
    uint64_t& size = bucket_sizes[member.group];
    size = std::max(size, sizes.table_file_size / bucket_count);
  }
  const BucketMap new_map = old_map.Rebalance(new_group_count);
  std::map<GroupId, uint64_t> required_sizes;
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
    if (new_map.GetGroup(bucket) != old_map.GetGroup(bucket))
      required_sizes[new_map.GetGroup(bucket)] += 2 * bucket_sizes[old_map.GetGroup(bucket)];
  }
  for (const auto& [member, sizes] : usage) {
    if (sizes.available_size >= required_sizes[member.group]) continue;
    return MakeError(sql_state::kDiskFull,
                     "{0} has {1} MiB of free disk space, but a resize to {2} groups needs {3} MiB "
                     "there: free some, and run `snapshard cluster resize --groups {2}`",
                     member.GetName(), sizes.available_size >> 20, new_group_count,
                     required_sizes[member.group] >> 20);
  }
  return {};
}

}  // namespace snapshard::cluster
