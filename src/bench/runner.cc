#include "bench/runner.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <system_error>
#include <thread>

#include "bench/coroutines.h"
#include "bench/summary.h"
#include "bench/worker.h"

namespace snapshard::bench {
namespace {

// Descriptors that a process needs besides its clients' connections.
constexpr size_t kReservedDescriptorCount = 512;

// Returns how many processes the connections need under the limit on open files.
size_t ChooseProcessCount(const Options& options) {
  const size_t limit = sysconf(_SC_OPEN_MAX);
  const size_t capacity =
      limit - std::min(kReservedDescriptorCount + options.merchant_connection_count, limit / 2);
  return std::max<size_t>(options.process_count, 1 + (options.connection_count - 1) / capacity);
}

// Returns one factory per worker thread.
std::vector<DriverFactory> PlanDrivers(const Options& options, size_t process_count) {
  std::vector<DriverFactory> factories;
  const auto add_clients = [&](const ClientShare& share) {
    factories.emplace_back(
        [share](DriverContext& context) { return CreateTransactionDriver(context, share); });
  };
  const size_t total_count = options.connection_count;
  const size_t thread_count = std::min(total_count, process_count * options.thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    const size_t first_index = total_count * index / thread_count;
    const size_t count = total_count * (index + 1) / thread_count - first_index;
    add_clients({first_index, count, options.rate * count / total_count});
  }
  if (options.merchant_rate > 0) {
    add_clients({0, options.merchant_connection_count, options.merchant_rate, true});
  }
  if (options.report_mode != ReportMode::kNone) factories.emplace_back(CreateReportDriver);
  if (options.scenario.profile == Profile::kB) factories.emplace_back(CreateInFlightSampler);
  return factories;
}

// The child processes and a channel to each of their threads. The destructor kills the processes.
class WorkerPool {
 public:
  ~WorkerPool() {
    for (const pid_t process_id : process_ids_) {
      kill(process_id, SIGKILL);
      waitpid(process_id, nullptr, 0);
    }
  }

  Status StartProcess(const Options& options, const std::vector<DriverFactory>& factories) {
    std::vector<Channel> worker_channels;
    for (size_t index = 0; index < factories.size(); ++index) {
      ASSIGN_OR_RETURN(auto ends, Channel::CreatePair());
      channels_.push_back(std::move(ends.first));
      worker_channels.push_back(std::move(ends.second));
    }
    const pid_t process_id = fork();
    if (process_id < 0) {
      return MakeError(sql_state::kSystemError, "cannot start a load process: {}",
                       std::system_category().message(errno));
    }
    if (process_id == 0) RunChild(options, factories, worker_channels);
    process_ids_.push_back(process_id);
    return {};
  }

  Status WaitUntilConnected() {
    for (Channel& channel : channels_) {
      ASSIGN_OR_RETURN(const auto status, channel.Receive<std::tuple<Status>>());
      RETURN_IF_ERROR(std::get<0>(status));
    }
    return {};
  }

  void SendStart(TimePoint start) {
    for (Channel& channel : channels_) channel.Send<int64_t>(start.time_since_epoch().count());
  }

  // Returns the merged updates of the next second.
  Result<WorkerUpdate> ReceiveUpdate() {
    WorkerUpdate merged;
    for (auto channel = channels_.begin(); channel != channels_.end();) {
      ASSIGN_OR_RETURN(const WorkerUpdate update, channel->Receive<WorkerUpdate>());
      merged.measurements.Merge(update.measurements);
      merged.verification.Merge(update.verification);
      channel = update.is_last ? channels_.erase(channel) : std::next(channel);
    }
    merged.is_last = channels_.empty();
    return merged;
  }

 private:
  [[noreturn]] void RunChild(const Options& options, const std::vector<DriverFactory>& factories,
                             std::vector<Channel>& worker_channels) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    channels_.clear();
    std::vector<std::thread> threads;
    threads.reserve(factories.size());
    for (size_t index = 0; index < factories.size(); ++index) {
      threads.emplace_back(
          [&, index] { RunWorker(options, factories[index], worker_channels[index]); });
    }
    for (std::thread& thread : threads) thread.join();
    _exit(0);
  }

  std::vector<pid_t> process_ids_;
  std::list<Channel> channels_;
};

// Sets `start_time_ms` if it is 0, and converts it to the monotonic clock, which processes share.
Result<TimePoint> ResolveStartTime(int64_t& start_time_ms) {
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  const TimePoint now = Clock::now();
  if (start_time_ms == 0) {
    start_time_ms = std::chrono::ceil<std::chrono::milliseconds>(wall_time).count() + 20;
  }
  const Duration delay = std::chrono::milliseconds(start_time_ms) - wall_time;
  if (delay < Duration(0)) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "--start-at had passed {:.1f} s before all connections were open",
                     -std::chrono::duration<double>(delay).count());
  }
  return now + delay;
}

}  // namespace

Result<RunResult> RunWorkload(const Options& options) {
  const size_t process_count = ChooseProcessCount(options);
  const std::vector<DriverFactory> factories = PlanDrivers(options, process_count);
  WorkerPool pool;
  for (size_t process = 0; process < process_count; ++process) {
    std::vector<DriverFactory> share;
    for (size_t index = process; index < factories.size(); index += process_count) {
      share.push_back(factories[index]);
    }
    RETURN_IF_ERROR(pool.StartProcess(options, share));
  }
  RETURN_IF_ERROR(pool.WaitUntilConnected());

  RunResult result{.scenario = options.scenario,
                   .rate = options.rate,
                   .connection_count = options.connection_count};
  ASSIGN_OR_RETURN(const TimePoint start, ResolveStartTime(result.scenario.start_time_ms));
  pool.SendStart(start);
  for (bool is_last = false; !is_last;) {
    ASSIGN_OR_RETURN(WorkerUpdate update, pool.ReceiveUpdate());
    is_last = update.is_last;
    result.verification.Merge(update.verification);
    result.AppendSecond(std::move(update.measurements));
    if (!options.is_quiet) fmt::print(stderr, "{}\n", FormatProgress(result));
  }
  if (CheckResult& responses = result.verification.Get(CheckType::kResponses);
      responses.checked_count == 0) {
    responses.RecordFailure("no transaction completed");
  }
  return result;
}

}  // namespace snapshard::bench
