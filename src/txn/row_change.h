#pragma once

#include <cstdint>
#include <string_view>

namespace snapshard {

// What the change feed needs to know about a write to a published table, besides the new row.
struct RowChange {
  enum class Kind : uint8_t {
    kUnpublished,
    kNewRow,  // The key had no row.
    // It updates or deletes a row from before the transaction, or from a lower `catalog_index`.
    kCommittedRow,
    kSpilledRow,  // It updates or deletes a published row that was spilled at its `catalog_index`.
    // A deletion of a key that no row can have. `old_row` is a whole row that the transaction has
    // added and removed again. Since cluster version 5, as are the flags below.
    kTransientRow,
    // Also such a deletion. `old_row` is an encoded RowWrite that a write with a higher
    // `catalog_index` has replaced.
    kReplacedWrite,
  };

  bool IsPublished() const { return kind != Kind::kUnpublished; }
  // Whether the row that results from this change was not at its key before the transaction.
  bool HasAddedRow() const { return kind == Kind::kNewRow || is_reinserted; }
  // Returns the net change of two buffered writes to one key. `is_reinserted` is left to the
  // caller.
  RowChange CombineWithEarlier(const RowChange& earlier) const {
    if (!earlier.IsPublished()) return *this;
    RowChange net_change = earlier;
    if (earlier.old_row.empty()) net_change.old_row = old_row;
    if (kind == Kind::kNewRow) {
      net_change.is_added_by_update = is_added_by_update;
    } else if (!earlier.HasAddedRow()) {
      net_change.is_removed_by_update = is_removed_by_update;
      net_change.is_removed_unpublished = is_removed_unpublished;
    }
    return net_change;
  }

  // One byte with the kind and the flags. Without flags it equals the kind.
  uint8_t EncodeHeader() const {
    return static_cast<uint8_t>(kind) | is_removed_by_update << 3 | is_added_by_update << 4 |
           is_reinserted << 5 | (catalog_index > 0) << 6 | is_removed_unpublished << 7;
  }
  // Returns whether `catalog_index` follows.
  bool DecodeHeader(uint8_t header) {
    kind = static_cast<Kind>(header & 7);
    is_removed_by_update = (header >> 3 & 1) != 0;
    is_added_by_update = (header >> 4 & 1) != 0;
    is_reinserted = (header >> 5 & 1) != 0;
    is_removed_unpublished = (header >> 7 & 1) != 0;
    return (header >> 6 & 1) != 0;
  }

  Kind kind = Kind::kUnpublished;
  // The replaced row, with at least its replica identity and the columns of its unique indexes.
  // An update that changes none of them may omit it.
  std::string_view old_row;
  bool is_removed_by_update = false;  // An UPDATE has moved the old row to another key.
  bool is_added_by_update = false;    // An UPDATE has moved the new row here from another key.
  bool is_reinserted = false;         // The old row was removed, and another one added after that.
  // No publication had the table at the removal, so the old row is not sent as a transient one.
  // Since cluster version 6.
  bool is_removed_unpublished = false;
  // For a table that an IntermediateCatalog has split, Catalog::GetSplitIndex() at the write: the
  // write follows the intermediate catalogs below this index. Otherwise 0.
  uint32_t catalog_index = 0;
};

}  // namespace snapshard
