// The operators that lock and write rows on a data node.

#include "common/cluster_version.h"
#include "sql/catalog/format.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/referenceable_keys.h"
#include "sql/executor/backfill_operator.h"
#include "sql/executor/coordinator_state.h"
#include "sql/executor/entry_writer.h"
#include "sql/executor/operator_factories.h"
#include "sql/executor/published_change.h"
#include "sql/executor/row_limits.h"
#include "sql/expression/evaluator.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

using physical::WriteKind;

void AssignColumns(std::span<const ColumnSource> values, RowView input, Row& row) {
  for (const ColumnSource& value : values) row[value.table_column] = input[value.source];
}

// After an upgrade, the key of a stored row can raise an error. Such a row has no entry in the new
// storage, and the rebuild succeeds only once the row is deleted or updated.
Result<IndexEntries> IgnoreStaleKeyError(const IndexDefinition& index,
                                         Result<IndexEntries> old_entries) {
  if (old_entries.IsOk()) return old_entries;
  const SqlState code = old_entries.GetStatus().GetError().code;
  if (index.NeedsRebuild() &&
      (code.GetText().starts_with("22") || code == sql_state::kFeatureNotSupported))
    return IndexEntries();
  return old_entries;
}

// `entries` are in order of key.
bool ContainsEntry(const IndexEntries& entries, const IndexEntry& entry) {
  const auto match = std::ranges::lower_bound(entries, entry.key, {}, &IndexEntry::key);
  return match != entries.end() && *match == entry;
}

// The base of the operators that handle one input row at a time, and may drop it.
template <typename Operation>
class PerRowOperator : public ReadingOperator<Operation> {
 public:
  using ReadingOperator<Operation>::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) final {
    RowReader& input = this->input_;
    batch.Reset(this->GetColumnCount());
    if (input.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input.Fetch(row_count_hint));
    while (input.HasRow() && !batch.IsFull(row_count_hint)) {
      this->state_.AddWork(kWorkPerRow);
      CO_RETURN_IF_ERROR(AdmitRowEncoding(input.GetRow()));
      CO_ASSIGN_OR_RETURN(const bool is_kept, co_await HandleRow(batch.MoveRow(input.TakeRow())));
      if (!is_kept) batch.Resize(batch.GetRowCount() - 1);
    }
    this->is_finished_ = input.IsAtEnd();
    co_return {};
  }

  bool Restart() final {
    this->is_finished_ = false;
    return this->input_.Restart();
  }

 private:
  static constexpr size_t kWorkPerRow = 8;

  // `row` is the output row, which starts with the input row. Returns whether to keep it.
  virtual Task<Result<bool>> HandleRow(std::span<Value> row) = 0;
};

class ComputeKeyOperator final : public PerRowOperator<physical::ComputeKey> {
 public:
  using PerRowOperator::PerRowOperator;

 private:
  Task<Result<bool>> HandleRow(std::span<Value> row) override {
    StartKey(operation_.storage_id, key_);
    if (!operation_.partitions.empty() &&
        operation_.partition_part_index < operation_.parts.size()) {
      const Value& value = row[operation_.parts[operation_.partition_part_index].position];
      if (const auto* partition = FindPartition(operation_.partitions, value))
        StartKey(partition->storage_id, key_);
    }
    for (const OrderedPosition& part : operation_.parts) {
      AppendKey(row[part.position], part.order, key_);
    }
    if (operation_.parts.empty()) {
      CoordinatorState& coordinator = *state_.coordinator;
      for (const uint64_t part : {coordinator.transaction.GetId(), uint64_t{coordinator.command_id},
                                  coordinator.row_id_count++}) {
        AppendKey(Value::FromInteger(part), key_);
      }
    }
    row.back() = Value::FromString(key_);
    co_return true;
  }

  std::string key_;
};

class LockKeyOperator final : public PerRowOperator<physical::LockKey> {
 public:
  using PerRowOperator::PerRowOperator;

