#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <string>
#include <string_view>

#include "storage/cache_record.h"
#include "storage/change_sample.h"
#include "storage/key_range.h"
#include "storage/key_sampling.h"

namespace snapshard {

// The cached part of one keyspace. Pages partition the keys. A complete page has every entry of its
// range; any other page has only the dirty records, and the underlying store has the rest.
//
// A scan that meets a complete page with only deletions hides them: they move to a set of their
// own, and the emptied pages merge. Such a page stays complete until the underlying store has them.
//
// Thread-safe, except that one thread at a time calls Put(), VisitDirtyRecords() and MarkClean().
// A page is changed under its own lock, and only a change of the partition excludes all readers.
class PageTable {
 public:
  enum class Presence : uint8_t { kFound, kAbsent, kUnknown };

  // Sizes are in bytes. Dirty records do not count toward `capacity`.
  PageTable(size_t page_size, size_t capacity);

  Presence Find(std::string_view key, std::string& value) const;

  // Truncates `range` to at most `page_count` pages of one kind, replaces `records` by their
  // records within `range`, and returns whether the pages are complete. Requires: !IsEmpty(range).
  bool CopyRecords(KeyRange& range, size_t page_count, std::string& records);

  // Makes `range` complete. `stored_records` is what the underlying store had for it at some time
  // after GetGeneration() returned `generation`. Has no effect if they may be outdated.
  void Install(const KeyRange& range, std::string_view stored_records, uint64_t generation);
  uint64_t GetGeneration() const { return generation_; }

  // Adds dirty records, which need not be in key order.
  void Put(std::string_view records);
  ChangeSample SampleDirtyRecords(KeyRange range) const;
  // Adds the pages that begin within `range` to `sampler`. Returns whether `range` is complete.
  bool SamplePages(KeyRange range, KeySampler& sampler) const;
  // Visits each once, in key order.
  void VisitDirtyRecords(absl::FunctionRef<void(const CacheRecord&)> visitor);
  // Records that the underlying store has received the dirty records and then `deleted_ranges`.
  void MarkClean(std::span<const KeyRange> deleted_ranges);

  // Makes the least recently used pages incomplete until the table is within its capacity.
  void Evict();
  // Whether a page can be installed without displacing another one soon.
  bool HasRoom() const { return GetCleanSize() < capacity_ - capacity_ / 8; }
  size_t GetCleanSize() const;
  size_t GetDirtySize() const { return std::max<size_t>(dirty_size_, hidden_size_); }

 private:
  struct Page {
    // Guards all members but `begin`, unless the index is locked exclusively. Readers share it, so
    // that a point read does not wait for a descheduled scan.
    std::shared_mutex mutex;
    std::string records;
    bool is_complete = false;
    bool has_dirty_record = false;
    bool hides_deletions = false;  // Its range may have keys of hidden_deletions_.
    std::atomic<bool> is_referenced = true;
    std::string begin;  // Its range ends where the next page begins.
  };

  struct Slot {
    KeyPrefix prefix __attribute__((packed, aligned(8)));  // Of Page::begin.
    std::unique_ptr<Page> page;
  };

  struct SearchKey {
    explicit SearchKey(std::string_view key) : prefix(GetKeyPrefix(key)), bytes(key) {}

    KeyPrefix prefix;
    std::string_view bytes;
  };

  struct SlotOrder {
    using is_transparent = void;
    bool operator()(const Slot& left, const Slot& right) const;
    bool operator()(const Slot& left, const SearchKey& right) const;
    bool operator()(const SearchKey& left, const Slot& right) const;
  };

  using Index = absl::btree_set<Slot, SlotOrder>;

  // Requires: a lock on the index.
  Index::const_iterator FindSlot(std::string_view key) const;
  // Requires: a lock on the page.
  void ReplaceRecords(Page& page, std::string_view records);
  void FilterRecords(Page& page, absl::FunctionRef<bool(const CacheRecord&)> keep);
  void PutRecord(Page& page, std::string_view key, std::string_view record);
  void UnhideDeletion(const Page& page, std::string_view key);

  // These require the exclusive lock on the index.
  void AddPage(std::string_view begin, std::string_view records, bool is_complete,
               bool hides_deletions = false);
  // Divides `records` into pages of at least `min_size` bytes, except for the last one.
  void AddPages(std::string_view begin, std::string_view records, size_t min_size, bool is_complete,
                bool hides_deletions = false);
  Index::iterator RemovePage(Index::const_iterator slot);
  void SplitAt(std::string_view key);
  void SplitLargePage(std::string_view key);

  // Merges the first records, as long as their keys ascend within one page, under one lock. Removes
  // them from `records`, and returns their count. Requires: !records.empty().
  size_t PutRun(std::string_view& records);
  void SplitLargePages(std::span<const std::string_view> keys);
  // Has no effect if it would have to wait for a lock, or during a write-back.
  void HideDeletions(const KeyRange& range);
  void RemoveIfRedundant(std::string_view begin);
  // Calls `visitor` with each locked page from that of `key` on, until it returns false. Returns
  // the key at which to continue, which is empty after the last page.
  std::string VisitPages(std::string key, absl::FunctionRef<bool(Page&)> visitor);

  const size_t page_size_;
  const size_t capacity_;
  mutable std::shared_mutex index_mutex_;
  Index index_;
  std::atomic<size_t> size_ = 0;
  std::atomic<size_t> dirty_size_ = 0;
  std::atomic<size_t> hidden_size_ = 0;   // Of hidden_deletions_, in bytes.
  std::atomic<uint64_t> generation_ = 0;  // Counts the calls to MarkClean().

  // From VisitDirtyRecords() to the end of MarkClean(). Guarded by index_mutex_.
  bool is_writing_back_ = false;
  mutable std::mutex hidden_deletions_mutex_;
  // The keys of dirty deletions that no page has. It does not change during a write-back.
  absl::btree_set<std::string> hidden_deletions_;

  std::mutex eviction_mutex_;
  std::string eviction_key_;  // The hand of the CLOCK algorithm.
};

}  // namespace snapshard
