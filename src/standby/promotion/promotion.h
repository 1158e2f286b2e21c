#pragma once

#include "runtime/event_loop.h"
#include "standby/promotion/progress.h"

namespace snapshard::standby {

inline constexpr std::chrono::seconds kCatchUpTimeout{20};

// Makes the standby writable. Unless `is_forced`, it first waits until the standby has applied all
// that the archive had at this call, and fails with 55000 and no effect after kCatchUpTimeout.
Task<Status> PromoteStandby(EventLoop& loop, TransactionService& service, uint64_t cluster_id,
                            bool is_forced);

// Requires: standby.progress.is_sealed.
Task<Status> FinishPromotion(const StandbyTransaction& standby);

}  // namespace snapshard::standby
