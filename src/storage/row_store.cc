#include "storage/row_store.h"

#include <algorithm>
#include <vector>

#include "storage/cache_record.h"
#include "storage/key_range.h"
#include "storage/lock_marker.h"
#include "storage/sorted_key_reader.h"

namespace snapshard {
namespace {

// The limits of a slice of a sweep, for which spills wait.
constexpr size_t kSweepKeyCount = 20'000;
constexpr size_t kSweepSize = size_t{1} << 20;
// The same for the scan of a resize. Each slice costs a round trip, even if few of its rows move.
constexpr size_t kMoveKeyCount = 200'000;
constexpr size_t kMoveSize = size_t{8} << 20;
constexpr size_t kRowCountIncrement = 16;

// An element of a value in Keyspace::kHistory, which is a sequence of them. One without a writer
// and a value marks the last deletion of the key, which a writer with an older snapshot must
// detect.
struct SupersededVersion {
  TransactionId writer_id = kInvalidTransactionId;
  TransactionId successor_id = kInvalidTransactionId;
  SnapshotVersion successor_commit_version = 0;
  std::optional<std::string_view> value;

  BucketId bucket = kUnknownBucket;

  void EncodeTo(Encoder& encoder) const {
    encoder.Write(writer_id);
    encoder.Write(successor_id);
    encoder.Write(successor_commit_version);
    EncodeTaggedValue(encoder, value, bucket);
  }
  void DecodeFrom(Decoder& decoder) {
    decoder.Read(writer_id);
    decoder.Read(successor_id);
    decoder.Read(successor_commit_version);
    DecodeTaggedValue(decoder, value, bucket);
  }
};

bool IsPinned(const SupersededVersion& version, std::span<const PinnedSnapshot> pinned_snapshots) {
  return std::ranges::any_of(pinned_snapshots, [&](const PinnedSnapshot& snapshot) {
    return version.writer_id < snapshot.xmax && version.successor_commit_version > snapshot.version;
  });
}

// Returns an element without a successor if the history of `key` has no deletion.
Result<SupersededVersion> ReadDeletion(KeyValueStore& store, std::string_view key, ReadMode mode) {
  std::string history;
  ASSIGN_OR_RETURN(const bool is_found, store.Read(Keyspace::kHistory, key, mode, history));
  SupersededVersion deletion;
  if (!is_found) return deletion;
  VisitRecords<SupersededVersion>(history, [&](const SupersededVersion& version) {
    if (!version.value) deletion = version;
  });
  return deletion;
}

// A value in Keyspace::kRows is a zero byte and the little-endian bucket, unless that is unknown;
// the writer's ID; a tag; and the row. The tag is twice the key writer's offset, or for a spilled
// row twice its command plus one.
constexpr size_t kBucketPrefixSize = 3;

void EncodeStoredRow(BucketId bucket, TransactionId writer_id, int64_t tag, std::string_view row,
                     std::string& output) {
  output.clear();
  if (bucket != kUnknownBucket)
    output = {0, static_cast<char>(bucket), static_cast<char>(bucket >> 8)};
  Encoder encoder(output);
  encoder.Write(writer_id);
  encoder.Write(tag);
  encoder.WriteBytes(row);
}

struct StoredRow {
  [[gnu::always_inline]] explicit StoredRow(std::string_view bytes) {
    if (bytes.size() >= kBucketPrefixSize && bytes[0] == 0) [[likely]] {
      bucket = boost::endian::load_little_u16(reinterpret_cast<const unsigned char*>(&bytes[1]));
      CHECK(bucket < kUnknownBucket);
      bytes.remove_prefix(kBucketPrefixSize);
    }
    Decoder decoder(bytes);
    decoder.Read(writer_id);
    decoder.Read(tag);
    CHECK(!decoder.HasFailed());
    value = decoder.GetRemainingBytes();
  }

  bool IsSpilled() const { return tag % 2 != 0; }