 private:
  Task<Result<bool>> HandleRow(std::span<Value> row) override {
    ShardAccess& shard = *state_.shard;
    const std::string_view key = row[operation_.key].AsString();
    if (operation_.action == physical::LockAction::kProbeLock) {
      CO_ASSIGN_OR_RETURN(const bool is_available, co_await shard.ProbeLock(key, operation_.mode));
      co_return !is_available;
    }
    if (operation_.action == physical::LockAction::kUnlock) {
      shard.UndoLock(key, operation_.mode);
      co_return false;
    }
    const bool finds_written_row = operation_.action == physical::LockAction::kFindWrittenRow;
    const bool is_probe = operation_.action == physical::LockAction::kProbeRow ||
                          (finds_written_row && operation_.mode == LockMode::kKeyShare);
    Task<Result<LockedRow>> access =
        is_probe ? shard.ProbeRow(key) : shard.Lock(key, operation_.mode, operation_.policy);
    const Result<LockedRow> locked = co_await access;
    if (operation_.policy == LockWaitPolicy::kFail &&
        locked.GetStatus().HasCode(sql_state::kLockNotAvailable)) {
      co_return MakeError(sql_state::kLockNotAvailable,
                          R"(could not obtain lock on row in relation "{}")",
                          operation_.table_name);
    }
    if (!locked.IsOk()) co_return locked.GetStatus();
    if (finds_written_row) co_return locked->is_written_by_transaction;
    if (operation_.action == physical::LockAction::kTryLock) co_return locked->is_skipped;
    if (locked->is_skipped || (operation_.action == physical::LockAction::kLockUnwrittenRow &&
                               locked->is_written_by_current_command))
      co_return false;
    if (operation_.is_conflict_target && locked->is_written_by_current_command) {
      Error error = MakeError(sql_state::kCardinalityViolation,
                              "ON CONFLICT DO UPDATE command cannot affect row a second time");
      error.hint =
          "Ensure that no rows proposed for insertion within the same command have duplicate "
          "constrained values.";
      co_return error;
    }
    if (!locked->value) {
      co_return operation_.yields_missing_rows ||
          (operation_.yields_deleted_rows && locked->is_written_by_current_command);
    }
    CO_RETURN_IF_ERROR(
        operation_.columns.Decode(*locked->value, row.subspan(GetInputColumnCount())));
    co_return !operation_.yields_missing_rows;
  }
};

// Enforces the domains of those casts in `index` that read a column for which `is_assigned` holds.
Status CheckIndexDomains(const IndexDefinition& index, RowView row,
                         const EvaluationContext& context,
                         absl::FunctionRef<bool(ColumnPosition)> is_assigned) {
  for (const ExpressionPtr& check : index.domain_checks) {
    if (UsesAnyColumn(check, is_assigned))
      RETURN_IF_ERROR(Evaluate(*check, row, context).GetStatus());
  }
  return {};
}

class FindConflictOperator final : public PerRowOperator<physical::FindConflict> {
 public:
  using PerRowOperator::PerRowOperator;

 private:
  Task<Result<bool>> HandleRow(std::span<Value> row) override {
    const TableDefinition& table = operation_.table.GetDefinition();
    Row new_row(table.columns.size());
    AssignColumns(operation_.values, row, new_row);
    CO_ASSIGN_OR_RETURN(const StoredTable* partition,
                        operation_.table.GetPartitionOfRow(new_row, state_.context));
    const IndexDefinition& index = *partition->GetDefinition().FindIndex(operation_.index_id);
    // As in PostgreSQL, the proposed row must be valid even if it is not inserted.
    const auto is_assigned = [](ColumnPosition) { return true; };
    CO_RETURN_IF_ERROR(partition->CheckRow(new_row, state_.context, is_assigned));
    CO_RETURN_IF_ERROR(CheckIndexDomains(index, new_row, state_.context, is_assigned));
    CO_ASSIGN_OR_RETURN(const std::optional<IndexEntry> entry,
                        operation_.table.ComputeEntry(index, new_row, "", state_.context));
    if (!entry || !entry->is_unique) co_return true;

    CO_ASSIGN_OR_RETURN(LockedRow locked, co_await LockEntry(index, entry->key));
    // A statement on one partition cannot use the row of another, so its insertion fails instead.
    if (!locked.value && table.IsPartitioned() && !index.peer_storage_ids.empty()) {
      CO_ASSIGN_OR_RETURN(locked, co_await LockPeerEntry(index, entry->key));
    }
    if (!locked.value) co_return true;

    const std::span<Value> owner = row.last(2);
    if (!table.IsReplicated()) owner[1] = new_row[*table.distribution_column];
    if (index.is_clustered) {
      owner[0] = Value::FromString(entry->key);
    } else {
      std::string_view bytes = *locked.value;
      CO_RETURN_IF_ERROR(ReadRow(bytes, owner.first(index.is_global ? 2 : 1)));
    }
    co_return true;
  }

