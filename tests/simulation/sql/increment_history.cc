#include "simulation/sql/increment_history.h"

#include <algorithm>

#include "simulation/base_cluster/base_cluster.h"

namespace snapshard::simulation {
namespace {

using OperationResult = WalletOperation::Result;

// What one committed transaction has added to one wallet.
struct CommittedChange {
  const WalletTransaction* transaction = nullptr;
  int64_t amount = 0;
  EventNumber first_response_event = kNever;  // Of its updates.
};

class IncrementChecker {
 public:
  explicit IncrementChecker(const IncrementHistory& history) : history_(history) {}

  Status Check() {
    for (const WalletTransaction& transaction : history_.transactions)
      RETURN_IF_ERROR(AddChanges(transaction));
    for (const auto [wallet_id, balance] : history_.final_balances) {
      int64_t expected_balance = history_.initial_balance;
      for (const CommittedChange& change : changes_[wallet_id]) expected_balance += change.amount;
      if (balance == expected_balance && balance >= 0) continue;
      return MakeViolation("lost update or overdraft: wallet {} ends with {}, expected {}",
                           wallet_id, balance, expected_balance);
    }
    for (const WalletTransaction& transaction : history_.transactions) {
      for (const WalletOperation& operation : transaction.operations) {
        RETURN_IF_ERROR(CheckResult(transaction, operation));
        RETURN_IF_ERROR(CheckLock(transaction, operation));
      }
    }
    return {};
  }

 private:
  bool HasPosting(const WalletOperation& operation) const {
    return history_.final_amounts.contains(operation.token);
  }

  Status AddChanges(const WalletTransaction& transaction) {
    const bool is_committed =
        transaction.outcome == Outcome::kUnknown
            ? std::ranges::any_of(transaction.operations,
                                  std::bind_front(&IncrementChecker::HasPosting, this))
            : transaction.outcome == Outcome::kCommitted;
    std::map<int64_t, CommittedChange> changes;
    for (const WalletOperation& operation : transaction.operations) {
      const bool is_expected =
          is_committed && !operation.is_undone && operation.result == OperationResult::kApplied;
      if (HasPosting(operation) != is_expected &&
          (!is_committed || operation.result != OperationResult::kUnknown))
        return MakeViolation("atomicity: the posting of token {} is wrong", operation.token);
      if (!HasPosting(operation)) continue;
      CommittedChange& change = changes[operation.wallet_id];
      change.transaction = &transaction;
      change.amount += operation.amount;
      change.first_response_event = std::min(change.first_response_event, operation.response_event);
    }
    for (const auto& [wallet_id, change] : changes) changes_[wallet_id].push_back(change);
    return {};
  }

  Status CheckResult(const WalletTransaction& transaction, const WalletOperation& operation) {
    if (operation.result == OperationResult::kUnknown) return {};
    // The bounds of the balances that the operation can have seen.
    int64_t min_balance = history_.initial_balance + operation.own_amount;
    int64_t max_balance = min_balance;
    for (const auto& [other, amount, first_response_event] : changes_[operation.wallet_id]) {
      if (other == &transaction || other->commit_request_event > operation.response_event) continue;
      const bool is_visible = other->acknowledgement_event < operation.request_event;
      min_balance += is_visible || amount < 0 ? amount : 0;
      max_balance += is_visible || amount > 0 ? amount : 0;
    }
    min_balance = std::max(min_balance, std::min<int64_t>(operation.own_amount, 0));
    const auto make_violation = [&](std::string_view kind) {
      return MakeViolation(
          "{}: token {} of wallet {} has amount {} and balance {}, outside [{}, {}]", kind,
          operation.token, operation.wallet_id, operation.amount, operation.balance, min_balance,
          max_balance);
    };
    if (operation.result == OperationResult::kRefused && min_balance + operation.amount >= 0)
      return make_violation("false refusal");
    if (operation.result == OperationResult::kApplied && max_balance + operation.amount < 0)
      return make_violation("overdraft");
    if (operation.result == OperationResult::kRead &&
        (operation.balance < std::max<int64_t>(min_balance, 0) || operation.balance > max_balance))
      return make_violation("wrong result");
    return {};
  }

  // No other transaction holds an update of the wallet between the lock and the commit.
  Status CheckLock(const WalletTransaction& transaction, const WalletOperation& lock) {
    if (!lock.is_locking_read || lock.is_undone || transaction.outcome != Outcome::kCommitted)
      return {};
    for (const CommittedChange& change : changes_[lock.wallet_id]) {
      const EventNumber start = std::max(change.first_response_event, lock.response_event);
      const EventNumber end =
          std::min(change.transaction->commit_request_event, transaction.commit_request_event);
      if (change.transaction != &transaction && start < end)
        return MakeViolation("lock: wallet {} was updated during the lock of token {}",
                             lock.wallet_id, lock.token);
    }
    return {};
  }

  const IncrementHistory& history_;
  std::map<int64_t, std::vector<CommittedChange>> changes_;  // By wallet.
};

}  // namespace

Status CheckIncrementHistory(const IncrementHistory& history) {
  return IncrementChecker(history).Check();
}

}  // namespace snapshard::simulation
