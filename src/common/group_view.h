#pragma once

#include <bitset>

#include "common/node_id.h"

namespace snapshard {

using MemberSet = std::bitset<kMemberCount>;  // By member index.

// What a member knows about the two other members of its group.
struct GroupView {
  MemberSet connected_peers;
  // Of a primary: the standbys that have recovered, answer it, and lag by less than 3 s.
  MemberSet current_standbys;
  // Those that have not reported their terms since this member's start. It is silent until then.
  MemberSet awaited_peers;

  bool operator==(const GroupView&) const = default;
};

}  // namespace snapshard
