#include "bench/zipf_distribution.h"

#include <algorithm>
#include <cmath>

namespace snapshard::bench {

ZipfDistribution::ZipfDistribution(uint64_t rank_count, double exponent)
    : max_rank_(rank_count),
      exponent_(exponent),
      integrals_(ComputeIntegral(1.5) - 1, ComputeIntegral(max_rank_ + 0.5)) {}

uint64_t ZipfDistribution::DrawRank(std::mt19937_64& random) {
  while (true) {
    // The density is convex, so its integral over rank +- 0.5 is at least the rank's weight. The
    // excess is rejected.
    const double integral = integrals_(random);
    const double rank = std::clamp(std::round(InvertIntegral(integral)), 1.0, max_rank_);
    if (integral >= ComputeIntegral(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

double ZipfDistribution::ComputeIntegral(double limit) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(limit) : std::expm1(power * std::log(limit)) / power;
}

double ZipfDistribution::InvertIntegral(double integral) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? integral : std::log1p(power * integral) / power);
}

}  // namespace snapshard::bench
