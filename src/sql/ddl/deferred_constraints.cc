#include "sql/ddl/deferred_constraints.h"

#include <algorithm>
#include <set>
#include <vector>

#include "common/codec.h"
#include "sql/catalog/partitions.h"
#include "sql/planner/deferrable_keys.h"
#include "sql/planner/planner.h"

namespace snapshard::sql {
namespace {

class PendingRowSource final : public RowSource, public VirtualTableSource {
 public:
  explicit PendingRowSource(std::span<RowBuffer* const> buffers) : buffers_(buffers) {}

  Task<Status> ReadRows(RowBatch& batch, size_t max_row_count) override {
    while (!IsAtEnd() && !batch.IsFull(max_row_count)) {
      CO_ASSIGN_OR_RETURN(const RowView row, buffers_[0]->GetRow(row_index_));
      batch.CopyRow(row);
      if (++row_index_ < buffers_[0]->GetRowCount()) continue;
      buffers_ = buffers_.subspan(1);
      row_index_ = 0;
    }
    co_return Status();
  }
  bool IsAtEnd() const override { return buffers_.empty(); }

  Task<Result<std::vector<Row>>> ReadVirtualTable(std::string_view /*name*/) override {
    Panic("a foreign key references a system table");
  }

 private:
  std::span<RowBuffer* const> buffers_;  // None is empty.
  size_t row_index_ = 0;
};

// Returns nothing if the key has been dropped.
std::optional<ForeignKeyDefinition> FindKey(const Catalog& catalog, const DeferrableCheck& check) {
  const auto* table = catalog.Find<TableDefinition>(check.table_id);
  return table == nullptr ? std::nullopt : FindCheckedKey(*table, check.key_id);
}

// Adds the deferrable constraints called `name` in the first schema that has any of that name.
Status CollectKeyIds(const ast::QualifiedName& name, bool must_be_deferrable,
                     const Catalog& catalog, const AccessContext& access,
                     std::vector<ObjectId>& key_ids) {
  std::vector<const SchemaDefinition*> schemas = GetSearchSchemas(catalog, access);
  if (IsTemporarySchemaImplicit(catalog, access))
    schemas.insert(schemas.begin(), catalog.FindSchema(kTemporarySchemaName));
  if (!name.schema.empty()) {
    schemas = {catalog.FindSchema(name.schema)};
    if (schemas[0] == nullptr)
      return MakeError(sql_state::kInvalidSchemaName, R"(schema "{}" does not exist)", name.schema);
    RETURN_IF_ERROR(CheckPrivilege(catalog, access, *schemas[0], kUsagePrivilege, "schema"));
  }
  for (const SchemaDefinition* schema : schemas) {
    const size_t previous_id_count = key_ids.size();
    size_t match_count = 0;
    for (const TableDefinition* table : catalog.List<TableDefinition>()) {
      if (table->schema_id != schema->id) continue;
      const auto add_member = [&](const auto& member) {
        if (member.name != name.name) return;
        ++match_count;
        if constexpr (requires { member.is_deferrable; }) {
          if (member.is_deferrable) key_ids.push_back(member.id);
        }
      };
      VisitConstraints(*table, add_member);
      for (const TriggerDefinition& trigger : table->triggers) {
        if (trigger.is_constraint) add_member(trigger);
      }
    }
    if (must_be_deferrable && match_count > key_ids.size() - previous_id_count) {
      return MakeError(sql_state::kWrongObjectType, R"(constraint "{}" is not deferrable)",
                       name.name);
    }
    if (match_count > 0) return {};
  }
  return MakeError(sql_state::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

Error MakePendingEventsError(std::string_view action, const std::string& table_name) {
  return {.code = sql_state::kObjectInUse,
          .message = fmt::format(R"(cannot {} "{}" because it has pending trigger events)", action,
                                 table_name),
          .hint = "Run SET CONSTRAINTS ALL IMMEDIATE first."};
}

// Removes from `table` its partitions, and what no pending trigger event depends on. That includes
// the triggers that `other`, another version of it, lacks.
void RemoveUnrelatedProperties(TableDefinition& table, const TableDefinition& other) {
  table.grants.clear();
  table.column_grants.clear();
  table.comment.clear();
  table.incoming_foreign_keys.clear();
  table.policies.clear();
  table.published_actions = 0;
  table.partition_condition = nullptr;
  for (ColumnDefinition& column : table.columns) column.comment.clear();
  VisitMembers(table, [](auto& member) {
    member.name.clear();
    member.comment.clear();
    GetConstraintComment(member).clear();
  });
  std::erase_if(table.triggers, [&](const TriggerDefinition& trigger) {
    return std::ranges::count(other.triggers, trigger.id, &TriggerDefinition::id) == 0;
  });
  for (TriggerDefinition& trigger : table.triggers) {
    trigger.comment.clear();
    trigger.assigned_columns.reset();
  }
  table.partitions.clear();
}

// An event has the names, the columns and a row of its table as they were when it was added.
bool KeepsTriggerEvents(ObjectId table_id, const Catalog& before, const Catalog& after) {
  const auto old_table = before.GetTable(table_id);
  const auto new_table = after.GetTable(table_id);
  if (old_table == nullptr || old_table == new_table) return true;
  if (new_table == nullptr) return false;
  TableDefinition old_properties = *old_table;
  TableDefinition new_properties = *new_table;
  RemoveUnrelatedProperties(old_properties, *new_table);
  RemoveUnrelatedProperties(new_properties, *old_table);
  return Encode(old_properties) == Encode(new_properties) &&
         std::ranges::all_of(old_table->partitions, [&](const TableDefinition& partition) {
           return KeepsTriggerEvents(partition.id, before, after);
         });
}

}  // namespace

Status SetConstraintModes(const ast::SetConstraints& statement, const Catalog& catalog,
                          const AccessContext& access, PendingChecks& checks) {
  std::vector<ObjectId> key_ids;
  for (const ast::QualifiedName& name : statement.names) {
    RETURN_IF_ERROR(CollectKeyIds(name, statement.is_deferred, catalog, access, key_ids));
  }
  checks.SetDeferred(statement.names.empty() ? std::nullopt : std::optional(key_ids),
                     statement.is_deferred);
  return {};
}

Task<Status> RunPendingChecks(PendingChecks& checks, bool is_commit, Transaction& transaction,
                              const Catalog& catalog, const SessionSettings& settings) {
  const EvaluationContext context{.settings = settings};
  std::vector<ObjectId> checked_key_ids;
  for (const auto& [check, buffers] : checks.ListUncheckedRows()) {
    const auto key = FindKey(catalog, check);
    if (!key || (!is_commit && checks.IsDeferred(check))) continue;
    CO_ASSIGN_OR_RETURN(auto plan, PlanPendingCheck(*key, check.is_removal, catalog));
    PendingRowSource source(buffers);
    const auto execution =
        Execution::Start(std::move(plan), {transaction, source, context, &source});
    for (RowBatch batch; !execution->IsFinished();)
      CO_RETURN_IF_ERROR(co_await execution->ReadBatch(batch));
    checked_key_ids.push_back(check.key_id);
  }
  for (const ObjectId id : checked_key_ids) checks.MarkAsChecked(id);
  co_return Status();
}

Status CheckDdlKeepsPendingKeys(PendingChecks& checks, const Catalog& before,
                                const Catalog& after) {
  std::set<ObjectId> event_table_ids;
  for (const TriggerEvent& event : checks.GetEvents()) {
    if (event.firing_number == 0) event_table_ids.insert(event.trigger.check->table_id);
  }
  for (const ObjectId id : event_table_ids) {
    if (!KeepsTriggerEvents(id, before, after))
      return MakePendingEventsError("change", before.GetTable(id)->name);
  }
  for (const auto& [check, buffers] : checks.ListUncheckedRows()) {
    const auto old_table = before.GetTable(check.table_id);
    if (old_table == nullptr) continue;
    const auto key = FindKey(after, check);
    // The table's rows would no longer be checked under the ID of their key.
    for (const ObjectId id : ListRelatedTableIds(*old_table)) {
      const auto table = after.GetTable(id);
      const bool is_moved = table != nullptr && table->parent_id != before.GetTable(id)->parent_id;
      if (is_moved && (id != check.table_id || !key))
        return MakePendingEventsError("attach or detach", table->name);
    }
    if (!key) continue;
    for (const ObjectId id : {key->table_id, key->referenced_table_id}) {
      const auto table = before.GetTable(id);
      if (table == nullptr || table->storage_id == after.GetTable(id)->storage_id) continue;
      const auto keeps_type = [&](ColumnPosition position) {
        return position < table->columns.size() &&
               table->columns[position].type == after.GetTable(id)->columns[position].type;
      };
      if (!IsUniqueKey(*key) || !std::ranges::all_of(key->columns, keeps_type))
        return MakePendingEventsError("truncate or rewrite", table->name);
    }
  }
  return {};
}

}  // namespace snapshard::sql
