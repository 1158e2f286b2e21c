#include "simulation/sql/row_versions.h"

#include <algorithm>

#include "simulation/base_cluster/base_cluster.h"

namespace snapshard::simulation {

RowVersions::RowVersions(const WriteIndex& writes, TransactionOrder& order)
    : writes_(writes), order_(order) {
  for (const auto& [token, write] : writes.GetWrites()) {
    if (!HasRowVersions(write.table)) continue;
    by_table_[static_cast<size_t>(write.table)].push_back(&(by_token_[token] = {write}));
  }
}

const RowVersion* RowVersions::FindVersion(Token token) const {
  const auto entry = by_token_.find(token);
  return entry == by_token_.end() ? nullptr : &entry->second;
}

Status RowVersions::FindDeleters(const History& history) {
  for (const TransactionRecord& transaction : history.transactions) {
    if (writes_.GetOutcome(transaction) == Outcome::kAborted) continue;
    for (const StatementRecord& record : transaction.statements) {
      if (IsDeletion(record.statement) && !record.IsUndone())
        RETURN_IF_ERROR(AddDeletion(transaction, record));
    }
  }
  for (RowVersion* dependent : GetVersions(Table::kDependents)) {
    const RowVersion* const parent = FindVersion(dependent->row.reference);
    if (dependent->is_deleted || parent == nullptr) continue;
    dependent->is_deleted = parent->is_deleted;
    std::ranges::copy(parent->possible_deleters, std::back_inserter(dependent->possible_deleters));
  }
  return {};
}

Status RowVersions::AddDeletion(const TransactionRecord& deleter, const StatementRecord& record) {
  if (record.result.is_lost || writes_.GetOutcome(deleter) == Outcome::kUnknown) {
    for (RowVersion* version : GetVersions(record.statement.table)) {
      if (!version->is_deleted && record.statement.filter.Matches(version->row) &&
          (version->transaction == &deleter ||
           order_.GetVisibility(record, *version->transaction) != false)) {
        version->possible_deleters.push_back(&deleter);
      }
    }
    return {};
  }
  for (const Token token : record.ListObservedTokens()) {
    RowVersion& version = by_token_.at(token);
    if (version.is_deleted) {
      return MakeViolation("isolation: T{} and T{} both deleted token {}",
                           version.FindDeleter()->number, deleter.number, token);
    }
    version.is_deleted = true;
    version.possible_deleters = {&deleter};
  }
  return {};
}

Status RowVersions::CheckConstraints() {
  // The other tables never reuse a key.
  for (const Table table : {Table::kAliases, Table::kBatches})
    RETURN_IF_ERROR(CheckUniqueKeys(table));
  for (const Table table : {Table::kChildren, Table::kDependents}) {
    for (const RowVersion* child : GetVersions(table)) {
      if (child->outcome == Outcome::kCommitted) RETURN_IF_ERROR(CheckForeignKey(*child));
    }
  }
  return {};
}

Status RowVersions::CheckUniqueKeys(Table table) const {
  std::vector<const RowVersion*> checked_versions;
  for (const RowVersion* version : GetVersions(table)) {
    if (version->outcome != Outcome::kCommitted) continue;
    for (const RowVersion* other : checked_versions) {
      if (version->SharesUniqueKey(other->row) && !MayBeDeletedBefore(*other, *version) &&
          !MayBeDeletedBefore(*version, *other)) {
        return MakeViolation(
            "constraint: tokens {} and {} had the same unique key at the same time",
            other->row.token, version->row.token);
      }
    }
    checked_versions.push_back(version);
  }
  return {};
}

bool RowVersions::MayBeDeletedBefore(const RowVersion& version, const RowVersion& successor) const {
  return std::ranges::any_of(version.possible_deleters, [&](const TransactionRecord* deleter) {
    return deleter->commit_request_event < writes_.GetCommitDeadline(*successor.transaction);
  });
}

Status RowVersions::CheckForeignKey(const RowVersion& child) {
  const Token token = child.row.token;
  const RowVersion* const parent = FindVersion(child.row.reference);
  if (parent == nullptr || parent->outcome == Outcome::kAborted ||
      (parent->is_deleted && child.possible_deleters.empty())) {
    return MakeViolation("constraint: token {} has no parent {}", token, child.row.reference);
  }
  if (parent->outcome == Outcome::kCommitted) {
    RETURN_IF_ERROR(order_.RequireCommitOrder(*parent->transaction, *child.transaction, token));
  }
  if (parent->FindDeleter() == nullptr) return {};
  RETURN_IF_ERROR(order_.RequireCommitOrder(*child.transaction, *parent->FindDeleter(), token));
  if (child.FindDeleter() == nullptr) return {};
  return order_.RequireCommitOrder(*child.FindDeleter(), *parent->FindDeleter(), token);
}

}  // namespace snapshard::simulation
