#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "common/fields.h"

namespace snapshard {

// The index of a data group, from 0.
using GroupId = uint16_t;

// An election term of one replication group. 0 means that there has been no primary.
using Term = uint64_t;

// The size of the manager group and of every data group.
inline constexpr uint16_t kMemberCount = 3;

enum class NodeRole : uint8_t { kManager, kData, kCoordinator };

struct NodeId {
  NodeRole role = NodeRole::kManager;
  GroupId group = 0;   // 0 unless the role is kData.
  uint16_t index = 0;  // The member index within the group, or the coordinator's index.

  // Returns "manager-1", "data-12-0" or "coordinator-3".
  std::string GetName() const;

  auto operator<=>(const NodeId&) const = default;
  SNAPSHARD_FIELDS(role, group, index)
};

}  // namespace snapshard
