#include "datanode/change_recorder.h"

#include <boost/endian/conversion.hpp>

namespace snapshard::datanode {
namespace {

// Buffers `change` as the deletion of a new key next to that of `row`, which no row can have.
void BufferFeedRecord(LocalTransaction& transaction, const RowWrite& row, const RowChange& change,
                      CommandId command_id) {
  // No key of a row is a prefix of another one. The suffix is unique within the transaction.
  const uint32_t suffix =
      boost::endian::native_to_big(static_cast<uint32_t>(transaction.writes.GetWriteCount()));
  std::string key(row.key);
  key.append(reinterpret_cast<const char*>(&suffix), sizeof(suffix));
  transaction.change_size += key.size() + change.old_row.size();
  transaction.writes.Add({.key = key,
                          .key_writer_offset = RowWrite::kUnlockedEntryOffset,
                          .predecessor = RowWrite::kNoPredecessor,
                          .bucket = row.bucket,
                          .change = change},
                         command_id);
}

// Logs the row of `addition` for the change feed, because `removal` is about to replace it.
void RecordTransientRow(LocalTransaction& transaction, const RowWrite& addition,
                        const RowChange& removal, CommandId command_id) {
  if (removal.is_removed_unpublished) return;
  // An UPDATE of a moved row only continues that move.
  if (addition.change.is_added_by_update && removal.is_removed_by_update) return;
  BufferFeedRecord(transaction, addition,
                   {.kind = RowChange::Kind::kTransientRow,
                    .old_row = *addition.value,
                    .is_removed_by_update = removal.is_removed_by_update,
                    .is_added_by_update = addition.change.is_added_by_update,
                    .catalog_index = addition.change.catalog_index},
                   command_id);
}

}  // namespace

size_t RecordChange(LocalTransaction& transaction, RowWrite& write, CommandId command_id) {
  RowChange& change = write.change;
  const WriteBuffer::Write* found = transaction.writes.Find(write.key);
  if (found != nullptr && found->row.change.IsPublished() &&
      found->row.change.catalog_index < change.catalog_index) {
    // The two writes can have different routes, so they have no net change.
    BufferFeedRecord(transaction, write,
                     {.kind = RowChange::Kind::kReplacedWrite,
                      .old_row = Encode(found->row),
                      .catalog_index = change.catalog_index},
                     command_id);
  } else if (found != nullptr) {
    const RowWrite earlier = found->row;
    const bool logs_replacements = earlier.change.IsPublished();
    if (logs_replacements && !write.value && earlier.value && earlier.change.HasAddedRow())
      RecordTransientRow(transaction, earlier, change, command_id);
    change = change.CombineWithEarlier(earlier.change);
    change.is_reinserted |= logs_replacements && write.value && !earlier.value;
  }
  if (change.kind != RowChange::Kind::kCommittedRow) change.old_row = {};
  const size_t size = write.key.size() + write.value.value_or("").size() + change.old_row.size();
  transaction.change_size += size;
  return size;
}

}  // namespace snapshard::datanode
