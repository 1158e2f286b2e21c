// Runs a command in a new network namespace whose loopback traffic passes through a TUN device that
// delays and counts the IP packets. Requires root. Unlike netem, it needs no kernel module, and its
// jitter does not reorder the packets of a connection.

#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <xxhash.h>

#include <atomic>
#include <deque>
#include <map>
#include <random>
#include <thread>

#include "common/check.h"
#include "common/hash_map.h"
#include "runtime/event_loop.h"

namespace snapshard {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

// Output for 127.0.0.1 is routed to the device. Only what comes back from it is delivered.
constexpr const char* kRoutingCommands = R"(set -e
  ip link set lo up
  ip link set delay up mtu 60000 txqueuelen 10000
  for name in all delay; do
    echo 1 > /proc/sys/net/ipv4/conf/$name/route_localnet
    echo 1 > /proc/sys/net/ipv4/conf/$name/accept_local
    echo 0 > /proc/sys/net/ipv4/conf/$name/rp_filter
  done
  ip route add 127.0.0.1 dev delay src 127.0.0.1 table 100
  ip rule add priority 10 iif lo to 127.0.0.1 lookup 100
  ip rule add priority 20 lookup local
  ip rule del priority 0)";

std::atomic<uint64_t> packet_count;
std::atomic<uint64_t> empty_packet_count;

struct DelayOptions {
  size_t thread_count = 4;
  double min_delay_ms = 0.5;
  double mean_jitter_ms = 0.5;
  double stall_ms = 25;
  double stall_probability = 0.02;
};

// One queue of the device. The kernel assigns each connection to a queue.
class DelayQueue {
 public:
  explicit DelayQueue(const DelayOptions& options)
      : options_(options), descriptor_(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)) {
    ifreq request{.ifr_ifrn = {"delay"},
                  .ifr_ifru = {.ifru_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE}};
    CHECK_EQ(ioctl(descriptor_, TUNSETIFF, &request), 0);
  }

  void ForwardPackets(const std::stop_token& stop_token) {
    prctl(PR_SET_TIMERSLACK, 1);
    while (!stop_token.stop_requested()) {
      ReadPackets();
      for (; !packets_.empty() && packets_.begin()->first <= Clock::now();
           packets_.erase(packets_.begin())) {
        const std::string& packet = packets_.begin()->second;
        CHECK_GT(write(descriptor_, packet.data(), packet.size()), 0);
      }
      const Duration delay = packets_.empty() ? std::chrono::milliseconds(100)
                                              : packets_.begin()->first - Clock::now();
      const timespec timeout{.tv_nsec = std::clamp<int64_t>(delay.count(), 0, 100'000'000)};
      pollfd poll_request{.fd = descriptor_, .events = POLLIN};
      ppoll(&poll_request, 1, &timeout, nullptr);
    }
  }

 private:
  void ReadPackets() {
    for (ssize_t size = 0; (size = read(descriptor_, buffer_.data(), buffer_.size())) > 0;) {
      const auto& ip_header = *reinterpret_cast<const iphdr*>(buffer_.data());
      if (ip_header.version != 4 || ip_header.protocol != IPPROTO_TCP) continue;
      const auto& tcp_header = *reinterpret_cast<const tcphdr*>(&buffer_[ip_header.ihl * 4UL]);
      ++packet_count;
      if (size == (ip_header.ihl + tcp_header.doff) * 4L) ++empty_packet_count;
      const uint32_t flow = uint32_t{tcp_header.source} << 16 | tcp_header.dest;
      TimePoint& delivery_time = last_delivery_times_[flow];
      delivery_time = std::max(delivery_time, GenerateDeliveryTime(flow));
      packets_.emplace(delivery_time, std::string(buffer_.data(), size));
    }
  }

  // Stalls depend on the time and not on the packet, so more packets do not cause more stalls.
  TimePoint GenerateDeliveryTime(uint32_t flow) {
    double time_ms = Milliseconds(Clock::now().time_since_epoch()).count();
    const auto interval = static_cast<uint64_t>(time_ms / options_.stall_ms);
    const uint64_t hash = XXH3_64bits_withSeed(&interval, sizeof(interval), flow);
    if (std::ldexp(static_cast<double>(hash), -64) < options_.stall_probability) {
      time_ms = static_cast<double>(interval + 1) * options_.stall_ms;
    }
    time_ms += options_.min_delay_ms +
               options_.mean_jitter_ms * std::exponential_distribution<>()(random_generator_);
    return TimePoint(std::chrono::duration_cast<Duration>(Milliseconds(time_ms)));
  }

  const DelayOptions options_;
  const int descriptor_;
  std::mt19937_64 random_generator_{std::random_device()()};
  std::string buffer_ = std::string(size_t{64} << 10, '\0');
  std::multimap<TimePoint, std::string> packets_;
  HashMap<uint32_t, TimePoint> last_delivery_times_;
};

int RunCommand(std::vector<std::string> command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t process_id = 0;
  CHECK_EQ(posix_spawnp(&process_id, arguments[0], nullptr, nullptr, arguments.data(), environ), 0);
  int status = 0;
  CHECK_EQ(waitpid(process_id, &status, 0), process_id);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}

int RunWithDelay(const DelayOptions& options, const std::vector<std::string>& command) {
  CHECK_EQ(unshare(CLONE_NEWNET), 0);
  std::deque<DelayQueue> queues;
  while (queues.size() < options.thread_count) queues.emplace_back(options);
  CHECK_EQ(RunCommand({"sh", "-c", kRoutingCommands}), 0);
  std::deque<std::jthread> threads;
  for (DelayQueue& queue : queues) {
    threads.emplace_back([&queue](const std::stop_token& token) { queue.ForwardPackets(token); });
  }
  const int exit_code = RunCommand(command);
  fmt::print("{} TCP packets, {} without data\n", packet_count.load(), empty_packet_count.load());
  return exit_code;
}

}  // namespace
}  // namespace snapshard

int main(int argument_count, char** arguments) {
  snapshard::DelayOptions options;
  std::vector<std::string> command;
  CLI::App app("Runs a command with delayed TCP over 127.0.0.1. Delays apply to each direction.");
  app.option_defaults()->always_capture_default();
  app.add_option("--delay", options.min_delay_ms, "Minimum, in ms");
  app.add_option("--jitter", options.mean_jitter_ms, "Mean of an exponential addition, in ms");
  app.add_option("--stall", options.stall_ms, "Length of a stall, in ms")
      ->check(CLI::PositiveNumber);
  app.add_option("--stall-probability", options.stall_probability,
                 "Share of the time for which a connection is stalled");
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("command", command)->required();
  CLI11_PARSE(app, argument_count, arguments);
  return snapshard::RunWithDelay(options, command);
}
