#include "datanode/new_row_reservations.h"

#include <boost/endian/conversion.hpp>

#include "common/codec.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

// A short attempt is unlikely to meet a changed new row, and is cheap to repeat.
constexpr size_t kMinLockCount = 256;
constexpr size_t kMinEarlierReservationCount = 2;

StorageId DecodeStorageId(std::string_view row_key) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(row_key.data()));
}

}  // namespace

void NewRowReservations::RecordRowLock(LocalTransaction& transaction, std::string_view row_key,
                                       const GroupSnapshot& snapshot) {
  if (transaction.row_lock_counts.empty()) transaction.first_lock_snapshot.emplace(snapshot);
  ++transaction.row_lock_counts[DecodeStorageId(row_key)];
}

void NewRowReservations::ReserveNewRows(LocalTransaction& holder,
                                        size_t earlier_reservation_count) {
  for (const auto& [storage_id, lock_count] : holder.row_lock_counts) {
    const bool is_large = lock_count >= kMinLockCount;
    const bool is_repeated = earlier_reservation_count >= kMinEarlierReservationCount;
    if (!is_large && !is_repeated) continue;
    // The third field distinguishes it from the keys of SpilledCommandLocks.
    std::string lock_key(kLockMarkerPrefix);
    Encoder encoder(lock_key);
    encoder.Write(holder.GetId());
    encoder.Write(CommandId{0});
    encoder.Write(storage_id);
    locks_.Restore(lock_key, holder.owner, LockMode::kUpdate);
    entries_.push_back({&holder, storage_id, std::move(lock_key), is_large && is_repeated});
  }
}

void NewRowReservations::RemoveHolder(const LocalTransaction& holder) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.holder == &holder; });
}

std::string NewRowReservations::FindBlockingKey(std::string_view row_key,
                                                std::optional<TransactionId> key_writer_id,
                                                TransactionId age) const {
  for (const auto& [holder, storage_id, lock_key, blocks_insertions] : entries_) {
    if (storage_id == DecodeStorageId(row_key) && holder->owner.age < age &&
        (key_writer_id
             ? holder->first_lock_snapshot->GetStatus(*key_writer_id) != WriterStatus::kFinished
             : blocks_insertions)) {
      return lock_key;
    }
  }
  return {};
}

}  // namespace snapshard::datanode
