#include "verify/request_handler.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "datanode/replica_reader.h"
#include "sql/expression/evaluator.h"
#include "sql/types/key_encoding.h"
#include "txn/bucket_map.h"
#include "verify/messages.h"

namespace snapshard::verify {
namespace {

std::string DescribeKey(std::string_view key) {
  return fmt::format("stored key \"{}\"",
                     absl::CHexEscape(std::string(key.substr(sizeof(StorageId)))));
}

// Derives the records of one ScanRequest from the rows or index entries that it reads.
class DigestBuilder {
 public:
  DigestBuilder(const NodeEnvironment& environment, BucketMap bucket_map,
                const ScanRequest& request)
      : group_(environment.node_id.group),
        bucket_map_(std::move(bucket_map)),
        table_(request.table),
        storage_id_(request.storage_id),
        filter_(request.filter),
        selected_id_(request.selected_id),
        is_global_index_(
            std::ranges::any_of(table_.GetDefinition().indexes, [&](const auto& index) {
              return index.is_global && index.storage_id == storage_id_;
            })) {}

  void AddStoredRecord(const KeyValue& record, BucketId tag) {
    if (storage_id_ != table_.GetDefinition().storage_id) {
      const std::string value = is_global_index_ ? NormalizeGlobalEntry(record.value, group_) : "";
      return AddRecord({RecordKind::kStored, storage_id_}, record.key,
                       is_global_index_ ? value : record.value,
                       [&] { return DescribeKey(record.key); });
    }
    const Status decoding = table_.DecodeRow(record.value, row_);
    const auto describe = [&] { return decoding.IsOk() ? DescribeRow() : DescribeKey(record.key); };
    AddRecord({RecordKind::kStored, storage_id_}, record.key, record.value, describe);
    const Status status = decoding.IsOk() ? AddDecodedRow(record.key, tag) : decoding;
    if (status.IsOk()) return;
    AddRecord({RecordKind::kInvalidRow, storage_id_}, record.key, record.value,
              [&] { return fmt::format("{} [{}]", describe(), status.GetError().message); });
  }

  RecordDigests TakeDigests() { return std::move(digests_); }

 private:
  void AddRecord(RecordSetId id, std::string_view key, std::string_view value,
                 absl::FunctionRef<std::string()> describe) {
    if (id == selected_id_.value_or(id)) digests_[id].AddRecord(filter_, key, value, describe);
  }

  GroupId GetGroup(const sql::Value& value) const {
    return bucket_map_.GetGroup(sql::GetBucket(value));
  }

  // Includes the entry's group, and gives equal distribution values (1.5 and 1.50) equal bytes.
  static std::string NormalizeGlobalEntry(std::string_view value, GroupId group) {
    std::string bytes = Encode(group);
    for (Decoder decoder(value); !decoder.IsAtEnd() && !decoder.HasFailed();) {
      sql::AppendKey(decoder.Read<sql::Value>(), bytes);
    }
    return bytes;
  }

  Status AddDecodedRow(std::string_view key, BucketId tag) {
    const sql::TableDefinition& definition = table_.GetDefinition();
    for (const sql::IndexDefinition& index : definition.indexes) {
      if (!index.is_clustered) RETURN_IF_ERROR(AddExpectedEntries(index, key));
    }
    expected_key_ = key;
    table_.ComputeRowKey(row_, expected_key_);
    if (expected_key_ != key)
      return MakeError(sql_state::kDataCorrupted, "it has the {}", DescribeKey(key));
    const GroupId group =
        definition.IsReplicated() ? group_ : GetGroup(row_[*definition.distribution_column]);
    if (group != group_)
      return MakeError(sql_state::kDataCorrupted, "it belongs to group {}", group);
    const BucketId bucket = table_.ComputeBucket(row_);
    if (tag != bucket && tag != kUnknownBucket)
      return MakeError(sql_state::kDataCorrupted, "its bucket is {}, but its tag is {}", bucket,
                       tag);
    return {};
  }

  Status AddExpectedEntries(const sql::IndexDefinition& index, std::string_view row_key) {
    ASSIGN_OR_RETURN(auto entries, table_.ComputeEntries(index, row_, row_key, context_));
    for (sql::IndexEntry& entry : entries) {
      if (index.is_global) {
        ASSIGN_OR_RETURN(const sql::Value value,
                         Evaluate(*index.keys.front().expression, row_, context_));
        entry.value = NormalizeGlobalEntry(entry.value, GetGroup(value));
      }
      AddRecord({RecordKind::kExpectedEntry, index.storage_id}, entry.key, entry.value,
                [&] { return DescribeRow(); });
    }
    return {};
  }

  // Shows the primary key, or else all columns.
  std::string DescribeRow() const {
    const sql::TableDefinition& definition = table_.GetDefinition();
    const sql::IndexDefinition* primary_key = definition.FindPrimaryKey();
    std::vector<std::string> texts;
    for (sql::ColumnPosition position = 0; position < row_.size(); ++position) {
      const sql::ColumnDefinition& column = definition.columns[position];
      if (column.is_dropped ||
          (primary_key != nullptr &&
           std::ranges::count(primary_key->keys, position, &sql::IndexKey::GetColumn) == 0))
        continue;
      texts.push_back(fmt::format("{}={}", column.name, FormatValue(column.type, row_[position])));
    }
    return absl::Utf8SafeCHexEscape(fmt::format("row ({})", fmt::join(texts, ", ")));
  }

  const GroupId group_;
  const BucketMap bucket_map_;
  const sql::StoredTable table_;
  const StorageId storage_id_;
  const RecordFilter filter_;
  const std::optional<RecordSetId> selected_id_;
  const bool is_global_index_;
  const sql::EvaluationContext context_;  // The expressions of an index are immutable.
  sql::Row row_;
  std::string expected_key_;
  RecordDigests digests_;
};

}  // namespace

void HandleRequest(const NodeEnvironment& environment, DataNode& node, std::string_view bytes,
                   Function<void(Result<std::string>)> done) {
  const Result<Request> request = Decode<Request>(bytes);
  if (!request.IsOk()) return done(request.GetStatus());
  const auto* scan = std::get_if<ScanRequest>(&*request);
  if (scan == nullptr) {
    return done(
        Encode(PositionReply{.term = node.GetLog().GetEpoch().term,
                             .is_primary = node.GetLog().GetState() == MemberState::kPrimary,
                             .applied_index = node.GetAppliedIndex()}));
  }
  if (scan->filter.modulus == 0)
    return done(MakeError(sql_state::kProtocolViolation, "filter.modulus is 0"));
  const auto builder =
      std::make_shared<DigestBuilder>(environment, node.GetReplicaReader().GetBucketMap(), *scan);
  node.GetReplicaReader().ReadSlice(
      scan->snapshot, scan->prepared_index, scan->range,
      [builder](const KeyValue& record, BucketId tag) { builder->AddStoredRecord(record, tag); },
      [builder, done = std::move(done)](Result<KeyRange> remaining_range) mutable {
        if (!remaining_range.IsOk()) return done(remaining_range.GetStatus());
        done(Encode(ScanReply{builder->TakeDigests(), *std::move(remaining_range)}));
      });
}

}  // namespace snapshard::verify
