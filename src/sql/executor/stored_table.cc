#include "sql/executor/stored_table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "crypto/crypto.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/user_types.h"
#include "sql/executor/shared_tables.h"
#include "sql/expression/evaluator.h"
#include "sql/types/comparison.h"
#include "sql/types/index_terms.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

bool IsWellFormed(const TableDefinition& table) {
  const size_t column_count = table.columns.size();
  const auto is_valid_index = [&](const IndexDefinition& index) {
    if (std::ranges::count(index.domain_checks, nullptr) > 0) return false;
    return std::ranges::all_of(index.keys, [&](const IndexKey& key) {
      return key.expression != nullptr &&
             key.GetColumn().value_or(index.is_clustered ? column_count : 0) < column_count;
    });
  };
  const auto is_valid_partition = [&](const TableDefinition& partition) {
    return partition.columns.size() == column_count && IsWellFormed(partition) &&
           std::ranges::all_of(table.indexes, [&](const auto& index) {
             return partition.FindIndex(index.id) != nullptr;
           });
  };
  if (table.IsPartitioned() && (*table.partition_column >= column_count ||
                                !std::ranges::all_of(table.partitions, is_valid_partition)))
    return false;
  return (table.IsReplicated() || *table.distribution_column < column_count) &&
         std::ranges::all_of(table.indexes, is_valid_index) &&
         std::ranges::count(table.domain_checks, nullptr) == 0 &&
         std::ranges::all_of(table.checks, [](const auto& check) { return !!check.condition; });
}

}  // namespace

void StartKey(StorageId storage_id, std::string& key) {
  const char bytes[] = {static_cast<char>(storage_id >> 24), static_cast<char>(storage_id >> 16),
                        static_cast<char>(storage_id >> 8), static_cast<char>(storage_id)};
  key.assign(bytes, sizeof(bytes));
}

void ReplaceStorageId(StorageId storage_id, std::string& key) {
  std::string prefix;
  StartKey(storage_id, prefix);
  key.replace(0, prefix.size(), prefix);
}

ColumnReader ColumnReader::ForTable(const TableDefinition& table,
                                    std::span<const ColumnPosition> positions) {
  std::vector<StoredColumn> columns;
  for (const ColumnPosition position : positions) {
    columns.push_back({position, table.columns[position].missing_value});
  }
  return ColumnReader(std::move(columns));
}

StoredTable::StoredTable(TableDefinition definition) {
  const std::shared_ptr<State> state = BuildState(std::move(definition));
  state_ = state;
  if (state->partitions.empty()) return;
  std::string bytes(kSharedTableMarker);
  Encoder encoder(bytes);
  EncodeTo(encoder);
  if (bytes.size() > kMaxSharedTableSizeBytes) return;
  std::shared_ptr<const StoredTable> table = ShareState(state, std::move(bytes));
  *this = StoredTable(table);
  RetainSharedTable(std::move(table));
}

Result<StoredTable> StoredTable::DecodeSharedCode(std::string_view bytes) {
  if (const auto table = FindSharedTable(ComputeSha256(bytes))) return StoredTable(table);
  Decoder decoder(bytes);
  decoder.ReadBytes(kSharedTableMarker.size());
  std::shared_ptr<State> state = DecodeState(decoder);
  if (state == nullptr || !decoder.IsAtEnd())
    return MakeError(sql_state::kDataCorrupted, "invalid shared table of {} bytes", bytes.size());
  return StoredTable(ShareState(std::move(state), std::string(bytes)));
}

std::shared_ptr<const StoredTable> StoredTable::ShareState(std::shared_ptr<State> state,
                                                           std::string bytes) {
  state->digest = ComputeSha256(bytes);
  bytes.shrink_to_fit();
  state->shared_code = FragmentCode::Create(std::move(bytes), {});
  // Only the encoding has needed this second copy.
  for (TableDefinition& partition : state->definition.partitions)
    partition.columns = std::vector<ColumnDefinition>();
  return RegisterSharedTable(std::make_shared<const StoredTable>(StoredTable(std::move(state))));
}

