#include "manager/abort_set.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <numeric>
#include <vector>

#include "common/codec.h"
#include "storage/key_range.h"

namespace snapshard::manager::abort_set {
namespace {

constexpr Keyspace kBlockKeyspace = Keyspace::kHistory;
constexpr Keyspace kFormat1Keyspace = Keyspace::kRows;
constexpr uint64_t kBlockIdCount = 4096;
constexpr size_t kMigrationBatchIdCount = 1 << 16;

// The increasing offsets of the aborted IDs in a block. Their differences are stored.
using Offsets = std::vector<uint32_t>;

std::string EncodeKey(uint64_t number) {
  std::string key(sizeof(number), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()), number);
  return key;
}

Result<Offsets> ReadBlock(KeyValueStore& store, uint64_t block_index, ReadMode mode) {
  std::string bytes;
  ASSIGN_OR_RETURN(const bool is_found,
                   store.Read(kBlockKeyspace, EncodeKey(block_index), mode, bytes));
  if (!is_found) return Offsets();
  ASSIGN_OR_RETURN(Offsets offsets, Decode<Offsets>(bytes));
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

}  // namespace

Result<bool> ContainsId(KeyValueStore& store, TransactionId transaction_id, ReadMode mode) {
  ASSIGN_OR_RETURN(const Offsets offsets, ReadBlock(store, transaction_id / kBlockIdCount, mode));
  return std::ranges::binary_search(offsets, transaction_id % kBlockIdCount);
}

Status AddIds(KeyValueStore& store, std::span<const TransactionId> transaction_ids,
              WriteBatch& batch) {
  for (auto id = transaction_ids.begin(); id != transaction_ids.end();) {
    const uint64_t block_index = *id / kBlockIdCount;
    ASSIGN_OR_RETURN(Offsets offsets, ReadBlock(store, block_index, ReadMode::kBlocking));
    for (; id != transaction_ids.end() && *id / kBlockIdCount == block_index; ++id) {
      offsets.push_back(*id % kBlockIdCount);
    }
    std::ranges::sort(offsets);
    offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
    std::adjacent_difference(offsets.begin(), offsets.end(), offsets.begin());
    batch.Put(kBlockKeyspace, EncodeKey(block_index), Encode(offsets));
  }
  return {};
}

void RemoveBlocksBefore(TransactionId end_id, WriteBatch& batch) {
  batch.DeleteRange(kBlockKeyspace, "", EncodeKey(end_id / kBlockIdCount));
}

Status MigrateFromFormat1(KeyValueStore& store) {
  KeyRange range = GetFullRange();
  for (;;) {
    std::vector<TransactionId> ids;
    RETURN_IF_ERROR(store.Scan(kFormat1Keyspace, range, ReadMode::kSequential,
                               [&](std::string_view key, std::string_view /*value*/) {
                                 ids.push_back(boost::endian::load_big_u64(
                                     reinterpret_cast<const unsigned char*>(key.data())));
                                 return ids.size() < kMigrationBatchIdCount;
                               }));
    if (ids.empty()) return range.begin == GetFullRange().begin ? Status() : store.Flush();
    const std::unique_ptr<WriteBatch> batch = store.CreateBatch();
    RETURN_IF_ERROR(AddIds(store, ids, *batch));
    range.begin = EncodeKey(ids.back() + 1);
    batch->DeleteRange(kFormat1Keyspace, EncodeKey(ids.front()), range.begin);
    RETURN_IF_ERROR(store.Write(*batch));
  }
}

}  // namespace snapshard::manager::abort_set
