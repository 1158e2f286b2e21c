#include "sql/executor/term_cursor.h"

#include <algorithm>

#include "common/query_memory.h"
#include "sql/executor/stored_table.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

// A subset of the terms finds a superset of the rows.
constexpr size_t kMaxIntersectedTermCount = 16;
constexpr size_t kMinReadEntryCount = 8;
constexpr size_t kMaxReadEntryCount = 1024;
constexpr size_t kMaxProbeUseCount = 2;
constexpr size_t kMaxBufferedEntryCount = 16384;  // In all lists, above their minimum.

// The entries of one term. It keeps no cursor open, since a query can have very many terms.
class PostingList {
 public:
  struct Entry {
    std::string row_key;  // Without its StorageId.
    std::string value;
  };

  PostingList(std::string prefix, bool is_reverse, size_t max_read_count)
      : prefix_(std::move(prefix)),
        range_{prefix_, prefix_ + kKeyUpperBound, is_reverse},
        max_read_count_(max_read_count) {}

  bool NeedsRead() const { return entries_.empty() && has_unread_entries_; }
  // These require !NeedsRead().
  bool IsAtEnd() const { return entries_.empty(); }
  const Entry& GetEntry() const { return entries_.back(); }
  void Advance() { entries_.pop_back(); }

  // Drops the entries before `row_key`.
  void SkipTo(const std::string& row_key) {
    while (!entries_.empty() &&
           (range_.is_reverse ? GetEntry().row_key > row_key : GetEntry().row_key < row_key))
      entries_.pop_back();
    if (!NeedsRead()) return;
    // A list that is much longer than the others is only probed.
    if (used_count_ <= kMaxProbeUseCount) read_count_ = kMinReadEntryCount;
    LimitRange(row_key, /*is_inclusive=*/true);
  }

  // Records that the current entry has been compared with those of other lists.
  void CountUse() { ++used_count_; }

  Task<Status> Read(ShardAccess& shard) {
    const std::unique_ptr<RowCursor> cursor = shard.OpenCursor(range_);
    charge_ = {};
    while (has_unread_entries_ && entries_.size() < read_count_) {
      CO_ASSIGN_OR_RETURN(const std::span<const KeyValue> entries,
                          co_await cursor->ReadRows(read_count_ - entries_.size()));
      has_unread_entries_ = !entries.empty();
      for (const KeyValue& entry : entries) {
        entries_.push_back(
            {std::string(entry.key.substr(prefix_.size())), std::string(entry.value)});
        charge_.AddSize(std::ssize(entry.key) + std::ssize(entry.value));
      }
    }
    if (has_unread_entries_) LimitRange(entries_.back().row_key, /*is_inclusive=*/false);
    std::ranges::reverse(entries_);
    read_count_ = std::min(2 * read_count_, max_read_count_);
    used_count_ = 0;
    co_return {};
  }

 private:
  // Makes `range_` start at `row_key`, or after it.
  void LimitRange(const std::string& row_key, bool is_inclusive) {
    std::string& bound = range_.is_reverse ? range_.end : range_.begin;
    bound = prefix_ + row_key;
    if (is_inclusive == range_.is_reverse) bound.push_back('\0');
  }

  std::string prefix_;
  KeyRange range_;  // Of the unread entries.
  size_t max_read_count_;
  size_t read_count_ = kMinReadEntryCount;
  size_t used_count_ = 0;  // Since the last read.
  bool has_unread_entries_ = true;
  std::vector<Entry> entries_;  // The next one is last.
  MemoryCharge charge_;
};

