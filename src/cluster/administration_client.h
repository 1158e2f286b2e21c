#pragma once

// Service::kAdministration, from an operator's command to the member of a group.

#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "cluster/config.h"
#include "cluster/host_protocol.h"
#include "common/fields.h"
#include "net/system_event_loop.h"
#include "replication/log_requirement.h"
#include "rpc/stream_network.h"
#include "txn/bucket_layout.h"

namespace snapshard::cluster {

// Answered once the member has started the handover.
struct HandoverRequest {
  uint16_t member_index = 0;
  SNAPSHARD_FIELDS(member_index)
};

struct VerificationRequest {
  std::string bytes;  // An encoded verify::Request.
  SNAPSHARD_FIELDS(bytes)
};

// Answered once the member has activated `version`. Its links then spread it.
struct RaiseVersionRequest {
  ClusterVersion version = 0;
  SNAPSHARD_FIELDS(version)
};

// The manager primary's answer to a ResizeRequest.
struct ResizeReply {
  Status rejection;
  ResizeStatus status;
  SNAPSHARD_FIELDS(rejection, status)
};

// Fails with 55P03 while another open link has sent one. See stop_lock.h.
struct StopLockRequest {
  SNAPSHARD_ADDED_IN(6)
};

// Answered by the manager primary with a replication::LogRequirement.
struct LogRequirementRequest {
  GroupId group = 0;
  SNAPSHARD_FIELDS(group)
  SNAPSHARD_ADDED_IN(6)
};

// The arguments of replication::FencePeer(). Generation 0 only checks the voters.
struct FenceRequest {
  uint16_t member_index = 0;
  uint32_t generation = 0;
  SNAPSHARD_FIELDS(member_index, generation)
  SNAPSHARD_ADDED_IN(6)
};

// A link has one outstanding request at most.
using AdministrationRequest =
    std::variant<HandoverRequest, VerificationRequest, RaiseVersionRequest, ResizeRequest,
                 StopLockRequest, HostReport, HostStateRequest, LogRequirementRequest,
                 FenceRequest>;

struct AdministrationReply {
  Status status;
  std::string bytes;
  SNAPSHARD_FIELDS(status, bytes)
};

// A command's link to one member. It connects again after a failure.
class AdministrationClient final : private LinkHandler {
 public:
  AdministrationClient(SystemEventLoop& loop, const Config& config, const std::string& cluster_key,
                       NodeId member);

  // Returns AdministrationReply::bytes. Requires: no other request is outstanding.
  Task<Result<std::string>> SendRequest(AdministrationRequest request, Duration timeout);
  // Whether the node, which may be a coordinator, answers a handshake. Requires the same.
  Task<bool> IsNodeListening();

 private:
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;

  EventLoop& loop_;
  const NodeId member_;
  StreamNetwork network_;
  std::unique_ptr<Link> link_;
  std::optional<AdministrationReply> reply_;
  Condition replied_;
};

}  // namespace snapshard::cluster
