#pragma once

#include <cstdint>

#include "common/functional.h"

namespace snapshard::simulation {

// Calls `run` for each seed from 1 to `default_count`, or for the range in the environment variable
// SNAPSHARD_SEEDS ("17" or "100-200"). If the process aborts meanwhile, it prints the seed.
// SNAPSHARD_SEED_SHARD="3/8" selects those of the seeds that are 3 modulo 8.
void ForEachSeed(uint64_t default_count, Function<void(uint64_t seed)> run);

}  // namespace snapshard::simulation
