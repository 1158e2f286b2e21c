#include <algorithm>

#include "common/check.h"
#include "replication/raft.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

// A pause of the primary stops its clock, and so looks like a lasting delay. One gap therefore
// stays below kElectionTimeout, and the delay decays by a fraction of the elapsed time.
constexpr Duration kMaxDelayIncrease = 1s;
constexpr int kDelayDecayDivisor = 8;
constexpr Duration kMaxAppendDelay = 2 * kElectionTimeout;
// Appends that wait only behind each other, at 30 KB/s or more, do not count as delayed.
constexpr Duration kMaxTransferTimePerByte = 33us;

}  // namespace

void Raft::UpdateAppendDelay(const AppendRequest& request) {
  const Duration clock_offset = request.send_time_us * 1us - now_;
  const Duration increase = std::min(primary_clock_offset_ - clock_offset, kMaxDelayIncrease);
  const Duration decrease =
      (now_ - message_time_) / kDelayDecayDivisor +
      static_cast<int64_t>(GetTotalSize(request.entries)) * kMaxTransferTimePerByte;
  append_delay_ = std::clamp(append_delay_ + increase - decrease, Duration(), kMaxAppendDelay);
  // The first append of a term can come from another member's clock.
  if (!recovery_index_) append_delay_ = {};
  primary_clock_offset_ = clock_offset;
  message_time_ = now_;
}

void Raft::HandleAppendRequest(Peer& peer, const AppendRequest& request) {
  CHECK(!IsPrimary());
  role_ = Role::kStandby;
  is_awaiting_votes_ = false;
  has_seen_primary_ = true;
  may_repair_ = request.may_repair;
  erasure_index_ = request.erasure_index;
  primary_index_ = peer.index;
  placement_.RecordPrimary(now_, peer.index);
  lag_limit_.Update(now_, std::min(flushed_index_, matched_index_), request.commit_index);
  UpdateAppendDelay(request);
  // An older request does not show that its sender is still the primary.
  if (append_delay_ < kElectionTimeout) {
    contact_time_ = now_;
    ScheduleElection(peer.append_timeout.GetDuration());
  }
  // An earlier incarnation can have acknowledged entries that are not committed yet, but none
  // beyond the primary's last index.
  if (!recovery_index_) recovery_index_ = request.last_index;
  if (catch_up_index_) catch_up_index_ = std::min(*catch_up_index_, request.last_index);

  // The entries up to the base are committed, so every primary has the same ones.
  if (request.previous.index >= log_.GetBase().index && !log_.Contains(request.previous)) {
    return RejectAppend(peer, request);
  }
  AppendEntries(request);
  matched_index_ = std::max(matched_index_, request.previous.index + request.entries.size());
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, matched_index_));
  replicated_index_ = request.replicated_index;
  // New entries are acknowledged when their flush completes.
  if (request.entries.empty() || flushed_index_ >= matched_index_) AcknowledgeEntries();
}

void Raft::RejectAppend(const Peer& peer, const AppendRequest& request) {
  const LogIndex index = log_.FindPossibleMatch(request.previous);
  const LogPosition hint =
      index >= log_.GetBase().index ? log_.GetPosition(index) : LogPosition{state_.term, index};
  Send(peer, AppendRejection{request.probe_number, hint});
  if (!request.needs_checkpoint) return;
  catch_up_index_ = request.last_index;
  host_.FetchCheckpoint(peer.index);
}

void Raft::AppendEntries(const AppendRequest& request) {
  LogIndex index = request.previous.index;
  for (const EntryView& entry : request.entries) {
    ++index;
    if (index <= log_.GetBase().index || log_.Contains({entry.term, index})) continue;
    CHECK_GT(index, commit_index_);
    log_.TruncateAfter(index - 1);
    written_index_ = std::min(written_index_, index - 1);
    flushed_index_ = std::min(flushed_index_, index - 1);
    log_.Append(entry.term, std::string(entry.payload), entry.removal);
  }
}

void Raft::AcknowledgeEntries(Duration flush_time) {
  const LogIndex index = std::min(flushed_index_, matched_index_);
  if (index >= *recovery_index_) EndRecovery();
  if (index >= catch_up_index_) catch_up_index_.reset();
  Send(GetPeer(*primary_index_),
       AppendReply{index, is_recovering_, is_stalled_,
                   (now_ + primary_clock_offset_) / std::chrono::microseconds(1),
                   flush_time / std::chrono::microseconds(1), store_health_, erasure_,
                   lacks_free_space_});
}

}  // namespace snapshard::replication
