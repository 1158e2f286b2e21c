#pragma once

#include <array>
#include <map>
#include <vector>

#include "simulation/sql/transaction_order.h"

namespace snapshard::simulation {

inline bool HasRowVersions(Table table) {
  return table != Table::kAccounts && table != Table::kSequence;
}

inline bool IsDeletion(const Statement& statement) {
  using enum StatementType;
  return statement.type == kDelete || statement.type == kReplace || statement.type == kDrop;
}

struct RowVersion : Write {
  // Returns null unless it is certain which committed transaction has deleted the version.
  const TransactionRecord* FindDeleter() const {
    return is_deleted && possible_deleters.size() == 1 ? possible_deleters.front() : nullptr;
  }
  bool SharesUniqueKey(const Row& other) const {
    return row.id == other.id || (table == Table::kAliases && row.reference == other.reference);
  }

  // There can be several if their results or outcomes were lost.
  std::vector<const TransactionRecord*> possible_deleters;
  bool is_deleted = false;  // False if it is possible that none of them has deleted it.
};

// The lifetimes of the row versions of a history.
class RowVersions {
 public:
  RowVersions(const WriteIndex& writes, TransactionOrder& order);

  // Fails if two transactions have committed the deletion of one version.
  Status FindDeleters(const History& history);
  // Checks that versions with the same unique key never coexist, and that each child lives within
  // the lifetime of its parent.
  Status CheckConstraints();

  const RowVersion* FindVersion(Token token) const;
  const std::vector<RowVersion*>& GetVersions(Table table) const {
    return by_table_[static_cast<size_t>(table)];
  }

 private:
  Status AddDeletion(const TransactionRecord& deleter, const StatementRecord& record);
  Status CheckUniqueKeys(Table table) const;
  Status CheckForeignKey(const RowVersion& child);
  bool MayBeDeletedBefore(const RowVersion& version, const RowVersion& successor) const;

  const WriteIndex& writes_;
  TransactionOrder& order_;
  std::map<Token, RowVersion> by_token_;
  std::array<std::vector<RowVersion*>, static_cast<size_t>(Table::kSequence)> by_table_;
};

}  // namespace snapshard::simulation