  // Returns a version without a writer and a value for a spilled row that was discarded.
  RowVersion Resolve(const BulkLoadTable& bulk_loads) const {
    if (!IsSpilled()) return {writer_id, writer_id - tag / 2, value, std::nullopt, bucket};
    const auto command_id = static_cast<CommandId>(tag / 2);
    const TransactionOutcome outcome = bulk_loads.GetRowOutcome(writer_id, command_id);
    if (outcome == TransactionOutcome::kAborted) return {};
    RowVersion version{writer_id, writer_id, value, std::nullopt, bucket};
    if (outcome == TransactionOutcome::kInProgress) version.undecided_command_id = command_id;
    return version;
  }

  TransactionId writer_id = kInvalidTransactionId;
  int64_t tag = 0;
  BucketId bucket = kUnknownBucket;
  std::string_view value;
};

// Filters the rows of one slice. Consecutive spilled rows mostly have the same writer and command.
class VisibilityFilter {
 public:
  VisibilityFilter(const RowReader& reader, const BulkLoadTable& bulk_loads)
      : reader_(reader), bulk_loads_(bulk_loads) {}

  [[gnu::always_inline]] bool IsVisible(const StoredRow& row) {
    if (!reader_.buckets[row.bucket]) [[unlikely]]
      return false;
    if (!row.IsSpilled()) return reader_.snapshot.IsVisible(row.writer_id);
    if (row.writer_id != last_writer_id_ || row.tag != last_tag_) ResolveSpilledRowVisibility(row);
    return is_last_visible_;
  }

  TransactionId GetUndecidedId() const { return undecided_id_; }

 private:
  [[gnu::noinline]] void ResolveSpilledRowVisibility(StoredRow row) {
    const RowVersion version = row.Resolve(bulk_loads_);
    const RowReader::Visibility visibility = reader_.GetVisibility(version);
    if (visibility == RowReader::Visibility::kUnknownUntilDecision) undecided_id_ = row.writer_id;
    last_writer_id_ = row.writer_id;
    last_tag_ = row.tag;
    is_last_visible_ = version.value && visibility == RowReader::Visibility::kVisible;
  }

  const RowReader& reader_;
  const BulkLoadTable& bulk_loads_;
  TransactionId last_writer_id_ = kInvalidTransactionId;
  int64_t last_tag_ = 0;
  bool is_last_visible_ = false;
  TransactionId undecided_id_ = kInvalidTransactionId;
};

// Calls `sweep_key` for a bounded prefix of `range`, and removes that prefix from `range`. When
// `sweep_key` returns false, it has dealt with the rest of the range.
Status SweepSlice(KeyValueStore& store, Keyspace keyspace, KeyRange& range, ScanVisitor sweep_key) {
  KeyRange swept_range = range;
  size_t key_count = 0;
  size_t size = 0;
  RETURN_IF_ERROR(store.Scan(keyspace, range, ReadMode::kSequential,
                             [&](std::string_view key, std::string_view value) {
                               if (!sweep_key(key, value)) return false;
                               size += key.size() + value.size();
                               if (++key_count < kSweepKeyCount && size < kSweepSize) return true;
                               TruncateAfter(swept_range, key);
                               return false;
                             }));
  RemovePrefix(range, swept_range);
  return {};
}

}  // namespace

struct RowStore::CommittedWrite {
  KeyPrefix prefix;
  RowWrite write;
  const WriteSet* const* position;  // In commit order.

