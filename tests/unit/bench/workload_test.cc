#include "bench/workload.h"

#include <boost/json.hpp>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "bench/results.h"
#include "bench/summary.h"

namespace snapshard::bench {
namespace {

constexpr int kTransactionCount = 200'000;
constexpr Dataset kDataset{.account_count = 1'000'000'000};

struct Sample {
  std::map<TransactionType, double> type_shares;
  std::set<uint64_t> hot_accounts;  // Chosen more often than chance explains.
  double hot_share = 0;
};

Sample DrawSample(const Scenario& scenario, uint64_t seed, Duration elapsed = {}) {
  const Options options{.scenario = scenario};
  WorkloadGenerator generator(options, /*is_merchant=*/false, seed);
  Sample sample;
  std::map<uint64_t, int> selection_counts;
  double selection_count = 0;
  Transaction transaction;
  for (int index = 0; index < kTransactionCount; ++index) {
    generator.Generate(elapsed, transaction);
    sample.type_shares[transaction.type] += 1.0 / kTransactionCount;
    for (const auto& entry : transaction.entries) ++selection_counts[entry.account_number];
    selection_count += transaction.entries.size();
  }
  for (const auto& [account_number, count] : selection_counts) {
    if (count < 4) continue;
    sample.hot_accounts.insert(account_number);
    sample.hot_share += count / selection_count;
  }
  return sample;
}

TEST(WorkloadTest, LoadAHasTheMixAndOneHotSetForAllSeeds) {
  const Scenario scenario{.dataset = kDataset};
  Sample sample = DrawSample(scenario, 1);
  EXPECT_NEAR(sample.type_shares[TransactionType::kTransfer], 0.3, 0.005);
  EXPECT_NEAR(sample.type_shares[TransactionType::kHold], 0.3, 0.005);
  EXPECT_NEAR(sample.type_shares[TransactionType::kBalance], 0.3, 0.005);
  EXPECT_NEAR(sample.type_shares[TransactionType::kStatement], 0.1, 0.005);
  EXPECT_NEAR(sample.hot_share, 0.1, 0.005);
  EXPECT_EQ(sample.hot_accounts.size(), 1000);
  EXPECT_EQ(sample.hot_accounts, DrawSample(scenario, 2).hot_accounts);
}

TEST(WorkloadTest, LoadBIsUniform) {
  EXPECT_EQ(DrawSample({.dataset = kDataset, .profile = Profile::kB}, 1).hot_share, 0);
}

TEST(WorkloadTest, HotSetDriftsAtTheGivenRate) {
  const Scenario scenario{.dataset = kDataset, .hot_set_drift = 100};
  std::set<uint64_t> accounts = DrawSample(scenario, 1).hot_accounts;
  accounts.merge(DrawSample(scenario, 1, std::chrono::seconds(3)).hot_accounts);
  EXPECT_EQ(accounts.size(), 1300);
}

TEST(WorkloadTest, SplitsAreBalancedAndInAscendingAccountOrder) {
  const Scenario scenario{.dataset = {.account_count = 100}, .transfer_account_count = 5};
  const Options options{.scenario = scenario};
  WorkloadGenerator generator(options, /*is_merchant=*/false, 1);
  Transaction transaction;
  for (int transfer_count = 0; transfer_count < 1000;) {
    generator.Generate({}, transaction);
    if (transaction.type != TransactionType::kTransfer) continue;
    ++transfer_count;
    ASSERT_EQ(transaction.entries.size(), 5);
    uint64_t previous_account = 0;
    int64_t total = 0;
    for (const auto& entry : transaction.entries) {
      ASSERT_GT(entry.account_number, std::exchange(previous_account, entry.account_number));
      total += entry.amount;
    }
    ASSERT_LE(previous_account, 100);
    ASSERT_EQ(total, 0);
  }
}

TEST(WorkloadTest, ZipfSharesFollowThePowerLawOverAllAccounts) {
  constexpr int kAccountCount = 100;
  for (const double exponent : {0.5, 0.99, 1.0, 1.5}) {
    const Options options{
        .scenario = {.dataset = {.account_count = kAccountCount}, .zipf_exponent = exponent}};
    WorkloadGenerator generator(options, /*is_merchant=*/false, 1);
    std::vector<double> counts(kAccountCount);
    Transaction transaction;
    for (int total_count = 0; total_count < kTransactionCount;) {
      generator.Generate({}, transaction);
      if (transaction.entries.size() > 1) continue;
      ++counts.at(transaction.entries[0].account_number - 1);
      ++total_count;
    }
    std::ranges::sort(counts, std::greater());
    double total_weight = 0;
    for (int rank = 1; rank <= kAccountCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (int rank = 1; rank <= kAccountCount; ++rank) {
      const double expected_count = kTransactionCount * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank - 1], expected_count, 4 * std::sqrt(expected_count))
          << "exponent " << exponent << ", rank " << rank;
    }
  }
}

TEST(WorkloadTest, EachTransferCreditsOneFeeAccountAndOneSharedAccount) {
  const Options options{
      .scenario = {.dataset = kDataset, .fee_account_count = 3, .shared_account_count = 2}};
  WorkloadGenerator generator(options, /*is_merchant=*/false, 1);
  std::set<uint64_t> fee_accounts;
  std::set<uint64_t> shared_accounts;
  Transaction transaction;
  for (int index = 0; index < 1000; ++index) {
    generator.Generate({}, transaction);
    const auto& entries = transaction.entries;
    ASSERT_EQ(entries.size(), transaction.type == TransactionType::kTransfer ? 4 : 1);
    if (entries.size() == 1) continue;
    fee_accounts.insert(entries[0].account_number);
    shared_accounts.insert(entries[1].account_number);
    ASSERT_GT(std::min(entries[0].amount, entries[1].amount), 0);
    ASSERT_EQ(entries[0].amount + entries[1].amount + entries[2].amount + entries[3].amount, 0);
  }
  EXPECT_EQ(fee_accounts, (std::set<uint64_t>{2, 3, 4}));
  EXPECT_EQ(shared_accounts, (std::set<uint64_t>{5, 6}));
}

TEST(RunResultTest, ThroughputExcludesWarmUpAndDrainButLatencyIncludesDrain) {
  RunResult result{.scenario = {.warmup_s = 1, .duration_s = 2}};
  for (const uint64_t latency_us : {100, 1, 2, 30}) {
    Measurements second;
    second.Get(TransactionType::kHold).commit_count = 1;
    second.Get(TransactionType::kHold).latency_us.Record(latency_us);
    second.Get(TransactionType::kMerchant).commit_count = 1;
    result.AppendSecond(second);
  }
  EXPECT_EQ(result.series.size(), 4);
  EXPECT_EQ(result.measurements.SumMix().commit_count, 2);
  EXPECT_EQ(result.measurements.SumMix().latency_us.GetMaximum(), 30);
}

TEST(RunResultTest, MinutesMergeTheirMeasuredSeconds) {
  RunResult result{.scenario = {.warmup_s = 60, .duration_s = 6 * 60 + 30}};
  for (uint64_t index = 0; index < 7 * 60 + 30; ++index) {
    Measurements second;
    second.Get(TransactionType::kTransfer).latency_us.Record(10'000 - index / 60 * 1000);
    result.AppendSecond(second);
  }
  const boost::json::value minutes = boost::json::parse(FormatJson(result)).at("minutes");
  ASSERT_EQ(minutes.as_array().size(), 6);
  EXPECT_EQ(minutes.at_pointer("/0/five_minute_transfer_latency_ms/max"), 9.0);
  EXPECT_EQ(minutes.at_pointer("/5/transfer_latency_ms/max"), 4.0);
  EXPECT_EQ(minutes.at_pointer("/5/five_minute_transfer_latency_ms/max"), 8.0);
}

}  // namespace
}  // namespace snapshard::bench
