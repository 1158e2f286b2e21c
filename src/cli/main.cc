#include <CLI/CLI.hpp>
#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>

#include <cstring>
#include <span>

#include "backup/backup.h"
#include "bench/command.h"
#include "cli/archive_commands.h"
#include "cli/cluster_commands.h"
#include "cli/host_commands.h"
#include "cli/migrate_commands.h"
#include "cli/node_process.h"
#include "cli/recovery_command.h"
#include "cli/resize_commands.h"
#include "cluster/config.h"
#include "cluster/process.h"

namespace snapshard::cli {
namespace {

void ExitOnError(const Status& status) {
  if (status.IsOk()) return;
  fmt::print(stderr, "snapshard: {}\n", status.GetError().message);
  throw CLI::RuntimeError(EXIT_FAILURE);
}

// Declares the options of one subcommand of `snapshard cluster`.
class ClusterCommand {
 public:
  ClusterCommand(CLI::App& app, Status (*run)(const ClusterOptions&)) : app_(app) {
    AddRequiredOption("--dir", &ClusterOptions::directory, "The directory that holds cluster.toml");
    app_.callback([run, options = options_] { ExitOnError(run(*options)); });
  }

  template <typename T>
  ClusterCommand& AddOption(const std::string& name, T ClusterOptions::* member,
                            const std::string& description, const CLI::Validator& validator = {}) {
    CLI::Option* option = app_.add_option(name, (*options_).*member, description)->check(validator);
    if constexpr (std::is_same_v<T, std::vector<std::string>>) option->delimiter(',');
    return *this;
  }

  template <typename T>
  ClusterCommand& AddRequiredOption(const std::string& name, T ClusterOptions::* member,
                                    const std::string& description) {
    AddOption(name, member, description).app_.get_option(name)->required();
    return *this;
  }

  ClusterCommand& AddFlag(const std::string& name, bool ClusterOptions::* member,
                          const std::string& description) {
    app_.add_flag(name, (*options_).*member, description);
    return *this;
  }

  ClusterCommand& AddNodeName() {
    return AddRequiredOption("NAME", &ClusterOptions::node_name, "A node, such as data-0-1");
  }

  ClusterCommand& AddTargetHost() {
    return AddRequiredOption("HOST", &ClusterOptions::target_host,
                             "A host's name in the configuration");
  }

  ClusterCommand& AddPort() {
    return AddOption("--port", &ClusterOptions::first_port,
                     "The first port on each host (default 7432, or the existing cluster's)",
                     CLI::Range(1, 65535));
  }

  ClusterCommand& AddZoneRiskFlag() {
    return AddFlag("--allow-zone-risk", &ClusterOptions::allows_zone_risk,
                   "Accept that one zone's loss would stop a group or all coordinators");
  }

