#include "storage/page_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "common/check.h"

namespace snapshard {
namespace {

constexpr size_t kPageOverhead = 176;           // A Page and its share of the index, in bytes.
constexpr size_t kHiddenDeletionOverhead = 48;  // An element of the set, in bytes.
constexpr size_t kPageCountPerLock = 64;
constexpr size_t kHiddenDeletionCountPerLock = 1024;
constexpr size_t kMaxRunPageCount = 32;  // Bounds the time for which PutRun() excludes readers.
constexpr size_t kCacheLineSize = 64;

// The search within a page is linear, so all its cache misses can overlap.
void Prefetch(std::string_view records) {
  constexpr size_t kMaxSize = 4096;
  for (size_t offset = 0; offset < std::min(records.size(), kMaxSize); offset += kCacheLineSize) {
    __builtin_prefetch(records.data() + offset);
  }
}

// Returns the offset of the first record whose key is at least `key`.
size_t FindOffset(std::string_view records, std::string_view key) {
  Prefetch(records);
  for (std::string_view rest = records; !rest.empty();) {
    const size_t offset = records.size() - rest.size();
    if (CompareKeys(CacheRecord::TakeFrom(rest).key, key) >= 0) return offset;
  }
  return records.size();
}

bool HasDirtyRecord(std::string_view records) {
  return !VisitCacheRecords(records, [](const CacheRecord& record) { return !record.is_dirty; });
}

bool HasOnlyDeletions(std::string_view records) {
  return VisitCacheRecords(records, [](const CacheRecord& record) { return !record.value; });
}

std::string MergeRecords(std::string_view newer, std::string_view older) {
  std::string records;
  records.reserve(newer.size() + older.size());
  while (!newer.empty() && !older.empty()) {
    std::string_view newer_rest = newer;
    std::string_view older_rest = older;
    const int order =
        CompareKeys(CacheRecord::TakeFrom(newer_rest).key, CacheRecord::TakeFrom(older_rest).key);
    records += order <= 0 ? newer.substr(0, newer.size() - newer_rest.size())
                          : older.substr(0, older.size() - older_rest.size());
    if (order <= 0) newer = newer_rest;
    if (order >= 0) older = older_rest;
  }
  records.append(newer).append(older);
  return records;
}

}  // namespace

bool PageTable::SlotOrder::operator()(const Slot& left, const Slot& right) const {
  if (left.prefix != right.prefix) return left.prefix < right.prefix;
  return left.page->begin < right.page->begin;
}

bool PageTable::SlotOrder::operator()(const Slot& left, const SearchKey& right) const {
  return left.prefix != right.prefix ? left.prefix < right.prefix : left.page->begin < right.bytes;
}

bool PageTable::SlotOrder::operator()(const SearchKey& left, const Slot& right) const {
  return left.prefix != right.prefix ? left.prefix < right.prefix : left.bytes < right.page->begin;
}

PageTable::PageTable(size_t page_size, size_t capacity)
    : page_size_(page_size), capacity_(capacity) {
  AddPage("", "", /*is_complete=*/false);
}

PageTable::Presence PageTable::Find(std::string_view key, std::string& value) const {
  const std::shared_lock index_lock(index_mutex_);
  Page& page = *FindSlot(key)->page;
  const std::shared_lock page_lock(page.mutex);
  page.is_referenced.store(true, std::memory_order_relaxed);
  std::string_view rest = std::string_view(page.records).substr(FindOffset(page.records, key));
  if (!rest.empty()) {
    if (const CacheRecord record = CacheRecord::TakeFrom(rest); record.key == key) {
      if (!record.value) return Presence::kAbsent;
      value = *record.value;
      return Presence::kFound;
    }
  }
  return page.is_complete ? Presence::kAbsent : Presence::kUnknown;
}

bool PageTable::CopyRecords(KeyRange& range, size_t page_count, std::string& records) {
  records.clear();
  const SearchKey begin(range.begin);
  const SearchKey end(range.end);
  std::shared_lock index_lock(index_mutex_);
  bool has_deleted_page = false;
  auto slot = range.is_reverse ? std::prev(index_.lower_bound(end)) : FindSlot(range.begin);
  std::optional<bool> is_complete;
  for (size_t count = 0;; ++count) {
    Page& page = *slot->page;
    const auto next = std::next(slot);
    const bool has_begin = !SlotOrder()(begin, *slot);
    const bool has_end = next == index_.end() || !SlotOrder()(*next, end);
    if (!has_end && !range.is_reverse) __builtin_prefetch(next->page.get());
    const std::shared_lock page_lock(page.mutex);
    if (count == page_count || records.size() >= page_count * page_size_ ||
        page.is_complete != is_complete.value_or(page.is_complete)) {
      range.is_reverse ? range.begin = next->page->begin : range.end = page.begin;
      break;
    }
    is_complete = page.is_complete;
    // A long scan does not protect pages from eviction.
    if (page_count <= 2 || page.records.empty())
      page.is_referenced.store(true, std::memory_order_relaxed);
    if (page.has_dirty_record && page.is_complete && HasOnlyDeletions(page.records))
      has_deleted_page = true;
    std::string_view part = page.records;
    if (has_end) part = part.substr(0, FindOffset(part, range.end));
    if (has_begin) part.remove_prefix(FindOffset(part, range.begin));
    records.insert(range.is_reverse ? 0 : records.size(), part);
    if (range.is_reverse ? has_begin : has_end) break;
    slot = range.is_reverse ? std::prev(slot) : next;
  }
  index_lock.unlock();
  if (has_deleted_page) HideDeletions(range);
  return *is_complete;
}

void PageTable::HideDeletions(const KeyRange& range) {
  const std::unique_lock index_lock(index_mutex_, std::try_to_lock);
  if (!index_lock.owns_lock() || is_writing_back_) return;
  const std::lock_guard lock(hidden_deletions_mutex_);
  for (auto slot = FindSlot(range.begin); slot != index_.end() && slot->page->begin < range.end;) {
    Page& page = *slot->page;
    if (!page.is_complete || !HasOnlyDeletions(page.records)) {
      ++slot;
      continue;
    }
    VisitCacheRecords(page.records, [&](const CacheRecord& record) {
      hidden_deletions_.emplace_hint(hidden_deletions_.end(), record.key);
      hidden_size_ += kHiddenDeletionOverhead + record.key.size();
      return true;
    });
    ReplaceRecords(page, {});
    page.has_dirty_record = false;
    page.hides_deletions = true;
    const bool is_redundant = slot != index_.begin() && std::prev(slot)->page->hides_deletions;
    slot = is_redundant ? Index::const_iterator(RemovePage(slot)) : std::next(slot);
  }
}

void PageTable::UnhideDeletion(const Page& page, std::string_view key) {
  if (!page.hides_deletions) return;
  const std::lock_guard lock(hidden_deletions_mutex_);
  if (hidden_deletions_.erase(std::string(key)) > 0)
    hidden_size_ -= kHiddenDeletionOverhead + key.size();
}

void PageTable::Install(const KeyRange& range, std::string_view stored_records,
                        uint64_t generation) {
  const std::lock_guard index_lock(index_mutex_);
  if (generation != generation_) return;
  // Another reader has completed such a page meanwhile. `stored_records` can have its deleted rows.
  for (auto slot = FindSlot(range.begin); slot != index_.end() && slot->page->begin < range.end;
       ++slot) {
    if (slot->page->hides_deletions) return;
  }
  SplitAt(range.begin);
  SplitAt(range.end);
  std::string cached_records;
  for (auto slot = FindSlot(range.begin); slot->page->begin < range.end; slot = RemovePage(slot)) {
    cached_records += slot->page->records;
  }
  AddPages(range.begin, MergeRecords(cached_records, stored_records), page_size_ * 3 / 4,
           /*is_complete=*/true);
}

void PageTable::Put(std::string_view records) {
  struct Change {
    std::string_view key;
    std::string_view record;
    Page* page;
  };
  // The cache misses of a group overlap: a page is prefetched while the next ones are looked up.
  constexpr size_t kGroupSize = 8;
  dirty_size_ += records.size();
  // Splits are collected, because each exclusive lock on the index puts the event loop to sleep.
  std::vector<std::string_view> overflowing_keys;
  while (!records.empty()) {
    absl::InlinedVector<Change, kGroupSize> changes;
    size_t max_page_size = 0;
    std::shared_lock index_lock(index_mutex_);
    while (!records.empty() && changes.size() < kGroupSize) {
      std::string_view record = records;
      const std::string_view key = CacheRecord::TakeFrom(records).key;
      record.remove_suffix(records.size());
      changes.push_back({key, record, FindSlot(key)->page.get()});
      __builtin_prefetch(changes.back().page);
    }
    for (const Change& change : changes) {
      const std::shared_lock page_lock(change.page->mutex);
      Prefetch(change.page->records);
    }
    for (const auto& [key, record, page] : changes) {
      const std::lock_guard page_lock(page->mutex);
      PutRecord(*page, key, record);
      if (page->records.size() > page_size_) overflowing_keys.push_back(key);
      max_page_size = std::max(max_page_size, page->records.size());
    }
    index_lock.unlock();
    const bool is_dense = changes.front().page == changes.back().page;
    if (is_dense || records.empty() || max_page_size > 2 * page_size_ ||
        overflowing_keys.size() >= kPageCountPerLock) {
      SplitLargePages(overflowing_keys);
      overflowing_keys.clear();
    }
    while (is_dense && !records.empty() && PutRun(records) >= kGroupSize) {
    }
  }
}

size_t PageTable::PutRun(std::string_view& records) {
  std::shared_lock index_lock(index_mutex_);
  std::string_view rest = records;
  std::string_view last_key = CacheRecord::TakeFrom(rest).key;
  const auto slot = FindSlot(last_key);
  const auto next_slot = std::next(slot);
  size_t record_count = 1;
  for (std::string_view following = rest;
       !rest.empty() && records.size() - rest.size() < kMaxRunPageCount * page_size_;
       rest = following, ++record_count) {
    const std::string_view key = CacheRecord::TakeFrom(following).key;
    if (CompareKeys(key, last_key) <= 0) break;
    if (next_slot != index_.end() && !SlotOrder()(SearchKey(key), *next_slot)) break;
    last_key = key;
  }
  Page& page = *slot->page;
  std::unique_lock page_lock(page.mutex);
  const std::string_view run = records.substr(0, records.size() - rest.size());
  VisitCacheRecords(run, [&](const CacheRecord& record) {
    UnhideDeletion(page, record.key);
    return page.hides_deletions;
  });
  ReplaceRecords(page, MergeRecords(run, page.records));
  page.has_dirty_record = true;
  const bool overflows = page.records.size() > page_size_;
  page_lock.unlock();
  index_lock.unlock();
  if (overflows) SplitLargePages({&last_key, 1});
  records = rest;
  return record_count;
}

void PageTable::PutRecord(Page& page, std::string_view key, std::string_view record) {
  UnhideDeletion(page, key);
  const size_t offset = FindOffset(page.records, key);
  std::string_view rest = std::string_view(page.records).substr(offset);
  size_t replaced_size = 0;
  if (!rest.empty() && CacheRecord::TakeFrom(rest).key == key) {
    replaced_size = page.records.size() - offset - rest.size();
  }
  const size_t new_size = page.records.size() - replaced_size + record.size();
  if (new_size > page.records.capacity()) {
    // std::string would double its capacity.
    std::string records;
    records.reserve(new_size + page_size_ / 8);
    size_ += records.capacity() - page.records.capacity();
    page.records.swap(records.assign(page.records));
  }
  page.records.replace(offset, replaced_size, record);
  page.has_dirty_record = true;
}

void PageTable::SplitLargePages(std::span<const std::string_view> keys) {
  if (keys.empty()) return;
  const std::lock_guard index_lock(index_mutex_);
  for (const std::string_view key : keys) SplitLargePage(key);
}

void PageTable::SplitLargePage(std::string_view key) {
  const auto slot = FindSlot(key);
  const std::string_view records = slot->page->records;
  if (records.size() <= page_size_) return;
  if (records.size() > 2 * page_size_) {
    const std::string begin = slot->page->begin;
    const std::string copy(records);
    const bool is_complete = slot->page->is_complete;
    const bool hides_deletions = slot->page->hides_deletions;
    RemovePage(slot);
    return AddPages(begin, copy, page_size_ * 7 / 8, is_complete, hides_deletions);
  }
  std::optional<std::string_view> middle_key;
  std::string_view last_key;
  for (std::string_view rest = records; !rest.empty();) {
    const size_t offset = records.size() - rest.size();
    last_key = CacheRecord::TakeFrom(rest).key;
    if (offset > 0 && (offset <= records.size() / 2 || !middle_key)) middle_key = last_key;
  }
  // Splitting at the end keeps the pages of an ascending load full.
  if (middle_key) SplitAt(last_key == key ? key : *middle_key);
}

ChangeSample PageTable::SampleDirtyRecords(KeyRange range) const {
  ChangeSample sample;
  for (KeyRange rest = range; !IsEmpty(rest);) {
    const std::lock_guard lock(hidden_deletions_mutex_);
    auto key = hidden_deletions_.lower_bound(rest.begin);
    for (size_t count = 0;
         count < kHiddenDeletionCountPerLock && key != hidden_deletions_.end() && *key < rest.end;
         ++count, ++key) {
      if (sample.CountWrite()) sample.DescribeWrite(*key, std::nullopt);
    }
    rest.begin = key == hidden_deletions_.end() ? rest.end : *key;
  }
  while (dirty_size_ > 0 && !IsEmpty(range)) {
    const std::shared_lock index_lock(index_mutex_);
    auto slot = FindSlot(range.begin);
    for (size_t count = 0;
         count < kPageCountPerLock && slot != index_.end() && slot->page->begin < range.end;
         ++count, ++slot) {
      const std::shared_lock page_lock(slot->page->mutex);
      if (!slot->page->has_dirty_record) continue;
      VisitCacheRecords(slot->page->records, [&](const CacheRecord& record) {
        if (record.is_dirty && Contains(range, record.key) && sample.CountWrite())
          sample.DescribeWrite(record.key, record.value);
        return true;
      });
    }
    range.begin = slot == index_.end() ? range.end : slot->page->begin;
  }
  return sample;
}

bool PageTable::SamplePages(KeyRange range, KeySampler& sampler) const {
  // Reading a page is a cache miss, so in a large range one page represents its neighbors.
  constexpr size_t kMinSampleCount = 256;
  bool is_complete = true;
  size_t page_count = 0;
  size_t next_sample_index = 0;
  while (!IsEmpty(range)) {
    const std::shared_lock index_lock(index_mutex_);
    auto slot = FindSlot(range.begin);
    const auto end = index_.lower_bound(SearchKey(range.end));
    for (size_t count = 0; count < kPageCountPerLock && slot != end; ++count, ++slot) {
      if (page_count++ < next_sample_index) continue;
      const size_t stride = 1 + page_count / kMinSampleCount;
      next_sample_index += stride;
      Page& page = *slot->page;
      const std::shared_lock page_lock(page.mutex);
      is_complete &= page.is_complete;
      if (page.begin >= range.begin) sampler.AddKey(page.begin, stride * page.records.size());
    }
    range.begin = slot == end ? range.end : slot->page->begin;
  }
  return is_complete;
}

void PageTable::VisitDirtyRecords(absl::FunctionRef<void(const CacheRecord&)> visitor) {
  if (dirty_size_ == 0) return;
  {
    const std::lock_guard index_lock(index_mutex_);
    is_writing_back_ = true;
  }
  auto hidden_key = hidden_deletions_.begin();
  const auto visit_hidden_deletion = [&] {
    visitor({*hidden_key++, std::nullopt, /*is_dirty=*/true});
  };
  std::string records;
  std::optional<std::string> last_key;
  std::string key;
  do {
    // `visitor` may wait for the disk, so it gets copies and runs without a lock.
    records.clear();
    key = VisitPages(std::move(key), [&](Page& page) {
      if (page.has_dirty_record) records += page.records;
      return records.size() < kPageCountPerLock * page_size_;
    });
    // A concurrent Install() can merge the next page with visited ones.
    std::optional<std::string_view> visited_key = last_key;
    VisitCacheRecords(records, [&](const CacheRecord& record) {
      if (record.is_dirty && (!visited_key || CompareKeys(record.key, *visited_key) > 0)) {
        visited_key = record.key;
        while (hidden_key != hidden_deletions_.end() && *hidden_key < record.key)
          visit_hidden_deletion();
        visitor(record);
      }
      return true;
    });
    if (visited_key) last_key = std::string(*visited_key);
  } while (!key.empty());
  while (hidden_key != hidden_deletions_.end()) visit_hidden_deletion();
}

void PageTable::MarkClean(std::span<const KeyRange> deleted_ranges) {
  if (dirty_size_ == 0 && deleted_ranges.empty()) return;
  {
    // An Install() that has passed its check ends before any record is removed.
    const std::lock_guard index_lock(index_mutex_);
    ++generation_;
  }
  const KeyRangeSet deleted_keys({deleted_ranges.begin(), deleted_ranges.end()});
  VisitPages("", [&](Page& page) {
    page.hides_deletions = false;
    if (!page.has_dirty_record && deleted_ranges.empty()) return true;
    FilterRecords(page, [&](const CacheRecord& record) {
      return page.is_complete && record.value && !deleted_keys.ContainsKey(record.key);
    });
    for (std::string_view rest = page.records; !rest.empty(); CacheRecord::TakeFrom(rest)) {
      CacheRecord::MarkClean(page.records.data() + (page.records.size() - rest.size()));
    }
    page.has_dirty_record = false;
    return true;
  });
  dirty_size_ = hidden_size_ = 0;
  absl::btree_set<std::string> written_deletions;  // Freed after the locks have been released.
  const std::scoped_lock locks(index_mutex_, hidden_deletions_mutex_);
  hidden_deletions_.swap(written_deletions);
  is_writing_back_ = false;
}

void PageTable::Evict() {
  const std::unique_lock lock(eviction_mutex_, std::try_to_lock);
  // The rest of this revolution and the next one clear the reference bits.
  for (int count = 0; lock.owns_lock() && count < 3 && GetCleanSize() > capacity_; ++count) {
    eviction_key_ = VisitPages(std::move(eviction_key_), [&](Page& page) {
      if (page.is_complete && !page.hides_deletions && !page.is_referenced.exchange(false)) {
        page.is_complete = false;
        FilterRecords(page, [](const CacheRecord& record) { return record.is_dirty; });
      }
      return GetCleanSize() > capacity_;
    });
  }
}

size_t PageTable::GetCleanSize() const {
  const size_t size = size_;
  return size - std::min<size_t>(size, dirty_size_);
}

PageTable::Index::const_iterator PageTable::FindSlot(std::string_view key) const {
  return std::prev(index_.upper_bound(SearchKey(key)));
}

void PageTable::ReplaceRecords(Page& page, std::string_view records) {
  std::string copy(records);
  size_ += copy.capacity() - page.records.capacity();
  page.records.swap(copy);
}

void PageTable::FilterRecords(Page& page, absl::FunctionRef<bool(const CacheRecord&)> keep) {
  Prefetch(page.records);
  if (VisitCacheRecords(page.records, keep)) return;
  std::string kept_records;
  VisitCacheRecords(page.records, [&](const CacheRecord& record) {
    if (keep(record)) record.AppendTo(kept_records);
    return true;
  });
  ReplaceRecords(page, kept_records);
}

void PageTable::AddPage(std::string_view begin, std::string_view records, bool is_complete,
                        bool hides_deletions) {
  auto page = std::make_unique<Page>();
  page->begin = begin;
  page->is_complete = is_complete;
  page->hides_deletions = hides_deletions;
  page->has_dirty_record = HasDirtyRecord(records);
  size_ += kPageOverhead + begin.size() + page->records.capacity();
  ReplaceRecords(*page, records);
  CHECK(index_.insert(Slot{GetKeyPrefix(begin), std::move(page)}).second);
}

void PageTable::AddPages(std::string_view begin, std::string_view records, size_t min_size,
                         bool is_complete, bool hides_deletions) {
  for (std::string_view rest = records; !rest.empty();) {
    const size_t size = records.size() - rest.size();
    const std::string_view key = CacheRecord::TakeFrom(rest).key;
    if (size == 0 || size < min_size) continue;
    AddPage(std::exchange(begin, key), records.substr(0, size), is_complete, hides_deletions);
    records.remove_prefix(size);
  }
  AddPage(begin, records, is_complete, hides_deletions);
}

PageTable::Index::iterator PageTable::RemovePage(Index::const_iterator slot) {
  size_ -= kPageOverhead + slot->page->begin.size() + slot->page->records.capacity();
  return index_.erase(slot);
}

void PageTable::SplitAt(std::string_view key) {
  Page& page = *FindSlot(key)->page;
  if (page.begin == key) return;
  const std::string_view records = page.records;
  const size_t offset = FindOffset(records, key);
  AddPage(key, records.substr(offset), page.is_complete, page.hides_deletions);
  ReplaceRecords(page, records.substr(0, offset));
}

void PageTable::RemoveIfRedundant(std::string_view begin) {
  const std::lock_guard index_lock(index_mutex_);
  const auto slot = FindSlot(begin);
  if (slot != index_.begin() && slot->page->records.empty() && !slot->page->hides_deletions &&
      slot->page->is_complete == std::prev(slot)->page->is_complete) {
    RemovePage(slot);
  }
}

std::string PageTable::VisitPages(std::string key, absl::FunctionRef<bool(Page&)> visitor) {
  std::optional<bool> is_previous_complete;
  for (bool continues = true; continues;) {
    std::vector<std::string> redundant_begins;
    {
      const std::shared_lock index_lock(index_mutex_);
      auto slot = FindSlot(key);
      for (size_t count = 0; continues && count < kPageCountPerLock; ++count) {
        Page& page = *slot->page;
        const std::lock_guard page_lock(page.mutex);
        continues = visitor(page);
        if (std::exchange(is_previous_complete, page.is_complete) == page.is_complete &&
            page.records.empty()) {
          redundant_begins.push_back(page.begin);
        }
        if (++slot == index_.end()) continues = false;
      }
      key = slot == index_.end() ? "" : slot->page->begin;
    }
    for (const std::string& begin : redundant_begins) RemoveIfRedundant(begin);
  }
  return key;
}

}  // namespace snapshard
