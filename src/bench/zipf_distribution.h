#pragma once

#include <cstdint>
#include <random>

namespace snapshard::bench {

// Draws ranks from 1 to `rank_count` with a probability proportional to rank^-`exponent`, exactly
// and in constant memory, by rejection-inversion.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t rank_count, double exponent);

  uint64_t DrawRank(std::mt19937_64& random);

 private:
  // The integral of x^-exponent from 1 to `limit`, and its inverse.
  double ComputeIntegral(double limit) const;
  double InvertIntegral(double integral) const;

  double max_rank_;
  double exponent_;
  std::uniform_real_distribution<double> integrals_;
};

}  // namespace snapshard::bench
