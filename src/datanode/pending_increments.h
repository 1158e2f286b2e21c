#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <ranges>
#include <string_view>
#include <vector>

#include "datanode/escrow.h"

namespace snapshard::datanode {

// The increments of one transaction. Those of a row are pending until the transaction has a
// buffered write to that row, which then includes them. Only the IncrementTable changes this.
struct PendingIncrements {
  struct Entry {
    Escrow* escrow;
    std::shared_ptr<const RowIncrement> increment;
    CommandId command_id;
  };

  // The state before a prepare has written the increments.
  struct UndoPoint {
    size_t write_count;
    size_t acquisition_count;
    bool has_reported_waiter = false;  // To the coordinator, which then withdraws an early prepare.
  };

  // Returns null unless the transaction has an increment lock on `key`.
  Escrow* FindEscrow(std::string_view key) const {
    const auto escrow = std::ranges::find(escrows, key, &Escrow::GetKey);
    return escrow == escrows.end() ? nullptr : *escrow;
  }
  auto ListEntries(const Escrow* escrow) const {
    return entries |
           std::views::filter([escrow](const Entry& entry) { return entry.escrow == escrow; });
  }

  std::vector<Escrow*> escrows;  // Of its increment locks.
  std::vector<Entry> entries;    // In the order of their requests.
  std::optional<UndoPoint> undo_point;
  bool are_claims_increments = false;   // Set by its first request for an increment lock.
  bool has_repeated_statement = false;  // The repetition of a statement has undone an increment.
};

}  // namespace snapshard::datanode
