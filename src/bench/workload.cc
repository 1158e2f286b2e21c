#include "bench/workload.h"

#include <algorithm>

#include "bench/coroutines.h"

namespace snapshard::bench {
namespace {

constexpr uint64_t kHotPercent = 10;
constexpr uint64_t kMaxAmount = 100;

constexpr Statement kBegin{"begin", "BEGIN ISOLATION LEVEL REPEATABLE READ"};
constexpr Statement kCommit{"commit", "COMMIT"};
constexpr Statement kUpdateBalance{
    "update_balance", "UPDATE accounts SET balance = balance + $1 WHERE id = $2", 2, 1, 1};
constexpr Statement kInsertEntry{
    "insert_entry",
    "INSERT INTO ledger_entries (account_id, transfer_id, amount) VALUES ($1, $2, $3)", 3, 1, 1};
constexpr Statement kLockAccount{"lock_account",
                                 "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE", 1, 1, 1};
constexpr Statement kInsertHold{
    "insert_hold", "INSERT INTO holds (account_id, hold_id, amount) VALUES ($1, $2, $3)", 3, 1, 1};
constexpr Statement kReadBalance{"read_balance",
                                 "SELECT balance, status FROM accounts WHERE id = $1", 1, 1, 1};
constexpr Statement kReadEntries{"read_entries",
                                 "SELECT transfer_id, amount, created_at FROM ledger_entries "
                                 "WHERE account_id = $1 ORDER BY transfer_id DESC LIMIT 10",
                                 1, 0, 10};

void BuildSteps(Transaction& transaction, bool is_explicit) {
  auto& steps = transaction.steps;
  const Transaction::Entry& first = transaction.entries.front();
  steps.clear();
  if (is_explicit) steps.push_back({&kBegin});
  switch (transaction.type) {
    case TransactionType::kTransfer:
    case TransactionType::kMerchant:
      for (const auto& entry : transaction.entries) {
        steps.push_back({&kUpdateBalance, {entry.amount_text, entry.key_text}});
      }
      for (const auto& entry : transaction.entries) {
        steps.push_back({&kInsertEntry, {entry.key_text, transaction.id_text, entry.amount_text}});
      }
      break;
    case TransactionType::kHold:
      steps.push_back({&kLockAccount, {first.key_text}});
      steps.push_back({&kInsertHold, {first.key_text, transaction.id_text, first.amount_text}});
      break;
    case TransactionType::kBalance:
      steps.push_back({&kReadBalance, {first.key_text}});
      break;
    case TransactionType::kStatement:
      steps.push_back({&kReadEntries, {first.key_text}});
      break;
  }
  if (is_explicit) steps.push_back({&kCommit});
}

}  // namespace

std::span<const Statement* const> GetStatements() {
  static constexpr std::array kStatements = {&kBegin,       &kCommit,      &kUpdateBalance,
                                             &kInsertEntry, &kLockAccount, &kInsertHold,
                                             &kReadBalance, &kReadEntries};
  return kStatements;
}

WorkloadGenerator::WorkloadGenerator(const Options& options, bool is_merchant, uint64_t seed)
    : scenario_(options.scenario),
      hot_account_count_(options.hot_account_count),
      is_merchant_(is_merchant),
      random_(seed),
      first_id_(random_() >> 2) {}

TransactionType WorkloadGenerator::ChooseType() {
  if (is_merchant_) return TransactionType::kMerchant;
  const uint64_t percentile = DrawBelow(100);
  if (percentile < 30) return TransactionType::kTransfer;
  if (percentile < 60) return TransactionType::kHold;
  return percentile < 90 ? TransactionType::kBalance : TransactionType::kStatement;
}

void WorkloadGenerator::Generate(Duration elapsed, Transaction& transaction) {
  transaction.type = ChooseType();
  if (IsWrite(transaction.type)) {
    transaction.id = first_id_ + id_count_++;
    transaction.id_text.clear();
    AppendDecimal(transaction.id_text, transaction.id);
  }
  ChooseEntries(elapsed, transaction);
  for (auto& entry : transaction.entries) {
    entry.key_text.clear();
    entry.amount_text.clear();
    scenario_.dataset.AppendKey(entry.key_text, entry.account_number);
    scenario_.dataset.AppendAmount(entry.amount_text, entry.amount);
  }
  const bool has_pause = scenario_.profile == Profile::kB && !is_merchant_;
  transaction.pause = has_pause ? DrawInterval(scenario_.mean_pause_ms / 1000) : Duration(0);
  BuildSteps(transaction, has_pause || IsWrite(transaction.type));
}

Duration WorkloadGenerator::DrawInterval(double mean_s) {
  return ConvertSeconds(std::exponential_distribution<double>(1 / mean_s)(random_));
}

uint64_t WorkloadGenerator::DrawBelow(uint64_t bound) {
  return std::uniform_int_distribution<uint64_t>(0, bound - 1)(random_);
}

uint64_t WorkloadGenerator::ChooseAccount(Duration elapsed) {
  const uint64_t account_count = scenario_.dataset.account_count;
  if (scenario_.profile == Profile::kB || DrawBelow(100) >= kHotPercent) {
    return 1 + DrawBelow(account_count);
  }
  // The hot set is a window of one fixed sequence, so it is the same in every process.
  const auto window_start = static_cast<uint64_t>(std::chrono::duration<double>(elapsed).count() *
                                                  scenario_.hot_set_drift);
  return 1 + HashInteger(window_start + DrawBelow(hot_account_count_)) % account_count;
}

void WorkloadGenerator::ChooseEntries(Duration elapsed, Transaction& transaction) {
  auto& entries = transaction.entries;
  const bool is_transfer = transaction.type == TransactionType::kTransfer;
  entries.resize(is_merchant_ ? 2 : is_transfer ? scenario_.transfer_account_count : 1);
  int64_t total = 0;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const bool is_payee_merchant = is_merchant_ && entry == entries.begin();
    do {
      entry->account_number = is_payee_merchant ? kMerchantAccountNumber : ChooseAccount(elapsed);
    } while (std::ranges::find(entries.begin(), entry, entry->account_number,
                               &Transaction::Entry::account_number) != entry);
    entry->amount = 1 + DrawBelow(kMaxAmount);
    total += entry->amount;
  }
  if (entries.size() == 1) return;
  entries.back().amount -= total;  // The last account pays all the others.
  std::ranges::sort(entries, {}, &Transaction::Entry::account_number);
}

}  // namespace snapshard::bench
