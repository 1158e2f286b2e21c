#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/node_id.h"
#include "common/status.h"
#include "files/file_system.h"
#include "net/address.h"

namespace snapshard::cluster {

inline constexpr int kConfigFormatVersion = 1;
inline constexpr int kMaxGroupCount = 1024;
inline constexpr int kMaxCoordinatorCount = 256;
inline constexpr int kMaxEventLoopCount = 128;
inline constexpr size_t kMaxNameSize = 63;
inline constexpr std::string_view kSuperuserName = "snapshard";

struct NodeConfig {
  std::string host;
  uint16_t port = 0;  // For the links between nodes.
  uint16_t metrics_port = 0;
  uint16_t sql_port = 0;           // 0 unless the node is a coordinator.
  uint32_t generation = 0;         // Exceeds that of each earlier node with the same name.
  uint32_t group_incarnation = 0;  // Exceeds that of each removed data group with the same number.

  Address GetLinkAddress() const { return {host, port}; }
  Address GetMetricsAddress() const { return {host, metrics_port}; }
  Address GetSqlAddress() const { return {host, sql_port}; }
  Address GetMainAddress() const { return sql_port != 0 ? GetSqlAddress() : GetLinkAddress(); }
  std::vector<uint16_t> GetPorts() const;

  bool operator==(const NodeConfig&) const = default;
  SNAPSHARD_FIELDS(host, port, metrics_port, sql_port, generation, group_incarnation)
};

// The zone of each host.
using HostZones = std::map<std::string, std::string>;

// The contents of cluster.toml; docs/configuration.md describes each key.
struct Config {
  uint64_t cluster_id = 0;
  std::string database_name = "snapshard";
  std::string listen_host;
  uint32_t next_coordinator_generation = 0;  // Exceeds the generation of each removed node.
  uint32_t initial_group_count = 0;          // 0 until a group is added or removed.

  // Relative to the directory of `file`, unless they are absolute.
  std::string data_directory = "data";
  std::string log_directory = "logs";
  std::string cluster_key_file = "cluster.key";
  std::string password_file = "password";
  std::string certificate_file = "server.crt";
  std::string private_key_file = "server.key";

  bool require_client_tls = true;
  std::optional<bool>
      allow_loopback_plaintext;  // By default, if the coordinator's host is loopback.
  bool encrypt_node_links = true;
  uint32_t event_loop_count = 0;  // 0 selects it from the machine.
  uint32_t cache_size_mb = 0;     // 0 selects it from the machine.
  uint32_t store_flush_mb = 0;    // 0 selects the replicated log's default.
  uint32_t scrub_interval_s = 86400;
  uint32_t scrub_mb_per_s = 8;
  uint32_t seeding_mb_per_s = 128;
  uint32_t query_memory_mb = 0;          // 0 selects it from the machine.
  uint32_t spill_limit_mb = 0;           // 0 leaves only the limit of the volume.
  uint32_t second_standby_wait_ms = 20;  // See ReplicationOptions.
  uint32_t voter_removal_delay_s = 30;
  uint32_t replacement_delay_s = 600;  // 0 disables automatic replacements.
  uint32_t slow_statement_ms = 1000;
  std::string audit_events;           // Empty selects the default.
  std::string client_ca_file;         // Empty if clients present no certificates.
  std::string client_authentication;  // Empty for "password".
  uint32_t login_delay_ms = 1000;
  uint32_t drain_timeout_ms = 10'000;

  std::string archive_location;  // Empty if the cluster has no continuous backup.
  std::string archive_credentials_file;
  std::string archive_key_file;  // Empty if the archive is not encrypted.
  std::string archive_region;
  uint32_t archive_interval_ms = 500;
  uint32_t archive_backup_interval_s = 86'400;
  uint32_t archive_retention_s = 604'800;
  uint32_t archive_backlog_mb = 4096;
  uint32_t slot_backlog_mb = 4096;

  HostZones host_zones;      // Empty, or has the host of every node.
  std::string primary_zone;  // Empty if the primaries prefer no zone.

  // Every group has all its members, and the data groups are numbered without gaps.
  std::map<NodeId, NodeConfig> nodes;
  Path file;  // The absolute path of cluster.toml.

  Path ResolvePath(const std::string& path) const { return file.parent_path() / path; }
  Path GetDataDirectory(NodeId node_id) const;
  Path GetLogFile(NodeId node_id) const;
  Address GetListenAddress(NodeId node_id, uint16_t port) const;
  // Empty in a cluster without zones.
  std::string GetZone(NodeId node_id) const;
  bool IsInPrimaryZone(NodeId node_id) const;

  GroupId GetGroupCount() const;
  // The number at the creation of the cluster, which determines its first BucketMap.
  GroupId GetInitialGroupCount() const;
  uint16_t GetFirstPort() const;
  // These return nodes in the order of `nodes`.
  std::vector<NodeId> GetNodes() const;
  std::vector<NodeId> GetNodes(NodeRole role) const;
  std::vector<NodeId> GetNodesOfHost(std::string_view host) const;
  Result<NodeId> FindNode(std::string_view name) const;
};

// Without `host`, every node must be on loopback.
Result<std::vector<NodeId>> SelectLocalNodes(const Config& config, const std::string& host);

// For a database or a zone. A valid name needs no escapes in a URL.
Status CheckName(std::string_view name);

// The inverse of NodeId::GetName().
Result<NodeId> ParseNodeName(std::string_view name);

// Returns the members of the group of `node_id`. Requires: it is not a coordinator.
std::vector<NodeId> GetGroupMembers(NodeId node_id);

// Returns "manager", "data" or "coordinator".
std::string_view GetRoleName(NodeRole role);

}  // namespace snapshard::cluster
