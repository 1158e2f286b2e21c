#include "cluster/config_file.h"

#define TOML_EXCEPTIONS 0
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <charconv>
#include <limits>
#include <set>
#include <sstream>

#include "cluster/files.h"
#include "cluster/membership.h"
#include "cluster/zones.h"
#include "common/functional.h"

namespace snapshard::cluster {
namespace {

constexpr int64_t kMaxDurationMs = 86'400'000;
constexpr int64_t kMaxPort = 65535;
constexpr int64_t kMaxGeneration = std::numeric_limits<uint32_t>::max();

// Calls visit(key, member) or visit(key, member, min, max) for each optional top-level key.
void VisitSettings(auto& config, auto visit) {
  visit("database_name", config.database_name);
  visit("listen_host", config.listen_host);
  visit("primary_zone", config.primary_zone);
  visit("data_directory", config.data_directory);
  visit("log_directory", config.log_directory);
  visit("cluster_key_file", config.cluster_key_file);
  visit("password_file", config.password_file);
  visit("certificate_file", config.certificate_file);
  visit("private_key_file", config.private_key_file);
  visit("require_client_tls", config.require_client_tls);
  visit("allow_loopback_plaintext", config.allow_loopback_plaintext);
  visit("encrypt_node_links", config.encrypt_node_links);
  visit("event_loop_count", config.event_loop_count, 0, kMaxEventLoopCount);
  visit("cache_size_mb", config.cache_size_mb, 0, 1 << 24);
  visit("store_flush_mb", config.store_flush_mb, 0, 4096);
  visit("scrub_interval_s", config.scrub_interval_s, 1, 1 << 25);
  visit("scrub_mb_per_s", config.scrub_mb_per_s, 1, 1 << 16);
  visit("query_memory_mb", config.query_memory_mb, 0, 1 << 24);
  visit("spill_limit_mb", config.spill_limit_mb, 0, 1 << 30);
  visit("second_standby_wait_ms", config.second_standby_wait_ms, 0, 1000);
  visit("slow_statement_ms", config.slow_statement_ms, 0, kMaxDurationMs);
  visit("audit_events", config.audit_events);
  visit("client_ca_file", config.client_ca_file);
  visit("client_authentication", config.client_authentication);
  visit("drain_timeout_ms", config.drain_timeout_ms, 0, kMaxDurationMs);
  visit("archive_location", config.archive_location);
  visit("archive_credentials_file", config.archive_credentials_file);
  visit("archive_key_file", config.archive_key_file);
  visit("archive_region", config.archive_region);
  visit("archive_interval_ms", config.archive_interval_ms, 10, 60'000);
  visit("archive_backup_interval_s", config.archive_backup_interval_s, 1, 1 << 25);
  visit("archive_retention_s", config.archive_retention_s, 1, 1 << 30);
  visit("archive_backlog_mb", config.archive_backlog_mb, 1, 1 << 20);
  visit("slot_backlog_mb", config.slot_backlog_mb, 16, 1 << 20);
}

Error MakeConfigError(const toml::source_region& source, std::string_view message) {
  return MakeError(sql_state::kConfigFileError, "{}:{}: {}", *source.path, source.begin.line,
                   message);
}

// Reads the keys of one table, and keeps the first error.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string key_prefix)
      : table_(table), key_prefix_(std::move(key_prefix)) {}

  void Require(std::string_view key) {
    if (!table_.contains(key)) Fail(key, "is missing");
  }

  // These leave `value` as it is if `key` is absent.
  void Read(std::string_view key, std::string& value) {
    const toml::node* node = Find(key);
    if (node == nullptr) return;
    value = node->value_exact<std::string>().value_or("");
    if (value.empty() || value.find('\0') != std::string::npos) {
      Fail(key, "must be a non-empty string in quotes");
    }
  }

  void Read(std::string_view key, bool& value) {
    const toml::node* node = Find(key);
    if (node == nullptr) return;
    if (!node->is_boolean()) Fail(key, "must be true or false");
    value = node->value_or(value);
  }

  void Read(std::string_view key, std::optional<bool>& value) {
    if (table_.contains(key)) Read(key, value.emplace());
  }

  template <typename Integer>
  void Read(std::string_view key, Integer& value, int64_t min, int64_t max) {
    const toml::node* node = Find(key);
    if (node == nullptr) return;
    const int64_t number = node->value_exact<int64_t>().value_or(min - 1);
    if (number < min || number > max) {
      Fail(key, fmt::format("must be an integer from {} to {}", min, max));
    }
    value = static_cast<Integer>(number);
  }

  const toml::node* Find(std::string_view key) {
    known_keys_.insert(key);
    return table_.get(key);
  }

  void Fail(std::string_view key, std::string_view problem) {
    if (!status_.IsOk()) return;
    const toml::node* node = table_.get(key);
    status_ = MakeConfigError(node != nullptr ? node->source() : table_.source(),
                              fmt::format("key {}{} {}", key_prefix_, key, problem));
  }

  const Status& GetStatus() const { return status_; }

  // A misspelled key is also a missing one, so an unknown key takes precedence.
  Status Finish() {
    for (const auto& [key, node] : table_) {
      if (known_keys_.contains(key.str())) continue;
      return MakeConfigError(node.source(),
                             fmt::format("unknown key {}{}", key_prefix_, key.str()));
    }
    return status_;
  }

 private:
  const toml::table& table_;
  std::string key_prefix_;
  std::set<std::string_view> known_keys_;
  Status status_;
};

Result<NodeConfig> ReadNode(NodeId node_id, const toml::table& table) {
  TableReader reader(table, fmt::format("nodes.{}.", node_id.GetName()));
  NodeConfig node;
  for (const std::string_view key : {"host", "port", "metrics_port"}) reader.Require(key);
  reader.Read("host", node.host);
  if (!IsValidHost(node.host)) reader.Fail("host", "must be a host name or an IP address");
  reader.Read("port", node.port, 1, kMaxPort);
  reader.Read("metrics_port", node.metrics_port, 1, kMaxPort);
  if (node_id.role == NodeRole::kCoordinator) {
    reader.Require("sql_port");
    reader.Read("sql_port", node.sql_port, 1, kMaxPort);
  }
  reader.Read("generation", node.generation, 0, kMaxGeneration);
  reader.Read("group_incarnation", node.group_incarnation, 0, kMaxGeneration);
  RETURN_IF_ERROR(reader.Finish());
  return node;
}

Status ReadNodes(const toml::table& tables, Config& config) {
  std::map<Address, NodeId> address_owners;
  for (const auto& [name, entry] : tables) {
    const Result<NodeId> node_id = ParseNodeName(name.str());
    if (!node_id.IsOk()) {
      return MakeConfigError(entry.source(), node_id.GetStatus().GetError().message);
    }
    if (!entry.is_table()) {
      return MakeConfigError(entry.source(),
                             fmt::format("key nodes.{} must be a table", name.str()));
    }
    ASSIGN_OR_RETURN(const NodeConfig node, ReadNode(*node_id, *entry.as_table()));
    for (const uint16_t port : node.GetPorts()) {
      const auto [owner, is_new] = address_owners.emplace(Address{node.host, port}, *node_id);
      if (is_new) continue;
      return MakeConfigError(
          entry.source(), fmt::format("{} and {} both use {}", owner->second.GetName(), name.str(),
                                      owner->first.ToString()));
    }
    config.nodes[*node_id] = node;
  }
  return {};
}

Status ReadZones(const toml::table& table, HostZones& host_zones) {
  for (const auto& [zone, entry] : table) {
    const Error type_error = MakeConfigError(
        entry.source(),
        fmt::format("key zones.{} must be an array of host names or IP addresses", zone.str()));
    if (!entry.is_array()) return type_error;
    for (const toml::node& element : *entry.as_array()) {
      const std::string host = element.value_exact<std::string>().value_or("");
      if (!IsValidHost(host)) return type_error;
      const Status status = AssignZone(host_zones, host, std::string(zone.str()));
      if (!status.IsOk()) return MakeConfigError(element.source(), status.GetError().message);
    }
  }
  return {};
}

void CheckZones(TableReader& reader, const Config& config) {
  bool has_primary_zone = config.primary_zone.empty();
  for (const auto& [host, zone] : config.host_zones)
    has_primary_zone |= zone == config.primary_zone;
  if (!has_primary_zone) {
    reader.Fail("primary_zone", fmt::format("is {:?}, which has no host in the table [zones]",
                                            config.primary_zone));
  }
  for (const auto& [node_id, node] : config.nodes) {
    if (config.host_zones.empty() || config.host_zones.contains(node.host)) continue;
    reader.Fail("zones", fmt::format("lacks {}, the host of {}", node.host, node_id.GetName()));
  }
}

Status CheckTopology(const Config& config) {
  const auto make_error = [&](std::string_view message) {
    return MakeError(sql_state::kConfigFileError, "{}: {}", config.file.string(), message);
  };
  if (config.GetNodes(NodeRole::kCoordinator).empty()) {
    return make_error("at least one table [nodes.coordinator-INDEX] is required");
  }
  const std::vector<NodeId> data_nodes = config.GetNodes(NodeRole::kData);
  std::vector<NodeId> groups = {{.role = NodeRole::kManager}};
  const GroupId last_group = data_nodes.empty() ? 0 : data_nodes.back().group;
  for (GroupId group = 0; group <= last_group; ++group) {
    groups.push_back({.role = NodeRole::kData, .group = group});
  }
  for (const NodeId group : groups) {
    for (const NodeId member : GetGroupMembers(group)) {
      if (config.nodes.contains(member)) continue;
      return make_error(fmt::format("table [nodes.{}] is missing", member.GetName()));
    }
  }
  return {};
}

// A cluster with all members on one machine promises no tolerance of its loss.
Status CheckMemberHosts(const Config& config) {
  std::set<std::string_view> hosts;
  std::map<std::tuple<NodeRole, GroupId, std::string_view>, NodeId> members;
  Status status;
  for (const auto& [node_id, node] : config.nodes) {
    if (node_id.role == NodeRole::kCoordinator || IsLoopbackHost(node.host)) continue;
    hosts.insert(node.host);
    const auto [peer, is_new] =
        members.try_emplace({node_id.role, node_id.group, node.host}, node_id);
    if (is_new) continue;
    status =
        MakeError(sql_state::kConfigFileError,
                  "{}: {} and {} are both on host {}, whose loss would stop their group: move one",
                  config.file.string(), peer->second.GetName(), node_id.GetName(), node.host);
  }
  return hosts.size() > 1 ? status : Status();
}

void ReadClusterId(TableReader& reader, Config& config) {
  std::string text;
  reader.Require("cluster_id");
  reader.Read("cluster_id", text);
  const char* end = text.data() + text.size();
  if (text.size() != 16 || std::from_chars(text.data(), end, config.cluster_id, 16).ptr != end) {
    reader.Fail("cluster_id", "must be 16 hexadecimal digits");
  }
}

std::string QuoteString(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string FormatZones(const HostZones& host_zones) {
  std::map<std::string, std::vector<std::string>> hosts_by_zone;
  for (const auto& [host, zone] : host_zones) hosts_by_zone[zone].push_back(QuoteString(host));
  std::string text = host_zones.empty() ? "" : "\n[zones]\n";
  for (const auto& [zone, hosts] : hosts_by_zone) {
    text += fmt::format("{} = [{}]\n", zone, fmt::join(hosts, ", "));
  }
  return text;
}

std::string FormatSettings(const Config& config) {
  std::string text;
  VisitSettings(config, Overloaded{[&](std::string_view key, const std::string& value) {
                                     if (value.empty()) return;
                                     text += fmt::format("{} = {}\n", key, QuoteString(value));
                                   },
                                   [&](std::string_view key, std::optional<bool> value) {
                                     if (value) text += fmt::format("{} = {}\n", key, *value);
                                   },
                                   [&](std::string_view key, std::integral auto value, auto...) {
                                     text += fmt::format("{} = {}\n", key, value);
                                   }});
  // Release 0.5.0 refuses these keys, and can read the file during an upgrade.
  if (config.replacement_delay_s != Config().replacement_delay_s)
    text += fmt::format("replacement_delay_s = {}\n", config.replacement_delay_s);
  if (config.voter_removal_delay_s != Config().voter_removal_delay_s)
    text += fmt::format("voter_removal_delay_s = {}\n", config.voter_removal_delay_s);
  if (config.login_delay_ms != Config().login_delay_ms)
    text += fmt::format("login_delay_ms = {}\n", config.login_delay_ms);
  if (config.seeding_mb_per_s != Config().seeding_mb_per_s)
    text += fmt::format("seeding_mb_per_s = {}\n", config.seeding_mb_per_s);
  return text;
}

}  // namespace

Path GetConfigFile(const Path& directory) { return MakeAbsolute(directory / "cluster.toml"); }

Result<Config> ParseConfig(std::string_view text, const Path& file) {
  const toml::parse_result document = toml::parse(text, file.string());
  if (!document) return MakeConfigError(document.error().source(), document.error().description());
  if (document.table().empty()) {
    return MakeError(sql_state::kConfigFileError, "{}: the file has no keys", file.string());
  }
  TableReader reader(document.table(), "");
  int64_t version = 0;
  reader.Require("format_version");
  reader.Read("format_version", version, 1, std::numeric_limits<int32_t>::max());
  if (version != kConfigFormatVersion) {
    reader.Fail("format_version", fmt::format("is {}, but this program supports only version {}",
                                              version, kConfigFormatVersion));
  }
  RETURN_IF_ERROR(reader.GetStatus());  // Another version may have other keys.

  Config config = {.file = file};
  ReadClusterId(reader, config);
  reader.Read("next_coordinator_generation", config.next_coordinator_generation, 0, kMaxGeneration);
  reader.Read("initial_group_count", config.initial_group_count, 0, kMaxGroupCount);
  reader.Read("voter_removal_delay_s", config.voter_removal_delay_s, 1, 86'400);
  reader.Read("replacement_delay_s", config.replacement_delay_s, 0, 1 << 25);
  reader.Read("login_delay_ms", config.login_delay_ms, 0, 30'000);
  reader.Read("seeding_mb_per_s", config.seeding_mb_per_s, 1, 1 << 16);
  VisitSettings(config, [&](auto&&... arguments) { reader.Read(arguments...); });
  if (const Status status = CheckName(config.database_name); !status.IsOk()) {
    reader.Fail("database_name", status.GetError().message);
  }
  if (!config.listen_host.empty() && !IsValidHost(config.listen_host)) {
    reader.Fail("listen_host", "must be a host name or an IP address");
  }
  const toml::node* nodes = reader.Find("nodes");
  if (nodes == nullptr || !nodes->is_table()) {
    reader.Fail("nodes", "must have one table [nodes.NAME] for each node");
  }
  const toml::node* zones = reader.Find("zones");
  if (zones != nullptr && !zones->is_table()) {
    reader.Fail("zones", "must be a table with an array of hosts for each zone");
  }
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(ReadNodes(*nodes->as_table(), config));
  if (zones != nullptr) RETURN_IF_ERROR(ReadZones(*zones->as_table(), config.host_zones));
  CheckZones(reader, config);
  RETURN_IF_ERROR(reader.GetStatus());
  RETURN_IF_ERROR(CheckTopology(config));
  RETURN_IF_ERROR(CheckMemberHosts(config));
  return config;
}

// toml++ would sort the keys, which puts data-10-0 before data-2-0.
std::string FormatConfig(const Config& config, bool includes_settings) {
  std::string text = fmt::format("format_version = {}\ncluster_id = \"{:016x}\"\n\n",
                                 kConfigFormatVersion, config.cluster_id);
  if (config.initial_group_count != 0)
    text += fmt::format("initial_group_count = {}\n", config.initial_group_count);
  if (config.next_coordinator_generation != 0) {
    text += fmt::format("next_coordinator_generation = {}\n", config.next_coordinator_generation);
  }
  if (includes_settings) text += FormatSettings(config);
  text += FormatZones(config.host_zones);
  for (const auto& [node_id, node] : config.nodes) {
    text += fmt::format("\n[nodes.{}]\nhost = {}\nport = {}\nmetrics_port = {}\n",
                        node_id.GetName(), QuoteString(node.host), node.port, node.metrics_port);
    if (node.sql_port != 0) text += fmt::format("sql_port = {}\n", node.sql_port);
    if (node.group_incarnation != 0)
      text += fmt::format("group_incarnation = {}\n", node.group_incarnation);
    if (node.generation != 0) text += fmt::format("generation = {}\n", node.generation);
  }
  return text;
}

Result<Config> LoadConfig(const Path& file) {
  ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
  ASSIGN_OR_RETURN(Config config, ParseConfig(text, MakeAbsolute(file)));
  ASSIGN_OR_RETURN(const std::optional<Membership> saved, LoadMembership(config));
  if (!saved) return config;
  Membership merged = MergeMemberships(ExtractMembership(config), *saved);
  RETURN_IF_ERROR(CheckMembership(config, merged));
  return ReplaceMembership(std::move(config), std::move(merged));
}

Status SaveConfig(const Config& config) {
  const std::string text = FormatConfig(config);
  RETURN_IF_ERROR(ParseConfig(text, config.file).GetStatus());
  return ReplaceFile(config.file, text);
}

}  // namespace snapshard::cluster
