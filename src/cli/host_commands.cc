#include "cli/host_commands.h"

#include <fmt/ranges.h>

#include "cluster/config_file.h"
#include "cluster/host_agent.h"
#include "cluster/manager_client.h"
#include "common/logging.h"

namespace snapshard::cli {
namespace {

using cluster::HostState;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);

// Returns once the host has `state` and, unless that is kActive, its members are current elsewhere.
Status ChangeHostState(const ClusterOptions& options, HostState state) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(options.timeout_s);
  cluster::ManagerClient client;
  bool is_logged = false;
  for (std::string previous_text;; client.Wait(kPollInterval)) {
    // The managers themselves may move meanwhile.
    ASSIGN_OR_RETURN(const cluster::Config config,
                     cluster::LoadConfig(cluster::GetConfigFile(options.directory)));
    const auto reply = client.SendRequest<cluster::HostStateReply>(
        config, cluster::HostStateRequest{options.target_host, state, /*is_query=*/is_logged});
    if (reply.GetStatus().HasCode(sql_state::kFeatureNotSupported)) return reply.GetStatus();
    std::string text = reply.IsOk() ? "the managers have not logged the request"
                                    : reply.GetStatus().GetError().message;
    if (reply.IsOk()) {
      RETURN_IF_ERROR(reply->rejection);
      if (is_logged && reply->state != state)
        return MakeError(sql_state::kQueryCanceled,
                         "another command has changed the state of host {}", options.target_host);
      is_logged = reply->state == state;
      if (is_logged && reply->pending_work.empty()) return {};
      if (is_logged) text = fmt::format("{}", fmt::join(reply->pending_work, "; "));
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(sql_state::kCannotConnectNow, "after {} s, {}{}", options.timeout_s, text,
                       is_logged ? "; the managers continue by themselves" : "");
    }
    if (is_logged && std::exchange(previous_text, text) != text) fmt::print("{}\n", text);
    std::ignore = std::fflush(stdout);
  }
}

Status RemoveMembersFromHost(const ClusterOptions& options, HostState state) {
  RETURN_IF_ERROR(ChangeHostState(options, state));
  fmt::print("Host {} has no members.\n", options.target_host);
  return {};
}

}  // namespace

Status RunAgent(const ClusterOptions& options) {
  if (const std::string error = ConfigureLogging("agent", ""); !error.empty())
    return MakeError(sql_state::kIoError, "{}", error);
  return cluster::RunHostAgent(
      {cluster::GetConfigFile(options.directory), options.host, options.max_member_count});
}

Status DrainHost(const ClusterOptions& options) {
  return RemoveMembersFromHost(options, HostState::kDraining);
}

Status DeclareHostLost(const ClusterOptions& options) {
  return RemoveMembersFromHost(options, HostState::kLost);
}

Status ActivateHost(const ClusterOptions& options) {
  return ChangeHostState(options, HostState::kActive);
}

}  // namespace snapshard::cli