  // As LockEntry() in the other partition that has the key, if there is one.
  Task<Result<LockedRow>> LockPeerEntry(const IndexDefinition& index, const std::string& own_key) {
    ShardAccess& shard = *state_.shard;
    const bool is_probe = operation_.existing_row_mode == physical::FindConflict::kProbeMode;
    for (std::string key = own_key; const StorageId id : index.peer_storage_ids) {
      ReplaceStorageId(id, key);
      if (!is_probe) {
        CO_ASSIGN_OR_RETURN(const auto has_row,
                            co_await shard.ProbeUniqueKey(key, LockWaitPolicy::kWait));
        if (has_row == false) continue;
      }
      CO_ASSIGN_OR_RETURN(const LockedRow locked, co_await LockEntry(index, key));
      if (!locked.value) continue;
      if (!is_probe) shard.UndoLock(own_key, LockMode::kUpdate);
      co_return locked;
    }
    co_return LockedRow();
  }

  // Writers lock a row before its entries, so an update keeps no lock on an existing entry of a
  // secondary index. That is an unlocked read, which the lock on the row validates: if the row has
  // lost the entry since the snapshot, it has a newer version.
  Task<Result<LockedRow>> LockEntry(const IndexDefinition& index, std::string_view key) {
    ShardAccess& shard = *state_.shard;
    CO_ASSIGN_OR_RETURN(const auto visible_value, co_await shard.Read(key));
    if (operation_.existing_row_mode == physical::FindConflict::kProbeMode) {
      if (!visible_value) co_return LockedRow();
      co_return co_await shard.ProbeRow(key);
    }
    const bool locks_row = operation_.existing_row_mode != LockMode::kKeyShare;
    if (visible_value && locks_row && index.is_clustered)
      co_return co_await shard.Lock(key, operation_.existing_row_mode, LockWaitPolicy::kWait);
    if (visible_value) {
      CO_ASSIGN_OR_RETURN(const LockedRow existing, co_await shard.ProbeRow(key));
      if (existing.value) co_return existing;
    }
    CO_ASSIGN_OR_RETURN(const LockedRow locked,
                        co_await shard.Lock(key, LockMode::kUpdate, LockWaitPolicy::kWait));
    if (locked.value && locks_row && !index.is_clustered) shard.UndoLock(key, LockMode::kUpdate);
    co_return locked;
  }
};

class WriteRowOperator final : public PerRowOperator<physical::WriteRow> {
 public:
  using PerRowOperator::PerRowOperator;

