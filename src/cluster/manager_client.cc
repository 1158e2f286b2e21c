#include "cluster/manager_client.h"

#include "cluster/secrets.h"
#include "common/cluster_version.h"

namespace snapshard::cluster {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);
// Each request to a silent host takes kRequestTimeout.
constexpr Duration kRetryDelay = std::chrono::seconds(5);

Task<bool> SleepFor(EventLoop& loop, Duration duration) {
  co_await Sleep(loop, duration);
  co_return true;
}

}  // namespace

void ManagerClient::SwitchMember() {
  client_.reset();
  const auto get_retry_time = [this](int offset) {
    return std::max(retry_times_[(member_.index + offset) % kMemberCount], loop_->GetTime());
  };
  member_.index = (member_.index + (get_retry_time(2) < get_retry_time(1) ? 2 : 1)) % kMemberCount;
}

void ManagerClient::Wait(Duration duration) { RunUntilDone(*loop_, SleepFor(*loop_, duration)); }

Result<std::string> ManagerClient::SendToPrimary(const Config& config,
                                                 const AdministrationRequest& request) {
  Status status;
  for (int attempt = 0; attempt < kMemberCount; ++attempt) {
    Result<std::string> reply = SendToMember(config, request);
    if (reply.IsOk()) return reply;
    retry_times_[member_.index] = loop_->GetTime() + kRetryDelay;
    SwitchMember();
    status = reply.GetStatus();
    if (status.HasCode(sql_state::kFeatureNotSupported)) return status;
  }
  return MakeError(sql_state::kCannotConnectNow, "no manager answers as the primary: {}",
                   status.GetError().message);
}

Result<std::string> ManagerClient::SendToMember(const Config& config,
                                                const AdministrationRequest& request) {
  if (client_ == nullptr) {
    ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
    client_ = std::make_unique<AdministrationClient>(*loop_, config, cluster_key, member_);
    // This raises nothing, but the link announces the manager's version before the reply.
    RETURN_IF_ERROR(
        RunUntilDone(*loop_, client_->SendRequest(RaiseVersionRequest(), kRequestTimeout))
            .GetStatus());
  }
  RETURN_IF_ERROR(CheckClusterVersionIsActive(HostReport::kAddedInVersion));
  return RunUntilDone(*loop_, client_->SendRequest(request, kRequestTimeout));
}

}  // namespace snapshard::cluster
