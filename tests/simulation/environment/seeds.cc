#include "simulation/environment/seeds.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

#include "common/check.h"

namespace snapshard::simulation {
namespace {

std::string& GetReplayHint() {
  static std::string hint;
  return hint;
}

void PrintReplayHint(int signal_number) {
  write(STDERR_FILENO, GetReplayHint().data(), GetReplayHint().size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

bool IsInSelectedShard(uint64_t seed) {
  const char* shard = std::getenv("SNAPSHARD_SEED_SHARD");
  if (shard == nullptr) return true;
  char* end = nullptr;
  const uint64_t shard_index = std::strtoull(shard, &end, 10);
  const uint64_t shard_count = *end == '/' ? std::strtoull(end + 1, nullptr, 10) : 0;
  CHECK_LT(shard_index, shard_count);
  return seed % shard_count == shard_index;
}

}  // namespace

void ForEachSeed(uint64_t default_count, Function<void(uint64_t seed)> run) {
  uint64_t first_seed = 1;
  uint64_t last_seed = default_count;
  if (const char* range = std::getenv("SNAPSHARD_SEEDS")) {
    char* end = nullptr;
    first_seed = std::strtoull(range, &end, 10);
    last_seed = *end == '-' ? std::strtoull(end + 1, nullptr, 10) : first_seed;
  }
  const auto abort_handler = std::signal(SIGABRT, PrintReplayHint);
  const auto fault_handler = std::signal(SIGSEGV, PrintReplayHint);
  for (uint64_t seed = first_seed; seed <= last_seed; ++seed) {
    if (!IsInSelectedShard(seed)) continue;
    GetReplayHint() = fmt::format("replay with SNAPSHARD_SEEDS={}\n", seed);
    run(seed);
  }
  std::signal(SIGABRT, abort_handler);
  std::signal(SIGSEGV, fault_handler);
}

}  // namespace snapshard::simulation
