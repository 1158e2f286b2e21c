#include "cluster/machine_share.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "cluster/cgroup_limits.h"

namespace snapshard::cluster {
namespace {

// Every loop has its own links, so more loops mean smaller batches.
constexpr size_t kMaxDefaultLoopCount = 8;
constexpr int kMinScanThreadCount = 2;
constexpr int kMaxScanThreadCount = 8;  // A statement runs no more tasks on one group.
constexpr size_t kMinDefaultCacheSize = size_t{16} << 20;
constexpr size_t kMaxDefaultCacheSize = size_t{2} << 30;
// Enough to read and write the widest row.
constexpr size_t kMinDefaultQueryMemorySize = size_t{512} << 20;

// A host is oversubscribed with more data nodes than both of these allow.
constexpr size_t kMaxDataNodesPerCore = 2;
constexpr size_t kMaxDataNodesOfSmallCluster = 24;
// A ninth of the default weight (journal/full-topology-on-one-machine.md).
constexpr int kOversubscribedNiceIncrement = 10;

size_t GetMemorySize() {
  return std::min<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                          ReadCgroupLimits().memory_size);
}

size_t CountNodesOnHost(const Config& config, NodeId node_id, NodeRole role) {
  return std::ranges::count(config.GetNodesOfHost(config.nodes.at(node_id).host), role,
                            &NodeId::role);
}

size_t EstimatePrimaryCountOnHost(const Config& config, NodeId node_id) {
  return (CountNodesOnHost(config, node_id, NodeRole::kData) + kMemberCount - 1) / kMemberCount;
}

}  // namespace

size_t CountCores() {
  cpu_set_t cpu_set = {};
  sched_getaffinity(0, sizeof(cpu_set), &cpu_set);
  return std::min<size_t>(CPU_COUNT(&cpu_set), ReadCgroupLimits().core_count);
}

uint16_t ChooseEventLoopCount(const Config& config, NodeId coordinator) {
  if (config.event_loop_count != 0) return config.event_loop_count;
  size_t core_count = CountCores();
  if (CountNodesOnHost(config, coordinator, NodeRole::kData) > 0) core_count /= 2;
  const size_t share = core_count / CountNodesOnHost(config, coordinator, NodeRole::kCoordinator);
  return std::clamp<size_t>(share, 1, kMaxDefaultLoopCount);
}

size_t ChooseMaxSessionCount(const Config& config, uint16_t loop_count,
                             size_t excess_connection_count) {
  constexpr size_t kOtherDescriptorCount = 256;  // HTTP clients, spill files, the loops themselves.
  const size_t coordinator_count = config.GetNodes(NodeRole::kCoordinator).size();
  const size_t link_count = loop_count * (config.GetGroupCount() + 1 + 2 * coordinator_count);
  const size_t reserved_count = link_count + loop_count * excess_connection_count +
                                config.nodes.size() + kOtherDescriptorCount;
  const size_t limit = sysconf(_SC_OPEN_MAX);
  return (limit - std::min(reserved_count, limit / 2)) / loop_count;
}

void YieldCpuIfOversubscribed(const Config& config, NodeId node_id) {
  if (node_id.role != NodeRole::kData ||
      CountNodesOnHost(config, node_id, NodeRole::kCoordinator) == 0 ||
      CountNodesOnHost(config, node_id, NodeRole::kData) <=
          std::max(kMaxDataNodesPerCore * CountCores(), kMaxDataNodesOfSmallCluster)) {
    return;
  }
  // Neither call needs a privilege. Under SCHED_BATCH a wake-up does not preempt its sender.
  std::ignore = nice(kOversubscribedNiceIncrement);
  const sched_param parameters = {};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
}

int ChooseScanThreadCount(const Config& config, NodeId member) {
  const size_t share = CountCores() / EstimatePrimaryCountOnHost(config, member);
  return std::clamp(static_cast<int>(share), kMinScanThreadCount, kMaxScanThreadCount);
}

size_t ChooseCacheSize(const Config& config, NodeId member) {
  if (config.cache_size_mb != 0) return size_t{config.cache_size_mb} << 20;
  const size_t member_count = CountNodesOnHost(config, member, NodeRole::kData) +
                              CountNodesOnHost(config, member, NodeRole::kManager);
  return std::clamp(GetMemorySize() / 4 / member_count, kMinDefaultCacheSize, kMaxDefaultCacheSize);
}

size_t ChooseQueryMemorySize(const Config& config, NodeId node_id) {
  if (config.query_memory_mb != 0) return size_t{config.query_memory_mb} << 20;
  // Only primaries run fragments.
  const size_t node_count = EstimatePrimaryCountOnHost(config, node_id) +
                            CountNodesOnHost(config, node_id, NodeRole::kCoordinator);
  return std::max(GetMemorySize() / 2 / std::max<size_t>(node_count, 1),
                  kMinDefaultQueryMemorySize);
}

}  // namespace snapshard::cluster
