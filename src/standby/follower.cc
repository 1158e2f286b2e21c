#include "standby/follower.h"

#include "common/logging.h"
#include "runtime/backoff.h"
#include "standby/promotion/promotion.h"
#include "txn/standby_marker.h"

namespace snapshard::standby {
namespace {

using namespace std::chrono_literals;

// A follower without new steps still commits this often, which shows that it is active.
constexpr Duration kIdleInterval = 500ms;
// A random part of up to the same length is added, so that few coordinators take over at once.
constexpr Duration kMinTakeoverTimeout = 2s;
constexpr Duration kLogInterval = 60s;
constexpr size_t kMaxWorkerCount = 32;

Gauge lag_gauge("standby_lag_seconds",
                "On a standby cluster, the age of the source's state that it shows.");
Counter failure_counter("standby_failures_total", "Failed attempts to apply the source's archive.");

Task<Status> RecordTableWrites(Transaction& transaction, const Batch& batch) {
  const std::shared_ptr<const CatalogImage> catalog = transaction.GetCatalog();
  TableAccessSet accesses;
  for (const ObjectId table_id : batch.used_table_ids) {
    if (catalog->GetDefinitionVersion(table_id) != 0)
      accesses.Add({table_id, TableAccess::kWrite, catalog->version});
  }
  CO_RETURN_IF_ERROR(co_await transaction.WaitForTables(accesses));
  for (const TableAccess& access : accesses.GetAccesses()) transaction.RecordTableAccess(access);
  co_return Status();
}

}  // namespace

Follower::Follower(NodeEnvironment& environment, TransactionService& service,
                   archive::ObjectStore& store, const FollowerOptions& options)
    : environment_(environment),
      service_(service),
      store_(store),
      options_(options),
      sampler_([this] {
        const archive::Timestamp now = archive::ConvertToTimestamp(environment_.loop.GetWallTime());
        lag_gauge.Set(Duration(std::chrono::microseconds(now - applied_time_.value_or(now))));
      }),
      task_(Run()) {
  task_.Start();
}

Task<> Follower::Run() {
  EventLoop& loop = environment_.loop;
  TimePoint next_log_time = TimePoint::min();
  for (std::optional<Duration> delay = 0s; delay;) {
    co_await Sleep(loop, *delay);
    const auto result = co_await RunRound();
    const bool had_failed = !std::exchange(status_, result.GetStatus()).IsOk();
    delay = result.IsOk() ? *result : kIdleInterval;
    const auto& catalog = service_.GetCachedCatalog();
    if (result.IsOk() || catalog == nullptr || !IsStandby(*catalog)) continue;
    reader_.reset();
    failure_counter.Increment();
    if (had_failed && loop.GetTime() < next_log_time) continue;
    next_log_time = loop.GetTime() + kLogInterval;
    LogWarning("the standby cannot follow its source: {}", status_.ToString());
  }
  applied_time_.reset();
  reader_.reset();
  workers_.clear();
}

Task<Result<std::optional<Duration>>> Follower::RunRound() {
  EventLoop& loop = environment_.loop;
  const TimePoint next_poll_time = loop.GetTime() + options_.poll_interval;
  CO_ASSIGN_OR_RETURN(auto standby,
                      co_await StandbyTransaction::Begin(service_, environment_.cluster_id));
  if (!standby) co_return std::nullopt;
  if (standby->progress.batch_count > 0) applied_time_ = standby->progress.time_us;
  if (!applied_time_) applied_time_ = archive::ConvertToTimestamp(loop.GetWallTime());
  if (IsOtherFollowerActive(standby->progress)) co_return kIdleInterval;
  if (standby->progress.is_sealed) {
    const Status status = co_await FinishPromotion(*standby);
    if (!status.HasCode(sql_state::kSerializationFailure)) CO_RETURN_IF_ERROR(status);
    co_return options_.poll_interval;
  }
  CO_RETURN_IF_ERROR(co_await ApplyBatch(*standby));
  co_return standby->progress.is_caught_up ? std::max<Duration>(next_poll_time - loop.GetTime(), 0s)
                                           : 0s;
}

bool Follower::IsOtherFollowerActive(const Progress& progress) {
  EventLoop& loop = environment_.loop;
  if (std::exchange(batch_count_, progress.batch_count) != progress.batch_count) {
    reader_.reset();
    takeover_time_ = loop.GetTime() + kMinTakeoverTimeout +
                     ComputeJitter(kMinTakeoverTimeout, loop.GenerateRandom());
  }
  return loop.GetTime() < takeover_time_;
}

Task<Status> Follower::ApplyBatch(StandbyTransaction& standby) {
  EventLoop& loop = environment_.loop;
  Transaction& transaction = *standby.transaction;
  if (!reader_) {
    while (workers_.size() < std::min<size_t>(transaction.GetGroupCount() + 1, kMaxWorkerCount))
      workers_.push_back(loop.CreateWorker({.name = "standby"}));
    reader_.emplace(loop, workers_, store_, environment_.cluster_id, options_.batch_size);
  }
  const uint64_t previous_object_counter = standby.progress.object_counter;
  CO_ASSIGN_OR_RETURN(Batch batch, co_await reader_->ReadBatch(standby.progress));
  // A new reader replays without steps. Its commits would fail each slow batch of another follower.
  const bool is_replaying = !standby.progress.is_caught_up && standby.progress.batch_count > 1;
  if (!batch.has_steps && (is_replaying || loop.GetTime() < next_empty_batch_time_))
    co_return Status();

  CO_ASSIGN_OR_RETURN(const auto first_id, co_await reader_->ReserveHigherIds(transaction.GetId()));
  if (first_id) CO_RETURN_IF_ERROR(co_await service_.SkipIds(*first_id));
  // A promotion must not wait for a table lock behind the lock of the Progress.
  CO_RETURN_IF_ERROR(co_await RecordTableWrites(transaction, batch));
  CO_RETURN_IF_ERROR(co_await standby.WriteProgress());
  CO_RETURN_IF_ERROR(co_await WriteRows(standby));
  CO_RETURN_IF_ERROR(co_await standby.AssignSequences(batch.sequences));
  if (standby.progress.object_counter != previous_object_counter)
    CO_RETURN_IF_ERROR(co_await standby.RaiseObjectCounter());
  if (batch.catalog_change) transaction.SetCatalogChange(*std::move(batch.catalog_change));
  CO_RETURN_IF_ERROR(co_await transaction.Commit());
  batch_count_ = standby.progress.batch_count;
  applied_time_ = standby.progress.time_us;
  next_empty_batch_time_ = loop.GetTime() + kIdleInterval;
  co_return Status();
}

Task<Status> Follower::WriteRows(StandbyTransaction& standby) {
  const std::shared_ptr<const BucketMap> map = standby.transaction->GetBucketMap(nullptr);
  while (reader_->HasWrites()) {
    // The read may hang, and cannot be canceled.
    Task<> watcher = AbortAtPromotion(standby);
    watcher.Start();
    CO_ASSIGN_OR_RETURN(std::vector<std::string> writes, co_await reader_->TakeWrites(map));
    watcher = {};
    if (standby.transaction == nullptr)
      co_return MakeError(sql_state::kSerializationFailure, "a promotion has aborted the batch");
    std::vector<std::unique_ptr<ResultStream>> streams;
    for (size_t group = 0; group < writes.size(); ++group) {
      if (!writes[group].empty())
        streams.push_back(standby.SendWrites(group, std::move(writes[group])));
    }
    for (const auto& stream : streams)
      CO_RETURN_IF_ERROR((co_await stream->ReadChunk()).GetStatus());
  }
  co_return Status();
}

Task<> Follower::AbortAtPromotion(StandbyTransaction& standby) {
  const SnapshotVersion version =
      standby.transaction->GetCatalog()->GetDefinitionVersion(kStandbyMarkerId);
  const auto has_marker_changed = [&] {
    const auto& catalog = service_.GetCachedCatalog();
    return catalog != nullptr && catalog->GetDefinitionVersion(kStandbyMarkerId) != version;
  };
  while (!has_marker_changed()) co_await Sleep(environment_.loop, options_.poll_interval);
  standby.transaction.reset();
}

}  // namespace snapshard::standby
