#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/write_set.h"
#include "txn/row_increment.h"

namespace snapshard::datanode {

// The committed version of a row, and the undecided increments of it. A state machine without I/O.
// Invariant: each increment matches and succeeds after every subset of the others.
class Escrow {
 public:
  explicit Escrow(std::string_view key) : key_(key) {}
  Escrow(const Escrow&) = delete;

  const std::string& GetKey() const { return key_; }

  bool HasCommittedVersion() const { return committed_.value.has_value(); }
  const RowVersion& GetCommittedVersion() const { return committed_; }
  // Copies `version`. Requires: the first one is a row, and each later one adds only increments
  // that were admitted, unless the escrow has no other transaction.
  void SetCommittedVersion(const RowVersion& version);
  // The writer of the first committed version. All later ones were written by increments.
  TransactionId GetFirstWriterId() const { return first_writer_id_; }

  // Whether the invariant would hold with `increment`. It may refuse one for which it would.
  // Requires: HasCommittedVersion().
  bool Admits(const RowIncrement& increment) const;
  // Requires: Admits(increment), and `increment` stays valid until its removal.
  void AddIncrement(const RowIncrement& increment);
  void RemoveIncrement(const RowIncrement& increment);

 private:
  using Ranges = absl::InlinedVector<CounterRange, 2>;

  // Adds the terms of `increment` to `ranges` for a `sign` of 1, and removes them for -1.
  static void AdjustRanges(Ranges& ranges, const RowIncrement& increment, int sign);

  const std::string key_;
  std::string committed_value_;
  RowVersion committed_;
  TransactionId first_writer_id_ = kInvalidTransactionId;
  Ranges ranges_;  // The sums of the negative and of the positive amounts.
  size_t increment_count_ = 0;
  std::vector<const RowIncrement*> conditional_increments_;  // With `has_counter_condition`.
  // These three cover every increment that was ever added, also the committed ones.
  ColumnMask read_columns_ = 0;
  ColumnMask assigned_columns_ = 0;
  std::optional<uint64_t> layout_hash_;
};

}  // namespace snapshard::datanode
