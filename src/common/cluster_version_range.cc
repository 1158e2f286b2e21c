// A file of its own, so that tests/next_release can replace it at link time.

#include "common/cluster_version.h"

namespace snapshard {

constexpr ClusterVersion kMinClusterVersion = 5;
constexpr ClusterVersion kMaxClusterVersion = 6;

}  // namespace snapshard
