// pg_depend, by which pg_dump orders its statements, and pg_rewrite, through which a view has its
// dependencies.

#include "sql/binder/stored_views.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

struct ObjectAddress {
  ObjectId class_id = 0;
  ObjectId id = 0;
  uint32_t column_number = 0;
};

// The values of pg_depend.deptype.
constexpr std::string_view kNormal = "n";
constexpr std::string_view kAutomatic = "a";
constexpr std::string_view kInternal = "i";
constexpr std::string_view kExtension = "e";
constexpr std::string_view kPartition = "P";

ObjectAddress GetAddress(const Catalog& catalog, ObjectId id) {
  if (catalog.FindRelation(id).Exists()) return {kClassTableId, id};
  if (catalog.Find<SchemaDefinition>(id) != nullptr) return {kNamespaceTableId, id};
  return {catalog.Find<RoutineDefinition>(id) != nullptr ? kRoutineTableId : kTypeTableId, id};
}

void AddDependency(RowWriter& writer, ObjectAddress dependent, ObjectAddress referenced,
                   std::string_view type = kNormal) {
  writer.AddRow({{"classid", dependent.class_id},
                 {"objid", dependent.id},
                 {"refclassid", referenced.class_id},
                 {"refobjid", referenced.id},
                 {"refobjsubid", referenced.column_number},
                 {"deptype", type}});
}

void AddSchemaAndTypes(RowWriter& writer, ObjectId class_id, const auto& object) {
  AddDependency(writer, {class_id, object.id}, {kNamespaceTableId, object.schema_id});
  for (const ObjectId type_id : ListUsedTypeIds(object)) {
    if (type_id != object.id)
      AddDependency(writer, {class_id, object.id}, GetAddress(writer.GetCatalog(), type_id));
  }
}

void AddNamedObjects(RowWriter& writer, ObjectAddress dependent, const ExpressionPtr& expression) {
  for (const ObjectId id : ListNamedRelations(expression))
    AddDependency(writer, dependent, {kClassTableId, id});
  for (const ObjectId id : ListCalledRoutines(expression))
    AddDependency(writer, dependent, {kRoutineTableId, id});
}

// pg_restore --jobs runs `dependent` after it has loaded the tables on which that depends, and a
// partitioned table has no rows of its own.
void AddPartitions(RowWriter& writer, ObjectAddress dependent, ObjectId table_id) {
  for (const TableDefinition& partition : writer.GetCatalog().GetTable(table_id)->partitions)
    AddDependency(writer, dependent, {kClassTableId, partition.id});
}

void AddTableMembers(RowWriter& writer, const TableDefinition& table) {
  const ObjectAddress address{kClassTableId, table.id};
  for (const IndexDefinition& index : table.indexes) {
    if (const IndexDefinition* parent = writer.GetCatalog().FindRelation(index.parent_id).index) {
      AddDependency(writer, {kClassTableId, index.id}, {kClassTableId, parent->id}, kPartition);
      if (index.constraint_id != 0)
        AddDependency(writer, {kConstraintTableId, index.constraint_id},
                      {kConstraintTableId, parent->constraint_id}, kPartition);
    }
    if (index.constraint == IndexConstraint::kNone) {
      AddDependency(writer, {kClassTableId, index.id}, address, kAutomatic);
      continue;
    }
    const ObjectAddress constraint{kConstraintTableId, index.constraint_id};
    AddDependency(writer, {kClassTableId, index.id}, constraint, kInternal);
    AddDependency(writer, constraint, address, kAutomatic);
  }
  for (const CheckDefinition& check : table.checks)
    AddDependency(writer, {kConstraintTableId, check.id}, address, kAutomatic);
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    AddDependency(writer, {kConstraintTableId, key.id}, address, kAutomatic);
    for (const ObjectId id : {key.referenced_table_id, key.referenced_index_id})
      AddDependency(writer, {kConstraintTableId, key.id}, {kClassTableId, id});
    if (!table.OwnsKey(key)) continue;
    for (const ObjectId id : std::set{table.id, key.referenced_table_id})
      AddPartitions(writer, {kConstraintTableId, key.id}, id);
  }
  for (const TriggerDefinition& trigger : table.triggers) {
    const ObjectAddress dependent{kTriggerTableId, trigger.id};
    AddDependency(writer, dependent, address, kAutomatic);
    AddDependency(writer, dependent, {kRoutineTableId, trigger.routine_id});
    AddNamedObjects(writer, dependent, trigger.condition);
    AddPartitions(writer, dependent, table.id);
  }
  for (const PolicyDefinition& policy : table.policies) {
    AddDependency(writer, {kPolicyTableId, policy.id}, address, kAutomatic);
    for (const ExpressionPtr& expression : {policy.condition, policy.check})
      AddNamedObjects(writer, {kPolicyTableId, policy.id}, expression);
  }
}

