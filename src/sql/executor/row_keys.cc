#include "sql/executor/row_keys.h"

#include <array>
#include <bit>

namespace snapshard::sql {

void HashIndex::AddRows(const RowBatch& rows, Positions keys) {
  const size_t row_count = rows.GetRowCount();
  ResizeTable(std::bit_ceil(row_count + row_count / 3 + kMinSlotCount));
  next_rows_.reserve(row_count);
  std::array<uint64_t, 32> hashes;
  for (size_t first = 0; first < row_count; first += hashes.size()) {
    const size_t count = std::min(hashes.size(), row_count - first);
    AddWork(16 * count);
    for (size_t index = 0; index < count; ++index)
      PrefetchSlot(hashes[index] = HashKeys(rows.GetRow(first + index), keys));
    for (size_t index = 0; index < count; ++index) AddRow(hashes[index]);
  }
}

void HashIndex::ResizeTable(size_t slot_count) {
  constexpr size_t kStepSize = 4096;
  const std::vector<Slot> old_slots = std::exchange(slots_, {});
  slots_.reserve(slot_count);
  while (slots_.size() < slot_count) {
    slots_.resize(std::min(slots_.size() + kStepSize, slot_count));
    AddWork(std::min(slot_count, kStepSize));
  }
  for (const Slot& slot : old_slots) {
    AddWork(8);
    if (slot.first_row != kNoRow) slots_[FindSlot(slot.tag)] = slot;
  }
}

}  // namespace snapshard::sql
