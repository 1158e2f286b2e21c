#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "common/functional.h"
#include "txn/delta.h"
#include "txn/history_position.h"

namespace snapshard::coordinator {

// The recent deltas that any event loop of a coordinator has received, so that the manager sends
// each one to the process only once. Thread-safe.
class SharedDeltas {
 public:
  static constexpr size_t kMaxSize = size_t{4} << 20;

  // `history_id` names the manager primary that has sent them.
  void AddDeltas(HistoryId history_id, const DeltaRange& deltas);
  // Returns the bytes of the DeltaRange (after_version, last_version]. If a delta is missing, the
  // next AddDeltas() calls `wake_up`, unless a later call with `loop_index` has replaced it.
  std::optional<std::string> ReadDeltas(HistoryId history_id, SnapshotVersion after_version,
                                        SnapshotVersion last_version, uint16_t loop_index,
                                        Function<void()> wake_up);

 private:
  std::mutex mutex_;
  std::map<std::pair<SnapshotVersion, HistoryId>, std::string> deltas_;
  size_t size_ = 0;
  std::map<uint16_t, Function<void()>> wake_ups_;  // By loop index.
};

}  // namespace snapshard::coordinator
