#include "coordinator/transaction/outcome_watches.h"

#include <algorithm>

namespace snapshard::coordinator {

using enum TransactionOutcome;

Task<TransactionOutcome> OutcomeWatches::Watch::WaitForOutcome(Duration timeout) {
  if (outcome_ != kInProgress) co_return outcome_;
  const auto timer = watches_.loop_.CreateTimer([this] { changed_.NotifyAll(); });
  timer->Start(timeout);
  co_await changed_.Wait();
  co_return outcome_;
}

bool OutcomeWatches::HasUndecided() const {
  return std::ranges::any_of(
      watches_, [](const auto& entry) { return entry.second->outcome_ == kInProgress; });
}

void OutcomeWatches::AppendQueries(std::vector<TransactionId>& queries) const {
  for (const auto& [transaction_id, watch] : watches_) queries.push_back(transaction_id);
}

void OutcomeWatches::HandleAnswers(std::span<const TransactionId> queries,
                                   std::span<const std::optional<TransactionOutcome>> outcomes) {
  CHECK_EQ(queries.size(), outcomes.size());
  for (size_t index = 0; index < queries.size(); ++index) {
    if (outcomes[index].value_or(kInProgress) == kInProgress) continue;
    const auto [begin, end] = watches_.equal_range(queries[index]);
    for (auto entry = begin; entry != end; ++entry) {
      entry->second->outcome_ = *outcomes[index];
      entry->second->changed_.NotifyAll();
    }
  }
}

}  // namespace snapshard::coordinator