void AddPublicationMembers(RowWriter& writer) {
  for (const ObjectId class_id : {kPublishedRelationTableId, kPublishedNamespaceTableId}) {
    for (const PublicationMember& member :
         ListPublicationMembers(writer.GetCatalog(), class_id == kPublishedNamespaceTableId)) {
      AddDependency(writer, {class_id, member.id}, {kPublicationTableId, member.publication_id},
                    kAutomatic);
      AddDependency(writer, {class_id, member.id},
                    GetAddress(writer.GetCatalog(), member.object_id), kAutomatic);
    }
  }
}

void AddViewReferences(RowWriter& writer, const ViewDefinition& view) {
  const ObjectAddress rule{kRuleTableId, view.id};
  AddDependency(writer, rule, {kClassTableId, view.id}, kInternal);
  for (const QueryDependency& dependency : view.query.dependencies)
    AddDependency(writer, rule, GetAddress(writer.GetCatalog(), dependency.object_id));
  for (const ObjectId id : view.query.grouped_table_ids) {
    const auto* table = writer.GetCatalog().Find<TableDefinition>(id);
    const IndexDefinition* key = table == nullptr ? nullptr : table->FindPrimaryKey();
    if (key != nullptr) AddDependency(writer, rule, {kConstraintTableId, key->constraint_id});
  }
}

void AddOwningColumn(RowWriter& writer, const SequenceDefinition& sequence) {
  const auto* table = writer.GetCatalog().Find<TableDefinition>(sequence.owning_table_id);
  if (table == nullptr) return;
  const bool is_identity = IsIdentitySequence(writer.GetCatalog(), sequence);
  AddDependency(writer, {kClassTableId, sequence.id},
                {kClassTableId, table->id, sequence.owning_column + 1},
                is_identity ? kInternal : kAutomatic);
}

}  // namespace

void WriteDependencies(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto* table : catalog.List<TableDefinition>()) {
    AddSchemaAndTypes(writer, kClassTableId, *table);
    AddTableMembers(writer, *table);
    if (table->IsMaterializedView()) AddViewReferences(writer, table->MakeView());
  }
  for (const auto& [id, table, position] : ListColumnDefaults(catalog)) {
    const ColumnDefinition& column = table->columns[position];
    AddDependency(writer, {kDefaultTableId, id}, {kClassTableId, table->id, position + 1},
                  column.is_generated ? kInternal : kAutomatic);
    AddNamedObjects(writer, {kDefaultTableId, id}, column.default_value);
  }
  for (const auto* view : catalog.List<ViewDefinition>()) {
    AddSchemaAndTypes(writer, kClassTableId, *view);
    AddViewReferences(writer, *view);
  }
  for (const auto* sequence : catalog.List<SequenceDefinition>()) {
    AddSchemaAndTypes(writer, kClassTableId, *sequence);
    AddOwningColumn(writer, *sequence);
  }
  for (const auto* type : catalog.List<UserTypeDefinition>()) {
    AddSchemaAndTypes(writer, kTypeTableId, *type);
    AddNamedObjects(writer, {kTypeTableId, type->id}, type->default_value);
  }
  for (const auto* routine : catalog.List<RoutineDefinition>()) {
    AddDependency(writer, {kRoutineTableId, routine->id}, {kNamespaceTableId, routine->schema_id});
    for (const ObjectId id : routine->dependency_ids)
      AddDependency(writer, {kRoutineTableId, routine->id}, GetAddress(catalog, id));
    for (const EventTrigger& trigger : routine->event_triggers)
      AddDependency(writer, {kEventTriggerTableId, trigger.id}, {kRoutineTableId, routine->id});
  }
  for (const RoutineDefinition& routine : ListExtensionRoutines(writer.GetHost(), catalog)) {
    const auto& extension_ids = catalog.Find<SchemaDefinition>(routine.schema_id)->extension_ids;
    AddDependency(writer, {kRoutineTableId, routine.id},
                  {kExtensionTableId,
                   extension_ids.at(std::string(FindDefiningExtension(routine.name)->name))},
                  kExtension);
  }
  AddPublicationMembers(writer);
}

// The rule of a view has the view's OID.
void WriteRules(RowWriter& writer) {
  for (const auto* view : writer.GetCatalog().List<ViewDefinition>())
    writer.AddRow({{"oid", view->id}, {"ev_class", view->id}});
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    if (table->IsMaterializedView()) writer.AddRow({{"oid", table->id}, {"ev_class", table->id}});
  }
}

void WriteMaterializedViews(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto* table : catalog.List<TableDefinition>()) {
    if (!table->IsMaterializedView()) continue;
    const std::string query =
        FormatViewQuery(catalog, writer.GetHost().GetAccessContext(), table->MakeView());
    writer.AddRow({{"schemaname", catalog.Find<SchemaDefinition>(table->schema_id)->name},
                   {"matviewname", table->name},
                   {"matviewowner", table->owner},
                   {"hasindexes", !table->indexes.empty()},
                   {"ispopulated", table->is_populated},
                   {"definition", fmt::format(" {};", query)}});
  }
}

}  // namespace snapshard::sql