class TermCursor final : public RowCursor {
 public:
  TermCursor(ShardAccess& shard, std::vector<StorageId> storage_ids, uint32_t key_index,
             TermQuery query, bool is_reverse)
      : shard_(shard),
        storage_ids_(std::move(storage_ids)),
        key_index_(key_index),
        query_(std::move(query)),
        is_reverse_(is_reverse) {
    if (query_.needs_all_terms && query_.terms.size() > kMaxIntersectedTermCount)
      query_.terms.resize(kMaxIntersectedTermCount);
  }

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
    values_.clear();
    while (values_.size() < max_row_count) {
      if (!moved_lists_.empty()) {
        if (moved_lists_.back()->NeedsRead())
          CO_RETURN_IF_ERROR(co_await moved_lists_.back()->Read(shard_));
        InsertMovedList();
      } else if (!heap_.empty()) {
        AdvanceFirstList();
      } else if (next_storage_index_ < storage_ids_.size()) {
        OpenLists(storage_ids_[next_storage_index_++]);
      } else {
        break;
      }
    }
    entries_.clear();
    for (const std::string& value : values_) entries_.push_back({.value = value});
    co_return std::span<const KeyValue>(entries_);
  }

 private:
  bool IsAfter(const std::string& left_key, const std::string& right_key) const {
    return is_reverse_ ? left_key < right_key : left_key > right_key;
  }

  auto GetHeapOrder() const {
    return [this](const PostingList* left, const PostingList* right) {
      return IsAfter(left->GetEntry().row_key, right->GetEntry().row_key);
    };
  }

  void OpenLists(StorageId storage_id) {
    const size_t max_read_count = std::clamp(kMaxBufferedEntryCount / query_.terms.size(),
                                             kMinReadEntryCount, kMaxReadEntryCount);
    lists_.clear();
    lists_.reserve(query_.terms.size());
    charge_ = {};
    charge_.AddSize(static_cast<int64_t>(query_.terms.size() * sizeof(PostingList)));
    for (const int64_t term : query_.terms) {
      moved_lists_.push_back(&lists_.emplace_back(MakeTermPrefix(storage_id, key_index_, term),
                                                  is_reverse_, max_read_count));
    }
    furthest_key_.reset();
  }

  void InsertMovedList() {
    PostingList* list = moved_lists_.back();
    moved_lists_.pop_back();
    if (!list->IsAtEnd()) {
      const std::string& key = list->GetEntry().row_key;
      if (query_.needs_all_terms && (!furthest_key_ || IsAfter(key, *furthest_key_)))
        furthest_key_ = key;
      list->CountUse();
      heap_.push_back(list);
      std::ranges::push_heap(heap_, GetHeapOrder());
    } else if (query_.needs_all_terms) {
      heap_.clear();
      moved_lists_.clear();
    }
  }

  void AdvanceFirstList() {
    std::ranges::pop_heap(heap_, GetHeapOrder());
    PostingList* list = moved_lists_.emplace_back(heap_.back());
    heap_.pop_back();
    const PostingList::Entry& entry = list->GetEntry();
    if (query_.needs_all_terms && entry.row_key != *furthest_key_)
      return list->SkipTo(*furthest_key_);
    // In an intersection, all lists are at this row. In a union, the last list to leave it counts.
    if (query_.needs_all_terms || heap_.empty() || heap_[0]->GetEntry().row_key != entry.row_key)
      values_.push_back(entry.value);
    list->Advance();
  }

  ShardAccess& shard_;
  std::vector<StorageId> storage_ids_;
  uint32_t key_index_;
  TermQuery query_;
  bool is_reverse_;
  size_t next_storage_index_ = 0;

  std::vector<PostingList> lists_;
  MemoryCharge charge_;
  // Each of `lists_` is in one of these two, until it can contribute no further row.
  std::vector<PostingList*> moved_lists_;
  std::vector<PostingList*> heap_;
  std::optional<std::string> furthest_key_;  // Of the lists of an intersection.

  std::vector<std::string> values_;
  std::vector<KeyValue> entries_;
};

}  // namespace

std::unique_ptr<RowCursor> OpenTermCursor(ShardAccess& shard, std::vector<StorageId> storage_ids,
                                          uint32_t key_index, TermQuery query, bool is_reverse) {
  return std::make_unique<TermCursor>(shard, std::move(storage_ids), key_index, std::move(query),
                                      is_reverse);
}

}  // namespace snapshard::sql
