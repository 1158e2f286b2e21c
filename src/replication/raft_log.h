#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <vector>

#include "replication/messages.h"

namespace snapshard::replication {

// The part of a member's log that is in memory: the term and the voters of every entry after the
// base, and the payloads of a suffix. The entries up to the base have been discarded.
class RaftLog {
 public:
  LogPosition GetBase() const { return run_starts_.front(); }
  LogPosition GetLast() const {
    return {run_starts_.back().term, last_index_, run_starts_.back().removal};
  }
  // Returns the first index, or that of the base, from which the term and the voters are those of
  // `index`. Requires: as GetPosition().
  LogIndex GetRunStartIndex(LogIndex index) const { return FindRunStart(index).index; }
  // Requires: GetBase().index <= index <= GetLast().index.
  LogPosition GetPosition(LogIndex index) const;
  // Returns the index that the last change of the voters proves to be committed, or 0: a primary
  // proposes a change only after the first entry of the preceding run has committed.
  LogIndex FindImpliedCommitIndex() const;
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

  void Append(Term term, std::string payload, std::optional<VoterRemoval> removal = std::nullopt);
  // Evicts all payloads, and appends entries like the last one up to `last_index`.
  void ExtendWithoutPayloads(LogIndex last_index);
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
    std::optional<VoterRemoval> removal;
  };

  const LogPosition& FindRunStart(LogIndex index) const;

  // The base, and then each position at which the term or the voters change.
  std::vector<LogPosition> run_starts_{LogPosition{}};
  LogIndex last_index_ = 0;
  std::deque<Entry> cache_;
  size_t cache_size_ = 0;
};

// The size that `entry` counts for in size limits.
inline size_t GetEntrySize(const EntryView& entry) { return sizeof(entry) + entry.payload.size(); }
size_t GetTotalSize(const std::vector<EntryView>& entries);

}  // namespace snapshard::replication
