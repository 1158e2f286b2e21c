#include "simulation/sql/write_index.h"

#include <algorithm>

namespace snapshard::simulation {

WriteIndex::WriteIndex(const History& history) {
  for (const TransactionRecord& transaction : history.transactions) AddWrites(transaction);
  for (const TransactionRecord& transaction : history.transactions) AddObservations(transaction);
  for (const auto& [token, write] : writes_) {
    Outcome& outcome = outcomes_[write.transaction->number];
    if (outcome == Outcome::kUnknown && write.outcome == Outcome::kCommitted &&
        (write.table == Table::kAccounts || write.table == Table::kEntries)) {
      outcome = Outcome::kAborted;
    }
  }
  // Up to here, Write::outcome has assumed that the transaction commits.
  for (auto& [token, write] : writes_) {
    const Outcome outcome = GetOutcome(*write.transaction);
    if (write.outcome != Outcome::kAborted && outcome != Outcome::kCommitted)
      write.outcome = outcome;
  }
}

const Write* WriteIndex::FindWrite(Token token) const {
  const auto entry = writes_.find(token);
  return entry == writes_.end() ? nullptr : &entry->second;
}

// A retry replaces the writes of its aborted predecessor.
void WriteIndex::AddWrites(const TransactionRecord& transaction) {
  outcomes_.push_back(transaction.outcome);
  commit_deadlines_.push_back(transaction.outcome == Outcome::kCommitted ? transaction.end_event
                                                                         : kNever);
  for (const StatementRecord& record : transaction.statements) {
    const Outcome outcome = record.IsUndone() ? Outcome::kAborted : record.GetWriteOutcome();
    for (const Row& row : record.statement.written_rows) {
      writes_[row.token] = {&transaction, record.statement.table, row, outcome, &record};
    }
  }
}

void WriteIndex::AddObservations(const TransactionRecord& reader) {
  for (const StatementRecord& record : reader.statements) {
    for (const Token token : record.ListObservedTokens()) {
      const auto entry = writes_.find(token);
      if (entry == writes_.end() || reader.IsOwnToken(token)) continue;
      Write& write = entry->second;
      if (write.table == Table::kParents) write.observers.push_back(&record);
      const size_t number = write.transaction->number;
      if (write.outcome == Outcome::kUnknown) write.outcome = Outcome::kCommitted;
      if (outcomes_[number] == Outcome::kAborted) continue;
      outcomes_[number] = Outcome::kCommitted;
      commit_deadlines_[number] = std::min(commit_deadlines_[number], record.response_event);
    }
  }
}

}  // namespace snapshard::simulation
