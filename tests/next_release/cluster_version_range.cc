#include "common/cluster_version.h"

namespace snapshard {

constexpr ClusterVersion kMinClusterVersion = 5;
constexpr ClusterVersion kMaxClusterVersion = 7;

}  // namespace snapshard
