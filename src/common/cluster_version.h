#pragma once

// The cluster version covers every stored format and node message. A process emits nothing that is
// newer than its active version, which only rises. See docs/formats.md.

#include <cstdint>
#include <functional>

#include "common/fields.h"
#include "common/status.h"

namespace snapshard {

// The range in which this binary can run.
extern const ClusterVersion kMinClusterVersion;
extern const ClusterVersion kMaxClusterVersion;

// Starts at kMinClusterVersion. Thread-safe.
ClusterVersion GetActiveClusterVersion();

// Raises the active version to at least `version`, after the recorder has succeeded. Returns 0A000
// if `version` exceeds kMaxClusterVersion. Thread-safe.
Status ActivateClusterVersion(ClusterVersion version);

// `recorder` makes a version durable. It may be null.
void SetClusterVersionRecorder(std::function<Status(ClusterVersion)> recorder);

// Returns 0A000 if `version` exceeds the active version.
Status CheckClusterVersionIsActive(ClusterVersion version);

}  // namespace snapshard
