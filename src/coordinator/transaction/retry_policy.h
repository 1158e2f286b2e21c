#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// The limit of a wait for which a retry has already spent a whole lock timeout.
inline constexpr std::chrono::milliseconds kRemainingLockTimeout{500};

// How a whole attempt sends locking requests to different groups.
enum class LockOrder : uint8_t {
  kParallel,
  kSequentialClaims,  // A request follows the locks or the claims of the earlier ones.
  kSequentialLocks,   // A request follows their locks.
};

// Why the current attempt of a transaction has failed, and what the next one does about it. A state
// machine without I/O.
class RetryPolicy {
 public:
  // What the snapshot and the global locks of the failed attempt report.
  struct FailureCauses {
    bool has_outdated_read = false;
    bool needs_reserved_rows = false;  // As in TransactionLocks.
    bool was_aborted_by_global_lock = false;
  };

  // The client may learn the ID, so no other attempt can replace this one.
  void ExposeId() { is_id_exposed_ = true; }
  bool IsIdExposed() const { return is_id_exposed_; }
  bool CanRetry(const Status& error) const;

  // `request_hash` identifies the request that has conflicted, in any attempt.
  void RecordContendedRow(ContendedRow row, std::optional<size_t> request_hash = {}) {
    contended_row_ = std::move(row);
    contended_request_hash_ = request_hash;
    has_reservation_timed_out_ = false;
  }
  void RecordReservationTimeout() { has_reservation_timed_out_ = true; }
  bool HasReservationTimedOut() const { return has_reservation_timed_out_; }
  // Returns true at most once for each recorded row.
  bool ConsumeContendedRequest(size_t request_hash) {
    if (contended_request_hash_ != request_hash) return false;
    contended_request_hash_.reset();
    return true;
  }
  const std::optional<ContendedRow>& GetContendedRow() const { return contended_row_; }
  // After a rollback of the conflict, or a reservation of its row.
  void ClearContendedRow() { contended_row_.reset(); }
  // The attempt has failed because DDL has committed since its start.
  void RecordOutdatedCatalog() { has_outdated_catalog_ = true; }
  // `backoff` comes from PrimaryLosses.
  void RecordPrimaryLoss(std::optional<Duration> backoff) {
    loss_backoff_ = std::max(loss_backoff_, backoff);
  }
  // An ordered attempt has had an outdated read. Its rows cannot become reservations.
  void RecordOutdatedOrderedRun() { has_outdated_ordered_run_ = true; }
  // Makes the next attempt a dry run. Returns false after several, which have all succeeded.
  bool RequestDryRun();
  // Whether the attempt gives up its claims for an older waiter, without a proof of a deadlock.
  bool AcceptRevocation();

  // The attempt has failed because it would wait while it holds the rows of later requests.
  void RecordLockInversion(LockOrder next_order) {
    has_lock_inversion_ = true;
    RaiseLockOrder(next_order);
  }
  bool HasLockInversion() const { return has_lock_inversion_; }
  // Applies to all later attempts.
  void RaiseLockOrder(LockOrder order) { lock_order_ = std::max(lock_order_, order); }
  LockOrder GetLockOrder() const { return lock_order_; }

  // Whether the abort turns the attempt's row locks into reservations for the next one.
  bool ShouldReserveLockedRows(const FailureCauses& causes) const;
  // The delay that directly follows the abort.
  std::optional<Duration> GetLossBackoff() const;
  // The exclusive bound of the random delay before the next attempt, or 0 for none.
  // `has_reservations` tells whether rows or global locks are held for that attempt.
  Duration GetMaxRandomBackoff(bool has_reservations) const;
  // Whether the next attempt passes no lock on, so that it can reserve all for its successor.
  bool ShouldKeepLocks() const { return has_outdated_catalog_ || has_outdated_ordered_run_; }
  bool NeedsDryRun() const { return needs_dry_run_; }

  void RecordRetry() { ++retry_count_; }
  bool HasRetried() const { return retry_count_ > 0; }
  // Forgets why the previous attempt has failed.
  void StartAttempt();

 private:
  uint32_t retry_count_ = 0;
  uint32_t dry_run_count_ = 0;
  uint32_t revocation_count_ = 0;
  LockOrder lock_order_ = LockOrder::kParallel;
  bool has_lock_inversion_ = false;
  bool needs_dry_run_ = false;
  bool has_outdated_ordered_run_ = false;
  bool is_id_exposed_ = false;
  bool has_outdated_catalog_ = false;
  std::optional<ContendedRow> contended_row_;
  std::optional<size_t> contended_request_hash_;
  bool has_reservation_timed_out_ = false;
  std::optional<Duration> loss_backoff_;
};

}  // namespace snapshard::coordinator
