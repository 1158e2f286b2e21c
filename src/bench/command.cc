#include "bench/command.h"

#include <cmath>
#include <memory>
#include <sstream>

#include "bench/loader.h"
#include "bench/merger.h"
#include "bench/runner.h"
#include "bench/server_list.h"
#include "bench/summary.h"
#include "bench/verifier.h"

namespace snapshard::bench {
namespace {

constexpr uint64_t kMinAccountCount = 100;
constexpr uint64_t kMaxAccountCount = 1'000'000'000'000;
constexpr uint64_t kDefaultAccountCount = 100'000;
constexpr uint32_t kMaxDurationS = 7 * 24 * 3600;

struct Arguments {
  Options options;
  std::vector<std::string> url_texts;
  std::vector<std::string> input_files;
  std::string output_file;
  double start_time_s = 0;
  bool should_load = false;
  bool is_json = false;
  bool separates_runs = false;
};

// Adds a number that must lie between `minimum` and `maximum`, and shows its default in the help.
template <typename T>
CLI::Option* AddNumber(CLI::App& command, const std::string& name, T& value,
                       std::type_identity_t<T> minimum, std::type_identity_t<T> maximum,
                       const std::string& description) {
  const auto check_range = [=](const std::string& text) -> std::string {
    double number = 0;
    if (CLI::detail::lexical_cast(text, number) && number >= minimum && number <= maximum)
      return "";
    return fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
  };
  CLI::Option* option = command.add_option(name, value, description)->check(check_range);
  return value == 0 ? option : option->capture_default_str();
}

// Adds an option whose `names` stand for the enumerators in their order.
template <typename Enum>
void AddChoice(CLI::App& command, const std::string& name, Enum& value,
               const std::vector<std::string>& names, const std::string& description) {
  const auto set_value = [&value, names](const std::string& text) {
    value = static_cast<Enum>(std::ranges::find(names, text) - names.begin());
  };
  command.add_option_function<std::string>(name, set_value, description)
      ->check(CLI::IsMember(names))
      ->default_str(names[static_cast<size_t>(value)]);
}

void AddCommonOptions(CLI::App& command, Arguments& arguments) {
  command
      .add_option("--url", arguments.url_texts,
                  "postgresql://user@host:port/database; repeat it, or separate several "
                  "by white space, to spread the connections")
      ->allow_extra_args(false);
  command.add_flag("--json", arguments.is_json, "Print the result as JSON");
  AddNumber(command, "--response-timeout", arguments.options.response_timeout_s, 0.001, 3600,
            "Seconds of silence after which a client reconnects");
  AddNumber(command, "--transaction-timeout", arguments.options.transaction_timeout_s, 0.001, 3600,
            "Seconds after which a transaction is no longer retried, or a report is abandoned");
}

void AddDatasetOptions(CLI::App& command, Arguments& arguments) {
  Dataset& dataset = arguments.options.scenario.dataset;
  command.add_flag("--load", arguments.should_load,
                   "First DROP the tables accounts, ledger_entries and holds, and load them anew");
  AddNumber(command, "--accounts", dataset.account_count, kMinAccountCount, kMaxAccountCount,
            fmt::format("Number of accounts (default: {} with --load, else those in the table)",
                        kDefaultAccountCount));
  AddNumber(command, "--load-connections", arguments.options.load_connection_count, 1, 256,
            "Concurrent COPY statements of --load");
  AddChoice(command, "--key-type", dataset.key_type, {"bigint", "uuid", "text"},
            "Type of the account keys");
  AddChoice(command, "--amount-type", dataset.amount_type, {"bigint", "numeric"},
            "Type of balances and amounts");
}

void AddWorkloadOptions(CLI::App& command, Options& options) {
  Scenario& scenario = options.scenario;
  AddChoice(command, "--profile", scenario.profile, {"A", "B"},
            "Load A: skewed accounts. Load B: uniform accounts, a pause in every transaction");
  AddNumber(command, "--pause-ms", scenario.mean_pause_ms, 0.001, 60'000, "Mean pause of load B");
  AddNumber(command, "--rate", options.rate, 0.01, 1e7,
            "Transactions per second, open loop (default: closed loop)");
  command.add_flag("--pipeline", scenario.is_pipelined, "Send each transaction in one round trip");
  AddChoice(command, "--isolation", scenario.isolation,
            {"repeatable-read", "read-committed", "serializable"},
            "Isolation level of the explicit transactions");
  AddNumber(command, "--transfer-accounts", scenario.transfer_account_count, 2, 16,
            "Accounts per transfer: one pays the others");
  AddNumber(command, "--fee-accounts", scenario.fee_account_count, 0, 1'000'000,
            "Each transfer also credits one of this many fee accounts");
  AddNumber(command, "--shared-accounts", scenario.shared_account_count, 0, 1'000'000,
            "Each transfer also credits one of this many other shared accounts");
  AddNumber(command, "--hot-accounts", options.hot_account_count, 1, 1'000'000'000,
            "Accounts that get 10% of the selections of load A");
  AddNumber(command, "--hot-set-drift", scenario.hot_set_drift, 0, 1e6,
            "How many of the hot accounts are replaced per second");
  AddNumber(command, "--zipf", scenario.zipf_exponent, 0.01, 2,
            "Draw the accounts from a Zipf distribution with this exponent")
      ->excludes("--hot-accounts", "--hot-set-drift");
  AddNumber(command, "--merchant-rate", options.merchant_rate, 0.01, 1e6,
            "Additional pipelined transfers per second to one account");
  AddNumber(command, "--merchant-payouts", options.merchant_payout_percent, 0, 100,
            "Percentage of --merchant-rate that is paid out of the account; above 50, its CHECK "
            "constraint declines the excess")
      ->needs("--merchant-rate");
  AddNumber(command, "--merchant-connections", options.merchant_connection_count, 1, 10'000,
            "Connections for --merchant-rate");
  AddChoice(command, "--report", options.report_mode, {"none", "repeat", "held"},
            "Run the balance report in new snapshots, or in one that is held throughout");
  AddNumber(command, "--report-interval", options.report_interval_s, 0, kMaxDurationS,
            "Seconds between reports");
}

void AddRunOptions(CLI::App& command, Arguments& arguments) {
  Options& options = arguments.options;
  AddNumber(command, "--duration", options.scenario.duration_s, 0, kMaxDurationS,
            "Measured seconds; 0 only verifies the stored data");
  AddNumber(command, "--warmup", options.scenario.warmup_s, 0, kMaxDurationS,
            "Seconds of load before the measurement");
  AddNumber(command, "--connections", options.connection_count, 1, 1'000'000,
            "Client connections in total");
  command.add_option("--prefer-url", options.preferred_url_index,
                     "Index of the URL for all clients, from 0; the others serve while it fails");
  AddNumber(command, "--threads", options.thread_count, 1, 64, "Client threads per process");
  AddNumber(command, "--processes", options.process_count, 1, 64,
            "Client processes (default: as many as the limit on open files requires)");
  AddNumber(command, "--start-at", arguments.start_time_s, 1, 4e9,
            "Unix time at which the warm-up starts, for runs that are merged");
  command.add_option(
      "--output", arguments.output_file,
      "Write a result file, and leave the check of the stored data to `bench merge`");
  command.add_flag("--quiet", options.is_quiet, "Print no progress");
}

Status ResolveUrls(Arguments& arguments) {
  for (const std::string& texts : arguments.url_texts) {
    std::istringstream stream(texts);
    for (std::string text; stream >> text;) {
      ASSIGN_OR_RETURN(auto url, pgclient::ConnectionUrl::Parse(text));
      arguments.options.urls.push_back(std::move(url));
    }
  }
  if (arguments.options.preferred_url_index >= arguments.options.urls.size()) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "--prefer-url must be less than the number of URLs, {}",
                     arguments.options.urls.size());
  }
  if (!arguments.options.urls.empty()) return CheckClusterIdentity(arguments.options);
  return MakeError(sql_state::kInvalidParameterValue, "--url is empty");
}

Status PrepareDataset(Arguments& arguments) {
  uint64_t& account_count = arguments.options.scenario.dataset.account_count;
  if (arguments.should_load) {
    if (account_count == 0) account_count = kDefaultAccountCount;
    return LoadAccounts(arguments.options);
  }
  if (account_count != 0) return {};
  ASSIGN_OR_RETURN(account_count, CountAccounts(arguments.options));
  if (account_count >= kMinAccountCount) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "the accounts table has {} rows, and at least {} are needed", account_count,
                   kMinAccountCount);
}