  ClusterCommand& AddFencingOptions() {
    return AddFlag("--old-data-destroyed", &ClusterOptions::is_confirmed,
                   "Confirm that no copy of the replaced data directories can ever start again")
        .AddOption("--timeout", &ClusterOptions::quorum_timeout_s,
                   "Seconds to wait until the two other members show three voters (default 15)",
                   CLI::Range(0, 86'400));
  }

  ClusterCommand& AddTimeout() {
    return AddOption("--timeout", &ClusterOptions::timeout_s,
                     "Seconds to wait for nodes that are not ready (default 120)",
                     CLI::Range(0, 86'400));
  }

  ClusterCommand& AddResizeOptions() {
    return AddOption("--max-rows-per-second", &ClusterOptions::max_rows_per_second,
                     "The rows that one group copies or purges (default 1500000)",
                     CLI::Range(100, 1'000'000'000))
        .AddOption("--drain-ms", &ClusterOptions::drain_ms,
                   "Begin no transaction for this long before the switch (default 50)",
                   CLI::Range(0, 1000))
        .AddTimeout();
  }

  ClusterCommand& AddCreationOptions() {
    const auto check_database_name = [](const std::string& name) {
      const Status status = cluster::CheckName(name);
      return status.IsOk() ? "" : status.GetError().message;
    };
    return AddOption("--database", &ClusterOptions::database_name,
                     "The name of the database (default snapshard)",
                     CLI::Validator(check_database_name, "NAME"))
        .AddOption("--groups", &ClusterOptions::group_count,
                   "Data groups of three nodes (default 2)", CLI::Range(1, cluster::kMaxGroupCount))
        .AddOption("--coordinators", &ClusterOptions::coordinator_count, "Coordinators (default 2)",
                   CLI::Range(1, cluster::kMaxCoordinatorCount))
        .AddOption("--event-loops", &ClusterOptions::event_loop_count,
                   "Threads of each coordinator (default: its share of the cores)",
                   CLI::Range(1, cluster::kMaxEventLoopCount))
        .AddPort();
  }

 private:
  CLI::App& app_;
  std::shared_ptr<ClusterOptions> options_ = std::make_shared<ClusterOptions>();
};

ClusterCommand AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                          Status (*run)(const ClusterOptions&)) {
  return {*parent.add_subcommand(name, description), run};
}

void AddLifecycleCommands(CLI::App& app) {
  const std::string host_description = "This machine's name in the configuration";
  const std::string first_group_description =
      "Only the members of the data groups from this one on";
  const CLI::Range first_group_range(1, cluster::kMaxGroupCount - 1);
  AddCommand(app, "up", "Create a local cluster, or start the stopped nodes of this machine",
             StartCluster)
      .AddCreationOptions()
      .AddTimeout()
      .AddOption("--host", &ClusterOptions::host, host_description)
      .AddOption("--first-group", &ClusterOptions::first_group, first_group_description,
                 first_group_range)
      .AddFlag("--create", &ClusterOptions::is_new_cluster, "Run `prepare` first");
  AddCommand(app, "down", "Stop the nodes of this machine, and keep their data", StopCluster);
  AddCommand(app, "start", "Start one node of this machine", StartNode).AddNodeName();
  AddCommand(app, "stop", "Hand over or drain one node, and stop it", StopNode)
      .AddNodeName()
      .AddOption("--timeout", &ClusterOptions::quorum_timeout_s,
                 "Seconds to wait until the two other members are a quorum (default 15)",
                 CLI::Range(0, 86'400))
      .AddFlag("--force", &ClusterOptions::is_forced, "Stop a member even if that stops its group");
  AddCommand(app, "init", "Write the configuration and secrets for separate machines",
             InitializeCluster)
      .AddRequiredOption("--hosts", &ClusterOptions::hosts,
                         "At least three hosts, with commas; each is HOST or HOST@ZONE")
      .AddOption("--manager-hosts", &ClusterOptions::manager_hosts, "Three hosts for the managers")
      .AddOption("--coordinator-hosts", &ClusterOptions::coordinator_hosts,
                 "Hosts for coordinators")
      .AddOption("--primary-zone", &ClusterOptions::primary_zone, "The zone that primaries prefer")
      .AddOption("--data-dir", &ClusterOptions::data_directory, "Where each host keeps its data")
      .AddCreationOptions();
  AddCommand(app, "prepare", "Create this machine's data directories for a new cluster",
             PrepareHost)
      .AddOption("--first-group", &ClusterOptions::first_group, first_group_description,
                 first_group_range)
      .AddOption("--host", &ClusterOptions::host, host_description);
}

void AddInspectionCommands(CLI::App& app) {
  AddCommand(app, "url", "Print a connection URL for each coordinator", PrintUrls)
      .AddFlag("--passfile", &ClusterOptions::uses_password_file,
               "Name a password file in place of the password, for use in a command's arguments");
  AddCommand(app, "status", "Print the state of each node", PrintStatus)
      .AddFlag("--json", &ClusterOptions::is_json, "Print JSON");
  AddCommand(app, "wait", "Wait until the cluster serves SQL", WaitForCluster)
      .AddTimeout()
      .AddFlag("--all", &ClusterOptions::needs_all_members,
               "Also until every member has recovered");
  AddCommand(app, "verify", "Check the replicas, indexes and foreign keys against the rows",
             VerifyCluster)
      .AddTimeout();
  AddCommand(app, "targets", "Print the nodes for Prometheus's file-based discovery",
             PrintPrometheusTargets);
}

void AddMaintenanceCommands(CLI::App& app) {
  AddCommand(app, "switchover", "Make a standby its group's primary", SwitchPrimary).AddNodeName();
  AddCommand(app, "rebalance", "Spread the primaries evenly over the hosts", RebalancePrimaries)
      .AddTimeout();
  AddCommand(app, "replace-member", "Move a lost member to a new machine", ReplaceMember)
      .AddNodeName()
      .AddRequiredOption("--host", &ClusterOptions::host, "The new machine: HOST or HOST@ZONE")
      .AddFencingOptions()
      .AddZoneRiskFlag()
      .AddPort();
  AddCommand(app, "recover-group", "Rebuild a group from its last member and the archive",
             RecoverGroup)
      .AddNodeName()
      .AddOption("--hosts", &ClusterOptions::hosts,
                 "The machines of the two new members, with a comma; each is HOST or HOST@ZONE")
      .AddFlag("--yes", &ClusterOptions::is_confirmed, "Do not ask for a confirmation")
      .AddZoneRiskFlag()
      .AddTimeout()
      .AddPort();
  AddCommand(app, "add-coordinator", "Add a coordinator to the configuration", AddCoordinator)
      .AddRequiredOption("--host", &ClusterOptions::host, "Its machine: HOST or HOST@ZONE")
      .AddPort();
  AddCommand(app, "remove-coordinator", "Drain a coordinator, and remove it", RemoveCoordinator)
      .AddNodeName()
      .AddZoneRiskFlag();
  AddCommand(app, "reload", "Make this machine's nodes reread all addresses", ReloadNodes);
  AddCommand(app, "raise-version", "Finish an upgrade, after which no older binary can run",
             RaiseVersion)
      .AddTimeout();
}

void AddHostCommands(CLI::App& app) {
  const std::string this_host_description = "This machine: HOST or HOST@ZONE";
  AddCommand(app, "agent", "Run the nodes that the managers assign to this machine", RunAgent)
      .AddRequiredOption("--host", &ClusterOptions::host, this_host_description)
      .AddOption("--max-members", &ClusterOptions::max_member_count,
                 "Accept further members until this machine has this many (default 0)",
                 CLI::Range(0, 1024));
  AddCommand(app, "drain-host", "Move a host's members to hosts with room", DrainHost)
      .AddTargetHost()
      .AddTimeout();
  AddCommand(app, "declare-lost", "Replace a dead host's members without a delay", DeclareHostLost)
      .AddTargetHost()
      .AddTimeout();
  AddCommand(app, "activate-host", "Let a drained or lost host have members again", ActivateHost)
      .AddTargetHost()
      .AddTimeout();
  AddCommand(app, "replace-host",
             "Start a dead host's members on this machine, without the managers", ReplaceHost)
      .AddTargetHost()
      .AddRequiredOption("--host", &ClusterOptions::host, this_host_description)
      .AddFencingOptions()
      .AddZoneRiskFlag()
      .AddPort();
}

void AddResizeCommands(CLI::App& app) {
  const CLI::Range group_range(1, cluster::kMaxGroupCount);
  AddCommand(app, "add-group", "Add data groups, and move buckets to them", AddGroups)
      .AddOption("--count", &ClusterOptions::changed_group_count, "How many (default 1)",
                 group_range)
      .AddOption("--hosts", &ClusterOptions::hosts,
                 "At least three hosts for them, with commas; each is HOST or HOST@ZONE")
      .AddPort()
      .AddResizeOptions();
  AddCommand(app, "remove-group", "Move the buckets off the last data groups, and remove those",
             RemoveGroups)
      .AddOption("--count", &ClusterOptions::changed_group_count, "How many (default 1)",
                 group_range)
      .AddResizeOptions();
  AddCommand(app, "resize", "Print the progress of add-group or remove-group, or resume it",
             ResizeCluster)
      .AddOption("--groups", &ClusterOptions::group_count, "Resume until this many groups remain",
                 group_range)
      .AddResizeOptions();
  AddCommand(app, "cancel-resize", "Undo an add-group or remove-group that is still copying",
             CancelResize)
      .AddTimeout();
}

void AddNodeCommand(CLI::App& parent) {
  struct Options {
    Path config_file;
    std::string name;
    Path log_file;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& app = *parent.add_subcommand("node", "Run one node in the foreground");
  app.add_option("--config", options->config_file, "The cluster's TOML configuration")->required();
  app.add_option("--name", options->name, "The node, such as data-0-1")->required();
  app.add_option("--log-file", options->log_file, "Log to this file, rotated, and not to stderr");
  app.callback(
      [options] { ExitOnError(RunNode(options->config_file, options->name, options->log_file)); });
}

void AddBackupCommand(CLI::App& parent, const std::string& name, const std::string& description,
                      Status (*run)(const backup::Options&)) {
  const auto options = std::make_shared<backup::Options>();
  CLI::App& app = *parent.add_subcommand(name, description);
  app.add_option("--url", options->urls, "A superuser's URL; repeat it to use several coordinators")
      ->required()
      ->allow_extra_args(false)
      ->delimiter('\n');
  app.add_option("--jobs", options->job_count, "Parallel connections (default 8)")
      ->check(CLI::Range(1, 256));
  if (run == backup::BackUp)
    app.add_flag("--single-database", options->is_single_database,
                 "Omit the databases that the URL does not name");
  app.add_option("--key-file", options->key_file, "The keys of an encrypted backup");
  app.add_option("DIRECTORY", options->directory, "The backup's directory")->required();
  app.callback([run, options] { ExitOnError(run(*options)); });
}

// Returns the arguments in CLI11's reverse order, and overwrites the URLs among the originals,
// which every user can read.
std::vector<std::string> TakeArguments(std::span<char*> arguments) {
  std::vector<std::string> copies(arguments.rbegin(), arguments.rend());
  for (char* argument : arguments) {
    if (char* url = std::strstr(argument, "://")) std::memset(url, '*', std::strlen(url));
  }
  return copies;
}

}  // namespace
}  // namespace snapshard::cli

int main(int argument_count, char** arguments) {
  auto options = snapshard::cli::TakeArguments(std::span(arguments, argument_count).subspan(1));
  // A crash leaves a stack trace on stderr, which is a node's log.
  absl::InitializeSymbolizer(arguments[0]);
  absl::InstallFailureSignalHandler({});
  snapshard::cluster::RaiseOpenFileLimit();
  CLI::App app("A sharded SQL database with the PostgreSQL protocol", "snapshard");
  app.set_version_flag("--version", "snapshard " SNAPSHARD_VERSION);
  app.require_subcommand(1);
  CLI::App& cluster = *app.add_subcommand("cluster", "Create and operate a cluster");
  cluster.require_subcommand(1);
  snapshard::cli::AddLifecycleCommands(cluster);
  snapshard::cli::AddInspectionCommands(cluster);
  snapshard::cli::AddMaintenanceCommands(cluster);
  snapshard::cli::AddHostCommands(cluster);
  snapshard::cli::AddResizeCommands(cluster);
  snapshard::cli::AddNodeCommand(app);
  snapshard::cli::AddBackupCommand(app, "backup", "Write the schema and all rows of one snapshot",
                                   snapshard::backup::BackUp);
  snapshard::cli::AddBackupCommand(app, "restore", "Load a backup into an empty cluster",
                                   snapshard::backup::Restore);
  snapshard::cli::AddArchiveCommands(app, snapshard::cli::ExitOnError);
  snapshard::cli::AddMigrateCommands(app, snapshard::cli::ExitOnError);
  snapshard::bench::AddBenchCommand(app);
  try {
    app.parse(options);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return EXIT_SUCCESS;
}
