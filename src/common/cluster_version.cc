#include "common/cluster_version.h"

#include <atomic>
#include <mutex>
#include <utility>

namespace snapshard {
namespace {

std::atomic<ClusterVersion> active_version = kMinClusterVersion;
std::mutex activation_mutex;
std::function<Status(ClusterVersion)> version_recorder;  // Guarded by activation_mutex.

}  // namespace

ClusterVersion GetActiveClusterVersion() { return active_version.load(); }

Status ActivateClusterVersion(ClusterVersion version) {
  if (version > kMaxClusterVersion) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "cluster version {} is not supported: this binary supports {} to {}", version,
                     kMinClusterVersion, kMaxClusterVersion);
  }
  const std::scoped_lock lock(activation_mutex);
  if (version <= active_version.load()) return {};
  if (version_recorder) RETURN_IF_ERROR(version_recorder(version));
  active_version.store(version);
  return {};
}

void SetClusterVersionRecorder(std::function<Status(ClusterVersion)> recorder) {
  const std::scoped_lock lock(activation_mutex);
  version_recorder = std::move(recorder);
}

Status CheckClusterVersionIsActive(ClusterVersion version) {
  if (version <= GetActiveClusterVersion()) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "this feature needs cluster version {}, but version {} is active", version,
                   GetActiveClusterVersion());
}

}  // namespace snapshard
