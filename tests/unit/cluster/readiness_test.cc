#include "cluster/readiness.h"

#include <gtest/gtest.h>

namespace snapshard::cluster {
namespace {

NodeId GetMemberId(uint16_t index) { return {NodeRole::kManager, 0, index}; }

// The bit strings begin with member 2.
NodeStatus MakePrimary(const char* current_standbys) {
  return {.state = NodeState::kPrimary,
          .is_ready = true,
          .group_view = GroupView{MemberSet(current_standbys), MemberSet(current_standbys)}};
}

NodeStatus MakeStandby(const char* connected_peers, bool is_ready = true) {
  return {.state = NodeState::kStandby,
          .is_ready = is_ready,
          .group_view = GroupView{MemberSet(connected_peers)}};
}

TEST(ReadinessTest, DecidesWhichMembersMayStop) {
  const NodeStatus down;
  const NodeStatus recovering{.state = NodeState::kRecovering, .group_view = GroupView()};
  const NodeStatus old_primary{.state = NodeState::kPrimary, .is_ready = true};
  const NodeStatus old_standby{.state = NodeState::kStandby, .is_ready = true};
  const struct {
    std::string_view name;
    std::array<NodeStatus, kMemberCount> members;
    std::string_view stoppable_indexes;
    bool is_ready = false;
  } kTestCases[] = {
      {"healthy", {MakePrimary("110"), MakeStandby("101"), MakeStandby("011")}, "012", true},
      {"a standby is down", {MakePrimary("010"), MakeStandby("001"), down}, "2"},
      {"a standby recovers", {MakePrimary("010"), MakeStandby("101"), recovering}, "2"},
      {"a standby lags", {MakePrimary("010"), MakeStandby("101"), MakeStandby("011")}, "2"},
      {"the standbys are cut apart",
       {MakePrimary("110"), MakeStandby("001"), MakeStandby("001")},
       "12"},
      {"only the primary reaches a standby's status",
       {MakePrimary("110"), MakeStandby("101"), down},
       "012"},
      {"an election", {down, MakeStandby("100", false), MakeStandby("010", false)}, ""},
      {"no quorum", {down, MakeStandby("100", false), recovering}, "012"},
      {"release 0.5.0", {old_primary, old_standby, old_standby}, "012", true},
      {"release 0.5.0 without a standby", {old_primary, old_standby, down}, "2"},
      {"an old primary", {old_primary, MakeStandby("101"), MakeStandby("011")}, "012", true},
      {"old standbys", {MakePrimary("110"), old_standby, old_standby}, "012", true},
      {"an old standby is cut off", {MakePrimary("010"), old_standby, old_standby}, "2"},
      {"an old primary's standby is cut off",
       {old_primary, old_standby, MakeStandby("000", false)},
       "2"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    ClusterStatus status = {
        {{.role = NodeRole::kCoordinator}, {.state = NodeState::kUp, .reaches_all_groups = true}}};
    for (uint16_t index = 0; index < kMemberCount; ++index)
      status[GetMemberId(index)] = test_case.members[index];
    std::string stoppable_indexes;
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      if (CheckQuorumWithout(status, GetMemberId(index)).IsOk())
        stoppable_indexes += std::to_string(index);
    }
    EXPECT_EQ(stoppable_indexes, test_case.stoppable_indexes);
    EXPECT_EQ(CheckReadiness(status, /*needs_all_members=*/true).IsOk(), test_case.is_ready);
  }
}

}  // namespace
}  // namespace snapshard::cluster
