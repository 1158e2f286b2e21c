// An account lists the tokens of all its updates. The last read therefore gives their order, and
// any other read its position in that order.

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "simulation/base_cluster/base_cluster.h"
#include "simulation/sql/history_checker.h"

namespace snapshard::simulation {
namespace {

using enum StatementType;

// Returns the updates of `account_id` that statement `statement_index` makes or sees, newest first.
std::vector<Token> ListOwnUpdates(const TransactionRecord& transaction, size_t statement_index,
                                  int64_t account_id) {
  std::vector<Token> tokens;
  for (const StatementRecord& record :
       std::span(transaction.statements).first(statement_index + 1)) {
    if (record.statement.type != kUpdateAccounts || record.undo_index <= statement_index) continue;
    for (const Row& row : record.statement.written_rows) {
      if (row.id == account_id) tokens.insert(tokens.begin(), row.token);
    }
  }
  return tokens;
}

bool StartsWith(std::span<const Token> tokens, std::span<const Token> prefix) {
  return std::ranges::mismatch(tokens, prefix).in2 == prefix.end();
}

// Such a transaction must see the earlier holders of its locks. No entry is ever locked.
bool HasUnlockedRead(const TransactionRecord& transaction) {
  return std::ranges::any_of(transaction.statements, [](const StatementRecord& record) {
    return record.statement.type == kRead && record.statement.table == Table::kEntries &&
           record.result.IsCompleted();
  });
}

class AccountChecker {
 public:
  AccountChecker(const History& history, const WriteIndex& writes, TransactionOrder& order)
      : history_(history), writes_(writes), order_(order) {
    for (const StatementRecord& record : history.transactions.back().statements) {
      for (AccountState& state : record.ParseAccountStates())
        final_tokens_[state.id] = std::move(state.tokens);
    }
  }

  Status Check() {
    for (const auto& [token, write] : writes_.GetWrites()) {
      if (write.outcome != Outcome::kCommitted) continue;
      writer_numbers_.insert(write.transaction->number);
      if (write.table != Table::kAccounts) continue;
      const auto count = std::ranges::count(final_tokens_[write.row.id], token);
      if (count == 1) continue;
      return MakeViolation("lost or repeated update: token {} of T{} was applied {} times", token,
                           write.transaction->number, count);
    }
    for (const auto& [account_id, tokens] : final_tokens_)
      RETURN_IF_ERROR(CheckUpdates(account_id, tokens));
    for (const TransactionRecord& transaction : history_.transactions) {
      for (size_t index = 0; index < transaction.statements.size(); ++index) {
        RETURN_IF_ERROR(CheckStatement(transaction, index));
      }
    }
    return CheckExclusiveLocks();
  }

 private:
  struct Locker {
    const TransactionRecord* transaction = nullptr;
    const StatementRecord* lock = nullptr;
    const StatementRecord* next_statement = nullptr;
  };

  const TransactionRecord& GetWriter(Token token) const {
    return *writes_.FindWrite(token)->transaction;
  }

  // A lock protects only a transaction that commits a write.
  bool IsCommittedLock(const TransactionRecord& transaction, const StatementRecord& record) const {
    const StatementType type = record.statement.type;
    return (type == kLockAccountShared || type == kLockAccountExclusive) && !record.IsUndone() &&
           writer_numbers_.contains(transaction.number);
  }

  Status CheckUpdates(int64_t account_id, const std::vector<Token>& tokens) {
    int64_t balance = kInitialBalance;
    const Write* previous = nullptr;
    for (const Token token : tokens | std::views::reverse) {
      const Write& write = *writes_.FindWrite(token);
      balance += write.row.reference;
      if (balance < 0) {
        return MakeViolation("constraint: token {} has overdrawn account {}", token, account_id);
      }
      if (previous != nullptr) {
        RETURN_IF_ERROR(order_.RequireVisibility(*write.statement, *previous->transaction, true,
                                                 previous->row.token));
        RETURN_IF_ERROR(
            order_.RequireCommitOrder(*previous->transaction, *write.transaction, token));
      }
      previous = &write;
    }
    return {};
  }

  Status CheckStatement(const TransactionRecord& transaction, size_t statement_index) {
    const StatementRecord& record = transaction.statements[statement_index];
    const Statement& statement = record.statement;
    std::multiset<int64_t> account_ids;
    for (const AccountState& state : record.ParseAccountStates()) {
      RETURN_IF_ERROR(CheckState(transaction, statement_index, state));
      account_ids.insert(state.id);
    }
    if (IsCommittedLock(transaction, record)) {
      const size_t next_index = std::min(statement_index + 1, transaction.statements.size() - 1);
      lockers_[statement.filter.low].push_back(
          {&transaction, &record, &transaction.statements[next_index]});
    }
    if (statement.type < kReadAccounts || statement.type >= kUpdateAccounts ||
        !record.result.IsCompleted())
      return {};
    for (int64_t id = 1; id <= kAccountCount; ++id) {
      if (account_ids.count(id) == (statement.filter.Matches({id}) ? 1 : 0)) continue;
      return MakeViolation("wrong result: T{} got {} rows of account {}", transaction.number,
                           account_ids.count(id), id);
    }
    return {};
  }

