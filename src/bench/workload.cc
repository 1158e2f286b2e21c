#include "bench/workload.h"

#include <algorithm>

#include "bench/coroutines.h"

namespace snapshard::bench {
namespace {

constexpr uint64_t kHotPercent = 10;
constexpr uint64_t kMaxAmount = 100;
// With 55% payouts, the merchant's initial balance lasts for about 2,000 transfers.
constexpr uint64_t kMaxAmountWithPayouts = kInitialBalance / 100;
// A prime above any account count, so that multiplying by it permutes the accounts.
constexpr __uint128_t kRankMultiplier = (uint64_t{1} << 61) - 1;

constexpr Statement kBegin{"begin", "BEGIN ISOLATION LEVEL REPEATABLE READ"};
constexpr Statement kBeginReadCommitted{"begin_read_committed",
                                        "BEGIN ISOLATION LEVEL READ COMMITTED"};
constexpr Statement kBeginSerializable{"begin_serializable", "BEGIN ISOLATION LEVEL SERIALIZABLE"};
constexpr std::array kBeginByIsolation = {&kBegin, &kBeginReadCommitted, &kBeginSerializable};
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

void BuildSteps(Transaction& transaction, bool is_explicit, Isolation isolation) {
  auto& steps = transaction.steps;
  const Transaction::Entry& first = transaction.entries.front();
  steps.clear();
  if (is_explicit) steps.push_back({kBeginByIsolation[static_cast<size_t>(isolation)]});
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
  static constexpr std::array kStatements = {
      &kBegin,       &kBeginReadCommitted, &kBeginSerializable, &kCommit,      &kUpdateBalance,
      &kInsertEntry, &kLockAccount,        &kInsertHold,        &kReadBalance, &kReadEntries};
  return kStatements;
}

WorkloadGenerator::WorkloadGenerator(const Options& options, bool is_merchant, uint64_t seed)
    : scenario_(options.scenario),
      hot_account_count_(options.hot_account_count),
      is_merchant_(is_merchant),
      payout_percent_(is_merchant ? options.merchant_payout_percent : 0),
      zipf_(scenario_.dataset.account_count, scenario_.zipf_exponent),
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
  ChooseAccounts(elapsed, transaction);
  ChooseAmounts(transaction);
  for (auto& entry : transaction.entries) {
    entry.key_text.clear();
    entry.amount_text.clear();
    scenario_.dataset.AppendKey(entry.key_text, entry.account_number);
    scenario_.dataset.AppendAmount(entry.amount_text, entry.amount);
  }
  const bool has_pause = scenario_.profile == Profile::kB && !is_merchant_;
  transaction.pause = has_pause ? DrawInterval(scenario_.mean_pause_ms / 1000) : Duration(0);
  BuildSteps(transaction, has_pause || IsWrite(transaction.type), scenario_.isolation);
}

Duration WorkloadGenerator::DrawInterval(double mean_s) {
  return ConvertSeconds(std::exponential_distribution<double>(1 / mean_s)(random_));
}

uint64_t WorkloadGenerator::DrawBelow(uint64_t bound) {
  return std::uniform_int_distribution<uint64_t>(0, bound - 1)(random_);
}

uint64_t WorkloadGenerator::ChooseAccount(Duration elapsed) {
  const uint64_t account_count = scenario_.dataset.account_count;
  if (scenario_.zipf_exponent > 0) {
    return 1 + static_cast<uint64_t>(zipf_.DrawRank(random_) * kRankMultiplier % account_count);
  }
  if (scenario_.profile == Profile::kB || DrawBelow(100) >= kHotPercent) {
    return 1 + DrawBelow(account_count);
  }
  // The hot set is a window of one fixed sequence, so it is the same in every process.
  const auto window_start = static_cast<uint64_t>(std::chrono::duration<double>(elapsed).count() *
                                                  scenario_.hot_set_drift);
  return 1 + HashInteger(window_start + DrawBelow(hot_account_count_)) % account_count;
}

// The last entry is the payer's. The fee accounts, then the shared ones, follow the merchant's.
void WorkloadGenerator::ChooseAccounts(Duration elapsed, Transaction& transaction) {
  auto& entries = transaction.entries;
  size_t entry_count = 0;
  const auto add_account = [&](uint64_t account_number) {
    if (entry_count == entries.size()) entries.emplace_back();
    entries[entry_count++].account_number = account_number;
  };
  size_t customer_count = 1;
  if (is_merchant_) add_account(kMerchantAccountNumber);
  if (transaction.type == TransactionType::kTransfer) {
    customer_count = scenario_.transfer_account_count;
    uint64_t first_number = kMerchantAccountNumber + 1;
    for (const uint64_t count : {scenario_.fee_account_count, scenario_.shared_account_count}) {
      if (count > 0) add_account(first_number + DrawBelow(count));
      first_number += count;
    }
  }
  const size_t total_count = entry_count + customer_count;
  while (entry_count < total_count) {
    const uint64_t account_number = ChooseAccount(elapsed);
    if (std::ranges::count(std::span(entries).first(entry_count), account_number,
                           &Transaction::Entry::account_number) == 0) {
      add_account(account_number);
    }
  }
  entries.resize(entry_count);
  if (payout_percent_ > 0 && DrawBelow(100) < payout_percent_) std::ranges::reverse(entries);
}

void WorkloadGenerator::ChooseAmounts(Transaction& transaction) {
  auto& entries = transaction.entries;
  int64_t total = 0;
  for (auto& entry : entries) {
    entry.amount = 1 + DrawBelow(payout_percent_ > 0 ? kMaxAmountWithPayouts : kMaxAmount);
    total += entry.amount;
  }
  transaction.may_be_declined = false;
  if (entries.size() == 1) return;
  Transaction::Entry& payer = entries.back();
  payer.amount -= total;
  // An earlier run with payouts may have emptied the merchant's account.
  transaction.may_be_declined = payer.account_number == kMerchantAccountNumber ||
                                payout_percent_ > 0 || scenario_.zipf_exponent > 0 ||
                                entries.size() > scenario_.transfer_account_count;
  std::ranges::sort(entries, {}, &Transaction::Entry::account_number);
}

}  // namespace snapshard::bench
