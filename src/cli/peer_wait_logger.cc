#include "cli/peer_wait_logger.h"

#include <fmt/ranges.h>

#include "common/logging.h"

namespace snapshard::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 1s;
constexpr int kFirstRecordPollCount = 5s / kPollInterval;
constexpr int kRepetitionPollCount = 60s / kPollInterval;

std::string FormatMembers(NodeId member, MemberSet members) {
  std::vector<std::string> names;
  for (member.index = 0; member.index < kMemberCount; ++member.index) {
    if (members[member.index]) names.push_back(member.GetName());
  }
  return fmt::format("{}", fmt::join(names, " and "));
}

std::string DescribeWait(NodeId member, const GroupView& view) {
  if (view.awaited_peers.any()) {
    return fmt::format(
        "waits for {}: after a start, a member needs an answer from each other voter",
        FormatMembers(member, view.awaited_peers));
  }
  const MemberSet unreachable_peers = ~MemberSet(view.connected_peers).set(member.index);
  if (unreachable_peers.none()) return "waits for an election: it reaches both peers";
  return fmt::format("waits for {}: it has no link to them, and no primary",
                     FormatMembers(member, unreachable_peers));
}

}  // namespace

Task<> LogPeerWaits(NodeEnvironment& environment, const ReplicatedLog& log) {
  int poll_count = 0;  // Since the member has had no primary.
  std::string logged_description;
  while (true) {
    co_await Sleep(environment.loop, kPollInterval);
    poll_count = log.GetPrimaryIndex() ? 0 : poll_count + 1;
    if (poll_count % kRepetitionPollCount == 0) logged_description.clear();
    if (poll_count < kFirstRecordPollCount) continue;
    const std::string description = DescribeWait(environment.node_id, log.GetGroupView());
    if (std::exchange(logged_description, description) != description)
      LogWarning("{} {}", environment.node_id.GetName(), description);
  }
}

}  // namespace snapshard::cli
