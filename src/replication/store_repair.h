#pragma once

#include <chrono>

#include "replication/messages.h"
#include "runtime/backoff.h"

namespace snapshard::replication {

// When a standby fetches a checkpoint to replace its damaged store, without I/O.
class StoreRepair {
 public:
  struct Input {
    bool is_damaged = false;
    bool is_permitted = false;  // By the primary.
    bool is_in_progress =
        false;  // A checkpoint is being fetched or installed, or the log replayed.
  };

  // Returns whether to start fetching.
  bool UpdateState(Duration now, Input input);
  StoreHealth GetHealth() const { return health_; }

 private:
  StoreHealth health_ = StoreHealth::kIntact;
  bool has_started_ = false;
  Duration retry_time_{};
  ExponentialBackoff backoff_{std::chrono::seconds(1), std::chrono::hours(1)};
};

}  // namespace snapshard::replication
