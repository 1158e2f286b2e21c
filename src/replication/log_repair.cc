#include "replication/log_repair.h"

#include <algorithm>
#include <utility>

#include "common/logging.h"
#include "runtime/backoff.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kReplyTimeout = 5s;
constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 10s;
// Bounds the memory for a gap of many segments, of which only the end is then restored.
constexpr size_t kMaxSalvageSize = size_t{256} << 20;

// Returns the entries of the valid frames of `extent`, from `first_index` to `last_index`.
SalvageReply SalvageExtent(const LogDirectory& directory, const Extent& extent,
                           LogIndex first_index, LogIndex last_index) {
  SalvageReply reply{first_index, last_index};
  const Result<SegmentBytes> file =
      directory.ReadSegment(extent.segment.number, extent.offset, extent.size);
  // A failed read may be transient.
  reply.is_conclusive =
      file.IsOk() ? file->unreadable_end == 0 : file.GetStatus().HasCode(sql_state::kUndefinedFile);
  if (!file.IsOk()) return reply;
  reply.entries = SalvageEntries(extent, file->bytes, first_index, last_index);
  return reply;
}

}  // namespace

void LogRepair::Salvage::AddEntries(std::vector<SalvagedEntry> new_entries) {
  for (SalvagedEntry& entry : new_entries) {
    const LogIndex index = entry.previous.index + 1;
    if (index < first_index || index > last_index || entries.contains(index)) continue;
    size += sizeof(entry) + entry.entry.payload.size();
    entries.emplace(index, std::move(entry));
  }
  while (size > kMaxSalvageSize) {
    const auto first = entries.extract(entries.begin());
    size -= sizeof(SalvagedEntry) + first.mapped().entry.payload.size();
    first_index = first.key() + 1;
  }
}

LogIndex LogRepair::Salvage::FindMissingIndex(LogIndex min_index) const {
  LogIndex index = std::max(min_index, first_index);
  while (entries.contains(index)) ++index;
  return index;
}

LogIndex LogRepair::Salvage::FindLastMissingIndex() const {
  LogIndex index = last_index;
  while (entries.contains(index)) --index;
  return index;
}

LogRepair::LogRepair(NodeEnvironment& environment, Raft& raft, LogStore& store, LogRepairHost& host)
    : environment_(environment), raft_(raft), store_(store), host_(host) {
  for (const Extent& gap : store_.GetIndex().ListGaps()) {
    if (!AddDamage(gap)) continue;
    LogWarning("repairing the log: segment {} has lost entries from index {} to {}",
               gap.segment.number, gap.first_index, gap.last_index);
  }
}

bool LogRepair::AddDamage(const Extent& extent) {
  const LogIndex index = std::max(extent.first_index, store_.GetIndex().GetBaseIndex() + 1);
  return index <= extent.last_index && damaged_indexes_.insert(index).second;
}

void LogRepair::ForgetDiscardedDamage() {
  damaged_indexes_.erase(damaged_indexes_.begin(),
                         damaged_indexes_.upper_bound(store_.GetIndex().GetBaseIndex()));
}

void LogRepair::Poll() {
  ForgetDiscardedDamage();
  // A repair writes a frame, which would delete what a start has kept of a damaged log.
  if (!IsLogDamaged() || raft_.IsRecovering() || std::exchange(is_running_, true)) return;
  task_ = RepairAllSegments();
  task_.Start();
}

Task<> LogRepair::RepairAllSegments() {
  for (ExponentialBackoff backoff(kMinRetryDelay, kMaxRetryDelay); IsLogDamaged();) {
    for (const LogIndex index : std::set(damaged_indexes_)) {
      for (bool has_progress = true; has_progress && damaged_indexes_.contains(index);)
        has_progress = co_await RepairSegment(index);
    }
    if (IsLogDamaged()) co_await Sleep(environment_.loop, backoff.TakeDelay());
  }
  is_running_ = false;
}

