#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "runtime/event_loop.h"

namespace snapshard::simulation {

// The standard's distributions differ between libraries, so they are not used.
class Random {
 public:
  explicit Random(uint64_t seed) : generator_(seed) {}

  uint64_t Generate() { return generator_(); }
  uint64_t GenerateBelow(uint64_t limit) { return Generate() % limit; }
  // Both bounds are inclusive.
  uint64_t GenerateBetween(uint64_t low, uint64_t high) {
    return low + GenerateBelow(high - low + 1);
  }
  bool IsOneIn(uint64_t count) { return GenerateBelow(count) == 0; }

  Duration GenerateDuration(Duration low, Duration high) {
    return Duration(GenerateBetween(low.count(), high.count()));
  }

  template <typename Container>
  auto& Choose(Container& container) {
    return *std::next(std::begin(container), GenerateBelow(std::size(container)));
  }

 private:
  std::mt19937_64 generator_;
};

// A delay between `typical` and three times that, with rare outliers.
struct DelayDistribution {
  Duration typical{};
  Duration max_outlier{};
  uint64_t outlier_period = 1000;

  Duration Generate(Random& random) const {
    const Duration delay = random.GenerateDuration(typical, 3 * typical);
    return random.IsOneIn(outlier_period) ? delay + random.GenerateDuration({}, max_outlier)
                                          : delay;
  }
};

}  // namespace snapshard::simulation
