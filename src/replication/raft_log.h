#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <vector>

#include "replication/messages.h"

namespace snapshard::replication {

// The part of a member's log that is in memory: the term of every entry after the base, and the
// payloads of a suffix. The entries up to the base have been discarded.
class RaftLog {
 public:
  LogPosition GetBase() const { return term_starts_.front(); }
  LogPosition GetLast() const { return {term_starts_.back().term, last_index_}; }
  // Requires: GetBase().index <= index <= GetLast().index.
  LogPosition GetPosition(LogIndex index) const;
  bool Contains(LogPosition position) const;
  // Returns the highest index, at most `limit.index`, whose term is at most `limit.term`. A result
  // below the base is only an upper bound.
  LogIndex FindPossibleMatch(LogPosition limit) const;

  LogIndex GetFirstCachedIndex() const { return last_index_ + 1 - cache_.size(); }
  // The view is valid until the entry is evicted or truncated. Requires: `index` is cached.
  EntryView GetEntry(LogIndex index) const;
  // Returns a prefix of the cached entries from `first_index` to `last_index`. It ends with the
  // entry that reaches `max_size` bytes.
  std::vector<EntryView> GetEntries(LogIndex first_index, LogIndex last_index,
                                    size_t max_size) const;

  void Append(Term term, std::string payload);
  // Requires: every entry after `index` is cached.
  void TruncateAfter(LogIndex index);
  // Removes all entries.
  void Reset(LogPosition base);
  // Advances the base to `index`, if that is higher.
  void DiscardThrough(LogIndex index);
  // Evicts payloads up to `index` while the cache is larger than `max_size` bytes.
  void EvictThrough(LogIndex index, size_t max_size);

 private:
  struct Entry {
    Term term = 0;
    std::string payload;
  };

  // The base, and then the first position of each later term.
  std::vector<LogPosition> term_starts_{LogPosition{}};
  LogIndex last_index_ = 0;
  std::deque<Entry> cache_;
  size_t cache_size_ = 0;
};

// The size that `entry` counts for in size limits.
inline size_t GetEntrySize(const EntryView& entry) { return sizeof(entry) + entry.payload.size(); }
size_t GetTotalSize(const std::vector<EntryView>& entries);

}  // namespace snapshard::replication
