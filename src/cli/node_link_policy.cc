#include "cli/node_link_policy.h"

#include "crypto/crypto.h"
#include "sql/types/time_zone_database.h"

namespace snapshard::cli {
namespace {

Status CheckGeneration(NodeId node_id, uint32_t generation, uint32_t min_generation) {
  if (generation >= min_generation) return {};
  return MakeError(sql_state::kConfigFileError,
                   "{} has been replaced or removed: it has generation {}; expected {}",
                   node_id.GetName(), generation, min_generation);
}

}  // namespace

NodeLinkPolicy::NodeLinkPolicy(const SharedConfig& config, NodeId node_id,
                               Function<void(const Status&)> stop_node)
    : config_(config), node_id_(node_id), stop_node_(std::move(stop_node)) {
  const cluster::NodeConfig node = GetPeerConfig(node_id);
  process_ = {.incarnation = GenerateSecureInteger(),
              .group_count = config.Get()->GetInitialGroupCount(),
              .generation = node.generation,
              .host = node.host,
              .port = node.port,
              .time_zone_version = sql::GetTimeZoneDatabase().version};
}

cluster::NodeConfig NodeLinkPolicy::GetPeerConfig(NodeId peer) const {
  const auto config = config_.Get();
  const auto entry = config->nodes.find(peer);
  const bool is_configured = entry != config->nodes.end();
  cluster::NodeConfig node =
      is_configured ? entry->second
                    : cluster::NodeConfig{.generation = config->next_coordinator_generation};
  const std::lock_guard lock(mutex_);
  const auto newer = newer_nodes_.find(peer);
  if (newer == newer_nodes_.end() || newer->second.generation < node.generation ||
      (is_configured && newer->second.generation == node.generation)) {
    return node;
  }
  return newer->second;
}

void NodeLinkPolicy::SetClusterKeys(std::vector<std::string> keys) {
  const std::lock_guard lock(mutex_);
  cluster_keys_ = std::move(keys);
}

std::vector<std::string> NodeLinkPolicy::GetClusterKeys() const {
  const std::lock_guard lock(mutex_);
  return cluster_keys_;
}

ProcessDescription NodeLinkPolicy::DescribeProcess(NodeId peer) const {
  ProcessDescription process = process_;
  process.peer_generation = GetPeerConfig(peer).generation;
  process.time_zone_version = sql::GetTimeZoneDatabase().version;
  return process;
}

Status NodeLinkPolicy::CheckPeer(NodeId peer, const ProcessDescription& process) {
  if (process.group_count != process_.group_count) {
    return MakeError(sql_state::kConfigFileError,
                     "{} is configured with {} data groups, and {} with {}", peer.GetName(),
                     process.group_count, node_id_.GetName(), process_.group_count);
  }
  if (Status status = CheckGeneration(node_id_, process_.generation, process.peer_generation);
      !status.IsOk()) {
    stop_node_(status);
    return status;
  }
  const cluster::NodeConfig node = GetPeerConfig(peer);
  if (process.generation > node.generation || node.host.empty()) {
    const std::lock_guard lock(mutex_);
    newer_nodes_[peer] = {
        .host = process.host, .port = process.port, .generation = process.generation};
  }
  return CheckGeneration(peer, process.generation, node.generation);
}

void NodeLinkPolicy::StopNodeIfRemoved() {
  const Status status =
      CheckGeneration(node_id_, process_.generation, GetPeerConfig(node_id_).generation);
  if (!status.IsOk()) stop_node_(status);
}

bool NodeLinkPolicy::RequiresEncryption(NodeId peer) const {
  return config_.Get()->encrypt_node_links && !IsOnSameHost(peer);
}

bool NodeLinkPolicy::MayCarryReplication(NodeId peer, Service service) const {
  const bool is_trunk =
      service == Service::kChannel || service == Service::kRelay || service == Service::kPeerRelay;
  return is_trunk && config_.GetTopology()->DoHostsShareGroup(node_id_, peer);
}

std::optional<uint64_t> NodeLinkPolicy::FindListeningIncarnation(NodeId peer) const {
  const std::pair key(peer, GetLinkAddress(peer));
  const std::lock_guard lock(mutex_);
  const auto entry = listening_incarnations_.find(key);
  return entry == listening_incarnations_.end() ? std::nullopt : std::optional(entry->second);
}

void NodeLinkPolicy::RecordListeningIncarnation(NodeId peer, const Address& address,
                                                uint64_t incarnation) {
  const std::lock_guard lock(mutex_);
  listening_incarnations_[{peer, address}] = incarnation;
}

std::optional<std::string> NodeLinkPolicy::BuildTimeZoneUpdate(std::string& peer_version) const {
  const sql::TimeZoneDatabase& database = sql::GetTimeZoneDatabase();
  if (database.version <= peer_version) return std::nullopt;
  return sql::EncodeTimeZoneUpdate(database, std::exchange(peer_version, database.version));
}

Status NodeLinkPolicy::ApplyTimeZoneUpdate(std::string_view update, std::string& peer_version) {
  ASSIGN_OR_RETURN(const std::string version, sql::ApplyTimeZoneUpdate(update));
  if (version > peer_version) peer_version = version;
  return {};
}

}  // namespace snapshard::cli
