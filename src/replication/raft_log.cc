#include "replication/raft_log.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace snapshard::replication {

size_t GetTotalSize(const std::vector<EntryView>& entries) {
  size_t size = 0;
  for (const EntryView& entry : entries) size += GetEntrySize(entry);
  return size;
}

const LogPosition& RaftLog::FindRunStart(LogIndex index) const {
  CHECK_GE(index, GetBase().index);
  CHECK_LE(index, last_index_);
  return *std::prev(std::ranges::upper_bound(run_starts_, index, {}, &LogPosition::index));
}

LogPosition RaftLog::GetPosition(LogIndex index) const {
  const LogPosition& start = FindRunStart(index);
  return {start.term, index, start.removal};
}

LogIndex RaftLog::FindImpliedCommitIndex() const {
  const auto run = std::ranges::find_if(
      run_starts_.rbegin(), run_starts_.rend(),
      [&](const LogPosition& start) { return start.removal != run_starts_.back().removal; });
  return run == run_starts_.rend() ? 0 : run->index;
}

bool RaftLog::Contains(LogPosition position) const {
  return position.index >= GetBase().index && position.index <= last_index_ &&
         GetPosition(position.index) == position;
}

LogIndex RaftLog::FindPossibleMatch(LogPosition limit) const {
  const auto next_term = std::ranges::upper_bound(run_starts_, limit.term, {}, &LogPosition::term);
  return std::min(limit.index, next_term == run_starts_.end() ? last_index_ : next_term->index - 1);
}

EntryView RaftLog::GetEntry(LogIndex index) const {
  CHECK_GE(index, GetFirstCachedIndex());
  CHECK_LE(index, last_index_);
  const Entry& entry = cache_[index - GetFirstCachedIndex()];
  return {entry.term, entry.payload, entry.removal};
}

std::vector<EntryView> RaftLog::GetEntries(LogIndex first_index, LogIndex last_index,
                                           size_t max_size) const {
  std::vector<EntryView> entries;
  size_t size = 0;
  for (LogIndex index = first_index; index <= last_index && size < max_size; ++index) {
    size += GetEntrySize(entries.emplace_back(GetEntry(index)));
  }
  return entries;
}

void RaftLog::Append(Term term, std::string payload, std::optional<VoterRemoval> removal) {
  CHECK_GE(term, run_starts_.back().term);
  ++last_index_;
  if (term > run_starts_.back().term || removal != run_starts_.back().removal)
    run_starts_.push_back({term, last_index_, removal});
  cache_size_ += GetEntrySize({term, payload});
  cache_.push_back({term, std::move(payload), removal});
}

void RaftLog::ExtendWithoutPayloads(LogIndex last_index) {
  CHECK_GE(last_index, last_index_);
  EvictThrough(last_index_, 0);
  last_index_ = last_index;
}

void RaftLog::TruncateAfter(LogIndex index) {
  for (; last_index_ > index; --last_index_) {
    cache_size_ -= GetEntrySize(GetEntry(last_index_));
    cache_.pop_back();
  }
  while (run_starts_.back().index > index) run_starts_.pop_back();
}

void RaftLog::Reset(LogPosition base) {
  run_starts_ = {base};
  last_index_ = base.index;
  cache_.clear();
  cache_size_ = 0;
}

void RaftLog::DiscardThrough(LogIndex index) {
  if (index <= GetBase().index) return;
  EvictThrough(index, 0);
  const LogPosition base = GetPosition(index);
  std::erase_if(run_starts_, [&](LogPosition start) { return start.index <= index; });
  run_starts_.insert(run_starts_.begin(), base);
}

void RaftLog::EvictThrough(LogIndex index, size_t max_size) {
  while (cache_size_ > max_size && GetFirstCachedIndex() <= index) {
    cache_size_ -= GetEntrySize(GetEntry(GetFirstCachedIndex()));
    cache_.pop_front();
  }
}

}  // namespace snapshard::replication