Status CheckSharedAccountCount(const Scenario& scenario) {
  const uint64_t count = scenario.fee_account_count + scenario.shared_account_count;
  if (count <= scenario.dataset.account_count / 2) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "--fee-accounts plus --shared-accounts is {}, more than half of the {} accounts",
                   count, scenario.dataset.account_count);
}

Result<std::vector<RunResult>> RunWallet(Arguments& arguments) {
  Options& options = arguments.options;
  options.scenario.start_time_ms = std::llround(arguments.start_time_s * 1000);
  RETURN_IF_ERROR(ResolveUrls(arguments));
  // A path that cannot be written must be reported before a long run, not after it.
  if (!arguments.output_file.empty()) RETURN_IF_ERROR(ClearResultFile(arguments.output_file));
  RETURN_IF_ERROR(PrepareDataset(arguments));
  RETURN_IF_ERROR(CheckSharedAccountCount(options.scenario));
  RunResult result{.scenario = options.scenario};
  if (options.scenario.duration_s > 0) {
    ASSIGN_OR_RETURN(result, RunWorkload(options));
  }
  if (arguments.output_file.empty()) {
    VerifyStoredData(options, result);
  } else {
    RETURN_IF_ERROR(WriteResultFile(arguments.output_file, result));
  }
  return std::vector{std::move(result)};
}