 private:
  Task<Result<bool>> HandleRow(std::span<Value> row) override {
    if (operation_.table.GetDefinition().IsPartitioned()) {
      CO_ASSIGN_OR_RETURN(partition_, FindRowPartition(row));
    }
    const StoredTable& table = *partition_;
    const TableDefinition& definition = table.GetDefinition();
    ShardAccess& shard = *state_.shard;
    const bool has_entries = definition.indexes.size() > (table.GetClusteredIndex() ? 1 : 0);
    const std::string_view old_key = operation_.key ? row[*operation_.key].AsString() : "";
    const bool has_old_row = operation_.kind != WriteKind::kInsert;
    bool has_new_row = operation_.kind != WriteKind::kDelete;

    BucketId old_bucket = 0;
    const bool is_published = definition.published_actions != 0;
    const uint32_t catalog_index =
        (definition.published_actions & kHasLateWrites) != 0 ? operation_.catalog_index : 0;
    RowChange change;
    if (has_old_row) {
      const LockMode mode = has_new_row ? LockMode::kNoKeyUpdate : LockMode::kUpdate;
      Task<Result<LockedRow>> lock = has_new_row && AssignsUniqueColumn()
                                         ? LockInFinalMode(row, old_key)
                                         : shard.Lock(old_key, mode, LockWaitPolicy::kWait);
      CO_ASSIGN_OR_RETURN(const LockedRow locked, co_await lock);
      if (!locked.value || locked.is_written_by_current_command) co_return false;
      if (is_published) {
        CO_ASSIGN_OR_RETURN(change, DescribePublishedChange(locked, catalog_index));
      }
      CO_RETURN_IF_ERROR(has_new_row || has_entries
                             ? table.DecodeRow(*locked.value, row_)
                             : table.DecodeDistributionColumn(*locked.value, row_));
      old_bucket = table.ComputeBucket(row_);
      if (has_entries) old_row_ = row_;
    }
    if (has_new_row) {
      has_new_row = !has_old_row || !MovesRow(row);
      CO_RETURN_IF_ERROR(PrepareNewRow(has_new_row ? table : operation_.table, row, old_key));
    }

    const bool keeps_row_key = has_old_row && has_new_row && key_ == old_key;
    if (operation_.kind == WriteKind::kUpdate &&
        (!keeps_row_key || (has_entries && ChangesReferenceableKey()))) {
      CO_ASSIGN_OR_RETURN(std::ignore,
                          co_await shard.Lock(old_key, LockMode::kUpdate, LockWaitPolicy::kWait));
    }
    if (keeps_row_key) {
      CO_RETURN_IF_ERROR(shard.Write(key_, value_, old_bucket, change));
    } else {
      change.is_removed_by_update = operation_.moves_rows;
      change.is_removed_unpublished =
          (definition.published_actions & ~kHasLateWrites) == kLogsWrites &&
          GetActiveClusterVersion() >= 6;
      if (has_old_row) CO_RETURN_IF_ERROR(shard.Write(old_key, std::nullopt, old_bucket, change));
      if (has_new_row) {
        if (is_published)
          change = {.kind = RowChange::Kind::kNewRow,
                    .is_added_by_update = operation_.moves_rows,
                    .catalog_index = catalog_index};
        CO_ASSIGN_OR_RETURN(const bool is_inserted,
                            co_await shard.Insert(key_, value_, table.ComputeBucket(row_), change));
        if (!is_inserted) co_return MakeDuplicateRowError();
      }
    }
    if (has_entries) CO_RETURN_IF_ERROR(co_await UpdateEntries(has_old_row, old_key, has_new_row));
    if (operation_.is_counted) ++state_.affected_row_count;
    // In the order of WriteKind.
    constexpr std::array kKinds = {StorageAccessCounts::kInsertedRows,
                                   StorageAccessCounts::kUpdatedRows,
                                   StorageAccessCounts::kDeletedRows};
    state_.access_counter.Add(definition.storage_id, kKinds[static_cast<size_t>(operation_.kind)],
                              1);
    co_return true;
  }

  Result<RowChange> DescribePublishedChange(const LockedRow& old_row, uint32_t catalog_index) {
    if (change_builder_ == nullptr)
      change_builder_ = std::make_unique<PublishedChangeBuilder>(operation_.earlier_key_positions);
    // An update that moves the row deletes it here, so it needs the old keys.
    return change_builder_->DescribeChange(
        *partition_, operation_.kind == WriteKind::kUpdate ? kPublishUpdate : kPublishDelete,
        old_row, catalog_index, [&](ColumnPosition position) {
          return !operation_.moving_positions.empty() || AssignsColumn(position);
        });
  }

  // An update stays in its partition, because the partition column is a moving position.
  Result<const StoredTable*> FindRowPartition(RowView input) {
    const StoredTable& parent = operation_.table;
    if (operation_.kind != WriteKind::kInsert)
      return parent.GetPartitionOfKey(input[*operation_.key].AsString());
    row_.resize(parent.GetDefinition().columns.size());
    AssignColumns(operation_.values, input, row_);
    return parent.GetPartitionOfRow(row_, state_.context);
  }

  // A generated column counts only if one of its inputs is assigned.
  bool AssignsColumn(ColumnPosition position) const {
    const auto has_value = [&](ColumnPosition target) {
      return std::ranges::count(operation_.values, target, &ColumnSource::table_column) > 0;
    };
    if (!has_value(position)) return false;
    const ColumnDefinition& column = operation_.table.GetDefinition().columns[position];
    if (!column.is_generated || !column.default_value) return true;
    bool has_assigned_input = false;
    VisitExpression(*column.default_value, [&](const Expression& part) {
      has_assigned_input |= part.kind == ExpressionKind::kColumn && has_value(part.index);
    });
    return has_assigned_input;
  }

