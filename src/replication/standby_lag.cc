#include "replication/standby_lag.h"

#include <algorithm>

namespace snapshard::replication {

void StandbyLag::Reset(LogIndex commit_index) {
  flushed_index_.reset();
  overdue_index_ = commit_index;
  unflushed_commits_.clear();
  is_synchronous_ = false;
}

void StandbyLag::HandleCommit(Duration now, LogIndex commit_index) {
  if (flushed_index_ >= commit_index) return;
  unflushed_commits_.push_back({commit_index, now});
  while (now - unflushed_commits_.front().time > std::max(max_wait_, kMaxSuccessorLag)) {
    HandleTime(now);
    overdue_index_ = unflushed_commits_.front().index;
    unflushed_commits_.pop_front();
  }
}

void StandbyLag::HandleFlush(Duration now, LogIndex flushed_index) {
  if (flushed_index > flushed_index_) {
    flushed_index_ = flushed_index;
    ++flush_count_;
  }
  while (!unflushed_commits_.empty() && unflushed_commits_.front().index <= flushed_index) {
    unflushed_commits_.pop_front();
  }
  if (!is_synchronous_ && now >= rejoin_time_ && GetLag(now) < max_wait_ / 2) {
    is_synchronous_ = true;
    flush_count_ = 0;
  }
}

void StandbyLag::HandleTime(Duration now) {
  if (now < GetDeadline().value_or(Duration::max())) return;
  is_synchronous_ = false;
  if (flush_count_ >= kStableFlushCount) rejoin_backoff_.Reset();
  rejoin_time_ = now + rejoin_backoff_.TakeDelay();
}

std::optional<Duration> StandbyLag::GetDeadline() const {
  if (!is_synchronous_ || unflushed_commits_.empty()) return std::nullopt;
  return unflushed_commits_.front().time + max_wait_;
}

Duration StandbyLag::GetLag(Duration now) const {
  if (flushed_index_ < overdue_index_) return Duration::max();
  return unflushed_commits_.empty() ? Duration::zero() : now - unflushed_commits_.front().time;
}

}  // namespace snapshard::replication
