#include "manager/conditional_commits.h"

#include <algorithm>
#include <utility>

namespace snapshard::manager {

using session_protocol::VoteCondition;
using session_protocol::VoteConditions;

std::optional<TransactionId> ConditionalCommits::FindMinId() const {
  if (conditions_.empty()) return std::nullopt;
  return conditions_.begin()->first;
}

std::vector<TransactionId> ConditionalCommits::ListSatisfiedIds(
    std::span<const GroupPosition> positions) const {
  const auto is_satisfied = [&](const VoteCondition& condition) {
    return condition.group < positions.size() && positions[condition.group].Satisfies(condition);
  };
  std::vector<TransactionId> transaction_ids;
  for (const auto& [transaction_id, conditions] : conditions_) {
    if (std::ranges::all_of(conditions, is_satisfied)) transaction_ids.push_back(transaction_id);
  }
  return transaction_ids;
}

bool ConditionalCommits::RemoveEndedConditions(VoteConditions& conditions) const {
  for (auto condition = conditions.begin(); condition != conditions.end();) {
    const auto end = term_ends_.find(condition->group);
    if (end == term_ends_.end() || condition->term > end->second.term) {
      ++condition;
      continue;
    }
    if (!end->second.Satisfies(*condition)) return false;
    condition = conditions.erase(condition);
  }
  return true;
}

void ConditionalCommits::Add(TransactionId transaction_id, VoteConditions conditions) {
  if (!conditions.empty()) conditions_.emplace(transaction_id, std::move(conditions));
}

std::vector<TransactionId> ConditionalCommits::EndTerm(GroupId group, GroupPosition end) {
  if (end.term == 0) return {};
  term_ends_[group] = end;
  std::vector<TransactionId> aborted_ids;
  for (auto entry = conditions_.begin(); entry != conditions_.end();) {
    auto& [transaction_id, conditions] = *entry;
    const bool is_aborted = !RemoveEndedConditions(conditions);
    if (is_aborted) aborted_ids.push_back(transaction_id);
    entry = is_aborted || conditions.empty() ? conditions_.erase(entry) : std::next(entry);
  }
  return aborted_ids;
}

}  // namespace snapshard::manager