  bool AssignsUniqueColumn() const {
    const auto is_assigned = [&](const IndexKey& key) {
      return key.GetColumn() && AssignsColumn(*key.GetColumn());
    };
    return std::ranges::any_of(
        operation_.table.GetDefinition().indexes, [&](const IndexDefinition& index) {
          return index.is_unique && std::ranges::any_of(index.keys, is_assigned);
        });
  }

  // An upgrade would wait for the referencing transactions while it blocks their updates.
  Task<Result<LockedRow>> LockInFinalMode(RowView input, std::string_view key) {
    ShardAccess& shard = *state_.shard;
    CO_ASSIGN_OR_RETURN(const auto value, co_await shard.Read(key));
    CO_ASSIGN_OR_RETURN(const LockMode mode, ComputeLockMode(input, value));
    CO_ASSIGN_OR_RETURN(const LockedRow locked,
                        co_await shard.Lock(key, mode, LockWaitPolicy::kWait));
    if (mode == LockMode::kUpdate || locked.is_written_by_current_command) co_return locked;
    CO_ASSIGN_OR_RETURN(const LockMode final_mode, ComputeLockMode(input, locked.value));
    if (final_mode == mode) co_return locked;
    // The row has changed since the read, so the transaction has not held its lock before.
    shard.UndoLock(key, mode);
    co_return co_await shard.Lock(key, final_mode, LockWaitPolicy::kWait);
  }

  Result<LockMode> ComputeLockMode(RowView input, std::optional<std::string_view> value) {
    if (!value) return LockMode::kNoKeyUpdate;
    RETURN_IF_ERROR(operation_.table.DecodeRow(*value, row_));
    old_row_ = row_;
    AssignColumns(operation_.values, input, row_);
    return ChangesReferenceableKey() ? LockMode::kUpdate : LockMode::kNoKeyUpdate;
  }

  // Requires: `row_` is the old row.
  bool MovesRow(RowView input) const {
    return std::ranges::any_of(operation_.values, [&](const ColumnSource& value) {
      return std::ranges::count(operation_.moving_positions, value.table_column) > 0 &&
             CompareValues(input[value.source], row_[value.table_column]) != 0;
    });
  }

  // Whether `old_row_` and `row_` differ in a unique key that a foreign key could reference.
  bool ChangesReferenceableKey() const {
    const auto is_changed = [&](const IndexKey& key) {
      return CompareValues(old_row_[*key.GetColumn()], row_[*key.GetColumn()]) != 0;
    };
    return std::ranges::any_of(
        operation_.table.GetDefinition().indexes, [&](const IndexDefinition& index) {
          return IsReferenceable(index) && std::ranges::any_of(index.keys, is_changed);
        });
  }

  Status PrepareNewRow(const StoredTable& table, RowView input, std::string_view old_key) {
    const std::vector<ColumnDefinition>& columns = table.GetDefinition().columns;
    row_.resize(columns.size());
    AssignColumns(operation_.values, input, row_);
    for (size_t position = 0; position < columns.size(); ++position) {
      if (columns[position].is_dropped) row_[position] = {};
    }
    RETURN_IF_ERROR(AdmitRowEncoding(row_));
    const auto is_assigned = [&](ColumnPosition position) {
      return operation_.kind != physical::WriteKind::kUpdate || AssignsColumn(position);
    };
    RETURN_IF_ERROR(table.CheckRow(row_, state_.context, is_assigned));
    for (const IndexDefinition& index : table.GetDefinition().indexes)
      RETURN_IF_ERROR(CheckIndexDomains(index, row_, state_.context, is_assigned));
    key_ = old_key;
    if (&table != &operation_.table) ReplaceStorageId(table.GetDefinition().storage_id, key_);
    table.ComputeRowKey(row_, key_);
    value_.clear();
    AppendRow(row_, value_);
    return {};
  }

  Error MakeDuplicateRowError() const {
    const IndexDefinition* index = partition_->GetClusteredIndex();
    if (index == nullptr) return MakeError(sql_state::kInternalError, "duplicate row ID");
    return partition_->MakeDuplicateError(*index, row_, false, state_.context);
  }

