#pragma once

// The first three frames of a link, as functions without I/O:
//
//   connector: Hello    acceptor: Challenge    both start TLS if is_encrypted    connector: proof
//
// Each proof and the TLS key is an HMAC, under the cluster key, of the Hello and the HelloReply.
// None is therefore of use on another connection, to another node or for another service.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/cluster_version.h"
#include "common/fields.h"
#include "common/node_id.h"
#include "common/status.h"
#include "rpc/link_policy.h"
#include "rpc/network.h"

namespace snapshard {

// The first cluster version with this handshake. Each end of a link announces any later one.
inline constexpr ClusterVersion kInitialLinkVersion = 4;

struct LinkCredentials {
  std::vector<std::string> GetClusterKeys() const {
    return policy != nullptr ? policy->GetClusterKeys() : std::vector{cluster_key};
  }

  uint64_t cluster_id = 0;
  NodeId node_id;
  std::string cluster_key;       // Unused if `policy` is set.
  LinkPolicy* policy = nullptr;  // Null outside a node. It outlives the links.
  bool is_relay = false;         // Whether other nodes rely on the checks of these links.
};

struct Hello {
  ClusterVersion protocol_version = GetActiveClusterVersion();  // The first field in every version.
  uint64_t cluster_id = 0;
  NodeId sender;
  NodeId receiver;
  Service service = Service::kReplication;
  bool is_encrypted = false;
  std::string nonce;
  ProcessDescription process;

  SNAPSHARD_FIELDS(protocol_version, cluster_id, sender, receiver, service, is_encrypted, nonce,
                   process)
};

struct HelloReply {
  std::string nonce;
  ProcessDescription process;

  SNAPSHARD_FIELDS(nonce, process)
};

// Has this encoding in every version.
struct Challenge {
  std::string refusal;  // Empty unless the acceptor refuses the Hello.
  std::string reply;    // An encoded HelloReply.
  std::string proof;

  SNAPSHARD_FIELDS(refusal, reply, proof)
};

struct LinkSecrets {
  std::string acceptor_proof;
  std::string connector_proof;
  std::string tls_key;
};

std::string GenerateNonce();

// Decodes a Hello, and checks that it is meant for the node of `credentials`.
Result<Hello> CheckHello(const LinkCredentials& credentials, std::string_view frame);

LinkSecrets DeriveLinkSecrets(std::string_view cluster_key, const Hello& hello,
                              std::string_view encoded_reply);

// Returns an error unless `proof` equals `expected_proof`.
Status CheckProof(std::string_view proof, std::string_view expected_proof);

}  // namespace snapshard
