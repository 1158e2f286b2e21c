#include "rpc/link_handshake.h"

#include "common/codec.h"
#include "crypto/crypto.h"

namespace snapshard {

std::string GenerateNonce() { return GenerateSecureBytes(16); }

Result<Hello> CheckHello(const LinkCredentials& credentials, std::string_view frame) {
  // A command, or a node with an empty directory, starts below the cluster's version.
  if (const auto version = Decoder(frame).Read<ClusterVersion>();
      version < kInitialLinkVersion || version > kMaxClusterVersion) {
    return MakeError(sql_state::kProtocolViolation,
                     "node protocol version {} is not supported; expected {} to {}", version,
                     kInitialLinkVersion, kMaxClusterVersion);
  }
  ASSIGN_OR_RETURN(Hello hello, Decode<Hello>(frame));
  if (hello.cluster_id != credentials.cluster_id) {
    return MakeError(sql_state::kProtocolViolation, "cluster {:016x} is not cluster {:016x}",
                     hello.cluster_id, credentials.cluster_id);
  }
  if (hello.receiver != credentials.node_id) {
    return MakeError(sql_state::kProtocolViolation, "the address belongs to {}, not to {}",
                     credentials.node_id.GetName(), hello.receiver.GetName());
  }
  return hello;
}

LinkSecrets DeriveLinkSecrets(std::string_view cluster_key, const Hello& hello,
                              std::string_view encoded_reply) {
  const auto derive = [&](std::string_view label) {
    return ComputeHmac(cluster_key, Encode(std::tie(label, hello, encoded_reply)));
  };
  return {.acceptor_proof = derive("acceptor"),
          .connector_proof = derive("connector"),
          .tls_key = derive("tls")};
}

Status CheckProof(std::string_view proof, std::string_view expected_proof) {
  if (AreSecretsEqual(proof, expected_proof)) return {};
  return MakeError(sql_state::kInvalidAuthorizationSpecification,
                   "the peer does not hold the same cluster key");
}

}  // namespace snapshard
