#include "cli/archive_commands.h"

#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <thread>

#include "archive/archive_check.h"
#include "archive/base_backup_writer.h"
#include "cli/archive_settings.h"
#include "cli/cluster_commands.h"
#include "cli/host_restore.h"
#include "cluster/config_file.h"
#include "cluster/files.h"

namespace snapshard::cli {
namespace {

using archive::FormatTimestamp;
using archive::GroupArchive;

constexpr std::chrono::seconds kPollInterval{1};

struct CommandOptions {
  cluster::Config source;  // Only its archive settings are used.
  std::string cluster_id;
  std::optional<std::string> time;
  archive::RestoreTarget target;  // Without `time`.
  ClusterOptions new_cluster;
  int timeout_s = 0;  // Only `archive backup` waits.
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

// `archive` is that of the selected cluster's managers.
using Action = Status (*)(const CommandOptions& options, const GroupArchive& archive);

bool HasTimedOut(const CommandOptions& options) {
  return std::chrono::steady_clock::now() - options.start_time >=
         std::chrono::seconds(options.timeout_s);
}

Result<GroupArchive> SelectCluster(const std::vector<GroupArchive>& archives,
                                   const std::string& cluster_id) {
  if (archives.empty()) return MakeError(sql_state::kUndefinedObject, "the archive is empty");
  if (archives.size() == 1 && cluster_id.empty()) return archives.front();
  std::vector<std::string> ids;
  for (const GroupArchive& archive : archives) {
    if (ids.emplace_back(fmt::format("{:016x}", archive.GetClusterId())) == cluster_id)
      return archive;
  }
  return MakeError(sql_state::kUndefinedObject,
                   "--cluster-id must name a cluster of the archive: {}", fmt::join(ids, ", "));
}

// A cluster appears in the archive with its first upload, which follows its start.
Result<GroupArchive> WaitForCluster(archive::ObjectStore& store, const CommandOptions& options) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    ASSIGN_OR_RETURN(const std::vector<GroupArchive> archives, ListClusters(store));
    if (!archives.empty() || HasTimedOut(options))
      return SelectCluster(archives, options.cluster_id);
    if (is_first_attempt) {
      fmt::print(stderr, "The archive is empty. Waiting up to {} s for a cluster's first upload.\n",
                 options.timeout_s);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status RunAction(Action action, CommandOptions& options) {
  // Paths are relative to the working directory.
  options.source.file = std::filesystem::current_path() / ".";
  ASSIGN_OR_RETURN(const auto store, CreateObjectStore(options.source));
  store->EnableVersionActivation();
  ASSIGN_OR_RETURN(const GroupArchive archive, WaitForCluster(*store, options));
  return action(options, archive);
}

Status ListArchive(const CommandOptions& /*options*/, const GroupArchive& archive) {
  ASSIGN_OR_RETURN(const auto backups, archive.ListManifests());
  fmt::print("Cluster {:016x}\n", archive.GetClusterId());
  for (const archive::Manifest& backup : backups) {
    fmt::print("Base backup {}: {}, database {}, {} groups\n", backup.number,
               FormatTimestamp(backup.time), backup.database_name, backup.group_count);
  }
  ASSIGN_OR_RETURN(const archive::RestorePlan plan, PlanRestore(archive, {}));
  fmt::print("Latest point: {}\n", FormatTimestamp(plan.time));
  return {};
}

Status CheckArchive(const CommandOptions& options, const GroupArchive& archive) {
  ASSIGN_OR_RETURN(std::vector<Status> defects, FindDefects(archive));
  if (const Status status = CheckExclusiveCreation(archive.GetStore());
      status.HasCode(sql_state::kFeatureNotSupported)) {
    defects.push_back(status);
  } else if (!status.IsOk()) {
    // The check also serves for read-only copies.
    fmt::print("A restore needs write access, which is not confirmed: {}\n",
               status.GetError().message);
  }
  for (const Status& defect : defects) fmt::print("Defect: {}\n", defect.GetError().message);
  if (!defects.empty())
    return MakeError(sql_state::kDataCorrupted, "defects in the archive: {}", defects.size());
  RETURN_IF_ERROR(ListArchive(options, archive));
  fmt::print("The archive is intact.\n");
  return {};
}

Status TakeBaseBackup(const CommandOptions& options, const GroupArchive& archive) {
  ASSIGN_OR_RETURN(const archive::BackupNumber number, RequestBaseBackup(archive));
  for (; !HasTimedOut(options); std::this_thread::sleep_for(kPollInterval)) {
    ASSIGN_OR_RETURN(const auto backups, archive.ListManifests());
    if (backups.empty() || backups.back().number < number) continue;
    fmt::print("Base backup {}: {}\n", backups.back().number, FormatTimestamp(backups.back().time));
    return {};
  }
  return MakeError(sql_state::kQueryCanceled,
                   "base backup {} is requested, but not complete after {} s", number,
                   options.timeout_s);
}

Result<archive::Timestamp> ParseTimestamp(const std::string& text) {
  absl::Time time;
  for (const char* format : {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (absl::ParseTime(format, text, &time, nullptr)) return absl::ToUnixMicros(time);
  }
  return MakeError(sql_state::kInvalidParameterValue,
                   R"(--time "{}" is not a time with an offset, such as "2027-01-09 11:30:00+00")",
                   text);
}

Status RestoreCluster(const CommandOptions& options, const GroupArchive& archive) {
  archive::RestoreTarget target = options.target;
  if (options.time) {
    ASSIGN_OR_RETURN(target.time, ParseTimestamp(*options.time));
  }
  ClusterOptions new_cluster = options.new_cluster;
  const Path config_file = cluster::GetConfigFile(new_cluster.directory);
  std::optional<archive::RestorePlan> new_plan;
  if (new_cluster.host.empty() && !cluster::DoesFileExist(config_file)) {
    ASSIGN_OR_RETURN(new_plan, PlanRestore(archive, target));
    ASSIGN_OR_RETURN(const auto backup,
                     archive::ReadObject<archive::Manifest>(
                         archive.GetStore(), archive.GetManifestKey(new_plan->backup_number)));
    new_cluster.group_count = new_plan->group_cuts.size();
    new_cluster.database_name = backup.database_name;
    RETURN_IF_ERROR(
        InitializeLocalCluster(new_cluster, target.is_standby ? &options.source : nullptr));
  }
  ASSIGN_OR_RETURN(const cluster::Config config, cluster::LoadConfig(config_file));
  if (target.is_standby && config.archive_location.empty()) {
    return MakeError(sql_state::kConfigFileError,
                     "a standby needs the source's archive_location in {}", config_file.string());
  }
  ASSIGN_OR_RETURN(const auto node_ids, SelectLocalNodes(config, new_cluster.host));
  ASSIGN_OR_RETURN(
      const archive::RestorePlan plan,
      RegisterRestore(archive, target,
                      {config.cluster_id, config.GetGroupCount(), config.database_name}, new_plan));
  RETURN_IF_ERROR(RestoreMembers(config, node_ids, archive.GetStore(), plan));
  fmt::print(
      "Restored cluster {:016x} as of {}, from base backup {}. New transaction IDs start at {}.\n"
      "Start it with: snapshard cluster up --dir {}{}\n",
      plan.source_cluster_id, FormatTimestamp(plan.time), plan.backup_number, plan.first_id,
      new_cluster.directory.string(),
      new_cluster.host.empty() ? "" : " --host " + new_cluster.host);
  return {};
}

void AddRestoreOptions(CLI::App& app, CommandOptions& options) {
  app.add_option("--dir", options.new_cluster.directory,
                 "The new cluster's directory; without a cluster.toml, it becomes a local cluster")
      ->required();
  app.add_option("--host", options.new_cluster.host, "This machine's name in the configuration");
  app.add_option("--port", options.new_cluster.first_port,
                 "The first port of a new local cluster (default 7432)")
      ->check(CLI::Range(1, 65535));
  app.add_option("--base-backup", options.target.backup_number,
                 "The base backup to start from (default: the last one before the target)");
  app.add_flag("--standby", options.target.is_standby,
               "The new cluster is read-only, and follows the archive until it is promoted");
  CLI::App& target = *app.add_option_group("Target")->require_option(1);
  target.add_option("--time", options.time,
                    "The state at this time, such as '2027-01-09 11:30:00+00'");
  target
      .add_option("--before-transaction", options.target.before_transaction_id,
                  "The state just before this transaction ID ended")
      ->check(CLI::PositiveNumber);
  target.add_flag("--latest")->description("The last archived state");
}

}  // namespace

void AddArchiveCommands(CLI::App& parent, void (*handle_result)(const Status&)) {
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& group = *parent.add_subcommand("archive", "Use the archive of a continuous backup");
  group.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               Action action) -> CLI::App& {
    CLI::App& app = *group.add_subcommand(name, description);
    app.add_option("LOCATION", options->source.archive_location,
                   "A directory, or https://HOST/BUCKET/PREFIX")
        ->required();
    app.add_option("--credentials-file", options->source.archive_credentials_file,
                   "A file with ACCESS_KEY:SECRET_KEY, for a URL");
    app.add_option("--key-file", options->source.archive_key_file,
                   "The keys of an encrypted archive");
    app.add_option("--region", options->source.archive_region,
                   "The bucket's region (default us-east-1)");
    app.add_option("--cluster-id", options->cluster_id,
                   "The archived cluster, if there are several");
    return *app.callback([=] { handle_result(RunAction(action, *options)); });
  };
  add_command("list", "Print the base backups and the latest restorable point", ListArchive);
  add_command("check", "Read the whole archive, and report gaps and damage", CheckArchive);
  add_command("backup", "Make the running cluster write a base backup now", TakeBaseBackup)
      .preparse_callback([options](size_t /*argument_count*/) { options->timeout_s = 86'400; })
      ->add_option("--timeout", options->timeout_s, "Seconds to wait for it (default 86400)")
      ->check(CLI::NonNegativeNumber);
  AddRestoreOptions(
      add_command("restore", "Create this machine's members of a new cluster", RestoreCluster),
      *options);
}

}  // namespace snapshard::cli
