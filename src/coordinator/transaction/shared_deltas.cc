#include "coordinator/transaction/shared_deltas.h"

#include "common/codec.h"

namespace snapshard::coordinator {
namespace {

constexpr size_t kEntryOverhead = 128;

}  // namespace

void SharedDeltas::AddDeltas(HistoryId history_id, const DeltaRange& deltas) {
  if (deltas.bytes.empty()) return;
  std::unique_lock lock(mutex_);
  Decoder decoder(deltas.bytes);
  for (SnapshotVersion version = deltas.first_version; !decoder.IsAtEnd(); ++version) {
    const auto delta = decoder.Read<std::string_view>();
    if (deltas_.try_emplace({version, history_id}, delta).second)
      size_ += kEntryOverhead + delta.size();
  }
  for (; size_ > kMaxSize; deltas_.erase(deltas_.begin()))
    size_ -= kEntryOverhead + deltas_.begin()->second.size();
  auto wake_ups = std::exchange(wake_ups_, {});
  lock.unlock();
  for (auto& [loop_index, wake_up] : wake_ups) wake_up();
}

std::optional<std::string> SharedDeltas::ReadDeltas(HistoryId history_id,
                                                    SnapshotVersion after_version,
                                                    SnapshotVersion last_version,
                                                    uint16_t loop_index, Function<void()> wake_up) {
  const std::lock_guard lock(mutex_);
  std::string bytes;
  for (SnapshotVersion version = after_version + 1; version <= last_version; ++version) {
    const auto entry = deltas_.find({version, history_id});
    if (entry == deltas_.end()) {
      wake_ups_[loop_index] = std::move(wake_up);
      return std::nullopt;
    }
    Encoder(bytes).Write(entry->second);
  }
  return bytes;
}

}  // namespace snapshard::coordinator
