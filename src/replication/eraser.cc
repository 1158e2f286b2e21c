#include "replication/eraser.h"

#include "common/atomic_queue.h"
#include "common/logging.h"
#include "replication/peer_link.h"
#include "replication/seeding.h"
#include "runtime/backoff.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;
using Obstacle = ErasureProgress::Obstacle;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRetryDelay = 10s;
constexpr Duration kRequestTimeout = 10s;
constexpr int kPollCountPerFlush = 10;

std::string_view DescribeObstacle(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::kWriteBack:
      return "is storing its recent commits";
    case Obstacle::kCompaction:
      return "is rewriting its store";
    case Obstacle::kLog:
      return "is replacing its log";
    case Obstacle::kHold:
      return "holds its log for the archive or a replication slot";
    case Obstacle::kArchiveHold:
      return "holds its log for the archive; see snapshard_archive_lag_seconds";
    case Obstacle::kSlotHold:
      return "holds its log for a replication slot; see pg_replication_slots";
    case Obstacle::kTransfer:
      return "has a checkpoint for another member or for a base backup";
    case Obstacle::kFreeSpace:
      return "lacks the free disk space to rewrite its store, and has logged the required size";
    case Obstacle::kStoreDamage:
      return "waits for the repair of its damaged store";
    case Obstacle::kFailure:
      break;
  }
  return "has failed to rewrite its store, and has logged the reason";
}

Obstacle GetLogObstacle(std::optional<LogHolder> holder) {
  if (!holder) return Obstacle::kLog;
  return holder == LogHolder::kArchive ? Obstacle::kArchiveHold : Obstacle::kSlotHold;
}

}  // namespace

std::optional<std::string> Eraser::EraseThrough(LogIndex index) {
  request_time_ = environment_.loop.GetTime();
  StartErasure(index);
  // A standby that started earlier could still install an unerased checkpoint of this member.
  if (erased_index_ >= index) raft_.SetErasureIndex(erased_index_);
  for (MemberIndex offset = 0; offset < kMemberCount; ++offset) {
    const MemberIndex member_index = (environment_.node_id.index + offset) % kMemberCount;
    const std::optional<ErasureProgress> progress = raft_.GetErasureProgress(member_index);
    if (progress && progress->erased_index >= index) continue;
    return fmt::format("{} {}", GetPeerId(environment_.node_id, member_index).GetName(),
                       progress ? DescribeObstacle(progress->obstacle) : "is unavailable");
  }
  raft_.SetErasureIndex(0);
  return std::nullopt;
}

void Eraser::Poll(std::optional<LogHolder> log_holder, bool is_store_damaged) {
  log_holder_ = log_holder;
  is_store_damaged_ = is_store_damaged;
  // The statement has ended, so a standby that restarts need not rewrite its store again.
  if (raft_.IsPrimary() && environment_.loop.GetTime() > request_time_ + kRequestTimeout)
    raft_.SetErasureIndex(0);
  StartErasure(raft_.GetErasureIndex());
}

void Eraser::Reset() {
  task_ = {};
  erased_index_ = started_index_ = 0;
  raft_.SetErasureProgress({});
}

void Eraser::StartErasure(LogIndex index) {
  if (index <= erased_index_ || started_index_ > erased_index_) return;
  started_index_ = index;
  task_ = RunErasure(index);
  task_.Start();
}

Task<> Eraser::RunErasure(LogIndex index) {
  co_await ReportAndSleep(Obstacle::kWriteBack);  // The state machine may be the caller.
  co_await WaitUntilDurable(index);
  while (raft_.GetApplicableIndex() < index) co_await ReportAndSleep(Obstacle::kLog);
  const uint64_t clean_number = store_.StartCleanSegment();
  for (Status status; !(status = co_await EraseState()).IsOk();) {
    LogWarning("cannot erase the deleted values: {}", status.ToString());
    co_await ReportAndSleep(status.HasCode(sql_state::kDiskFull) ? Obstacle::kFreeSpace
                                                                 : Obstacle::kFailure);
    // The delay is random, because a volume may have space for only one of its members' rewrites.
    co_await Sleep(
        environment_.loop,
        kRetryDelay / 2 + ComputeJitter(kRetryDelay, environment_.loop.GenerateRandom()));
  }
  const SegmentIndex& segments = store_.GetIndex();
  while (segments.GetLastSegment().number < clean_number) co_await ReportAndSleep(Obstacle::kLog);
  while (segments.GetFirstSegment().number < clean_number) {
    co_await WaitUntilDurable(*segments.GetFirstSegmentEnd());
    co_await ReportAndSleep(GetLogObstacle(log_holder_));
  }
  co_await WaitForTransfers();
  LogInfo("erased the deleted values up to index {}", index);
  erased_index_ = index;
  raft_.SetErasureProgress({index});
}

Task<> Eraser::WaitUntilDurable(LogIndex index) {
  for (int64_t poll_count = 0; state_machine_.GetDurableIndex() < index; ++poll_count) {
    if (poll_count % kPollCountPerFlush == 0) state_machine_.RequestFlush();
    co_await ReportAndSleep(Obstacle::kWriteBack);
  }
}

Task<Status> Eraser::EraseState() {
  // A compaction that reads the damage would stop the member.
  while (is_store_damaged_) co_await ReportAndSleep(Obstacle::kStoreDamage);
  const auto queue = std::make_shared<AtomicQueue<Status>>();
  state_machine_.StartErasure([queue](Status status) { queue->Push(std::move(status)); });
  std::deque<Status> results;
  for (; results.empty(); queue->PopAll(results)) co_await ReportAndSleep(Obstacle::kCompaction);
  co_return results.front();
}

// A checkpoint has links to the files that the store had at its creation.
Task<> Eraser::WaitForTransfers() {
  const auto is_empty = std::make_shared<std::optional<bool>>();
  while (*is_empty != true) {
    is_empty->reset();
    RunBlockingCall(
        store_.GetBackgroundWorker(),
        [&file_system = environment_.file_system,
         directory = Seeding::GetRootDirectory(environment_.data_directory)] {
          const auto names = file_system.ListDirectory(directory);
          return names.IsOk() && names->empty() && file_system.SyncDirectory(directory).IsOk();
        },
        [is_empty](bool result) { *is_empty = result; });
    while (!is_empty->has_value()) co_await ReportAndSleep(Obstacle::kTransfer);
  }
}

Task<> Eraser::ReportAndSleep(Obstacle obstacle) {
  raft_.SetErasureProgress({erased_index_, obstacle});
  return Sleep(environment_.loop, kPollInterval);
}

}  // namespace snapshard::replication
