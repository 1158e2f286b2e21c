#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "runtime/event_loop.h"
#include "txn/identifiers.h"

namespace snapshard::coordinator {

// The transactions whose outcomes every batch of a proxy asks for, so that the first batch after a
// decision reports it.
class OutcomeWatches {
 public:
  class Watch {
   public:
    Watch(OutcomeWatches& watches, TransactionId transaction_id)
        : watches_(watches),
          entry_(watches.watches_.emplace(transaction_id, this)),
          changed_(watches.loop_) {}
    Watch(const Watch&) = delete;
    ~Watch() { watches_.watches_.erase(entry_); }

    // Returns kInProgress after `timeout`.
    Task<TransactionOutcome> WaitForOutcome(Duration timeout);

   private:
    friend class OutcomeWatches;

    OutcomeWatches& watches_;
    const std::multimap<TransactionId, Watch*>::iterator entry_;
    TransactionOutcome outcome_ = TransactionOutcome::kInProgress;
    Condition changed_;
  };

  explicit OutcomeWatches(EventLoop& loop) : loop_(loop) {}

  bool HasUndecided() const;
  void AppendQueries(std::vector<TransactionId>& queries) const;
  void HandleAnswers(std::span<const TransactionId> queries,
                     std::span<const std::optional<TransactionOutcome>> outcomes);

 private:
  EventLoop& loop_;
  std::multimap<TransactionId, Watch*> watches_;
};

}  // namespace snapshard::coordinator