  int64_t SumAmounts(std::span<const Token> tokens) const {
    int64_t sum = 0;
    for (const Token token : tokens) sum += writes_.FindWrite(token)->row.reference;
    return sum;
  }

  static Status CheckBalance(const TransactionRecord& reader, const StatementRecord& record,
                             const AccountState& state, int64_t expected_balance) {
    if (state.balance != expected_balance) {
      return MakeViolation("wrong result: T{} got balance {} for account {}, expected {}",
                           reader.number, state.balance, state.id, expected_balance);
    }
    if ((state.balance < 0) == record.result.status.HasCode(sql_state::kCheckViolation)) return {};
    return MakeViolation("constraint: T{} got {} for balance {}", reader.number,
                         record.result.status.ToString(), state.balance);
  }

  Status CheckState(const TransactionRecord& reader, size_t statement_index,
                    const AccountState& state) {
    const std::vector<Token> own_tokens = ListOwnUpdates(reader, statement_index, state.id);
    const auto other_tokens =
        std::span(state.tokens).subspan(std::min(own_tokens.size(), state.tokens.size()));
    if (!StartsWith(state.tokens, own_tokens) ||
        (!other_tokens.empty() && reader.IsOwnToken(other_tokens.front()))) {
      return MakeViolation("own writes: T{} does not see exactly its updates of account {}",
                           reader.number, state.id);
    }
    const std::vector<Token>& all_tokens = final_tokens_[state.id];
    const auto newest = other_tokens.empty() ? all_tokens.end()
                                             : std::ranges::find(all_tokens, other_tokens.front());
    const StatementRecord& record = reader.statements[statement_index];
    const std::span<const Token> expected_tokens(newest, all_tokens.end());
    if (!StartsWith(expected_tokens, other_tokens) ||
        (record.result.status.IsOk() && other_tokens.size() < expected_tokens.size())) {
      return MakeViolation(
          "aborted read: T{} saw an order of updates of account {} that did not commit",
          reader.number, state.id);
    }
    RETURN_IF_ERROR(
        CheckBalance(reader, record, state,
                     kInitialBalance + SumAmounts(own_tokens) + SumAmounts(expected_tokens)));
    if (newest != all_tokens.end())
      RETURN_IF_ERROR(order_.RequireVisibility(record, GetWriter(*newest), true, *newest));
    if (newest != all_tokens.end() && reader.is_read_committed && !record.result.is_lost)
      RETURN_IF_ERROR(order_.RequireCommitBefore(GetWriter(*newest), record.response_event));
    if (newest == all_tokens.begin()) return {};
    const Token next_token = *std::prev(newest);
    RETURN_IF_ERROR(order_.RequireVisibility(record, GetWriter(next_token), false, next_token));
    if (!IsCommittedLock(reader, record)) return {};
    const TransactionRecord& next_writer = GetWriter(next_token);
    if (HasUnlockedRead(next_writer) || next_writer.is_read_committed) {
      RETURN_IF_ERROR(order_.RequireVisibility(*writes_.FindWrite(next_token)->statement, reader,
                                               true, next_token));
    }
    return order_.RequireCommitOrder(reader, next_writer, next_token);
  }

  Status CheckExclusiveLocks() {
    for (const auto& [account_id, lockers] : lockers_) {
      for (const Locker& first : lockers) {
        for (const Locker& second : lockers) {
          if (first.transaction != second.transaction &&
              (first.lock->statement.type == kLockAccountExclusive ||
               second.lock->statement.type == kLockAccountExclusive))
            RETURN_IF_ERROR(CheckConflictingLocks(account_id, first, second));
        }
      }
    }
    return {};
  }

  // One of the two transactions sees the other, which has committed before its lock is reported.
  Status CheckConflictingLocks(int64_t account_id, const Locker& first, const Locker& second) {
    if (order_.GetVisibility(*first.next_statement, *second.transaction) == false &&
        order_.GetVisibility(*second.next_statement, *first.transaction) == false) {
      return MakeViolation(
          "lock: T{} and T{} both locked account {} and committed, but neither saw the other",
          first.transaction->number, second.transaction->number, account_id);
    }
    if (!first.lock->result.IsCompleted() || !second.lock->result.IsCompleted() ||
        first.lock->response_event > second.transaction->commit_request_event)
      return {};
    return order_.RequireCommitBefore(*first.transaction, second.lock->response_event);
  }

  const History& history_;
  const WriteIndex& writes_;
  TransactionOrder& order_;
  std::map<int64_t, std::vector<Token>> final_tokens_;  // By account, newest first.
  std::set<size_t> writer_numbers_;
  std::map<int64_t, std::vector<Locker>> lockers_;
};

}  // namespace

Status CheckAccounts(const History& history, const WriteIndex& writes, TransactionOrder& order) {
  return AccountChecker(history, writes, order).Check();
}

}  // namespace snapshard::simulation
