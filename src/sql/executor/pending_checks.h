#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/query_memory.h"
#include "sql/executor/row_buffer.h"
#include "sql/expression/expression.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

// A check of a DEFERRABLE constraint. Its input rows start with the values of the key.
struct DeferrableCheck {
  ObjectId table_id = 0;  // The referencing one.
  ObjectId key_id = 0;
  bool is_removal = false;  // Of referenced values. Otherwise they are new references.
  bool is_initially_deferred = false;
  size_t column_count = 0;  // The further columns of a queued row are not kept.

  auto operator<=>(const DeferrableCheck&) const = default;
};

struct TriggerCall {
  ExpressionPtr expression;              // Over a row in the order of TriggerInput.
  std::optional<DeferrableCheck> check;  // If it is deferrable. `key_id` is the trigger's ID.
  std::optional<uint32_t> transition_buffer;
};

struct TriggerEvent {
  TriggerCall trigger;
  std::array<Value, 2> rows;  // OLD and NEW.
  size_t firing_number = 0;   // 0 until it has fired.
};

// One transaction's SET CONSTRAINTS modes, and the key values and trigger events that it has
// deferred.
class PendingChecks {
 public:
  struct Segment {
    DeferrableCheck check;
    RowBuffer rows;
  };

  // What a rollback to a savepoint restores.
  struct State {
    std::optional<bool> defers_all;
    std::map<ObjectId, bool> defers_key;
    size_t segment_count = 0;
    size_t event_count = 0;
    size_t fired_event_count = 0;
    std::map<ObjectId, size_t> checked_segment_counts;  // By key ID.
  };

  bool IsEmpty() const { return segments_.empty(); }
  bool IsDeferred(const DeferrableCheck& check) const;
  // SET CONSTRAINTS. Without `key_ids`, for ALL.
  void SetDeferred(const std::optional<std::vector<ObjectId>>& key_ids, bool is_deferred);

  Status AddRows(const DeferrableCheck& check, RowBuffer& rows, size_t memory_budget_bytes);
  // Returns the rows that have not been checked, by check. They are valid until the next change.
  std::map<DeferrableCheck, std::vector<RowBuffer*>> ListUncheckedRows();
  void MarkAsChecked(ObjectId key_id);

  void AddEvent(TriggerEvent event);
  const std::vector<TriggerEvent>& GetEvents() const { return events_; }
  size_t GetEventCount() const { return events_.size(); }
  // Returns nothing if the event has fired or stays deferred. Otherwise it counts as fired.
  std::optional<TriggerEvent> TakeEventIfDue(size_t index, bool is_commit);

  State SaveState();
  void RestoreState(State state);

 private:
  State state_;
  std::vector<TriggerEvent> events_;
  MemoryCharge event_charge_;
  std::vector<Segment> segments_;  // Those below `state_.segment_count` take no more rows.
};

}  // namespace snapshard::sql