std::shared_ptr<StoredTable::State> StoredTable::BuildState(TableDefinition definition) {
  // Defaults can call functions that a data node does not have. Domain checks need the inputs of
  // generated columns.
  for (ColumnDefinition& column : definition.columns) {
    const bool is_kept = column.is_generated && column.default_value &&
                         !definition.domain_checks.empty() &&
                         !column.default_value->Has(Expression::kCoordinatorOnly);
    if (!is_kept) column.default_value = nullptr;
  }
  definition.grants.clear();
  definition.triggers.clear();
  definition.policies.clear();
  definition.insertion_check = definition.update_check = nullptr;
  definition.foreign_keys.clear();
  definition.incoming_foreign_keys.clear();

  std::vector<ColumnPosition> positions(definition.columns.size());
  std::iota(positions.begin(), positions.end(), 0);
  auto state = std::make_shared<State>();
  state->reader = ColumnReader::ForTable(definition, positions);
  for (TableDefinition& partition : definition.partitions) {
    partition.partition_condition = nullptr;  // The choice of the partition implies it.
    std::string prefix;
    StartKey(partition.storage_id, prefix);
    state->partition_indexes[prefix] = state->partitions.size();
    partition = state->partitions.emplace_back(StoredTable(BuildState(partition))).GetDefinition();
  }
  if (!definition.IsReplicated())
    state->distribution_reader =
        ColumnReader::ForTable(definition, {&*definition.distribution_column, 1});
  state->definition = std::move(definition);
  state->clustered_index = state->definition.FindClusteredIndex();
  return state;
}

std::shared_ptr<StoredTable::State> StoredTable::DecodeState(Decoder& decoder) {
  auto definition = decoder.Read<TableDefinition>();
  decoder.Read(definition.is_restore_target);
  if (!IsWellFormed(definition)) decoder.Fail();
  return decoder.HasFailed() ? nullptr : BuildState(std::move(definition));
}

void StoredTable::EncodeTo(Encoder& encoder) const {
  if (state_->shared_code == nullptr) {
    encoder.Write(state_->definition);
    encoder.Write(state_->definition.is_restore_target);
    return;
  }
  encoder.RequireVersion(5);
  encoder.WriteBytes(kTableReferenceMarker);
  encoder.Write(state_->digest);
}

void StoredTable::DecodeFrom(Decoder& decoder) {
  if (!decoder.GetRemainingBytes().starts_with(kTableReferenceMarker)) {
    state_ = DecodeState(decoder);
    return;
  }
  decoder.ReadBytes(kTableReferenceMarker.size());
  const auto table = FindSharedTable(decoder.Read<std::string>());
  if (table == nullptr) return decoder.Fail();
  *this = StoredTable(table);
}

Result<const StoredTable*> StoredTable::GetPartitionOfRow(RowView row,
                                                          const EvaluationContext& context) const {
  const TableDefinition& table = GetDefinition();
  if (!table.IsPartitioned()) return this;
  if (const auto* partition = FindPartition(table.partitions, row[*table.partition_column]))
    return &state_->partitions[partition - table.partitions.data()];
  return AddFailingRow(MakeError(sql_state::kCheckViolation,
                                 R"(no partition of relation "{}" found for row)", table.name),
                       row, context);
}

Result<const StoredTable*> StoredTable::GetPartitionOfKey(std::string_view row_key) const {
  if (!GetDefinition().IsPartitioned()) return this;
  const auto entry = state_->partition_indexes.find(row_key.substr(0, sizeof(StorageId)));
  if (entry != state_->partition_indexes.end()) return &state_->partitions[entry->second];
  return MakeError(sql_state::kDataCorrupted, "a row key belongs to no partition of table {}",
                   GetDefinition().id);
}

bool StoredTable::UsesSettings() const {
  if (std::ranges::any_of(state_->partitions, &StoredTable::UsesSettings)) return true;
  const auto uses_settings = [](const ExpressionPtr& check) {
    return check->Has(Expression::kUsesSettings);
  };
  for (const IndexDefinition& index : GetDefinition().indexes) {
    if (std::ranges::any_of(index.domain_checks, uses_settings)) return true;
  }
  return std::ranges::any_of(GetDefinition().checks, uses_settings, &CheckDefinition::condition) ||
         std::ranges::any_of(GetDefinition().domain_checks, uses_settings);
}

