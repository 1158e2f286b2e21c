#pragma once

#include <cstdint>
#include <string_view>

namespace snapshard {

// What the change feed needs to know about a write to a published table, besides the new row.
struct RowChange {
  enum class Kind : uint8_t {
    kUnpublished,
    kNewRow,        // The key had no row.
    kCommittedRow,  // It updates or deletes a row that consumers have from before the transaction.
    kSpilledRow,    // It updates or deletes a published row that its transaction has spilled.
  };

  bool IsPublished() const { return kind != Kind::kUnpublished; }
  // Returns the net change of two buffered writes to one key.
  RowChange CombineWithEarlier(const RowChange& earlier) const {
    if (!earlier.IsPublished()) return *this;
    if (earlier.kind != Kind::kCommittedRow || !earlier.old_row.empty()) return earlier;
    return {earlier.kind, old_row};
  }

  Kind kind = Kind::kUnpublished;
  // The replaced row, with at least its replica identity and the columns of its unique indexes.
  // An update that changes none of them may omit it.
  std::string_view old_row;
};

}  // namespace snapshard
