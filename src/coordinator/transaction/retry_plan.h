#pragma once

// Why an attempt has failed, and what the next one does about it. No I/O.

#include <array>
#include <optional>

#include "coordinator/transaction/table_uses.h"
#include "runtime/event_loop.h"

namespace snapshard::coordinator {

struct Attempt;

// The limit of a wait for which a retry has already spent a whole lock timeout.
inline constexpr std::chrono::milliseconds kRemainingLockTimeout{500};

// Of several causes, the last in this list counts.
enum class AbortCause : uint8_t {
  kOther,             // A failover, a timeout, a predecessor's abort, or Attempt::conflict.
  kRejectedCommit,    // By the manager's validation.
  kOutdatedRead,      // Verdict::kRestartTransaction.
  kRevokedClaim,      // An older transaction waits for one of its intention locks.
  kMissedLockHolder,  // Its snapshot precedes the previous holder of one of its global locks.
  kOutdatedCatalog,
  // After the remaining causes, others need the attempt's locks.
  kErrorInChain,           // To report an error, it would hold contended rows for a round trip.
  kLockInversion,          // It would wait for a row while it holds the rows of later requests.
  kContendedIncrement,     // It could share a contended row if it were not one-shot.
  kOutdatedCall,           // A read of its delegated call has missed a version.
  kDeclinedCall,           // That call has to run on the coordinator.
  kGlobalDeadlock,         // The manager has found a cycle.
  kBlockedByAdvisoryLock,  // Others wait for its rows while it waits for that lock.
  kBlockedByTableLock,
  kCount,
};

// Whether the attempt has failed only to run in another way, so that its retry needs no backoff.
inline bool IsChangeOfStrategy(AbortCause cause) {
  return cause >= AbortCause::kLockInversion && cause <= AbortCause::kDeclinedCall;
}

// How a one-shot attempt sends locking requests to different groups.
enum class LockOrder : uint8_t {
  kParallel,
  kSequentialClaims,  // A request follows the locks or the claims of the earlier ones.
  kSequentialLocks,   // A request follows their locks.
};

// How an attempt runs if the session has received all of it.
enum class AttemptMode : uint8_t {
  kEarlyRelease,  // It may release contended locks before its outcome.
  kKeepLocks,     // It does not, so that its successor can inherit all of them.
  kDryRun,        // It takes no locks and cannot commit. It only finds an error under one snapshot.
  kInteractive,   // It is not one-shot.
};

enum class RowRetention : uint8_t {
  kNone,
  kContendedRows,  // It queues for the rows on which earlier attempts have conflicted.
  // It inherits the locks of the failed attempt. With kSomeLockedRows, the rows of a request can be
  // among them although those of an earlier request are not.
  kSomeLockedRows,
  kLockedRows,
};

enum class GlobalLockRetention : uint8_t {
  kNone,
  kAdvisoryLocksBeforeRows,  // Those that preceded the first row lock.
  kAdvisoryLocks,
  // A table lock excludes the writes of every other ID, so it cannot be inherited. The attempt
  // instead acquires the locks again before its snapshot, in the same order.
  kLocksBeforeRows,
  kAllLocks,
};

// The explicit table locks and advisory locks of a failed attempt.
struct GlobalLockUse {
  uint32_t table_lock_count = 0;
  uint32_t advisory_lock_count = 0;  // Without the session-level ones.
  uint32_t session_lock_count = 0;   // Those that the attempt has acquired and undone.
  uint32_t early_lock_count = 0;     // Of the first two kinds, acquired before any row lock.
  uint32_t late_lock_count = 0;      // Of any kind, acquired after a row lock.
  uint32_t rolled_back_lock_count = 0;
  Duration time_to_last_request{0};  // From its start, without the waits for rows.
  // The time since its first exclusive lock for DDL, if other DDL has committed meanwhile.
  std::optional<Duration> ddl_conflict_duration;
};

// What all earlier attempts of a transaction have met.
struct RetryHistory {
  uint32_t CountAborts(AbortCause cause) const { return abort_counts[static_cast<size_t>(cause)]; }

  uint32_t retry_count = 0;
  std::array<uint32_t, static_cast<size_t>(AbortCause::kCount)> abort_counts{};
  uint32_t rolled_back_lock_count = 0;
  uint32_t ddl_conflict_count = 0;
  uint32_t used_table_count = 0;  // Of the attempts whose table-level read validation has failed.
  LockOrder lock_order = LockOrder::kParallel;  // It only rises.
};

// The default value is the plan of a first attempt.
struct RetryPlan {
  bool InheritsRows() const { return rows >= RowRetention::kSomeLockedRows; }

  RetryHistory history;
  AttemptMode mode = AttemptMode::kEarlyRelease;
  LockOrder lock_order = LockOrder::kParallel;
  RowRetention rows = RowRetention::kNone;
  GlobalLockRetention global_locks = GlobalLockRetention::kNone;
  // Set if the attempt may wait for a row while it retains a global lock that it used to acquire
  // after that row. No detector sees such a cycle, so those locks end after this time.
  std::optional<Duration> global_lock_timeout;
  // Set if DDL keeps other one-shot transactions from committing theirs, for at most this time.
  std::optional<Duration> catalog_lock_timeout;
  Duration delay{0};             // Directly after the abort.
  Duration max_random_delay{0};  // Before the next attempt, unless it retains a lock.
};

// `contended_row_count` counts the rows on which earlier attempts have conflicted.
RetryPlan PlanRetry(const Attempt& failed, const GlobalLockUse& locks, size_t contended_row_count,
                    const TableUseHistory& table_uses);

}  // namespace snapshard::coordinator
