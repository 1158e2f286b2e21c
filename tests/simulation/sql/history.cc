#include "simulation/sql/history.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <utility>

namespace snapshard::simulation {
namespace {

using enum StatementType;

int64_t ParseInteger(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) Panic(fmt::format("{:?} is no integer", text));
  return value;
}

// A space follows each token, so a truncated token is ignored.
AccountState ParseAccountState(const std::vector<std::string>& columns) {
  AccountState state{ParseInteger(columns.at(0)), ParseInteger(columns.at(1))};
  std::string_view text = columns.at(2);
  for (size_t end = 0; (end = text.find(' ')) != std::string_view::npos;
       text.remove_prefix(end + 1)) {
    state.tokens.push_back(ParseInteger(text.substr(0, end)));
  }
  return state;
}

}  // namespace

std::vector<AccountState> StatementRecord::ParseAccountStates() const {
  std::vector<AccountState> states;
  if (statement.type < kReadAccounts || statement.type > kUpdateAccounts) return states;
  std::ranges::transform(result.rows, std::back_inserter(states), ParseAccountState);
  if (result.status.HasCode(sql_state::kCheckViolation)) {
    const std::string& detail = result.status.GetError().detail;  // "Failing row contains (...)."
    states.push_back(ParseAccountState(absl::StrSplit(detail.substr(detail.find('(') + 1), ", ")));
  }
  return states;
}

std::vector<Row> StatementRecord::ParseRows() const {
  std::vector<Row> rows;
  rows.reserve(result.rows.size());
  for (const auto& columns : result.rows) {
    rows.push_back(
        {ParseInteger(columns.at(0)), ParseInteger(columns.at(1)), ParseInteger(columns.at(2))});
  }
  return rows;
}

std::vector<int64_t> StatementRecord::ParseValues() const {
  std::vector<int64_t> values;
  values.reserve(result.rows.size());
  for (const auto& columns : result.rows) values.push_back(ParseInteger(columns.back()));
  return values;
}

std::vector<Token> StatementRecord::ListObservedTokens() const {
  const StatementType type = statement.type;
  if (type == kRead || type == kDelete || type == kReplace) return ParseValues();
  if (type == kDrop && result.IsCompleted()) return {statement.filter.low};
  std::vector<Token> tokens;
  if (type == kDrawValues) {
    for (const int64_t value : ParseValues()) {
      if (value >= kSequenceStride) tokens.push_back(value / kSequenceStride);
    }
  }
  for (const AccountState& state : ParseAccountStates()) {
    tokens.insert(tokens.end(), state.tokens.begin(), state.tokens.end());
  }
  return tokens;
}

Outcome StatementRecord::GetWriteOutcome() const {
  if (statement.type != kInsertIfAbsent && statement.type != kReplace) return Outcome::kCommitted;
  if (result.is_lost) return Outcome::kUnknown;
  return result.row_count > 0 ? Outcome::kCommitted : Outcome::kAborted;
}

void TransactionRecord::AddStatement(Statement statement, StatementResult result,
                                     EventNumber response_event) {
  const size_t index = statements.size();
  const bool has_failed = !result.status.IsOk() && !result.is_lost;
  if (statement.continues_fetch) {
    const auto& fetched_rows = statements.back().result.rows;
    result.rows.insert(result.rows.begin(), fetched_rows.begin(), fetched_rows.end());
  }
  if (statement.type == kRollBackToSavepoint && !has_failed) {
    for (StatementRecord& earlier : statements | std::views::reverse) {
      if (earlier.statement.type == kSavepoint) break;
      earlier.undo_index = std::min(earlier.undo_index, index);
    }
  }
  // A cursor's DECLARE precedes its two fetches.
  const size_t snapshot_index = statement.continues_fetch ? index - 2 : index;
  statements.push_back({std::move(statement), std::move(result), response_event,
                        has_failed ? index + 1 : SIZE_MAX, last_request_event, number,
                        is_read_committed ? snapshot_index : 0});
}

bool TransactionRecord::IsOwnToken(Token token) const {
  return std::ranges::any_of(statements, [&](const StatementRecord& record) {
    return std::ranges::count(record.statement.written_rows, token, &Row::token) > 0;
  });
}

TransactionRecord& History::AddTransaction() {
  return transactions.emplace_back(TransactionRecord{transactions.size(), AddEvent()});
}

}  // namespace snapshard::simulation