  Task<Status> UpdateEntries(bool has_old_row, std::string_view old_key, bool has_new_row) {
    const StoredTable& table = *partition_;
    for (const IndexDefinition& index : table.GetDefinition().indexes) {
      if (index.is_clustered || index.is_global ||
          std::ranges::count(operation_.skipped_index_ids,
                             table.GetDefinition().id == operation_.table.GetDefinition().id
                                 ? index.id
                                 : index.parent_id) > 0)
        continue;
      IndexEntries old_entries;
      IndexEntries new_entries;
      if (has_old_row) {
        CO_ASSIGN_OR_RETURN(
            old_entries, IgnoreStaleKeyError(index, table.ComputeEntries(index, old_row_, old_key,
                                                                         state_.context)));
      }
      if (has_new_row) {
        CO_ASSIGN_OR_RETURN(new_entries, table.ComputeEntries(index, row_, key_, state_.context));
      }
      const EntryWriter writer(table, index, state_);
      for (const IndexEntry& entry : old_entries) {
        if (!ContainsEntry(new_entries, entry)) CO_RETURN_IF_ERROR(co_await writer.Delete(entry));
      }
      for (const IndexEntry& entry : new_entries) {
        if (!ContainsEntry(old_entries, entry))
          CO_RETURN_IF_ERROR(co_await writer.Insert(entry, row_));
      }
    }
    co_return {};
  }

  const StoredTable* partition_ = &operation_.table;  // Or the table, if it is not partitioned.
  Row old_row_;
  Row row_;
  std::string key_;
  std::string value_;
  std::unique_ptr<PublishedChangeBuilder> change_builder_;
};

class WriteEntryOperator final : public PerRowOperator<physical::WriteEntry> {
 public:
  using PerRowOperator::PerRowOperator;

 private:
  Task<Result<bool>> HandleRow(std::span<Value> row) override {
    row_.resize(operation_.table.GetDefinition().columns.size());
    AssignColumns(operation_.values, row, row_);
    CO_ASSIGN_OR_RETURN(const StoredTable* partition,
                        operation_.table.GetPartitionOfRow(row_, state_.context));
    const StoredTable& table = *partition;
    const IndexDefinition& index = *table.GetDefinition().FindIndex(operation_.index_id);
    row_key_ = row[operation_.key].AsString();
    if (partition != &operation_.table)
      ReplaceStorageId(table.GetDefinition().storage_id, row_key_);
    auto result = table.ComputeEntries(index, row_, row_key_, state_.context);
    if (operation_.action == EntryAction::kDelete)
      result = IgnoreStaleKeyError(index, std::move(result));
    CO_ASSIGN_OR_RETURN(const IndexEntries entries, std::move(result));
    const EntryWriter writer(table, index, state_);
    for (const IndexEntry& entry : entries) {
      switch (operation_.action) {
        case EntryAction::kInsert:
          CO_RETURN_IF_ERROR(co_await writer.Insert(entry, row_));
          break;
        case EntryAction::kDelete:
          CO_RETURN_IF_ERROR(co_await writer.Delete(entry));
          break;
        case EntryAction::kBackfill:
          CO_RETURN_IF_ERROR(
              co_await writer.Backfill(entry, row_, IsOnline(), operation_.waits_for_writers));
          break;
      }
    }
    co_return true;
  }

  // A partition's adopted index can be valid during the build on its parent.
  bool IsOnline() const {
    return operation_.table.GetDefinition().FindIndex(operation_.index_id)->state !=
           BuildState::kValid;
  }

  Row row_;
  std::string row_key_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::ComputeKey& operation, OperatorSetup& setup) {
  return std::make_unique<ComputeKeyOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::LockKey& operation, OperatorSetup& setup) {
  return std::make_unique<LockKeyOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::FindConflict& operation, OperatorSetup& setup) {
  return std::make_unique<FindConflictOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::WriteRow& operation, OperatorSetup& setup) {
  return std::make_unique<WriteRowOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::WriteEntry& operation, OperatorSetup& setup) {
  if (OperatorPtr backfill = TryCreateBackfillOperator(operation, setup)) return backfill;
  return std::make_unique<WriteEntryOperator>(operation, setup);
}

}  // namespace snapshard::sql
