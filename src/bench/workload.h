#pragma once

#include <array>
#include <cstdint>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bench/options.h"
#include "bench/zipf_distribution.h"
#include "runtime/event_loop.h"

namespace snapshard::bench {

enum class TransactionType : uint8_t { kTransfer, kHold, kBalance, kStatement, kMerchant };

inline constexpr std::array<std::string_view, 5> kTransactionTypeNames = {
    "transfer", "hold", "balance", "statement", "merchant"};
inline constexpr uint64_t kMerchantAccountNumber = 1;

constexpr bool IsWrite(TransactionType type) {
  return type != TransactionType::kBalance && type != TransactionType::kStatement;
}

struct Statement {
  std::string_view name;
  std::string_view sql;
  size_t parameter_count = 0;
  uint64_t min_row_count = 0;
  uint64_t max_row_count = 0;
};

// Everything that a connection must prepare.
std::span<const Statement* const> GetStatements();

// One transaction's input, which all its attempts share. A client reuses the object, so that
// generating a transaction does not allocate.
struct Transaction {
  struct Entry {
    uint64_t account_number = 0;
    int64_t amount = 0;
    std::string key_text;
    std::string amount_text;
  };
  struct Step {
    const Statement* statement = nullptr;
    std::array<std::string_view, 3> parameters;  // Views of this Transaction's strings.
  };

  TransactionType type = TransactionType::kBalance;
  uint64_t id = 0;  // The transfer_id or hold_id of a write.
  std::string id_text;
  std::vector<Entry> entries;  // In ascending account order, so that transfers cannot deadlock.
  std::vector<Step> steps;
  // Whether the workload can exhaust the payer's balance, so that 23514 is a correct response.
  bool may_be_declined = false;
  Duration pause{};  // After steps[1], the first statement after BEGIN.
};

// Draws transactions with the mix and the skew of examples/wallet.
class WorkloadGenerator {
 public:
  // With `is_merchant`, every transaction is a transfer to or from the merchant account.
  WorkloadGenerator(const Options& options, bool is_merchant, uint64_t seed);

  TransactionType ChooseType();
  // `elapsed` is the time since the start of the run, which determines the hot set.
  void Generate(Duration elapsed, Transaction& transaction);
  // Exponentially distributed.
  Duration DrawInterval(double mean_s);

  // Writes have consecutive IDs from a random first one, so the ID ranges of any two generators
  // are almost certainly disjoint.
  uint64_t GetFirstId() const { return first_id_; }
  uint64_t GetIdCount() const { return id_count_; }

 private:
  uint64_t DrawBelow(uint64_t bound);
  uint64_t ChooseAccount(Duration elapsed);
  void ChooseAccounts(Duration elapsed, Transaction& transaction);
  void ChooseAmounts(Transaction& transaction);

  const Scenario& scenario_;
  uint64_t hot_account_count_;
  bool is_merchant_;
  uint64_t payout_percent_;
  ZipfDistribution zipf_;
  std::mt19937_64 random_;
  uint64_t first_id_;
  uint64_t id_count_ = 0;
};

}  // namespace snapshard::bench
