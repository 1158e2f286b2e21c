// Measures the replicated log alone, over loopback sockets and real files. Each member has its own
// event loop thread. Every primary proposes entries at Poisson arrival times.

#include <CLI/CLI.hpp>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <thread>

#include "common/logging.h"
#include "files/system_file_system.h"
#include "net/system_event_loop.h"
#include "replication/replicated_log.h"
#include "rpc/stream_network.h"

namespace snapshard {
namespace {

using Seconds = std::chrono::duration<double>;
using Ports = std::array<uint16_t, kMemberCount>;

struct BenchmarkOptions {
  Path directory;
  GroupId group_count = 1;
  double entries_per_second = 5000;
  size_t entry_size = 200;
  double duration_s = 5;
};

// A member whose state is empty.
class Member final : private ReplicatedStateMachine {
 public:
  Member(const BenchmarkOptions& options, NodeId node_id, Ports& ports)
      : options_(options),
        network_(*loop_, {.cluster_id = 1, .node_id = node_id, .cluster_key = "benchmark"},
                 [this, &ports](NodeId peer) {
                   return PeerStream{loop_->Connect({"127.0.0.1", ports[peer.index]})};
                 }),
        listener_(*loop_->Listen({"127.0.0.1", 0},
                                 [this](AcceptedSocket socket) {
                                   network_.AddStream(loop_->Adopt(std::move(socket)));
                                 })),
        environment_{.loop = *loop_,
                     .network = network_,
                     .file_system = GetSystemFileSystem(),
                     .node_id = node_id,
                     .cluster_id = 1,
                     .data_directory = options.directory / node_id.GetName(),
                     .stop_node = [](const Status& reason) { Panic(reason.ToString()); }},
        log_(*ReplicatedLog::Open(environment_, {}, *this)),
        timer_(loop_->CreateTimer([this] { ProposeDueEntries(); })) {
    ports[node_id.index] = listener_->GetPort();
  }

  void Start() {
    thread_ = std::thread([this] { loop_->Run(); });
  }
  void StartMeasuring() {
    loop_->Post([this] { latencies_.clear(); });
  }
  // Returns the latencies from the scheduled time of each proposal to its application.
  const std::vector<Duration>& Stop() {
    loop_->Stop();
    thread_.join();
    return latencies_;
  }

 private:
  void Apply(LogIndex index, std::string_view /*payload*/) override {
    applied_index_ = index;
    if (proposal_times_.empty()) return;
    latencies_.push_back(loop_->GetTime() - proposal_times_.front());
    proposal_times_.pop_front();
  }

  void HandlePromotion(Term /*term*/) override {
    next_proposal_time_ = loop_->GetTime();
    if (options_.entries_per_second > 0) timer_->Start({});
  }

  void HandleDemotion() override { Panic("a primary was demoted"); }
  LogIndex GetDurableIndex() const override { return applied_index_; }
  void RequestFlush() override {}
  void CreateCheckpoint(const Path&, Function<void(Result<LogIndex>)>) override {
    Panic("a standby fell too far behind");
  }
  void InstallCheckpoint(const Path&, Function<void(Status)>) override {}

  void ProposeDueEntries() {
    const TimePoint now = loop_->GetTime();
    while (next_proposal_time_ <= now) {
      log_->Propose(std::string(options_.entry_size, 'x'));
      proposal_times_.push_back(next_proposal_time_);
      const double uniform = std::ldexp(static_cast<double>(loop_->GenerateRandom() | 1), -64);
      next_proposal_time_ += std::chrono::duration_cast<Duration>(
          Seconds(-std::log(uniform) / options_.entries_per_second));
    }
    timer_->Start(next_proposal_time_ - now);
  }

  const BenchmarkOptions& options_;
  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  StreamNetwork network_;
  std::unique_ptr<Listener> listener_;
  NodeEnvironment environment_;
  LogIndex applied_index_ = 0;
  std::unique_ptr<ReplicatedLog> log_;
  std::unique_ptr<Timer> timer_;
  TimePoint next_proposal_time_;
  std::deque<TimePoint> proposal_times_;
  std::vector<Duration> latencies_;
  std::thread thread_;
};

struct Usage {
  double cpu_s = 0;
  double wake_up_count = 0;
};

Usage GetUsage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto convert = [](timeval time) { return time.tv_sec + time.tv_usec / 1e6; };
  return {convert(usage.ru_utime) + convert(usage.ru_stime), static_cast<double>(usage.ru_nvcsw)};
}

void RunBenchmark(const BenchmarkOptions& options) {
  std::deque<Ports> ports(options.group_count);
  std::deque<Member> members;
  for (GroupId group = 0; group < options.group_count; ++group) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      members.emplace_back(options, NodeId{NodeRole::kData, group, index}, ports[group]);
    }
  }
  for (Member& member : members) member.Start();
  std::this_thread::sleep_for(Seconds(1));
  for (Member& member : members) member.StartMeasuring();
  const Usage start = GetUsage();
  std::this_thread::sleep_for(Seconds(options.duration_s));
  const Usage end = GetUsage();

  std::vector<Duration> latencies;
  for (Member& member : members) std::ranges::copy(member.Stop(), std::back_inserter(latencies));
  std::ranges::sort(latencies);
  fmt::print("{:.3f} cores, {:.0f} wake-ups/s", (end.cpu_s - start.cpu_s) / options.duration_s,
             (end.wake_up_count - start.wake_up_count) / options.duration_s);
  if (!latencies.empty()) {
    const auto get_latency_us = [&](double quantile) {
      return Seconds(latencies[static_cast<size_t>(quantile * latencies.size())]).count() * 1e6;
    };
    fmt::print(", {:.0f} entries/s, p50 {:.0f} us, p99 {:.0f} us",
               latencies.size() / options.duration_s, get_latency_us(0.5), get_latency_us(0.99));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace snapshard

int main(int argument_count, char** arguments) {
  snapshard::BenchmarkOptions options;
  CLI::App app("Measures the commit latency and the CPU use of the replicated log.");
  app.add_option("--dir", options.directory, "A new directory, removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--groups", options.group_count);
  app.add_option("--rate", options.entries_per_second, "Entries per second per group; 0 is idle");
  app.add_option("--size", options.entry_size, "Bytes per entry")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.duration_s);
  CLI11_PARSE(app, argument_count, arguments);
  snapshard::SetLogLevel(snapshard::LogLevel::kWarning);
  snapshard::RunBenchmark(options);
  std::filesystem::remove_all(options.directory);
}
