#pragma once

#include <cstdint>
#include <string>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard::cluster {

struct AgentOptions {
  Path config_file;
  std::string host;  // HOST or HOST@ZONE.
  uint32_t max_member_count = 0;
};

// Runs the nodes that the membership assigns to this host, and reports them to the manager primary,
// until the process is killed. The nodes outlive it. Returns only if `options` are unusable.
Status RunHostAgent(const AgentOptions& options);

}  // namespace snapshard::cluster
