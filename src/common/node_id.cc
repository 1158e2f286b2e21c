#include "common/node_id.h"

#include <fmt/format.h>

namespace snapshard {

std::string NodeId::GetName() const {
  if (role == NodeRole::kData) return fmt::format("data-{}-{}", group, index);
  return fmt::format("{}-{}", role == NodeRole::kManager ? "manager" : "coordinator", index);
}

}  // namespace snapshard
