#pragma once

#include <array>
#include <memory>
#include <string>

#include "cluster/administration_client.h"
#include "common/codec.h"

namespace snapshard::cluster {

// Sends requests of cluster version 6 to the manager primary, and keeps the link to it.
class ManagerClient {
 public:
  // Tries each manager of `config` once. Fails with 0A000 below cluster version 6.
  template <typename Reply>
  Result<Reply> SendRequest(const Config& config, const AdministrationRequest& request) {
    ASSIGN_OR_RETURN(const std::string bytes, SendToPrimary(config, request));
    return Decode<Reply>(bytes);
  }

  // The next request goes to another manager first, if possible not to one that has just failed.
  void SwitchMember();
  // Keeps the link alive meanwhile.
  void Wait(Duration duration);
  SystemEventLoop& GetLoop() { return *loop_; }

 private:
  Result<std::string> SendToPrimary(const Config& config, const AdministrationRequest& request);
  Result<std::string> SendToMember(const Config& config, const AdministrationRequest& request);

  const std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  NodeId member_{.role = NodeRole::kManager};
  std::unique_ptr<AdministrationClient> client_;
  std::array<TimePoint, kMemberCount> retry_times_{};
};

}  // namespace snapshard::cluster
