#pragma once

#include <bitset>

#include "common/node_id.h"

namespace snapshard {

using MemberSet = std::bitset<kMemberCount>;  // By member index.

// What a member knows about the two other members of its group.
struct GroupView {
  MemberSet connected_peers;
  // Of a primary: the voters that have recovered, answer it, and lag by less than 3 s.
  MemberSet current_standbys;
  // Those that have not reported their terms since this member's start. It is silent until then.
  MemberSet awaited_peers;
  // According to this member's log. It may be this member itself.
  MemberSet non_voters;

  bool operator==(const GroupView&) const = default;
};

}  // namespace snapshard
