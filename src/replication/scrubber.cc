#include "replication/scrubber.h"

#include <algorithm>

#include "common/logging.h"
#include "replication/log_store.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

// After a start, which needs the disk itself, and while the store counts as damaged.
constexpr Duration kEarlyPassDelay = 60s;
constexpr Duration kRecoveryPollInterval = 1s;

Gauge age_gauge("replication_scrub_age_seconds",
                "Time since the member last finished verifying its files, or since its start.");
Gauge damage_gauge("replication_is_damaged", "1 while the store or the log has known damage.");
Counter damage_counter("replication_damage_detections_total",
                       "Times that a verification found damage.");

}  // namespace

Scrubber::Scrubber(NodeEnvironment& environment, const ScrubOptions& options, const Raft& raft,
                   const LogStore& store, LogRepair& log_repair,
                   ReplicatedStateMachine& state_machine)
    : loop_(environment.loop),
      options_(options),
      node_hash_(ComputeChecksum(environment.node_id.GetName())),
      raft_(raft),
      store_(store),
      log_repair_(log_repair),
      state_machine_(state_machine),
      directory_(environment, environment.file_system.GetUncachedView()),
      completion_time_(loop_.GetTime()),
      timer_(loop_.CreateTimer([this] { std::exchange(next_step_, nullptr)(); })),
      sampler_([this] {
        age_gauge.Set(loop_.GetTime() - completion_time_);
        damage_gauge.Set(is_store_damaged_ || log_repair_.IsLogDamaged() ? 1 : 0);
      }) {
  SchedulePass(kEarlyPassDelay);
}

void Scrubber::RecordStoreDamage(const Status& damage) {
  LogWarning("the store is damaged, and awaits a copy from an intact member: {}",
             damage.ToString());
  damage_counter.Increment();
  is_store_damaged_ = true;
  ++store_generation_;
  if (!is_running_) SchedulePass(kEarlyPassDelay);
}

void Scrubber::RecordStoreReplacement() {
  is_store_damaged_ = false;
  ++store_generation_;
}

void Scrubber::RecordLogRead(const Extent& extent, const Status& status) {
  if (!status.IsOk() && store_.IsCurrent(extent.segment) && log_repair_.AddDamage(extent))
    RecordLogDamage(status);
}

void Scrubber::RecordLogDamage(const Status& damage) {
  LogWarning("repairing the log: {}", damage.ToString());
  damage_counter.Increment();
}

// The delays differ by node, so that the members of one machine do not read at the same time.
void Scrubber::SchedulePass(Duration max_delay) {
  const Duration delay = std::min(max_delay, options_.interval);
  next_step_ = [this] { StartPass(); };
  timer_->Start(delay - Duration(node_hash_ % (delay / 2).count()));
}

void Scrubber::StartPass() {
  // A repair writes a frame, which would delete what a start has kept of a damaged log.
  if (raft_.IsRecovering()) return SchedulePass(kRecoveryPollInterval);
  is_running_ = true;
  if (worker_ == nullptr) worker_ = loop_.CreateWorker({.name = "scrub"});
  RunBlockingCall(
      *worker_, [this] { return directory_.ReadState().GetStatus(); },
      [this](const Status& status) {
        if (!status.IsOk()) {
          RecordLogDamage(status);
          has_new_state_damage_ = true;
        }
        ScrubExtent(/*first_index=*/1, raft_.GetApplicableIndex());
      });
}

void Scrubber::ScrubExtent(LogIndex first_index, LogIndex last_index) {
  first_index = std::max(first_index, GetRetainedBaseIndex(raft_, store_) + 1);
  if (first_index > std::min(last_index, raft_.GetApplicableIndex())) return ScrubStore();
  const Extent extent = store_.GetIndex().FindExtent(first_index);
  RunBlockingCall(
      *worker_,
      [this, extent]() -> Status {
        const uint64_t number = extent.segment.number;
        ASSIGN_OR_RETURN(const SegmentBytes header,
                         directory_.ReadSegment(number, 0, kSegmentHeaderSize));
        RETURN_IF_ERROR(directory_.DecodeSegmentHeader(number, header.bytes).GetStatus());
        ASSIGN_OR_RETURN(const std::string bytes, ReadExtent(directory_, extent));
        return DecodeExtent(extent, bytes, extent.first_index).GetStatus();
      },
      [this, extent, last_index](const Status& status) {
        RecordLogRead(extent, status);
        next_step_ = [this, index = extent.last_index + 1, last_index] {
          ScrubExtent(index, last_index);
        };
        timer_->Start(
            std::chrono::microseconds(extent.size * 1'000'000 / options_.max_bytes_per_second));
      });
}

void Scrubber::ScrubStore() {
  RunBlockingCall(
      *worker_, [this] { return state_machine_.ScrubFiles(options_.max_bytes_per_second); },
      [this, generation = store_generation_](const Status& status) {
        if (generation == store_generation_) {
          is_store_damaged_ = false;
          if (!status.IsOk()) RecordStoreDamage(status);
        }
        is_running_ = false;
        // A store that has been replaced meanwhile was verified before its installation.
        if (!is_store_damaged_) completion_time_ = loop_.GetTime();
        SchedulePass(is_store_damaged_ ? kEarlyPassDelay : Duration::max());
      });
}

}  // namespace snapshard::replication
