#pragma once

// The state of a sequence in the manager, and the rule by which it advances.

#include <cstdint>
#include <optional>

#include "common/fields.h"
#include "txn/catalog_image.h"

namespace snapshard {

// The last setval() that has moved a sequence against its direction.
struct SequenceRewind {
  SnapshotVersion version = 0;
  TransactionId xmax = kInvalidTransactionId;
  // The furthest position before it, or before an earlier rewind that a transaction in flight at
  // `version` had preceded.
  int64_t peak_value = 0;
  bool is_peak_called = false;

  SNAPSHARD_FIELDS(version, xmax, peak_value, is_peak_called)
};

struct SequencePosition {
  int64_t last_value = 0;
  bool is_called = false;  // Otherwise `last_value` is also the next value.
  // The rest is the manager's record of setval() calls, and is not compared.
  uint64_t reservation_id = 0;           // Of the last reservation.
  uint32_t reservation_retry_count = 0;  // 0 once that reservation has ended.
  std::optional<SequenceRewind> rewind;

  bool operator==(const SequencePosition& other) const {
    return last_value == other.last_value && is_called == other.is_called;
  }

  SNAPSHARD_FIELDS(last_value, is_called)
  SNAPSHARD_ADDED_FIELDS(reservation_id, reservation_retry_count, rewind)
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
  // Whether `position` comes before `other` in the direction of the increment.
  bool IsBehind(SequencePosition position, SequencePosition other) const;
  // The further one of `position` and the peak of its `rewind`, which must be set.
  SequencePosition GetPeakPosition(SequencePosition position) const;
  // Data formats 1 and 2 store the distance of the next value from `origin`, modulo 2^64.
  SequencePosition ConvertCounter(uint64_t counter) const;

  bool operator==(const SequenceParameters&) const = default;

  SNAPSHARD_FIELDS(origin, increment, minimum, maximum, is_cyclic)
};

// Reads the position, and then draws values or assigns one.
//
// A setval() can arrive after its statement has been canceled. It therefore takes two operations:
// one reserves the sequence, and one assigns the position if that reservation still holds. Every
// draw and every read of a session ends it first.
struct SequenceOperation {
  ObjectId counter_id = 0;  // The position is removed with the catalog object of this ID.
  // The definition that supplied `parameters`, which must be current. 0 suffices for a read.
  ObjectId sequence_id = 0;
  SnapshotVersion sequence_version = 0;  // 0 if the sequence has not been committed.
  SequenceParameters parameters;
  uint64_t draw_count = 0;
  std::optional<SequencePosition> new_position;
  std::optional<SequencePosition> expected_position;  // No other one is replaced by `new_position`.
  // Above 0 for a setval(): how often other sessions retry before they end its reservation.
  uint32_t reservation_retry_count = 0;
  uint64_t ended_reservation_id = 0;  // Any other reservation blocks a draw or a setval().
  // Otherwise, as before cluster version 5, a setval() reserves only to move the sequence back.
  bool always_reserves = false;

  // Not encoded: the manager's state, which it sets when it applies a setval().
  struct Context {
    SnapshotVersion version = 0;
    TransactionId xmin = kInvalidTransactionId;
    TransactionId xmax = kInvalidTransactionId;
  } context;

  bool IsValidIn(const CatalogImage& catalog) const {
    return catalog.GetDefinitionVersion(sequence_id) == sequence_version;
  }
  bool IsSetval() const { return reservation_retry_count > 0; }
  // Whether it does nothing but draw values.
  bool IsPlainDraw() const {
    return draw_count > 0 && !new_position && !IsSetval() && ended_reservation_id == 0;
  }
  // Whether the operation has no effect because of another one's reservation.
  bool IsBlockedAt(const SequencePosition& position) const;
  // Whether it only makes the reservation that follows position.reservation_id.
  bool ReservesAt(const SequencePosition& position) const;
  SequencePosition ApplyTo(const SequencePosition& position) const;

  SNAPSHARD_FIELDS(counter_id, sequence_id, sequence_version, parameters, draw_count, new_position,
                   expected_position)
  SNAPSHARD_ADDED_FIELDS(reservation_retry_count, ended_reservation_id, AddedIn<5>(always_reserves))
};

}  // namespace snapshard