  const WriteSet& GetWriteSet() const { return **position; }
};

Result<RowVersion> RowStore::ReadNewest(std::string_view key, ReadMode mode,
                                        std::string& buffer) const {
  ASSIGN_OR_RETURN(const bool is_found, store_.Read(Keyspace::kRows, key, mode, buffer));
  return is_found ? StoredRow(buffer).Resolve(bulk_loads_) : RowVersion();
}

std::optional<std::string_view> RowStore::FindVisibleValue(std::string_view history,
                                                           const RowReader& reader) {
  std::optional<std::string_view> value;
  VisitRecords<SupersededVersion>(history, [&](const SupersededVersion& version) {
    if (version.value && reader.buckets[version.bucket] &&
        reader.snapshot.IsVisible(version.writer_id) &&
        !reader.snapshot.IsVisible(version.successor_id)) {
      value = version.value;
    }
  });
  return value;
}

Result<std::string_view> RowStore::ReadHistory(std::string_view key, ReadMode mode,
                                               std::string& buffer) const {
  ASSIGN_OR_RETURN(const bool is_found, store_.Read(Keyspace::kHistory, key, mode, buffer));
  return is_found ? std::string_view(buffer) : std::string_view();
}

Status RowStore::VisitStoredKeys(std::span<const BulkRow> rows, KeyVisitor visitor) const {
  RETURN_IF_ERROR(
      ReadSortedKeys(store_, Keyspace::kRows, rows, [&](size_t index, std::string_view row) {
        const RowVersion version = StoredRow(row).Resolve(bulk_loads_);
        if (version.value) visitor(index, version);
      }));
  return ReadSortedKeys(store_, Keyspace::kHistory, rows,
                        [&](size_t index, std::string_view) { visitor(index, {}); });
}

Result<TransactionId> RowStore::ReadDeleter(std::string_view key, ReadMode mode) const {
  ASSIGN_OR_RETURN(const SupersededVersion deletion, ReadDeletion(store_, key, mode));
  return deletion.successor_id;
}

Result<SnapshotVersion> RowStore::ReadLockMarker(std::string_view key, ReadMode mode) const {
  ASSIGN_OR_RETURN(const SupersededVersion marker, ReadDeletion(store_, key, mode));
  return marker.successor_commit_version;
}

Result<TransactionId> RowStore::ScanNewest(KeyRange& range, const RowReader& reader,
                                           SliceLimit limit, ReadMode mode,
                                           StoredSlice& slice) const {
  RETURN_IF_ERROR(store_.ReadChunk(Keyspace::kRows, range, mode, limit.key_count, slice.records));
  VisibilityFilter filter(reader, bulk_loads_);
  // The loop writes through a local pointer, because push_back() would reload the vector.
  std::vector<KeyValue>& rows = slice.rows;
  KeyValue* output = rows.data();
  KeyValue* output_end = output + rows.size();
  size_t key_count = 0;
  for (std::string_view rest = slice.records; !rest.empty(); ++key_count) {
    const CacheRecord record = CacheRecord::TakeFrom(rest);
    if (!record.value) continue;
    const StoredRow row(*record.value);
    if (!filter.IsVisible(row)) continue;
    if (output == output_end) [[unlikely]] {
      const size_t row_count = rows.size();
      rows.resize(row_count + kRowCountIncrement);
      output = rows.data() + row_count;
      output_end = output + kRowCountIncrement;
    }
    *output++ = {record.key, row.value};
  }
  rows.resize(output - rows.data());
  if (range.is_reverse) std::ranges::reverse(rows);
  slice.key_count = key_count;
  return filter.GetUndecidedId();
}

Status RowStore::ScanSuperseded(KeyRange& range, const RowReader& reader, SliceLimit limit,
                                ReadMode mode, RowRun& run) const {
  run.Clear();
  std::optional<std::string> last_key;
  RETURN_IF_ERROR(store_.Scan(Keyspace::kHistory, range, mode,
                              [&](std::string_view key, std::string_view history) {
                                if (const auto value = FindVisibleValue(history, reader))
                                  run.Append(key, value);
                                if (run.CountKey(limit)) return true;
                                last_key = key;
                                return false;
                              }));
  if (last_key) TruncateAfter(range, *last_key);
  return {};
}

HashMap<std::string_view, BucketId> RowStore::ListTags(const StoredSlice& slice) {
  HashMap<std::string_view, BucketId> tags;
  for (std::string_view rest = slice.records; !rest.empty();) {
    const CacheRecord record = CacheRecord::TakeFrom(rest);
    if (record.value) tags.emplace(record.key, StoredRow(*record.value).bucket);
  }
  return tags;
}

Status RowStore::AddCommits(std::span<const WriteSet* const> write_sets,
                            std::span<const PinnedSnapshot> pinned_snapshots,
                            WriteBatch& batch) const {
  std::vector<CommittedWrite> writes;
  for (const WriteSet* const& write_set : write_sets) {
    for (const std::string& segment : write_set->segments) {
      VisitRecords<RowWrite>(segment, [&](const RowWrite& write) {
        writes.push_back({GetKeyPrefix(write.key), write, &write_set});
      });
    }
  }
  std::ranges::sort(writes, [](const CommittedWrite& left, const CommittedWrite& right) {
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    return std::tie(left.write.key, left.position) < std::tie(right.write.key, right.position);
  });

  std::string stored_row;
  for (auto first = writes.begin(), last = first; first != writes.end(); first = last) {
    const std::string_view key = first->write.key;
    last = std::find_if(first, writes.end(),
                        [&](const auto& write) { return write.write.key != key; });
    if (IsLockMarker(key)) {
      RETURN_IF_ERROR(AddLockMarker({first, last}, pinned_snapshots, batch));
      continue;
    }
    if (!pinned_snapshots.empty()) {
      RETURN_IF_ERROR(AddSupersededVersions({first, last}, pinned_snapshots, batch));
    }
    if (const CommittedWrite& newest = *std::prev(last); newest.write.value) {
      EncodeStoredRow(newest.write.bucket, newest.GetWriteSet().transaction_id,
                      2 * newest.write.key_writer_offset, *newest.write.value, stored_row);
      batch.Put(Keyspace::kRows, key, stored_row);
    } else {
      batch.Delete(Keyspace::kRows, key);
    }
  }
  return {};
}

Status RowStore::AddLockMarker(std::span<const CommittedWrite> writes,
                               std::span<const PinnedSnapshot> pinned_snapshots,
                               WriteBatch& batch) const {
  const auto latest = std::ranges::max_element(
      writes, {}, [](const CommittedWrite& write) { return write.GetWriteSet().commit_version; });
  const SupersededVersion marker{kInvalidTransactionId, latest->GetWriteSet().transaction_id,
                                 latest->GetWriteSet().commit_version};
  if (!IsPinned(marker, pinned_snapshots)) return {};
  const std::string_view key = latest->write.key;
  if (IsSharedLockMarker(key)) {
    ASSIGN_OR_RETURN(const SnapshotVersion stored_version,
                     ReadLockMarker(key, ReadMode::kBlocking));
    if (stored_version >= marker.successor_commit_version) return {};
  }
  batch.Put(Keyspace::kHistory, key, Encode(marker));
  return {};
}

Status RowStore::AddSupersededVersions(std::span<const CommittedWrite> writes,
                                       std::span<const PinnedSnapshot> pinned_snapshots,
                                       WriteBatch& batch) const {
  const std::string_view key = writes.front().write.key;
  std::string buffer;
  RowVersion previous;
  const TransactionId max_xmax = std::ranges::max(pinned_snapshots, {}, &PinnedSnapshot::xmax).xmax;
  if (writes.front().write.MayReplaceRowBelow(writes.front().GetWriteSet().transaction_id,
                                              max_xmax)) {
    ASSIGN_OR_RETURN(previous, ReadNewest(key, ReadMode::kBlocking, buffer));
  }
  std::string history;
  for (const CommittedWrite& write : writes) {
    const WriteSet& write_set = write.GetWriteSet();
    if (previous.value) {
      const SupersededVersion version{previous.writer_id, write_set.transaction_id,
                                      write_set.commit_version, previous.value, previous.bucket};
      if (IsPinned(version, pinned_snapshots)) Encoder(history).Write(version);
    }
    previous = write.write.GetVersion(write_set.transaction_id);
  }
  const SupersededVersion deletion{kInvalidTransactionId, previous.writer_id,
                                   writes.back().GetWriteSet().commit_version};
  if (writes.back().write.NeedsDeletionMarker() && IsPinned(deletion, pinned_snapshots))
    Encoder(history).Write(deletion);
  if (history.empty()) return {};

  ASSIGN_OR_RETURN(const auto earlier_history, store_.Get(Keyspace::kHistory, key));
  VisitRecords<SupersededVersion>(earlier_history.value_or(""), [&](const auto& version) {
    if (version.value && IsPinned(version, pinned_snapshots)) Encoder(history).Write(version);
  });
  batch.Put(Keyspace::kHistory, key, history);
  return {};
}

void RowStore::AddSpilledRows(TransactionId transaction_id, CommandId command_id,
                              std::string_view rows, WriteBatch& batch) {
  std::string stored_row;
  VisitRecords<RowWrite>(rows, [&](const RowWrite& write) {
    EncodeStoredRow(write.bucket, transaction_id, 2 * int64_t{command_id} + 1, *write.value,
                    stored_row);
    batch.Put(Keyspace::kRows, write.key, stored_row);
  });
}

void RowStore::AddEdits(std::string_view rows, WriteBatch& batch) {
  std::string stored_row;
  VisitRecords<RowEdit>(rows, [&](const RowEdit& edit) {
    const RowWrite& write = edit.write;
    if (!write.value) return batch.Delete(Keyspace::kRows, write.key);
    EncodeStoredRow(write.bucket, edit.writer_id, 2 * write.key_writer_offset, *write.value,
                    stored_row);
    batch.Put(Keyspace::kRows, write.key, stored_row);
  });
}

Status RowStore::AddTags(std::string_view tags, WriteBatch& batch) const {
  std::string bytes;
  std::string tagged_row;
  for (Decoder decoder(tags); !decoder.IsAtEnd();) {
    const auto write = decoder.Read<RowWrite>();
    ASSIGN_OR_RETURN(const bool is_found,
                     store_.Read(Keyspace::kRows, write.key, ReadMode::kSequential, bytes));
    if (!is_found) continue;
    const StoredRow row(bytes);
    EncodeStoredRow(write.bucket, row.writer_id, row.tag, row.value, tagged_row);
    batch.Put(Keyspace::kRows, write.key, tagged_row);
  }
  return {};
}

Status RowStore::ScanCommitted(KeyRange& range, VersionVisitor visitor) const {
  size_t key_count = 0;
  size_t size = 0;
  return store_.Scan(Keyspace::kRows, KeyRange(range), ReadMode::kSequential,
                     [&](std::string_view key, std::string_view bytes) {
                       const RowVersion version = StoredRow(bytes).Resolve(bulk_loads_);
                       const bool is_committed = version.value && !version.undecided_command_id;
                       size += key.size() + bytes.size();
                       if ((!is_committed || visitor(key, version)) &&
                           ++key_count < kMoveKeyCount && size < kMoveSize)
                         return true;
                       TruncateAfter(range, key);
                       return false;
                     });
}

Status RowStore::ScanStoredRows(const KeyRange& range, size_t max_key_count,
                                ScanVisitor visitor) const {
  size_t key_count = 0;
  return store_.Scan(Keyspace::kRows, range, ReadMode::kSequential,
                     [&](std::string_view key, std::string_view bytes) {
                       const RowVersion version = StoredRow(bytes).Resolve(bulk_loads_);
                       return (!version.value || visitor(key, *version.value)) &&
                              ++key_count < max_key_count;
                     });
}

Status RowStore::ScanUndecided(
    TransactionId transaction_id, KeyRange& range,
    absl::FunctionRef<void(std::string_view key, const RowVersion&)> visitor) const {
  size_t size = 0;
  return store_.Scan(Keyspace::kRows, std::exchange(range, {.begin = range.end, .end = range.end}),
                     ReadMode::kSequential, [&](std::string_view key, std::string_view bytes) {
                       const StoredRow row(bytes);
                       if (row.writer_id != transaction_id) return true;
                       const RowVersion version = row.Resolve(bulk_loads_);
                       if (!version.undecided_command_id) return true;
                       if (size >= kSweepSize) {
                         range.begin = key;
                         return false;
                       }
                       size += key.size() + row.value.size();
                       visitor(key, version);
                       return true;
                     });
}

void RowStore::AddRangeRemoval(const KeyRange& range, WriteBatch& batch) {
  batch.DeleteRange(Keyspace::kRows, range.begin, range.end);
  batch.DeleteRange(Keyspace::kHistory, range.begin, range.end);
}

Status RowStore::AddHistorySweep(KeyRange& range, std::span<const PinnedSnapshot> pinned_snapshots,
                                 WriteBatch& batch) const {
  std::string kept_history;
  const auto sweep_key = [&](std::string_view key, std::string_view history) {
    if (pinned_snapshots.empty()) {
      batch.DeleteRange(Keyspace::kHistory, key, range.end);
      return false;
    }
    kept_history.clear();
    VisitRecords<SupersededVersion>(history, [&](const SupersededVersion& version) {
      if (IsPinned(version, pinned_snapshots)) Encoder(kept_history).Write(version);
    });
    if (kept_history.empty()) {
      batch.Delete(Keyspace::kHistory, key);
    } else if (kept_history.size() < history.size()) {
      batch.Put(Keyspace::kHistory, key, kept_history);
    }
    return true;
  };
  return SweepSlice(store_, Keyspace::kHistory, range, sweep_key);
}

Status RowStore::AddSpillSweep(KeyRange& range, WriteBatch& batch) const {
  return SweepSlice(store_, Keyspace::kRows, range,
                    [&](std::string_view key, std::string_view row) {
                      if (!StoredRow(row).Resolve(bulk_loads_).value)
                        batch.Delete(Keyspace::kRows, key);
                      return true;
                    });
}

Result<uint64_t> RowStore::EstimateSize(const KeyRange& range, const ChangeSample& changes) const {
  uint64_t size = 0;
  uint64_t prefix_row_count = 0;
  RETURN_IF_ERROR(store_.Scan(Keyspace::kRows, range, ReadMode::kSequential,
                              [&](std::string_view key, std::string_view row) {
                                ++prefix_row_count;
                                size += key.size() + StoredRow(row).value.size();
                                return size < KeyValueStore::kEstimationPrefixSize;
                              }));
  if (size >= KeyValueStore::kEstimationPrefixSize) {
    ASSIGN_OR_RETURN(const uint64_t row_count, store_.EstimateEntryCount(Keyspace::kRows, range));
    size = size * row_count / prefix_row_count;
  }
  std::string row;
  return changes.AdjustSize(size, [&](std::string_view key) -> Result<size_t> {
    ASSIGN_OR_RETURN(const bool is_found,
                     store_.Read(Keyspace::kRows, key, ReadMode::kSequential, row));
    return is_found ? key.size() + StoredRow(row).value.size() : 0;
  });
}

Result<uint64_t> RowStore::EstimateRowCount(const KeyRange& range,
                                            const ChangeSample& changes) const {
  std::string buffer;
  ASSIGN_OR_RETURN(const uint64_t count, store_.EstimateEntryCount(Keyspace::kRows, range));
  return changes.AdjustCount(count, [&](std::string_view key) {
    return store_.Read(Keyspace::kRows, key, ReadMode::kSequential, buffer);
  });
}

}  // namespace snapshard
