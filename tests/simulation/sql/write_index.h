#pragma once

#include <map>
#include <vector>

#include "simulation/sql/history.h"

namespace snapshard::simulation {

struct Write {
  const TransactionRecord* transaction = nullptr;
  Table table = Table::kAccounts;
  Row row;
  // kAborted also if the statement was undone or wrote nothing.
  Outcome outcome = Outcome::kAborted;
  const StatementRecord* statement = nullptr;
  // The statements of other transactions that have read the row. Recorded only for parents.
  std::vector<const StatementRecord*> observers;
};

// The writes of a history, and the outcomes that its reads reveal. A transaction with an unknown
// outcome has committed if another one saw any of its writes. Otherwise it has aborted if one of
// them is never deleted, because the last transaction reads everything.
class WriteIndex {
 public:
  explicit WriteIndex(const History& history);

  const std::map<Token, Write>& GetWrites() const { return writes_; }
  // Returns null if no client has sent `token`.
  const Write* FindWrite(Token token) const;
  Outcome GetOutcome(const TransactionRecord& transaction) const {
    return outcomes_[transaction.number];
  }
  // The first response that proves the commit of `transaction`, or kNever.
  EventNumber GetCommitDeadline(const TransactionRecord& transaction) const {
    return commit_deadlines_[transaction.number];
  }

 private:
  void AddWrites(const TransactionRecord& transaction);
  void AddObservations(const TransactionRecord& reader);

  std::map<Token, Write> writes_;
  std::vector<Outcome> outcomes_;
  std::vector<EventNumber> commit_deadlines_;
};

}  // namespace snapshard::simulation
