#include "archive/open_writes.h"

#include "datanode/group_state.h"
#include "storage/key_range.h"

namespace snapshard::archive {
namespace {

Result<std::vector<OpenWrites::Chunk>> StoreSpilledRows(const RowStore& row_store, TransactionId id,
                                                        KeyRange range, ObjectStore& store,
                                                        const std::string& key_prefix) {
  std::vector<OpenWrites::Chunk> chunks;
  while (!IsEmpty(range)) {
    std::map<CommandId, std::string> rows;
    RETURN_IF_ERROR(
        row_store.ScanUndecided(id, range, [&](std::string_view key, const RowVersion& version) {
          Encoder(rows[*version.undecided_command_id])
              .Write(RowWrite{.key = key, .value = version.value, .bucket = version.bucket});
        }));
    for (const auto& [command_id, bytes] : rows) {
      chunks.push_back(
          {fmt::format("{}-{}-{}", key_prefix, id, chunks.size()), command_id, bytes.size()});
      RETURN_IF_ERROR(WriteObjectBody(store, chunks.back().key, bytes, WriteMode::kReplace));
    }
  }
  return chunks;
}

}  // namespace

OpenWrites StartOpenWrites(const datanode::GroupState& state) {
  OpenWrites writes{.checkpoint_index = state.GetDurableIndex()};
  for (const auto& [id, load] : state.GetBulkLoads().ExportLoads()) writes.spills.try_emplace(id);
  return writes;
}

Status StoreOpenWrites(const datanode::GroupState& state, OpenWrites writes, ObjectStore& store,
                       const std::string& key) {
  CHECK(state.GetPendingSpills().empty());
  writes.cut_index = state.GetAppliedIndex();
  for (const auto& [id, transaction] : state.GetPreparedTransactions()) {
    if (transaction->write_set.prepare_index <= writes.checkpoint_index)
      writes.prepared_ids.insert(id);
  }
  std::erase_if(writes.spills,
                [&](const auto& entry) { return !state.GetBulkLoads().IsUndecided(entry.first); });
  const BulkLoads loads = state.GetBulkLoads().ExportLoads();
  for (auto& [id, chunks] : writes.spills) {
    ASSIGN_OR_RETURN(chunks,
                     StoreSpilledRows(state.GetRowStore(), id, loads.at(id).key_range, store, key));
  }
  return WriteObject(store, key, writes);
}

}  // namespace snapshard::archive