Task<bool> LogRepair::RepairSegment(LogIndex damaged_index) {
  ForgetDiscardedDamage();
  if (!damaged_indexes_.contains(damaged_index)) co_return true;
  const SegmentIndex& segments = store_.GetIndex();
  std::optional<SegmentOutline> outline;
  while (damaged_index > segments.GetBaseIndex() &&
         !(outline = segments.FindReplaceableSegment(damaged_index))) {
    store_.CloseSegment();
    raft_.RewriteDurableState();
    co_await Sleep(environment_.loop, kMinRetryDelay);
  }
  if (!outline || outline->last.index > raft_.GetApplicableIndex()) co_return false;

  Salvage salvage{outline->first_index, outline->last.index};
  for (MemberIndex offset = 0; offset < kMemberCount; ++offset)
    co_await CollectEntries((environment_.node_id.index + offset) % kMemberCount, salvage);
  if (!store_.IsCurrent(outline->segment) || segments.GetBaseIndex() >= outline->first_index)
    co_return false;

  const LogIndex missing_index = salvage.FindLastMissingIndex();
  if (missing_index >= outline->first_index) {
    // A start skips the damage once the state machine has its entries. Raft then sends a checkpoint
    // to a peer that needs them, instead of reading them.
    if (!host_.PollDurableIndex(outline->last.index)) co_return false;
    raft_.DiscardThrough(missing_index);
    if (!salvage.is_conclusive && host_.IsEntryHeld(missing_index)) co_return false;
    LogWarning("discarded the damaged log up to index {}, which no peer has supplied",
               missing_index);
    store_.DiscardThrough(missing_index);
    if (missing_index == outline->last.index) co_return true;
    damaged_indexes_.insert(missing_index + 1);  // Until the replacement has succeeded.
  }

  std::vector<SalvagedEntry> entries;
  for (auto& [index, entry] : salvage.entries) {
    if (index > missing_index) entries.push_back(std::move(entry));
  }
  store_.ReplaceSegment(*outline, std::move(entries));
  while (store_.IsReplacingSegment()) co_await Sleep(environment_.loop, kPollInterval);
  if (store_.IsCurrent(outline->segment)) co_return false;
  LogInfo("replaced log segment {}, up to index {}", outline->segment.number, outline->last.index);
  damaged_indexes_.erase(damaged_indexes_.lower_bound(outline->first_index),
                         damaged_indexes_.upper_bound(outline->last.index));
  co_return true;
}

Task<> LogRepair::CollectEntries(MemberIndex source, Salvage& salvage) {
  for (LogIndex index = 0; (index = salvage.FindMissingIndex(index)) <= salvage.last_index;) {
    std::optional<SalvageReply> reply =
        co_await RequestEntries(source, {index, salvage.last_index});
    salvage.is_conclusive = salvage.is_conclusive && reply && reply->is_conclusive;
    if (!reply) break;
    salvage.AddEntries(std::move(reply->entries));
    index = reply->last_index + 1;
  }
}

Task<std::optional<SalvageReply>> LogRepair::RequestEntries(MemberIndex source,
                                                            SalvageRequest request) {
  const bool is_local = source == environment_.node_id.index;
  awaited_request_ = {source, request.first_index};
  reply_.reset();
  if (is_local) {
    ReadEntries(request, [this](SalvageReply reply) { reply_ = std::move(reply); });
  } else {
    host_.SendMessage(source, {.body = request});
  }
  const TimePoint deadline = environment_.loop.GetTime() + kReplyTimeout;
  while (!reply_ && (is_local || environment_.loop.GetTime() < deadline))
    co_await Sleep(environment_.loop, kPollInterval);
  awaited_request_ = {};
  co_return std::exchange(reply_, std::nullopt);
}

bool LogRepair::HandleMessage(MemberIndex sender, const Message& message) {
  if (const auto* request = std::get_if<SalvageRequest>(&message.body)) {
    ReadEntries(*request, [this, sender](SalvageReply reply) {
      host_.SendMessage(sender, {.body = std::move(reply)});
    });
    return true;
  }
  const auto* reply = std::get_if<SalvageReply>(&message.body);
  if (reply != nullptr && awaited_request_ == std::pair(sender, reply->first_index))
    reply_ = *reply;
  return reply != nullptr;
}

void LogRepair::ReadEntries(SalvageRequest request, Function<void(SalvageReply)> done) {
  const LogIndex base_index = GetRetainedBaseIndex(raft_, store_);
  if (request.first_index <= base_index)
    return done({request.first_index, std::min(request.last_index, base_index), true});
  if (request.first_index > raft_.GetApplicableIndex())
    return done({request.first_index, request.last_index, false});
  const Extent extent = store_.GetIndex().FindExtent(request.first_index);
  request.last_index =
      std::min({request.last_index, extent.last_index, raft_.GetApplicableIndex()});
  if (worker_ == nullptr) worker_ = environment_.loop.CreateWorker({.name = "log-repair"});
  RunBlockingCall(
      *worker_,
      [directory = LogDirectory(environment_, environment_.file_system.GetUncachedView()), extent,
       request] {
        return SalvageExtent(directory, extent, request.first_index, request.last_index);
      },
      [this, extent, done = std::move(done)](SalvageReply reply) mutable {
        if (!store_.IsCurrent(extent.segment) ||
            (extent.size == 0 && store_.GetIndex().HasUnreadableFiles())) {
          reply.is_conclusive = false;
        }
        done(std::move(reply));
      });
}

}  // namespace snapshard::replication
