#include "simulation/sql/history_checker.h"

#include <algorithm>
#include <set>

#include "simulation/base_cluster/base_cluster.h"

namespace snapshard::simulation {
namespace {

using enum StatementType;

// CheckRows() and CheckAccounts() verify the cause of an error that depends on the data.
bool IsErrorPossible(const Statement& statement, SqlState code) {
  constexpr std::array kGeneralCodes = {
      sql_state::kSerializationFailure, sql_state::kDeadlockDetected,
      sql_state::kLockNotAvailable,     sql_state::kQueryCanceled,
      sql_state::kCannotConnectNow,     sql_state::kTransactionResolutionUnknown};
  const StatementType type = statement.type;
  if (code == sql_state::kCheckViolation) return type == kUpdateAccounts;
  if (code == sql_state::kUniqueViolation) return type == kInsert || type == kReplace;
  if (code == sql_state::kForeignKeyViolation) {
    return type == kInsert
               ? statement.table == Table::kChildren || statement.table == Table::kDependents
               : type == kDelete && statement.table == Table::kParents;
  }
  if (code == sql_state::kUndefinedObject || code == sql_state::kUndefinedColumn)
    return type == kDrop;
  // An online build whose coordinator has lost its manager session.
  if (code == sql_state::kConnectionFailure)
    return type == kInsert && statement.table == Table::kSchemaObjects;
  return std::ranges::count(kGeneralCodes, code) > 0;
}

// As opposed to a 40001 for a failure or a schema change.
bool IsRowConflict(const Error& error) {
  return error.code == sql_state::kSerializationFailure &&
         (error.message.ends_with("concurrent update") || error.message.ends_with("row lock") ||
          error.message.ends_with("snapshot and its lock") ||
          error.message.ends_with("cannot be repeated"));
}

Status CheckResult(const TransactionRecord& transaction, const StatementRecord& record) {
  const Statement& statement = record.statement;
  const StatementResult& result = record.result;
  if (!result.status.IsOk() &&
      (!IsErrorPossible(statement, result.status.GetError().code) ||
       (transaction.is_read_committed && IsRowConflict(result.status.GetError())))) {
    return MakeViolation("unexpected error: {}", result.status.ToString());
  }
  if (statement.type == kFindViolations && !result.rows.empty()) {
    return MakeViolation("constraint: key {} was returned", result.rows.front().front());
  }
  if ((statement.type == kInsert || statement.type == kUpdateAccounts) && result.IsCompleted() &&
      statement.table != Table::kSchemaObjects &&
      result.row_count != statement.written_rows.size()) {
    return MakeViolation("wrong result: the row count is {}", result.row_count);
  }
  return {};
}

Status CheckObservedWrites(const TransactionRecord& reader, const StatementRecord& record,
                           const WriteIndex& writes) {
  for (const Token token : record.ListObservedTokens()) {
    const Write* const write = writes.FindWrite(token);
    if (write == nullptr || write->table != record.statement.table) {
      return MakeViolation("wrong result: token {} was never written to this table", token);
    }
    if (write->outcome == Outcome::kCommitted || reader.IsOwnToken(token)) continue;
    return MakeViolation("aborted read: token {} of T{} was rolled back or reported as failed",
                         token, write->transaction->number);
  }
  return {};
}

Status CheckSequenceValues(const StatementRecord& record, std::set<int64_t>& drawn_values) {
  if (record.statement.type != kDrawValues) return {};
  for (const int64_t value : record.ParseValues()) {
    if (!drawn_values.insert(value).second)
      return MakeViolation("sequence: {} was drawn twice", value);
  }
  return {};
}

}  // namespace

Status CheckHistory(const History& history) {
  if (!history.violations.empty()) return MakeViolation("protocol: {}", history.violations.front());
  const WriteIndex writes(history);
  std::set<int64_t> drawn_values;
  for (const TransactionRecord& transaction : history.transactions) {
    for (const StatementRecord& record : transaction.statements) {
      Status status = CheckResult(transaction, record);
      if (status.IsOk()) status = CheckObservedWrites(transaction, record, writes);
      if (status.IsOk()) status = CheckSequenceValues(record, drawn_values);
      if (status.IsOk()) continue;
      return MakeViolation("{} (T{}: {})", status.GetError().message, transaction.number,
                           record.statement.FormatText());
    }
  }
  TransactionOrder order(history, writes);
  RETURN_IF_ERROR(CheckRows(history, writes, order));
  return CheckAccounts(history, writes, order);
}

}  // namespace snapshard::simulation
