#pragma once

#include <array>
#include <cstdint>

#include "common/fields.h"
#include "common/node_id.h"

namespace snapshard {

// A member's view of its group. If two members that are not recovering report the same one, no
// later term had a primary when the first of them reported.
struct MemberEpoch {
  Term term = 0;
  // A member that was replaced no longer learns of elections, so it must not count as one of the
  // two.
  std::array<uint32_t, kMemberCount> member_generations{};

  bool operator==(const MemberEpoch&) const = default;
  SNAPSHARD_FIELDS(term, member_generations)
};

}  // namespace snapshard
