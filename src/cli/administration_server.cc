#include "cli/administration_server.h"

#include <algorithm>

#include "cluster/administration_client.h"
#include "common/cluster_version.h"
#include "replication/fencing.h"
#include "runtime/lifetime.h"
#include "verify/request_handler.h"

namespace snapshard::cli {

class AdministrationServer::CommandLink final : private LinkHandler {
 public:
  CommandLink(AdministrationServer& server, std::unique_ptr<Link> link)
      : server_(server), link_(std::move(link)) {
    link_->SetHandler(*this);
  }

  bool IsClosed() const { return link_ == nullptr; }

 private:
  void HandleMessage(std::string_view message) override {
    const auto request = Decode<cluster::AdministrationRequest>(message);
    if (!request.IsOk()) return SendReply(request.GetStatus());
    std::visit([this](const auto& alternative) { HandleRequest(alternative); }, *request);
  }
  void HandleClose(const Status&) override { link_.reset(); }

  void HandleRequest(const cluster::HandoverRequest& request) {
    if (request.member_index >= kMemberCount) {
      return SendReply(
          MakeError(sql_state::kProtocolViolation, "member_index is {}", request.member_index));
    }
    server_.log_.AssignPrimary(request.member_index);
    SendReply(std::string());
  }

  void HandleRequest(const cluster::VerificationRequest& request) {
    if (server_.data_node_ == nullptr)
      return SendReply(MakeError(sql_state::kWrongObjectType, "a manager stores no rows"));
    verify::HandleRequest(
        server_.environment_, *server_.data_node_, request.bytes,
        lifetime_.Guard([this](Result<std::string> reply) { SendReply(std::move(reply)); }));
  }

  void HandleRequest(const cluster::RaiseVersionRequest& request) {
    const Status status = ActivateClusterVersion(request.version);
    status.IsOk() ? SendReply(std::string()) : SendReply(status);
  }

  void HandleRequest(const ResizeRequest& request) {
    if (!IsManagerPrimary()) return SendReply(MakeNotPrimaryError());
    server_.manager_->CallAfterCommit(lifetime_.Guard([this, request] {
      Result<ResizeStatus> status = server_.manager_->HandleResizeRequest(request);
      if (status.GetStatus().HasCode(sql_state::kCannotConnectNow))
        return SendReply(status.GetStatus());
      SendReply(Encode(cluster::ResizeReply{status.GetStatus(),
                                            status.IsOk() ? *std::move(status) : ResizeStatus()}));
    }));
  }

  void HandleRequest(const cluster::StopLockRequest& /*request*/) {
    if (std::ranges::any_of(server_.links_, [](const CommandLink& other) {
          return other.has_stop_lock_ && !other.IsClosed();
        })) {
      return SendReply(MakeError(sql_state::kLockNotAvailable,
                                 "another command is stopping a member of that group"));
    }
    has_stop_lock_ = true;
    SendReply(std::string());
  }

  void HandleRequest(const cluster::HostReport& report) {
    if (!server_.membership_server_)
      return SendReply(MakeError(sql_state::kWrongObjectType, "it is no manager"));
    auto send_reply = lifetime_.Guard(
        [this, report] { SendReply(Encode(server_.membership_server_->HandleReport(report))); });
    if (!report.needs_current_membership || !IsManagerPrimary()) return send_reply();
    server_.manager_->CallAfterCommit(std::move(send_reply));
  }

  void HandleRequest(const cluster::HostStateRequest& request) {
    if (!IsManagerPrimary()) return SendReply(MakeNotPrimaryError());
    SendReply(Encode(server_.membership_server_->HandleStateRequest(request)));
  }

  void HandleRequest(const cluster::LogRequirementRequest& request) {
    if (!IsManagerPrimary()) return SendReply(MakeNotPrimaryError());
    server_.manager_->CallAfterCommit(lifetime_.Guard([this, group = request.group] {
      const manager::ManagerState& state = server_.manager_->GetState();
      const manager::WriteIndexes& indexes = state.GetWriteIndexes(group);
      SendReply(Encode(replication::LogRequirement{indexes.committed_term, indexes.committed_index,
                                                   state.GetRegisteredTerm(group),
                                                   state.GetRestoreIndex(group)}));
    }));
  }

  void HandleRequest(const cluster::FenceRequest& request) {
    if (request.member_index >= kMemberCount) {
      return SendReply(
          MakeError(sql_state::kProtocolViolation, "member_index is {}", request.member_index));
    }
    const Status status =
        replication::FencePeer(server_.log_, request.member_index, request.generation,
                               lifetime_.Guard([this] { SendReply(std::string()); }));
    if (!status.IsOk()) SendReply(status);
  }

  bool IsManagerPrimary() const {
    return server_.manager_ != nullptr && server_.log_.GetState() == MemberState::kPrimary;
  }
  static Error MakeNotPrimaryError() {
    return MakeError(sql_state::kCannotConnectNow, "it is not the manager primary");
  }

  void SendReply(Result<std::string> result) {
    if (link_ == nullptr) return;
    link_->Send(
        cluster::AdministrationReply{result.GetStatus(), result.IsOk() ? *std::move(result) : ""});
  }

  AdministrationServer& server_;
  std::unique_ptr<Link> link_;
  bool has_stop_lock_ = false;
  Lifetime lifetime_;
};

AdministrationServer::AdministrationServer(NodeEnvironment& environment, ReplicatedLog& log,
                                           DataNode* data_node, Manager* manager,
                                           const cluster::Config& config)
    : environment_(environment), log_(log), data_node_(data_node), manager_(manager) {
  if (manager != nullptr) membership_server_.emplace(environment, *manager, config);
  environment.network.Listen(Service::kAdministration, [this](std::unique_ptr<Link> link) {
    links_.remove_if(std::mem_fn(&CommandLink::IsClosed));
    links_.emplace_back(*this, std::move(link));
  });
}

AdministrationServer::~AdministrationServer() = default;

}  // namespace snapshard::cli