Status StoredTable::DecodeRow(std::string_view bytes, Row& row) const {
  row.resize(state_->reader.GetColumnCount());
  return state_->reader.Decode(bytes, row);
}

Status StoredTable::DecodeDistributionColumn(std::string_view bytes, Row& row) const {
  if (GetDefinition().IsReplicated()) return {};
  row.resize(state_->reader.GetColumnCount());
  return state_->distribution_reader.Decode(bytes, {&row[*GetDefinition().distribution_column], 1});
}

Error StoredTable::AddFailingRow(Error error, RowView row, const EvaluationContext& context) const {
  std::vector<std::string> texts;
  for (size_t position = 0; position < row.size(); ++position) {
    const ColumnDefinition& column = GetDefinition().columns[position];
    if (column.is_dropped) continue;
    texts.push_back(FormatValue(column.type, row[position], context.settings));
  }
  error.row_detail = fmt::format("Failing row contains ({}).", fmt::join(texts, ", "));
  error.row_table_id = GetDefinition().id;
  error.table_name = GetDefinition().name;
  return error;
}

Status StoredTable::CheckRow(RowView row, const EvaluationContext& context,
                             absl::FunctionRef<bool(ColumnPosition)> is_assigned) const {
  const TableDefinition& table = GetDefinition();
  for (const ExpressionPtr& check : table.domain_checks) {
    const ColumnPosition position = GetCheckedColumn(*check);
    if (!is_assigned(position)) continue;
    const Result<Value> result = Evaluate(*check, row, context);
    if (result.IsOk()) continue;
    Error error = result.GetStatus().GetError();
    if (position < table.columns.size()) error.column_name = table.columns[position].name;
    return error;
  }
  for (size_t position = 0; position < row.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (!row[position].IsNull() || !column.is_not_null || column.is_dropped) continue;
    Error error = MakeError(sql_state::kNotNullViolation,
                            R"(null value in column "{}" of relation "{}" violates not-null )"
                            "constraint",
                            column.name, table.name);
    error.column_name = column.name;
    return AddFailingRow(std::move(error), row, context);
  }
  for (const CheckDefinition& check : table.checks) {
    Value result;
    RETURN_IF_ERROR(EvaluateInto(*check.condition, row, context, result));
    if (result.IsNull() || result.IsTrue()) continue;
    Error error = MakeError(sql_state::kCheckViolation,
                            R"(new row for relation "{}" violates check constraint "{}")",
                            table.name, check.name);
    error.constraint_name = check.name;
    return AddFailingRow(std::move(error), row, context);
  }
  if (table.partition_condition == nullptr) return {};
  ASSIGN_OR_RETURN(const bool is_within_bound,
                   EvaluatePredicate(*table.partition_condition, row, context));
  if (is_within_bound) return {};
  return AddFailingRow(
      MakeError(sql_state::kCheckViolation,
                R"(new row for relation "{}" violates partition constraint)", table.name),
      row, context);
}

void StoredTable::ComputeRowKey(RowView row, std::string& key) const {
  if (state_->clustered_index == nullptr) return;
  StartKey(GetDefinition().storage_id, key);
  for (const IndexKey& part : state_->clustered_index->keys) {
    AppendKey(row[part.expression->index], part.order, key);
  }
}

BucketId StoredTable::ComputeBucket(RowView row) const {
  const TableDefinition& table = GetDefinition();
  return table.IsReplicated() ? kReplicatedBucket : GetBucket(row[*table.distribution_column]);
}

std::string MakeTermPrefix(StorageId storage_id, uint32_t key_index, int64_t term) {
  std::string prefix;
  StartKey(storage_id, prefix);
  AppendKey(Value::FromInteger(key_index), prefix);
  AppendKey(Value::FromInteger(term), prefix);
  return prefix;
}

