// Outside the accounts, a token is a row version: one transaction inserts it, and at most one
// deletes it. A snapshot shows it if it contains the first and not the second.

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "simulation/base_cluster/base_cluster.h"
#include "simulation/sql/history_checker.h"
#include "simulation/sql/row_versions.h"

namespace snapshard::simulation {
namespace {

using enum StatementType;

// Checks one statement against the row versions.
class StatementChecker {
 public:
  StatementChecker(const RowVersions& versions, TransactionOrder& order,
                   const TransactionRecord& reader, size_t statement_index)
      : versions_(versions),
        order_(order),
        reader_(reader),
        record_(reader.statements[statement_index]) {
    for (const StatementRecord& earlier : std::span(reader.statements).first(statement_index)) {
      if (earlier.undo_index > statement_index) AddOwnChanges(earlier);
    }
    for (const Token token : record_.ListObservedTokens()) returned_tokens_.insert(token);
  }

  Status CheckReturnedRows() {
    for (const Token token : returned_tokens_) {
      const RowVersion& version = *versions_.FindVersion(token);
      if (returned_tokens_.count(token) > 1 || !statement_.filter.Matches(version.row)) {
        return MakeRowViolation("wrong result", "a repeated or unrequested row", token);
      }
      if (IsDeletedByReader(version) ||
          (reader_.IsOwnToken(token) && !inserted_tokens_.contains(token))) {
        return MakeRowViolation("own writes", "a row that it has deleted or rolled back", token);
      }
      if (reader_.IsOwnToken(token)) continue;
      RETURN_IF_ERROR(order_.RequireVisibility(record_, *version.transaction, true, token));
      if (const TransactionRecord* deleter = version.FindDeleter()) {
        RETURN_IF_ERROR(order_.RequireVisibility(record_, *deleter, false, token));
      }
    }
    if (statement_.type != kRead) return {};
    for (const Row& row : record_.ParseRows()) {
      if (row != versions_.FindVersion(row.token)->row) {
        return MakeRowViolation("wrong result", "other values than were written", row.token);
      }
    }
    return {};
  }

  Status CheckAbsentRows() {
    const Status& status = record_.result.status;
    if (statement_.type == kInsert && status.HasCode(sql_state::kForeignKeyViolation)) {
      const RowVersion* const parent =
          versions_.FindVersion(statement_.written_rows.front().reference);
      if (parent == nullptr) return {};
      return parents_rewrite_ == nullptr ? CheckAbsence(*parent)
                                         : CheckAbsenceAfterRewrite(*parent);
    }
    const bool is_complete = record_.result.IsCompleted() ||
                             status.HasCode(sql_state::kUndefinedObject) ||
                             status.HasCode(sql_state::kUndefinedColumn);
    if (!is_complete || (statement_.type != kRead && !IsDeletion(statement_))) return {};
    for (const RowVersion* version : versions_.GetVersions(statement_.table)) {
      if (statement_.filter.Matches(version->row) &&
          !returned_tokens_.contains(version->row.token)) {
        RETURN_IF_ERROR(CheckAbsence(*version));
      }
    }
    return {};
  }

  // A constraint is checked against the newest committed state, so the row that violates it need
  // not be in the snapshot.
  Status CheckConflictCause() const {
    const StatementResult& result = record_.result;
    const bool has_child =
        statement_.type == kDelete && result.status.HasCode(sql_state::kForeignKeyViolation);
    const bool has_duplicate =
        result.status.HasCode(sql_state::kUniqueViolation) ||
        (statement_.type == kInsertIfAbsent && result.IsCompleted() && result.row_count == 0);
    if (!has_child && !has_duplicate) return {};
    for (const RowVersion* version :
         versions_.GetVersions(has_child ? Table::kChildren : statement_.table)) {
      const bool is_conflicting =
          has_child ? statement_.filter.Matches({version->row.reference})
                    : std::ranges::any_of(statement_.written_rows, [&](const Row& row) {
                        return version->SharesUniqueKey(row);
                      });
      if (is_conflicting && MayExistDuringStatement(*version)) return {};
    }
    return MakeViolation("false conflict: no committed row conflicts with T{}: {}", reader_.number,
                         statement_.FormatText());
  }

 private:
  // A rewrite copies the newest rows, and its transaction's foreign key checks search that copy.
  Status CheckAbsenceAfterRewrite(const RowVersion& parent) {
    const EventNumber rewrite_event = parents_rewrite_->response_event;
    std::vector<const TransactionRecord*> deleters = parent.possible_deleters;
    std::erase_if(deleters, [&](const TransactionRecord* deleter) {
      return deleter == &reader_ || deleter->commit_request_event > rewrite_event;
    });
    if (parent.outcome != Outcome::kCommitted || IsDeletedByReader(parent) ||
        reader_.IsOwnToken(parent.row.token) || deleters.empty())
      return CheckAbsence(parent);
    if (!IsInsertedBeforeRewrite(parent)) {
      // The parent was either not inserted yet, or deleted. A later observer rules out the latter.
      const bool has_later_observer = std::ranges::any_of(
          parent.observers,
          [&](const StatementRecord* observer) { return observer->request_event > rewrite_event; });
      if (!has_later_observer) return {};
      return order_.RequireVisibility(record_, *parent.transaction, false, parent.row.token);
    }
    // Whichever transaction has deleted the parent, no snapshot after the rewrite contains it.
    RETURN_IF_ERROR(order_.RequireCommitBefore(*parent.transaction, rewrite_event));
    for (const StatementRecord* observer : parent.observers)
      RETURN_IF_ERROR(order_.RequireSnapshotBefore(*observer, rewrite_event));
    return deleters.size() == 1 ? order_.RequireCommitBefore(*deleters.front(), rewrite_event)
                                : Status();
  }

