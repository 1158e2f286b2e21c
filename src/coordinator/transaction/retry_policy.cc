#include "coordinator/transaction/retry_policy.h"

#include "coordinator/transaction/snapshot_validity.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

// A retry without reservations waits for a random time of up to this much per earlier retry.
constexpr Duration kRetryBackoffStep = 2ms;
constexpr Duration kMaxRetryBackoff = 100ms;
// A session repeats attempts for 20 s, so a longer backoff only delays its error.
constexpr Duration kMaxLossBackoff = 10s;
constexpr uint32_t kMaxDryRunCount = 4;
// A revoked attempt takes its shared locks again at once, and several could starve the waiter. As a
// deadlock's victim it reserves the row instead, but each probe finds only one victim.
constexpr uint32_t kMaxRevocationCount = 8;

}  // namespace

bool RetryPolicy::CanRetry(const Status& error) const {
  return IsConflict(error) && !is_id_exposed_;
}

bool RetryPolicy::RequestDryRun() {
  needs_dry_run_ = dry_run_count_ < kMaxDryRunCount;
  if (needs_dry_run_) ++dry_run_count_;
  return needs_dry_run_;
}

bool RetryPolicy::AcceptRevocation() { return revocation_count_++ < kMaxRevocationCount; }

bool RetryPolicy::ShouldReserveLockedRows(const FailureCauses& causes) const {
  // The victim of a deadlock must release its locks, as must an attempt whose successor waits.
  return (causes.has_outdated_read || has_outdated_catalog_ || causes.needs_reserved_rows) &&
         !contended_row_ && !causes.was_aborted_by_global_lock && !loss_backoff_ &&
         !needs_dry_run_ && !has_lock_inversion_;
}

std::optional<Duration> RetryPolicy::GetLossBackoff() const {
  if (!loss_backoff_) return std::nullopt;
  return std::min(*loss_backoff_, kMaxLossBackoff);
}

Duration RetryPolicy::GetMaxRandomBackoff(bool has_reservations) const {
  if (has_reservations || contended_row_ || needs_dry_run_ || has_lock_inversion_)
    return Duration::zero();
  return std::min<Duration>(kRetryBackoffStep * retry_count_, kMaxRetryBackoff);
}

void RetryPolicy::StartAttempt() {
  has_outdated_catalog_ = has_outdated_ordered_run_ = needs_dry_run_ = has_lock_inversion_ = false;
  contended_row_.reset();
  loss_backoff_.reset();
}

}  // namespace snapshard::coordinator
