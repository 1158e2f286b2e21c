#include "standby/promotion/promotion.h"

#include "runtime/backoff.h"
#include "sql/catalog/sequence_skip.h"
#include "sql/catalog/sequence_state.h"
#include "txn/standby_marker.h"

namespace snapshard::standby {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(3);

Task<Status> RedefineMarker(const StandbyTransaction& standby) {
  standby.transaction->SetCatalogChange(BuildStandbyMarkerChange(/*is_standby=*/true));
  co_return co_await standby.transaction->Commit();
}

Task<Status> SealProgress(StandbyTransaction& standby) {
  standby.progress.is_sealed = true;
  CO_RETURN_IF_ERROR(co_await standby.WriteProgress());
  co_return co_await RedefineMarker(standby);
}

// A concurrent promotion may have advanced a sequence that the Progress lacks, which only widens
// its gap.
Task<Result<SequencePositions>> ComputeFinalPositions(const StandbyTransaction& standby) {
  SequencePositions positions = standby.progress.sequences;
  for (const SequenceOperation& operation :
       sql::ListSequenceOperations(*standby.transaction->GetCatalog())) {
    const auto [entry, is_new] = positions.try_emplace(operation.counter_id);
    if (is_new) {
      CO_ASSIGN_OR_RETURN(entry->second,
                          co_await sql::ReadSequencePosition(*standby.service, operation));
    }
    entry->second = sql::SkipUnarchivedValues(operation.parameters, entry->second);
  }
  co_return positions;
}

// The batch after `batch_count` may have listed the archive before this call.
Task<Status> WaitUntilCaughtUp(EventLoop& loop, TransactionService& service, uint64_t cluster_id,
                               uint64_t batch_count) {
  for (const TimePoint deadline = loop.GetTime() + kCatchUpTimeout; loop.GetTime() < deadline;) {
    co_await Sleep(loop, kPollInterval);
    CO_ASSIGN_OR_RETURN(const auto standby,
                        co_await StandbyTransaction::Begin(service, cluster_id));
    if (!standby || standby->progress.is_sealed ||
        (standby->progress.is_caught_up && standby->progress.batch_count >= batch_count + 2))
      co_return Status();
  }
  Error error = MakeError(sql_state::kObjectNotInPrerequisiteState,
                          "the standby has not reached the end of the archive within {} s",
                          kCatchUpTimeout.count());
  error.hint =
      "See the coordinators' logs, and try again. snapshard_force_promotion() promotes without the "
      "commits that the standby lacks.";
  co_return error;
}

}  // namespace

Task<Status> PromoteStandby(EventLoop& loop, TransactionService& service, uint64_t cluster_id,
                            bool is_forced) {
  CO_ASSIGN_OR_RETURN(auto standby, co_await StandbyTransaction::Begin(service, cluster_id));
  if (!standby)
    co_return MakeError(sql_state::kObjectNotInPrerequisiteState, "recovery is not in progress");
  if (!is_forced) {
    CO_RETURN_IF_ERROR(
        co_await WaitUntilCaughtUp(loop, service, cluster_id, standby->progress.batch_count));
  }
  ExponentialBackoff backoff(kPollInterval, kMaxRetryDelay);
  // A follower that holds the lock of the Progress releases it once the marker has changed.
  for (bool has_redefined_marker = false;;) {
    standby.reset();
    CO_ASSIGN_OR_RETURN(standby, co_await StandbyTransaction::Begin(service, cluster_id));
    if (!standby) co_return Status();
    Status status;
    if (standby->progress.is_sealed) {
      status = co_await FinishPromotion(*standby);
    } else if (std::exchange(has_redefined_marker, false)) {
      status = co_await SealProgress(*standby);
    } else {
      status = co_await RedefineMarker(*standby);
      has_redefined_marker = status.IsOk();
    }
    if (status.IsOk()) continue;
    if (!status.HasCode(sql_state::kSerializationFailure)) co_return status;
    // Without a random delay, concurrent promotions fail each other's seals indefinitely.
    standby.reset();
    co_await Sleep(loop, ComputeJitter(backoff.TakeDelay(), loop.GenerateRandom()));
  }
}

Task<Status> FinishPromotion(const StandbyTransaction& standby) {
  CO_RETURN_IF_ERROR(co_await standby.DeleteProgress());
  CO_ASSIGN_OR_RETURN(const SequencePositions positions, co_await ComputeFinalPositions(standby));
  CO_RETURN_IF_ERROR(co_await standby.AssignSequences(positions));
  standby.transaction->SetCatalogChange(BuildStandbyMarkerChange(/*is_standby=*/false));
  co_return co_await standby.transaction->Commit();
}

}  // namespace snapshard::standby
