#pragma once

// How rows and index entries map to the keys and values of a data node; part of the stored format.
//
//                        key, after the StorageId             value
//   row                  the clustered key, or a row ID       all columns
//   local index entry    the index key [, the row key]        the row key
//   global index entry   the index key [, the row key]        the row key, the distribution value
//   GIN index entry      the key's index, a term, the row key the row key
//
// An entry's key ends with the row key unless the index key is unique by itself.

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/types/row_encoding.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Replaces `key` with the prefix of all keys of `storage_id`.
void StartKey(StorageId storage_id, std::string& key);
void ReplaceStorageId(StorageId storage_id, std::string& key);
// The prefix of the entries for `term` in the key `key_index` of a GIN index.
std::string MakeTermPrefix(StorageId storage_id, uint32_t key_index, int64_t term);

// An encodable RowDecoder.
class ColumnReader {
 public:
  ColumnReader() : ColumnReader(std::vector<StoredColumn>()) {}
  explicit ColumnReader(std::vector<StoredColumn> columns)
      : columns_(std::move(columns)), decoder_(columns_) {}
  static ColumnReader ForTable(const TableDefinition& table,
                               std::span<const ColumnPosition> positions);

  size_t GetColumnCount() const { return columns_.size(); }
  std::span<const StoredColumn> GetColumns() const { return columns_; }
  Status Decode(std::string_view bytes, std::span<Value> output) const {
    return decoder_.Decode(bytes, output);
  }
  const RowDecoder& GetDecoder() const { return decoder_; }

  void EncodeTo(Encoder& encoder) const { encoder.Write(columns_); }
  void DecodeFrom(Decoder& decoder) {
    *this = ColumnReader(decoder.Read<std::vector<StoredColumn>>());
  }

 private:
  std::vector<StoredColumn> columns_;
  RowDecoder decoder_;
};

struct IndexEntry {
  std::string key;
  std::string value;
  bool is_unique = false;  // `key` does not include the row key.
  BucketId bucket = 0;

  bool operator==(const IndexEntry&) const = default;
};

using IndexEntries = absl::InlinedVector<IndexEntry, 1>;

enum class EntryAction : uint8_t {
  kInsert,
  kDelete,
  kBackfill,  // Inserts the entry unless a concurrent writer has already dealt with it.
};

// The part of a table's definition that a data node needs to write its rows. Cheap to copy.
class StoredTable {
 public:
  StoredTable() = default;
  // From cluster version 5, a partitioned table is shared (shared_tables.h).
  explicit StoredTable(TableDefinition definition);
  // `bytes` are those of a GetSharedCode(). Returns XX001 if they are malformed.
  static Result<StoredTable> DecodeSharedCode(std::string_view bytes);

  // Null unless the table is shared. Its encoding is then only its digest, which can be decoded
  // only while the process holds the table.
  const std::shared_ptr<const FragmentCode>& GetSharedCode() const { return state_->shared_code; }
  const std::string& GetDigest() const { return state_->digest; }

  // The `partitions` of a shared table have no columns.
  const TableDefinition& GetDefinition() const { return state_->definition; }
  // These return this table unless it is partitioned. They fail if there is no such partition.
  Result<const StoredTable*> GetPartitionOfRow(RowView row, const EvaluationContext& context) const;
  Result<const StoredTable*> GetPartitionOfKey(std::string_view row_key) const;
  // Whether a CHECK constraint depends on SessionSettings.
  bool UsesSettings() const;

  Status DecodeRow(std::string_view bytes, Row& row) const;
  // Sets only the column of `row` that ComputeBucket() reads.
  Status DecodeDistributionColumn(std::string_view bytes, Row& row) const;
  // Enforces NOT NULL and CHECK.
  // A domain constrains only the columns for which `is_assigned` holds.
  Status CheckRow(RowView row, const EvaluationContext& context,
                  absl::FunctionRef<bool(ColumnPosition)> is_assigned) const;
  // Leaves `key` unchanged if the table has no clustered index.
  void ComputeRowKey(RowView row, std::string& key) const;
  BucketId ComputeBucket(RowView row) const;
  // In order of key. Returns 54000 if a value of a GIN index has too many terms.
  Result<IndexEntries> ComputeEntries(const IndexDefinition& index, RowView row,
                                      std::string_view row_key,
                                      const EvaluationContext& context) const;
  // Returns nothing if a partial index excludes the row. Requires: it is no GIN index.
  Result<std::optional<IndexEntry>> ComputeEntry(const IndexDefinition& index, RowView row,
                                                 std::string_view row_key,
                                                 const EvaluationContext& context) const;
  // Returns the 23505 for `row`, whose key in `index` is taken.
  Error MakeDuplicateError(const IndexDefinition& index, RowView row, bool is_backfill,
                           const EvaluationContext& context) const;
  const IndexDefinition* GetClusteredIndex() const { return state_->clustered_index; }

  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  struct State {
    TableDefinition definition;
    ColumnReader reader;
    ColumnReader distribution_reader;
    const IndexDefinition* clustered_index = nullptr;
    std::vector<StoredTable> partitions;
    std::map<std::string, size_t, std::less<>> partition_indexes;  // By key prefix.
    std::shared_ptr<const FragmentCode> shared_code;
    std::string digest;  // Of the bytes of `shared_code`.
  };

  explicit StoredTable(std::shared_ptr<const State> state) : state_(std::move(state)) {}
  explicit StoredTable(const std::shared_ptr<const StoredTable>& shared_table)
      : state_(shared_table, shared_table->state_.get()) {}

  static std::shared_ptr<State> BuildState(TableDefinition definition);
  // Returns null if `decoder` fails.
  static std::shared_ptr<State> DecodeState(Decoder& decoder);
  // `bytes` are the shared code of `state`.
  static std::shared_ptr<const StoredTable> ShareState(std::shared_ptr<State> state,
                                                       std::string bytes);
  Error AddFailingRow(Error error, RowView row, const EvaluationContext& context) const;

  std::shared_ptr<const State> state_;
};

}  // namespace snapshard::sql
