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

LogPosition RaftLog::GetPosition(LogIndex index) const {
  CHECK_GE(index, GetBase().index);
  CHECK_LE(index, last_index_);
  const auto next_term = std::ranges::upper_bound(term_starts_, index, {}, &LogPosition::index);
  return {std::prev(next_term)->term, index};
}

bool RaftLog::Contains(LogPosition position) const {
  return position.index >= GetBase().index && position.index <= last_index_ &&
         GetPosition(position.index) == position;
}

LogIndex RaftLog::FindPossibleMatch(LogPosition limit) const {
  const auto next_term = std::ranges::upper_bound(term_starts_, limit.term, {}, &LogPosition::term);
  return std::min(limit.index,
                  next_term == term_starts_.end() ? last_index_ : next_term->index - 1);
}

EntryView RaftLog::GetEntry(LogIndex index) const {
  CHECK_GE(index, GetFirstCachedIndex());
  CHECK_LE(index, last_index_);
  const Entry& entry = cache_[index - GetFirstCachedIndex()];
  return {entry.term, entry.payload};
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

void RaftLog::Append(Term term, std::string payload) {
  CHECK_GE(term, term_starts_.back().term);
  ++last_index_;
  if (term > term_starts_.back().term) term_starts_.push_back({term, last_index_});
  cache_size_ += GetEntrySize({term, payload});
  cache_.push_back({term, std::move(payload)});
}

void RaftLog::TruncateAfter(LogIndex index) {
  for (; last_index_ > index; --last_index_) {
    cache_size_ -= GetEntrySize(GetEntry(last_index_));
    cache_.pop_back();
  }
  while (term_starts_.back().index > index) term_starts_.pop_back();
}

void RaftLog::Reset(LogPosition base) {
  term_starts_ = {base};
  last_index_ = base.index;
  cache_.clear();
  cache_size_ = 0;
}

void RaftLog::DiscardThrough(LogIndex index) {
  if (index <= GetBase().index) return;
  EvictThrough(index, 0);
  const LogPosition base = GetPosition(index);
  std::erase_if(term_starts_, [&](LogPosition start) { return start.index <= index; });
  term_starts_.insert(term_starts_.begin(), base);
}

void RaftLog::EvictThrough(LogIndex index, size_t max_size) {
  while (cache_size_ > max_size && GetFirstCachedIndex() <= index) {
    cache_size_ -= GetEntrySize(GetEntry(GetFirstCachedIndex()));
    cache_.pop_front();
  }
}

}  // namespace snapshard::replication
