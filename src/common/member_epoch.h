#pragma once

#include <array>
#include <cstdint>
#include <optional>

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
  // Nor may a non-voter, which need not learn of a replacement. If it is unaware of its removal,
  // its epoch differs here from the primary's.
  std::optional<uint16_t> non_voter_index;

  bool operator==(const MemberEpoch&) const = default;
  SNAPSHARD_FIELDS(term, member_generations)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(non_voter_index))
};

}  // namespace snapshard
