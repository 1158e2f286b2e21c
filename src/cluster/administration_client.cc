#include "cluster/administration_client.h"

namespace snapshard::cluster {

AdministrationClient::AdministrationClient(SystemEventLoop& loop, const Config& config,
                                           const std::string& cluster_key, NodeId member)
    : loop_(loop),
      member_(member),
      // A command has no NodeId, so it names the receiver as the sender too.
      network_(loop, {config.cluster_id, member, cluster_key},
               [&loop, address = config.nodes.at(member).GetLinkAddress()](NodeId) {
                 return PeerStream{loop.Connect(address), true};
               }),
      replied_(loop) {}

Task<Result<std::string>> AdministrationClient::SendRequest(AdministrationRequest request,
                                                            Duration timeout) {
  if (link_ == nullptr) link_ = network_.Connect(member_, Service::kAdministration, *this);
  link_->Send(request);
  const auto timer = loop_.CreateTimer([&] {
    HandleClose(MakeError(sql_state::kConnectionFailure, "{} has not answered within {} s",
                          member_.GetName(), timeout / std::chrono::seconds(1)));
  });
  timer->Start(timeout);
  for (reply_.reset(); !reply_;) co_await replied_.Wait();
  CO_RETURN_IF_ERROR(reply_->status);
  co_return std::move(reply_->bytes);
}

Task<bool> AdministrationClient::IsNodeListening() {
  link_ = network_.Connect(member_, Service::kIdentity, *this);
  for (reply_.reset(); !reply_;) co_await replied_.Wait();
  co_return reply_->status.IsOk() ||
      reply_->status.HasCode(sql_state::kInvalidAuthorizationSpecification);
}

void AdministrationClient::HandleMessage(std::string_view message) {
  Result<AdministrationReply> reply = Decode<AdministrationReply>(message);
  if (!reply.IsOk()) return HandleClose(reply.GetStatus());
  reply_ = *std::move(reply);
  replied_.NotifyAll();
}

void AdministrationClient::HandleClose(const Status& reason) {
  if (!reply_) reply_ = {.status = reason};
  link_.reset();
  replied_.NotifyAll();
}

}  // namespace snapshard::cluster
