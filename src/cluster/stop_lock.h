#pragma once

#include <memory>
#include <vector>

#include "cluster/administration_client.h"

namespace snapshard::cluster {

// The right to stop a member. Each running member of its group grants it to one link at a time, so
// of two commands that reach a common member, one sees the effect of the other.
class StopLock {
 public:
  // Fails if another command has the lock, or if the group needs `member` for a quorum. The lock
  // ends with the result, or after 2 s.
  static Result<StopLock> Acquire(const Config& config, NodeId member);

 private:
  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  std::vector<std::unique_ptr<AdministrationClient>> clients_;
};

}  // namespace snapshard::cluster
