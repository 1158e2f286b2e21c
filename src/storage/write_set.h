#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <forward_list>
#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "txn/identifiers.h"
#include "txn/row_change.h"

namespace snapshard {

// The encoding of an optional row with its bucket starts with a varint. Bit 0 is set if the row
// follows, and the next 13 bits hold the bucket plus one, or 0 for kUnknownBucket.
// kExtensionTag is set if the enclosing record has further fields.
inline constexpr uint64_t kExtensionTag = 1 << 14;

inline void EncodeTaggedValue(Encoder& encoder, std::optional<std::string_view> value,
                              BucketId bucket, bool has_extension = false) {
  encoder.WriteVarint((bucket == kUnknownBucket ? 0 : 2 * (bucket + 1)) + (value ? 1 : 0) +
                      (has_extension ? kExtensionTag : 0));
  if (value) encoder.Write(*value);
}

// Returns `has_extension`.
inline bool DecodeTaggedValue(Decoder& decoder, std::optional<std::string_view>& value,
                              BucketId& bucket) {
  const uint64_t tagged_header = decoder.ReadVarint();
  const uint64_t header = tagged_header & ~kExtensionTag;
  if (header / 2 > kUnknownBucket) decoder.Fail();
  bucket = header < 2 ? kUnknownBucket : header / 2 - 1;
  value = header % 2 == 0 ? std::nullopt : std::optional(decoder.Read<std::string_view>());
  return header != tagged_header;
}

// A version of a row. Its key writer is the last transaction that inserted the row or wrote it
// under LockMode::kUpdate, which is all that a LockMode::kKeyShare request conflicts with.
struct RowVersion {
  TransactionId writer_id = kInvalidTransactionId;
  TransactionId key_writer_id = kInvalidTransactionId;
  std::optional<std::string_view> value;  // Nothing for a deletion.
  // The command that wrote it, if it is buffered or spilled and has no logged outcome yet.
  std::optional<CommandId> undecided_command_id;
  BucketId bucket = kUnknownBucket;
};

// A transaction's final write to one key, as it is logged.
struct RowWrite {
  std::string_view key;
  std::optional<std::string_view> value;
  int64_t key_writer_offset = 0;  // The writer's ID minus the key writer's.
  // What the writer knew of the row that it replaced. It spares write-back a read of that row.
  uint64_t predecessor = kUnknownPredecessor;
  BucketId bucket = kUnknownBucket;  // A lock marker has none.
  RowChange change;

  static constexpr uint64_t kUnknownPredecessor = 0;
  static constexpr uint64_t kNoPredecessor = 1;  // Higher values are this plus the distance of IDs.

  // The key_writer_offset of a deletion by ShardAccess::DeleteUnlockedEntry().
  static constexpr int64_t kUnlockedEntryOffset = 1;

  // Whether it is a deletion that a writer with an older snapshot must detect.
  bool NeedsDeletionMarker() const { return !value && key_writer_offset != kUnlockedEntryOffset; }

  static uint64_t EncodePredecessor(TransactionId writer_id, const RowVersion& previous) {
    if (previous.undecided_command_id) return kUnknownPredecessor;
    if (!previous.value) return kNoPredecessor;
    return previous.writer_id < writer_id ? kNoPredecessor + (writer_id - previous.writer_id)
                                          : kUnknownPredecessor;
  }

  // Whether it may replace a row whose writer is below `xmax`.
  bool MayReplaceRowBelow(TransactionId writer_id, TransactionId xmax) const {
    return predecessor == kUnknownPredecessor ||
           (predecessor != kNoPredecessor && writer_id - (predecessor - kNoPredecessor) < xmax);
  }

  RowVersion GetVersion(TransactionId writer_id) const {
    return {writer_id, writer_id - key_writer_offset, value, std::nullopt, bucket};
  }

  void EncodeTo(Encoder& encoder) const {
    encoder.Write(key);
    EncodeTaggedValue(encoder, value, bucket, change.IsPublished());
    if (change.IsPublished()) [[unlikely]] {
      encoder.Write(change.EncodeHeader());
      if (change.catalog_index > 0) encoder.Write(change.catalog_index);
      encoder.Write(change.old_row);
    }
    encoder.Write(key_writer_offset);
    encoder.Write(predecessor);
  }
  void DecodeFrom(Decoder& decoder) {
    decoder.Read(key);
    DecodeFieldsAfterKey(decoder);
  }
  void DecodeFieldsAfterKey(Decoder& decoder) {
    change = {};
    if (DecodeTaggedValue(decoder, value, bucket)) [[unlikely]] {
      if (change.DecodeHeader(decoder.Read<uint8_t>())) decoder.Read(change.catalog_index);
      decoder.Read(change.old_row);
    }
    decoder.Read(key_writer_offset);
    decoder.Read(predecessor);
  }
};

// A committed row or a deletion that goes directly to the row store, because its bucket has moved.
struct RowEdit {
  static RowEdit FromVersion(std::string_view key, const RowVersion& version) {
    return {version.writer_id,
            {.key = key,
             .value = version.value,
             .key_writer_offset = static_cast<int64_t>(version.writer_id - version.key_writer_id),
             .bucket = version.bucket}};
  }

  TransactionId writer_id = kInvalidTransactionId;
  RowWrite write;
  SNAPSHARD_FIELDS(writer_id, write)
};

// Returns whether the scan continues. The views are valid only during the call.
using VersionVisitor = absl::FunctionRef<bool(std::string_view key, const RowVersion& version)>;

// The writes of one transaction to one group, from their prepare until they are in the row store.
struct WriteSet {
  TransactionId transaction_id = kInvalidTransactionId;
  uint64_t prepare_index = 0;
  // Increases with the position in the log, also within an entry. It orders the write sets of a
  // key.
  uint64_t prepare_number = 0;
  TransactionOutcome outcome = TransactionOutcome::kInProgress;
  // The row store has its writes, and may have newer ones.
  bool is_stored = false;
  // After a commit, a version whose snapshot shows the transaction as finished.
  SnapshotVersion commit_version = 0;
  // Each is a sequence of encoded RowWrites. No key occurs twice in a write set.
  std::forward_list<std::string> segments;
};

// Calls `visitor` with each record of `bytes`, a sequence of encoded values that this node's group
// has written and checksummed.
template <typename Record, typename Visitor>
void VisitRecords(std::string_view bytes, Visitor visitor) {
  Decoder decoder(bytes);
  while (!decoder.IsAtEnd()) {
    const auto record = decoder.Read<Record>();
    CHECK(!decoder.HasFailed());
    visitor(record);
  }
}

}  // namespace snapshard
