#include "datanode/export_batch.h"

#include <boost/endian/conversion.hpp>

#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

KeyRange GetStorageRangeOfKey(std::string_view key) {
  return GetStorageRange(
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(key.data())));
}

}  // namespace

ExportBatch::ExportBatch(const GroupState& state, ImportCursor previous, const BucketSet& buckets,
                         size_t max_size, uint64_t max_row_count)
    : cursor_(std::move(previous)),
      buckets_(buckets),
      max_size_(max_size),
      max_row_count_(max_row_count) {
  ++cursor_.sequence;
  if (cursor_.state == ImportCursor::State::kEmpty) {
    cursor_.state = ImportCursor::State::kCopying;
    cursor_.commit_index = state.GetAppliedIndex();
    cursor_.scan_range = {GetStorageRangeOfKey(kLockMarkerPrefix).end, GetFullRange().end};
  }
  if (IsEmpty(cursor_.scan_range)) cursor_.scan_range = std::exchange(cursor_.next_scan_range, {});
}

void ExportBatch::CopyRecentVersions(const VersionOverlay& overlay) {
  slice_ = cursor_.scan_range;
  uint64_t row_count = 0;
  overlay.ScanCommitted(slice_, [&](std::string_view key, const RowVersion& version) {
    if (buckets_[version.bucket]) {
      Encoder(recent_rows_).Write(RowEdit::FromVersion(key, version));
      last_recent_key_ = key;
      ++row_count;
    }
    return recent_rows_.size() < max_size_ && row_count < max_row_count_;
  });
}

void ExportBatch::AddScannedRow(std::string_view key, const RowVersion& version) {
  // Two wide versions of a row would not fit into a log entry.
  if (!buckets_[version.bucket] || key == last_recent_key_) return;
  Encoder(rows_).Write(RowEdit::FromVersion(key, version));
  ++cursor_.row_count;
  ++slice_row_count_;
}

Result<bool> ExportBatch::ScanStore(const RowStore& store, const BucketResolver* resolver) {
  const bool has_only_replicated_rows = buckets_ == BucketSet().set(kReplicatedBucket);
  std::optional<std::string> skipped_storage_end;
  std::string untagged_rows;
  RETURN_IF_ERROR(store.ScanCommitted(slice_, [&](std::string_view key, const RowVersion& version) {
    if (has_only_replicated_rows && version.bucket < kBucketCount) {
      skipped_storage_end = GetStorageRangeOfKey(key).end;
      return false;
    }
    if (version.bucket == kUnknownBucket)
      Encoder(untagged_rows).Write(RowEdit::FromVersion(key, version));
    AddScannedRow(key, version);
    return rows_.size() + untagged_rows.size() < max_size_ && slice_row_count_ < max_row_count_;
  }));
  if (!untagged_rows.empty() && resolver == nullptr) return false;

  std::string buffer;
  const auto read_row = [&](std::string_view key) -> Result<std::optional<std::string_view>> {
    ASSIGN_OR_RETURN(const RowVersion row, store.ReadNewest(key, ReadMode::kSequential, buffer));
    return row.value;
  };
  for (Decoder decoder(untagged_rows); !decoder.IsAtEnd();) {
    auto [writer_id, write] = decoder.Read<RowEdit>();
    ASSIGN_OR_RETURN(write.bucket, resolver->ComputeBucket({write.key, *write.value}, read_row));
    if (write.bucket == kUnknownBucket) continue;
    Encoder(tags_).Write(RowWrite{.key = write.key, .bucket = write.bucket});
    AddScannedRow(write.key, write.GetVersion(writer_id));
  }
  VisitRecords<RowEdit>(recent_rows_, [&](const RowEdit& edit) {
    if (!Contains(slice_, edit.write.key)) return;
    Encoder(rows_).Write(edit);
    ++slice_row_count_;
  });
  cursor_.scan_range.begin = skipped_storage_end.value_or(slice_.end);
  return true;
}

bool ExportBatch::AddCommits(const GroupState& state) {
  const ResizeState& resize = state.GetResizeState();
  cursor_.source_index = state.GetAppliedIndex();
  if (!resize.hold_index || cursor_.commit_index < *resize.hold_index) {
    cursor_.state = ImportCursor::State::kInvalid;
    rows_.clear();
    return false;
  }
  const bool has_all_commits = AddLogEntries(state);
  if (cursor_.HasUnscannedKeys()) return false;
  if (resize.seal_index != 0 && cursor_.commit_index >= resize.seal_index)
    cursor_.state = ImportCursor::State::kComplete;
  return has_all_commits;
}

bool ExportBatch::AddLogEntries(const GroupState& state) {
  const GroupState::CommittedTransactions& commits = state.GetCommittedTransactions();
  const std::vector<ResizeState::CommittedLoad>& loads = state.GetResizeState().committed_loads;
  const auto get_index = [](const auto& commit) { return commit->decision_index; };
  auto commit = std::ranges::upper_bound(commits, cursor_.commit_index, {}, get_index);
  auto load = std::ranges::upper_bound(loads, cursor_.commit_index, {},
                                       &ResizeState::CommittedLoad::decision_index);
  while (commit != commits.end() || load != loads.end()) {
    LogIndex index = load != loads.end() ? load->decision_index : get_index(*commit);
    if (commit != commits.end()) index = std::min(index, get_index(*commit));

    const std::vector<Spill>* spills = state.GetHeldSpills().FindCommittedSpills(index);
    // If a member without the spills has sent a segment, they would now overwrite newer rows.
    while (spills != nullptr && cursor_.segment_count == 0 &&
           cursor_.spill_count < spills->size()) {
      const Spill& spill = (*spills)[cursor_.spill_count];
      if (!AddWrites(spill.transaction_id, *spill.rows)) return false;
      ++cursor_.spill_count;
    }
    for (uint64_t segment_index = 0; commit != commits.end() && get_index(*commit) == index;
         ++commit) {
      for (const std::string& segment : (*commit)->write_set.segments) {
        if (segment_index++ < cursor_.segment_count) continue;
        if (!AddWrites((*commit)->write_set.transaction_id, segment)) return false;
        ++cursor_.segment_count;
      }
    }
    for (; load != loads.end() && load->decision_index == index; ++load) {
      const KeyRange& key_range = load->key_range;
      if (spills == nullptr || cursor_.spill_count < spills->size()) AddScanRange(key_range);
    }
    cursor_.commit_index = index;
    cursor_.segment_count = cursor_.spill_count = 0;
  }
  cursor_.commit_index = state.GetAppliedIndex();
  return true;
}

bool ExportBatch::AddWrites(TransactionId writer_id, std::string_view writes) {
  const bool is_wide = writes.size() > max_size_;
  if (examined_size_ >= max_size_ || (is_wide && !rows_.empty())) return false;
  VisitRecords<RowWrite>(writes, [&](const RowWrite& write) {
    if (buckets_[write.bucket]) Encoder(rows_).Write(RowEdit{writer_id, write});
  });
  examined_size_ += writes.size();
  return true;
}

void ExportBatch::AddScanRange(KeyRange range) {
  if (!IsEmpty(cursor_.scan_range) && range.end <= cursor_.scan_range.end)
    range.end = std::min(range.end, cursor_.scan_range.begin);
  if (IsEmpty(range)) return;
  KeyRange& next = cursor_.next_scan_range;
  if (!IsEmpty(next)) range = {std::min(range.begin, next.begin), std::max(range.end, next.end)};
  next = std::move(range);
}

}  // namespace snapshard::datanode
