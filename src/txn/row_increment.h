#pragma once

// The boundary between a data node and the SQL executor for increments of reservable columns. The
// data node adds up amounts and compares column sets. The executor knows what a row means.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/task.h"
#include "txn/identifiers.h"
#include "txn/row_change.h"

namespace snapshard {

// A multiple of the smallest unit of a column.
using CounterAmount = __int128;

// The values that a column can have, relative to its value in a given row.
struct CounterRange {
  uint32_t column = 0;
  CounterAmount min_offset = 0;
  CounterAmount max_offset = 0;
};

// Has bit `position % 64` for each column, so two different columns can appear to be equal.
using ColumnMask = uint64_t;

struct IncrementedRow {
  std::string value;
  BucketId bucket = 0;
  RowChange change;     // Without its `old_row`.
  std::string old_row;  // As in RowChange.
};

// The update of one row by a statement that adds amounts to reservable columns, its counters. It is
// immutable, and any thread may use it.
class RowIncrement {
 public:
  struct Term {
    uint32_t column = 0;
    CounterAmount amount = 0;  // Its magnitude is below 2^100.
  };

  // What decides whether two increments of a row commute.
  struct Footprint {
    std::vector<Term> terms;
    // These have only columns that are not reservable.
    ColumnMask read_columns = 0;
    ColumnMask assigned_columns = 0;
    bool has_counter_condition = false;  // Its WHERE clause reads a reservable column.
    uint64_t layout_hash = 0;  // Equal if the reservable columns and their units are the same.
  };

  virtual ~RowIncrement() = default;

  const Footprint& GetFootprint() const { return footprint_; }
  // Whether the statement selects `row`, for all values of its counters within `ranges`.
  virtual bool MatchesWithin(std::string_view row, std::span<const CounterRange> ranges) const = 0;
  // Whether it also updates each of those rows without an error.
  virtual bool SucceedsWithin(std::string_view row, std::span<const CounterRange> ranges) const = 0;
  // Checks neither the condition nor a constraint.
  virtual Result<IncrementedRow> Apply(std::string_view row) const = 0;

 protected:
  Footprint footprint_;
};

class IncrementAccess {
 public:
  // As ShardAccess::Read(), but the transaction does not depend on the result, which is a guess.
  virtual Task<Result<std::optional<std::string_view>>> PeekRow(std::string_view key) = 0;
  // Whether the request can see rows of `bucket`.
  virtual bool HasBucket(BucketId bucket) const = 0;
  // Returns true if the row `key` counts as updated by `increment`. Otherwise it has had no effect,
  // and the caller updates the row with ShardAccess::Lock(). It waits and fails as that does.
  virtual Task<Result<bool>> TryIncrement(std::string_view key,
                                          std::shared_ptr<const RowIncrement> increment) = 0;

 protected:
  ~IncrementAccess() = default;
};

}  // namespace snapshard