Result<std::vector<RunResult>> RunMerge(Arguments& arguments) {
  if (!arguments.url_texts.empty()) RETURN_IF_ERROR(ResolveUrls(arguments));
  return MergeResultFiles(arguments.options, arguments.input_files, arguments.separates_runs);
}

// Prints `results`, and sets the exit status: 1 for a failed check, 2 if there is no result.
void PrintResults(const Arguments& arguments, const Result<std::vector<RunResult>>& results) {
  if (!results.IsOk()) {
    const Status& status = results.GetStatus();
    fmt::print(stderr, "error: {}\n", status.GetError().message);
    if (status.HasCode(sql_state::kUndefinedTable)) {
      fmt::print(stderr, "hint: --load creates the tables\n");
    }
    throw CLI::RuntimeError(2);
  }
  bool has_failure = false;
  for (const RunResult& result : *results) {
    if (arguments.is_json) fmt::print(stderr, "{}", FormatWarnings(result));
    fmt::print("{}\n", arguments.is_json ? FormatJson(result) : FormatText(result));
    has_failure |= result.verification.HasFailure();
  }
  if (has_failure) throw CLI::RuntimeError(1);
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  CLI::App& bench = *app.add_subcommand(
      "bench", "Generate load for a server that speaks the PostgreSQL protocol");
  bench.require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();

  CLI::App& wallet =
      *bench.add_subcommand("wallet", "Run the wallet workload and check its results");
  AddCommonOptions(wallet, *arguments);
  wallet.get_option("--url")->required();
  AddDatasetOptions(wallet, *arguments);
  AddWorkloadOptions(wallet, arguments->options);
  AddRunOptions(wallet, *arguments);
  wallet.callback([arguments] { PrintResults(*arguments, RunWallet(*arguments)); });

  CLI::App& merge =
      *bench.add_subcommand("merge", "Merge simultaneous runs; with --url, check the stored data");
  AddCommonOptions(merge, *arguments);
  merge.add_flag("--separate-runs", arguments->separates_runs,
                 "Print one result per start time, and check the stored data once for all");
  merge.add_option("files", arguments->input_files, "Files from `bench wallet --output`")
      ->required();
  merge.callback([arguments] { PrintResults(*arguments, RunMerge(*arguments)); });
}

}  // namespace snapshard::bench
