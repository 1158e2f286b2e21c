#pragma once

#include <optional>

#include "datanode/group_state.h"
#include "runtime/lifetime.h"

namespace snapshard::datanode {

// Watches the free space of a member's volume while its group is the target of a copy.
class ImportSpaceMonitor {
 public:
  ImportSpaceMonitor(NodeEnvironment& environment, const GroupState& state, Worker& worker)
      : environment_(environment),
        state_(state),
        worker_(worker),
        timer_(environment.loop.CreateTimer([this] { SampleFreeSpace(); })) {}

  // Starts or stops for the applied layout.
  void Update();
  // Whether the copy has reached the space that is reserved for commits and compactions.
  bool LacksFreeSpace() const { return lacks_free_space_; }

 private:
  void SampleFreeSpace();

  NodeEnvironment& environment_;
  const GroupState& state_;
  Worker& worker_;
  std::optional<SnapshotVersion> resize_id_;  // Of the watched copy.
  std::optional<uint64_t> reserved_size_;     // In bytes.
  bool lacks_free_space_ = false;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace snapshard::datanode