  // No inserter commits between the rewrite's table lock and its response.
  bool IsInsertedBeforeRewrite(const RowVersion& parent) const {
    const EventNumber rewrite_event = parents_rewrite_->response_event;
    const TransactionRecord& inserter = *parent.transaction;
    return order_.GetVisibility(record_, inserter) == true ||
           (inserter.outcome == Outcome::kCommitted && inserter.end_event < rewrite_event) ||
           std::ranges::any_of(parent.observers, [&](const StatementRecord* observer) {
             return observer->transaction_number != inserter.number &&
                    observer->response_event < rewrite_event;
           });
  }

  void AddOwnChanges(const StatementRecord& earlier) {
    if (parents_rewrite_ == nullptr && earlier.result.IsCompleted() &&
        earlier.statement.text == MakeRewrite(Table::kParents).text)
      parents_rewrite_ = &earlier;
    if (IsDeletion(earlier.statement)) {
      for (const Token token : earlier.ListObservedTokens()) deleted_tokens_.insert(token);
    }
    if (earlier.GetWriteOutcome() != Outcome::kCommitted) return;
    for (const Row& row : earlier.statement.written_rows) inserted_tokens_.insert(row.token);
  }

  bool IsDeletedByReader(const RowVersion& version) const {
    return deleted_tokens_.contains(version.row.token) ||
           (version.table == Table::kDependents && deleted_tokens_.contains(version.row.reference));
  }

  Status CheckAbsence(const RowVersion& version) {
    const Token token = version.row.token;
    if (IsDeletedByReader(version)) return {};
    if (inserted_tokens_.contains(token))
      return MakeRowViolation("own writes", "no row for its insert", token);
    if (version.outcome != Outcome::kCommitted) return {};
    const bool is_deletion_invisible =
        std::ranges::all_of(version.possible_deleters, [&](const TransactionRecord* deleter) {
          return deleter == &reader_ || order_.GetVisibility(record_, *deleter) == false;
        });
    if (is_deletion_invisible)
      return order_.RequireVisibility(record_, *version.transaction, false, token);
    const TransactionRecord* const deleter = version.FindDeleter();
    if (deleter == nullptr || order_.GetVisibility(record_, *version.transaction) != true)
      return {};
    return order_.RequireVisibility(record_, *deleter, true, token);
  }

  bool MayExistDuringStatement(const RowVersion& version) const {
    if (IsDeletedByReader(version)) return false;
    if (reader_.IsOwnToken(version.row.token)) return inserted_tokens_.contains(version.row.token);
    const TransactionRecord* const deleter = version.FindDeleter();
    return version.outcome != Outcome::kAborted &&
           version.transaction->commit_request_event < record_.response_event &&
           (deleter == nullptr || order_.GetVisibility(record_, *deleter) != true);
  }

  Error MakeRowViolation(std::string_view category, std::string_view result, Token token) const {
    return MakeViolation("{}: T{} got {} (token {}): {}", category, reader_.number, result, token,
                         statement_.FormatText());
  }

  const RowVersions& versions_;
  TransactionOrder& order_;
  const TransactionRecord& reader_;
  const StatementRecord& record_;
  const Statement& statement_ = record_.statement;
  // By the earlier statements of the transaction that are still in effect.
  std::set<Token> inserted_tokens_;
  std::set<Token> deleted_tokens_;
  const StatementRecord* parents_rewrite_ = nullptr;
  std::multiset<Token> returned_tokens_;
};

}  // namespace

Status CheckRows(const History& history, const WriteIndex& writes, TransactionOrder& order) {
  RowVersions versions(writes, order);
  RETURN_IF_ERROR(versions.FindDeleters(history));
  for (const TransactionRecord& reader : history.transactions) {
    std::vector<StatementChecker> checkers;
    for (size_t index = 0; index < reader.statements.size(); ++index) {
      if (HasRowVersions(reader.statements[index].statement.table))
        checkers.emplace_back(versions, order, reader, index);
    }
    // What any statement has returned helps to explain why a row is absent from another.
    for (StatementChecker& checker : checkers) RETURN_IF_ERROR(checker.CheckReturnedRows());
    for (StatementChecker& checker : checkers) RETURN_IF_ERROR(checker.CheckAbsentRows());
    for (const StatementChecker& checker : checkers) RETURN_IF_ERROR(checker.CheckConflictCause());
  }
  return versions.CheckConstraints();
}

}  // namespace snapshard::simulation
