#include "storage/version_overlay.h"

#include <tuple>

#include "storage/lock_marker.h"

namespace snapshard {

VersionOverlay::Key::Key(std::string_view key)
    : prefix(GetKeyPrefix(key)), data(key.data()), size(static_cast<uint32_t>(key.size())) {}

RowVersion VersionOverlay::Entry::GetVersion() const {
  Decoder decoder({key.data + key.size, key.record_size - key.size});
  RowWrite write;
  write.DecodeFieldsAfterKey(decoder);
  return write.GetVersion(write_set->transaction_id);
}

int VersionOverlay::CompareWithPrefix(const Key& left, const Key& right) {
  if (left.prefix != right.prefix) return left.prefix < right.prefix ? -1 : 1;
  if (left.size == right.size && left.size <= sizeof(left.prefix)) return 0;
  return CompareKeys(left.GetBytes(), right.GetBytes());
}

bool VersionOverlay::EntryOrder::operator()(const Entry& left, const Entry& right) const {
  if (const int order = CompareWithPrefix(left.key, right.key); order != 0) return order < 0;
  return left.write_set->prepare_number > right.write_set->prepare_number;
}

bool VersionOverlay::EntryOrder::operator()(const Entry& left, const Key& right) const {
  return CompareWithPrefix(left.key, right) < 0;
}

bool VersionOverlay::EntryOrder::operator()(const Key& left, const Entry& right) const {
  return CompareWithPrefix(left, right.key) < 0;
}

void VersionOverlay::AddSegment(const WriteSet& write_set, std::string_view segment) {
  IndexRecords(write_set, segment);
}

void VersionOverlay::IndexRecords(const WriteSet& write_set, std::string_view records) const {
  Decoder decoder(records);
  std::optional<Entries::iterator> previous;
  while (!decoder.IsAtEnd()) {
    Key key(decoder.Read<RowWrite>().key);
    CHECK(!decoder.HasFailed());
    key.record_size = static_cast<uint32_t>(decoder.GetRemainingBytes().data() - key.data);
    const Entry entry{key, &write_set};
    const size_t entry_count = entries_.size();
    // A segment is sorted, so the hint spares most rows of a large one the search from the root.
    previous =
        previous ? entries_.insert(std::next(*previous), entry) : entries_.insert(entry).first;
    CHECK_GT(entries_.size(), entry_count);
  }
}

std::string_view VersionOverlay::DeferWrites(const WriteSet& write_set, std::string_view segment,
                                             size_t chunk_size) {
  while (true) {
    Chunk chunk;
    std::string_view last_key;
    for (Decoder decoder(segment); !decoder.IsAtEnd() && chunk.records.size() <= chunk_size;) {
      const std::string_view key = decoder.Read<RowWrite>().key;
      CHECK(!decoder.HasFailed());
      if (IsLockMarker(key)) break;
      if (chunk.records.empty()) chunk.first_key = key;
      last_key = key;
      chunk.records = segment.substr(0, segment.size() - decoder.GetRemainingBytes().size());
      ++deferred_version_count_;
    }
    if (chunk.records.empty()) return segment;
    if (!HasDeferredChunks() || deferred_write_sets_.back().write_set != &write_set)
      deferred_write_sets_.push_back({&write_set});
    CHECK(deferred_write_sets_.back().chunks.emplace(last_key, chunk).second);
    segment.remove_prefix(chunk.records.size());
  }
}

void VersionOverlay::IndexDeferredChunks(size_t max_size) {
  for (size_t size = 0; size < max_size && HasDeferredChunks();) {
    DeferredWriteSet& deferred = deferred_write_sets_.back();
    if (deferred.chunks.empty()) {
      deferred_write_sets_.pop_back();
    } else {
      size += deferred.chunks.begin()->second.records.size();
      IndexChunk(deferred, deferred.chunks.begin());
    }
  }
}

void VersionOverlay::IndexChunk(DeferredWriteSet& deferred, Chunks::iterator chunk) const {
  const size_t entry_count = entries_.size();
  IndexRecords(*deferred.write_set, chunk->second.records);
  deferred_version_count_ -= entries_.size() - entry_count;
  deferred.chunks.erase(chunk);
}

VersionOverlay::Entries::const_iterator VersionOverlay::SeekKey(const Key& key) const {
  for (DeferredWriteSet& deferred : deferred_write_sets_) {
    const auto chunk = deferred.chunks.lower_bound(key.GetBytes());
    if (chunk != deferred.chunks.end() && chunk->second.first_key <= key.GetBytes())
      IndexChunk(deferred, chunk);
  }
  return entries_.lower_bound(key);
}

VersionOverlay::Chunks::iterator VersionOverlay::DeferredWriteSet::FindChunk(
    const KeyRange& range) {
  auto chunk = chunks.lower_bound(range.is_reverse ? range.end : range.begin);
  if (chunk != chunks.end() && chunk->second.first_key < range.end) return chunk;
  if (!range.is_reverse || chunk == chunks.begin()) return chunks.end();
  --chunk;
  return chunk->first >= range.begin ? chunk : chunks.end();
}

void VersionOverlay::IndexRangePrefix(KeyRange& range) const {
  for (DeferredWriteSet& deferred : deferred_write_sets_) {
    const auto chunk = deferred.FindChunk(range);
    if (chunk == deferred.chunks.end()) continue;
    const std::string_view final_key = range.is_reverse ? chunk->second.first_key : chunk->first;
    IndexChunk(deferred, chunk);
    if (Contains(range, final_key)) TruncateAfter(range, final_key);
  }
}

void VersionOverlay::RemoveSegment(const WriteSet& write_set, std::string_view segment) {
  VisitRecords<RowWrite>(segment, [&](const RowWrite& write) {
    const auto entry = entries_.find(Entry{Key(write.key), &write_set});
    CHECK(entry != entries_.end());
    entries_.erase(entry);
  });
}

VersionOverlay::Lookup VersionOverlay::FindVersion(Entries::const_iterator entry, const Key& key,
                                                   const Snapshot& snapshot,
                                                   bool requires_visibility) const {
  for (; entry != entries_.end() && CompareWithPrefix(entry->key, key) == 0; ++entry) {
    const WriteSet& write_set = *entry->write_set;
    if (write_set.outcome == TransactionOutcome::kAborted || write_set.is_stored) continue;
    const bool is_visible = snapshot.IsVisible(write_set.transaction_id);
    if (write_set.outcome == TransactionOutcome::kInProgress) {
      if (is_visible) return {.undecided_id = write_set.transaction_id};
    } else if (is_visible || !requires_visibility) {
      return {.version = entry->GetVersion()};
    }
  }
  return {};
}

VersionOverlay::Lookup VersionOverlay::FindVisible(std::string_view key,
                                                   const Snapshot& snapshot) const {
  const Key search_key(key);
  return FindVersion(SeekKey(search_key), search_key, snapshot,
                     /*requires_visibility=*/true);
}

VersionOverlay::Lookup VersionOverlay::FindNewest(std::string_view key,
                                                  const Snapshot& snapshot) const {
  const Key search_key(key);
  return FindVersion(SeekKey(search_key), search_key, snapshot,
                     /*requires_visibility=*/false);
}

SnapshotVersion VersionOverlay::FindLockMarker(std::string_view key,
                                               const Snapshot& snapshot) const {
  SnapshotVersion version = 0;
  const Key search_key(key);
  for (auto entry = SeekKey(search_key);
       entry != entries_.end() && CompareWithPrefix(entry->key, search_key) == 0; ++entry) {
    const WriteSet& write_set = *entry->write_set;
    if (write_set.outcome != TransactionOutcome::kCommitted) continue;
    if (!snapshot.IsVisible(write_set.transaction_id)) {
      version = std::max(version, write_set.commit_version);
    }
    if (!IsSharedLockMarker(key)) break;
  }
  return version;
}

std::vector<RowVersion> VersionOverlay::ListUndecided(std::string_view key) const {
  std::vector<RowVersion> versions;
  const Key search_key(key);
  for (auto entry = SeekKey(search_key);
       entry != entries_.end() && CompareWithPrefix(entry->key, search_key) == 0; ++entry) {
    if (entry->write_set->outcome == TransactionOutcome::kInProgress)
      versions.push_back(entry->GetVersion());
  }
  return versions;
}

TransactionId VersionOverlay::ScanVisible(KeyRange& range, const Snapshot& snapshot,
                                          const BucketSet& buckets, SliceLimit limit,
                                          RowRun& run) const {
  run.Clear();
  IndexRangePrefix(range);
  auto boundary = entries_.lower_bound(Key(range.is_reverse ? range.end : range.begin));
  while (boundary != (range.is_reverse ? entries_.begin() : entries_.end())) {
    const Key key = (range.is_reverse ? std::prev(boundary) : boundary)->key;
    if (!Contains(range, key.GetBytes())) break;
    const auto has_key = [&](auto entry) { return CompareWithPrefix(entry->key, key) == 0; };
    if (range.is_reverse) {
      while (boundary != entries_.begin() && has_key(std::prev(boundary))) --boundary;
    }
    const Lookup lookup = FindVersion(boundary, key, snapshot, /*requires_visibility=*/true);
    if (lookup.undecided_id != kInvalidTransactionId) return lookup.undecided_id;
    if (lookup.version)
      run.Append(key.GetBytes(),
                 buckets[lookup.version->bucket] ? lookup.version->value : std::nullopt);
    if (!run.CountKey(limit)) {
      TruncateAfter(range, key.GetBytes());
      break;
    }
    if (!range.is_reverse) {
      while (boundary != entries_.end() && has_key(boundary)) ++boundary;
    }
  }
  return kInvalidTransactionId;
}

void VersionOverlay::ScanCommitted(KeyRange& range, VersionVisitor visitor) const {
  constexpr size_t kMaxVersionCount = 4096;  // It runs on the event loop.
  IndexRangePrefix(range);
  size_t version_count = 0;
  for (auto entry = entries_.lower_bound(Key(range.begin));
       entry != entries_.end() && Contains(range, entry->key.GetBytes());) {
    const Key key = entry->key;
    const Lookup lookup = FindVersion(entry, key, Snapshot(), /*requires_visibility=*/false);
    for (; entry != entries_.end() && CompareWithPrefix(entry->key, key) == 0; ++entry)
      ++version_count;
    if ((lookup.version && !visitor(key.GetBytes(), *lookup.version)) ||
        version_count >= kMaxVersionCount)
      return TruncateAfter(range, key.GetBytes());
  }
}

ChangeSample VersionOverlay::SampleVersions(const KeyRange& range) const {
  constexpr size_t kMaxVersionCount = 500'000;  // It runs on the event loop.
  const auto is_live = [](const Entry& entry) {
    return entry.write_set->outcome != TransactionOutcome::kAborted;
  };
  ChangeSample sample;
  const auto end = entries_.lower_bound(Key(range.end));
  auto entry = entries_.lower_bound(Key(range.begin));
  for (size_t count = 0; count < kMaxVersionCount && entry != end; ++count, ++entry) {
    if (!sample.CountWrite()) continue;
    const auto newest = std::find_if(entries_.lower_bound(entry->key), std::next(entry), is_live);
    if (newest == entry) sample.DescribeWrite(entry->key.GetBytes(), entry->GetVersion().value);
  }
  return sample;
}

bool VersionOverlay::MayHaveInvisibleVersion(
    const KeyRange& range, absl::FunctionRef<bool(TransactionId)> is_visible) const {
  constexpr size_t kMaxVersionCount = 4096;  // It runs on the event loop.
  if (HasDeferredChunks()) return true;
  size_t version_count = 0;
  for (auto entry = entries_.lower_bound(Key(range.begin));
       entry != entries_.end() && entry->key.GetBytes() < range.end; ++entry) {
    const WriteSet& write_set = *entry->write_set;
    if (++version_count > kMaxVersionCount || (write_set.outcome != TransactionOutcome::kAborted &&
                                               !is_visible(write_set.transaction_id)))
      return true;
  }
  return false;
}

bool VersionOverlay::HasVersionIn(const KeyRange& range) const {
  if (HasDeferredChunks()) return true;
  const auto entry = entries_.lower_bound(Key(range.begin));
  return entry != entries_.end() && entry->key.GetBytes() < range.end;
}

}  // namespace snapshard