Result<IndexEntries> StoredTable::ComputeEntries(const IndexDefinition& index, RowView row,
                                                 std::string_view row_key,
                                                 const EvaluationContext& context) const {
  // Each entry repeats the row key twice.
  constexpr size_t kMaxTermCount = 100000;
  constexpr size_t kMaxRowKeysSizeBytes = 16 << 20;
  IndexEntries entries;
  if (!index.IsInverted()) {
    ASSIGN_OR_RETURN(std::optional<IndexEntry> entry, ComputeEntry(index, row, row_key, context));
    if (entry) entries.push_back(*std::move(entry));
    return entries;
  }
  if (!index.stores_terms) return entries;
  if (index.predicate) {
    ASSIGN_OR_RETURN(const bool is_included, EvaluatePredicate(*index.predicate, row, context));
    if (!is_included) return entries;
  }
  const IndexEntry row_entry{.value = Encode(Value::FromString(row_key)),
                             .bucket = ComputeBucket(row)};
  const size_t max_term_count =
      std::min(kMaxTermCount, kMaxRowKeysSizeBytes / row_entry.value.size());
  for (uint32_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    const Expression& key = *index.keys[key_index].expression;
    if (!HasTerms(key.type)) continue;
    ASSIGN_OR_RETURN(const Value value, Evaluate(key, row, context));
    const std::vector<int64_t> terms = ListTerms(value, index.StoresObjectKeys(key_index));
    if (entries.size() + terms.size() > max_term_count) {
      return MakeError(sql_state::kProgramLimitExceeded,
                       R"(a row has over {} distinct elements in GIN index "{}")", max_term_count,
                       index.name);
    }
    for (const int64_t term : terms) {
      entries.emplace_back(row_entry).key =
          MakeTermPrefix(index.storage_id, key_index, term)
              .append(row_key.substr(std::min(sizeof(StorageId), row_key.size())));
    }
  }
  return entries;
}

Result<std::optional<IndexEntry>> StoredTable::ComputeEntry(
    const IndexDefinition& index, RowView row, std::string_view row_key,
    const EvaluationContext& context) const {
  if (index.predicate) {
    ASSIGN_OR_RETURN(const bool is_included, EvaluatePredicate(*index.predicate, row, context));
    if (!is_included) return std::optional<IndexEntry>();
  }
  IndexEntry entry{.is_unique = index.is_unique, .bucket = ComputeBucket(row)};
  StartKey(index.storage_id, entry.key);
  for (const IndexKey& part : index.keys) {
    ASSIGN_OR_RETURN(const Value value, Evaluate(*part.expression, row, context));
    if (value.IsNull() && !index.is_nulls_not_distinct) entry.is_unique = false;
    if (index.is_global && &part == index.keys.data()) entry.bucket = GetBucket(value);
    AppendKey(value, part.order, entry.key);
  }
  // Without its StorageId, the row key starts with a byte below kKeyUpperBound.
  if (!entry.is_unique) entry.key += row_key.substr(std::min(sizeof(StorageId), row_key.size()));
  Encoder encoder(entry.value);
  encoder.Write(Value::FromString(row_key));
  const std::optional<ColumnPosition> distribution_column = GetDefinition().distribution_column;
  if (index.is_global && distribution_column) encoder.Write(row[*distribution_column]);
  return std::optional(std::move(entry));
}

Error StoredTable::MakeDuplicateError(const IndexDefinition& index, RowView row, bool is_backfill,
                                      const EvaluationContext& context) const {
  const TableDefinition& table = GetDefinition();
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const IndexKey& part : index.keys) {
    const Result<Value> value = Evaluate(*part.expression, row, context);
    if (!value.IsOk()) return value.GetStatus().GetError();
    names.push_back(FormatExpression(*part.expression, [&](uint32_t position) {
      return position < table.columns.size() ? table.columns[position].name : "";
    }));
    texts.push_back(FormatValue(part.expression->type, *value, context.settings));
  }
  Error error =
      is_backfill ? MakeError(sql_state::kUniqueViolation, R"(could not create unique index "{}")",
                              index.name)
                  : MakeError(sql_state::kUniqueViolation,
                              R"(duplicate key value violates unique constraint "{}")", index.name);
  error.row_table_id = table.id;
  error.row_detail =
      fmt::format("Key ({})=({}) {}.", fmt::join(names, ", "), fmt::join(texts, ", "),
                  is_backfill ? "is duplicated" : "already exists");
  error.table_name = table.name;
  error.constraint_name = index.name;
  return error;
}

}  // namespace snapshard::sql
