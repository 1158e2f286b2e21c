#pragma once

// The state of a sequence in the manager, and the rule by which it advances.

#include <cstdint>
#include <optional>

#include "common/fields.h"
#include "txn/catalog_image.h"

namespace snapshard {

struct SequencePosition {
  int64_t last_value = 0;
  bool is_called = false;  // Otherwise `last_value` is also the next value.

  bool operator==(const SequencePosition&) const = default;

  SNAPSHARD_FIELDS(last_value, is_called)
};

// The values from `first` to `last`, in steps of the increment.
struct SequenceRange {
  int64_t first = 0;
  int64_t last = 0;
};

struct SequenceParameters {
  int64_t origin = 1;  // The first value.
  int64_t increment = 1;
  int64_t minimum = 1;
  int64_t maximum = 1;
  bool is_cyclic = false;

  // Returns up to `max_count` values that follow `position`, or nothing if there is none.
  std::optional<SequenceRange> GetNextValues(SequencePosition position, uint64_t max_count) const;
  // A position can be out of bounds if another definition of the sequence has set it.
  SequencePosition ClampPosition(SequencePosition position) const;
  // Data formats 1 and 2 store the distance of the next value from `origin`, modulo 2^64.
  SequencePosition ConvertCounter(uint64_t counter) const;

  bool operator==(const SequenceParameters&) const = default;

  SNAPSHARD_FIELDS(origin, increment, minimum, maximum, is_cyclic)
};

// Reads the position, and then draws values or assigns one.
struct SequenceOperation {
  ObjectId counter_id = 0;  // The position is removed with the catalog object of this ID.
  // The definition that supplied `parameters`, which must be current. 0 suffices for a read.
  ObjectId sequence_id = 0;
  SnapshotVersion sequence_version = 0;  // 0 if the sequence has not been committed.
  SequenceParameters parameters;
  uint64_t draw_count = 0;
  std::optional<SequencePosition> new_position;
  std::optional<SequencePosition> expected_position;  // No other one is replaced by `new_position`.

  bool IsValidIn(const CatalogImage& catalog) const {
    return catalog.GetDefinitionVersion(sequence_id) == sequence_version;
  }
  SequencePosition ApplyTo(SequencePosition position) const;

  SNAPSHARD_FIELDS(counter_id, sequence_id, sequence_version, parameters, draw_count, new_position,
                   expected_position)
};

}  // namespace snapshard
