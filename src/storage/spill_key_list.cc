#include "storage/spill_key_list.h"

#include <algorithm>
#include <string>

#include "storage/key_range.h"

namespace snapshard {
namespace {

// The bytes of the lists that one slice of a sweep removes, for which spills wait.
constexpr size_t kSweepSize = size_t{1} << 20;

// A list is its command's ID and a sequence of these.
struct ListedKey {
  uint64_t shared_size = 0;  // Of the prefix that it shares with the previous key.
  std::string_view suffix;

  SNAPSHARD_FIELDS(shared_size, suffix)
};

Status AddRowRemovals(const RowStore& row_store, std::string_view listed_keys, WriteBatch& batch) {
  std::string key;
  std::string buffer;
  for (Decoder decoder(listed_keys); !decoder.IsAtEnd();) {
    const auto listed_key = decoder.Read<ListedKey>();
    CHECK(!decoder.HasFailed());
    key.resize(listed_key.shared_size);
    key += listed_key.suffix;
    // A later transaction or command may have written the key again.
    ASSIGN_OR_RETURN(const RowVersion row,
                     row_store.ReadNewest(key, ReadMode::kSequential, buffer));
    if (!row.value) batch.Delete(Keyspace::kRows, key);
  }
  return {};
}

}  // namespace

KeyRange GetSpillKeyListRange(TransactionId transaction_id) {
  return {fmt::format("spill-{:016x}-", transaction_id),
          fmt::format("spill-{:016x}.", transaction_id)};
}

void AddSpillKeyList(SpillId spill_id, CommandId command_id, std::string_view rows,
                     WriteBatch& batch) {
  std::string list;
  Encoder encoder(list);
  encoder.Write(command_id);
  std::string_view previous_key;
  VisitRecords<RowWrite>(rows, [&](const RowWrite& write) {
    const size_t shared_size =
        std::ranges::mismatch(write.key, previous_key).in1 - write.key.begin();
    encoder.Write(ListedKey{shared_size, write.key.substr(shared_size)});
    previous_key = write.key;
  });
  batch.Put(Keyspace::kMetadata,
            fmt::format("{}{:016x}-{}", GetSpillKeyListRange(spill_id.transaction_id).begin,
                        spill_id.log_index, spill_id.position),
            list);
}

Status AddSpillKeyListSweep(KeyValueStore& store, const BulkLoadTable& bulk_loads,
                            SpillSweep& sweep, WriteBatch& batch) {
  KeyRange swept_range = sweep.range;
  std::string discarded_keys;
  size_t size = 0;
  const auto remove_list = [&](std::string_view key, std::string_view list) {
    batch.Delete(Keyspace::kMetadata, key);
    Decoder decoder(list);
    const auto command_id = decoder.Read<CommandId>();
    if (bulk_loads.GetRowOutcome(sweep.transaction_id, command_id) == TransactionOutcome::kAborted)
      discarded_keys = decoder.GetRemainingBytes();
    size += list.size();
    if (discarded_keys.empty() && size < kSweepSize) return true;
    TruncateAfter(swept_range, key);
    return false;
  };
  RETURN_IF_ERROR(store.Scan(Keyspace::kMetadata, sweep.range, ReadMode::kSequential, remove_list));
  RemovePrefix(sweep.range, swept_range);
  return AddRowRemovals(RowStore(store, bulk_loads), discarded_keys, batch);
}

}  // namespace snapshard
