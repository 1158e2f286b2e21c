#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.h"
#include "common/node_id.h"
#include "common/status.h"
#include "net/address.h"
#include "rpc/network.h"

namespace snapshard {

// What each side of a handshake states about its process and its configuration.
struct ProcessDescription {
  uint64_t incarnation = 0;  // Random for each process.
  GroupId group_count = 0;
  uint32_t generation = 0;
  uint32_t peer_generation = 0;  // The lowest generation that it accepts from the other side.
  std::string host;
  uint16_t port = 0;
  std::string time_zone_version;

  SNAPSHARD_FIELDS(incarnation, group_count, generation, peer_generation, host, port,
                   time_zone_version)
};

// A node's rules for its peers. All its loops share it. Thread-safe.
class LinkPolicy {
 public:
  // An acceptor proves the first, and a connector accepts a proof of any. Never empty.
  virtual std::vector<std::string> GetClusterKeys() const = 0;
  virtual ProcessDescription DescribeProcess(NodeId peer) const = 0;
  // Fails unless the configuration admits the peer. Called in the handshake, and then periodically.
  virtual Status CheckPeer(NodeId peer, const ProcessDescription& process) = 0;
  // Whether a socket that this node connects to `peer` must be encrypted.
  virtual bool RequiresEncryption(NodeId peer) const = 0;
  // Whether the replication of a group can run over a socket of `service` with `peer`.
  virtual bool MayCarryReplication(NodeId peer, Service service) const = 0;

  // Returns an empty address for an unknown node.
  virtual Address GetLinkAddress(NodeId peer) const = 0;
  // The incarnation that has last answered at GetLinkAddress(peer).
  virtual std::optional<uint64_t> FindListeningIncarnation(NodeId peer) const = 0;
  virtual void RecordListeningIncarnation(NodeId peer, const Address& address,
                                          uint64_t incarnation) = 0;

  // If this process has later time zone rules than `peer_version`, returns them and raises it.
  virtual std::optional<std::string> BuildTimeZoneUpdate(std::string& peer_version) const = 0;
  // Applies the peer's result of BuildTimeZoneUpdate(), and raises `peer_version`.
  virtual Status ApplyTimeZoneUpdate(std::string_view update, std::string& peer_version) = 0;

 protected:
  ~LinkPolicy() = default;
};

}  // namespace snapshard
