// The system tables that describe tables, indexes, views and sequences.

#include <fmt/ranges.h>

#include "common/cluster_version.h"
#include "sql/catalog/format.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/reservable_columns.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/virtual_table.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

std::vector<Relation> ListRelations(const Catalog& catalog) {
  std::vector<Relation> relations;
  for (const VirtualTable* table : ListVirtualTables())
    relations.push_back({.virtual_table = table});
  for (const auto* table : catalog.List<TableDefinition>()) {
    relations.push_back({.table = table});
    for (const IndexDefinition& index : table->indexes)
      relations.push_back({.table = table, .index = &index});
  }
  for (const auto* view : catalog.List<ViewDefinition>()) relations.push_back({.view = view});
  for (const auto* sequence : catalog.List<SequenceDefinition>())
    relations.push_back({.sequence = sequence});
  return relations;
}

std::string_view GetKindLetter(const Relation& relation) {
  if (relation.table != nullptr && relation.table->IsPartitioned())
    return relation.IsTable() ? "p" : "I";
  if (relation.IsMaterializedView()) return "m";
  if (relation.index != nullptr) return "i";
  if (relation.sequence != nullptr) return "S";
  const bool is_system_view =
      relation.virtual_table != nullptr && !relation.virtual_table->query_text.empty();
  return relation.view != nullptr || is_system_view ? "v" : "r";
}

// As PostgreSQL's file number, it changes with each rewrite, and is 0 without stored rows.
uint32_t GetStorageId(const Relation& relation) {
  if (relation.sequence != nullptr) return relation.sequence->counter_id;
  if (relation.table == nullptr || relation.table->IsPartitioned()) return 0;
  return relation.index != nullptr ? relation.index->storage_id : relation.table->storage_id;
}

std::vector<ColumnDefinition> ListIndexColumns(const TableDefinition& table,
                                               const IndexDefinition& index) {
  std::vector<ColumnDefinition> columns;
  for (IndexKey key : index.keys) {
    key.expression = RemoveDomainCasts(key.expression);
    const std::optional<ColumnPosition> position = key.GetColumn();
    const FunctionDefinition* function = key.expression->function.definition;
    const bool is_named = key.expression->kind == ExpressionKind::kCall &&
                          function->name[0] >= 'a' && function->name[0] <= 'z';
    columns.push_back({position   ? table.columns[*position].name
                       : is_named ? function->name
                                  : "expr",
                       key.expression->type});
  }
  for (const ColumnPosition position : index.included_columns) {
    columns.push_back({table.columns[position].name, table.columns[position].type});
  }
  return columns;
}

bool HasDefault(const ColumnDefinition& column) {
  return column.default_value != nullptr && !column.has_domain_default &&
         column.identity == IdentityKind::kNone && !column.is_dropped;
}

// pg_dump copies the options of a column into an ALTER TABLE statement verbatim.
Value FormatColumnOptions(const Relation& relation, ColumnPosition position) {
  if (relation.IsWritableTable() && relation.table->columns[position].is_reservable)
    return Value::FromArray({Value::FromString(kReservableOption)});
  if (!relation.IsWritableTable() || !NeedsDistributionClause(*relation.table)) return {};
  const TableDefinition& table = *relation.table;
  const auto first_column = std::ranges::find(table.columns, false, &ColumnDefinition::is_dropped);
  if (position != table.distribution_column.value_or(first_column - table.columns.begin()))
    return {};
  const DistributionOption& option =
      table.IsReplicated() ? kReplicationColumnOption : kHashColumnOption;
  return Value::FromArray({Value::FromString(fmt::format(
      "n_distinct={} {}", GetActiveClusterVersion() < 6 ? "0" : option.value, option.comment))});
}

// Stands in for a pg_node_tree: pg_get_expr() only has to return it.
Value FormatTree(const RowWriter& writer, const TableDefinition& table,
                 const ExpressionPtr& expression) {
  if (expression == nullptr) return {};
  return Value::FromString(FormatStoredExpression(writer.GetCatalog(),
                                                  writer.GetHost().GetAccessContext(), table,
                                                  expression, writer.GetSettings()));
}

Value ListColumnNumbers(const std::vector<ColumnPosition>& positions) {
  Row numbers;
  for (const ColumnPosition position : positions)
    numbers.push_back(Value::FromInteger(position + 1));
  return numbers.empty() ? Value() : Value::FromArray(std::move(numbers));
}

// 0 stands for an expression.
Row ListKeyNumbers(const IndexDefinition& index) {
  Row numbers;
  for (const IndexKey& key : index.keys) {
    numbers.push_back(Value::FromInteger(key.GetColumn() ? *key.GetColumn() + 1 : 0));
  }
  return numbers;
}

void WriteIndex(RowWriter& writer, const TableDefinition& table, const IndexDefinition& index) {
  Row numbers = ListKeyNumbers(index);
  for (const ColumnPosition position : index.included_columns)
    numbers.push_back(Value::FromInteger(position + 1));
  Row options;
  Row collations;
  Row class_ids;
  std::vector<std::string> expressions;
  for (const IndexKey& key : index.keys) {
    options.push_back(
        Value::FromInteger((key.order.is_descending ? 1 : 0) | (key.order.is_nulls_first ? 2 : 0)));
    class_ids.push_back(Value::FromInteger(GetOperatorClassId(index, class_ids.size())));
    const auto declared = index.collations.find(collations.size());
    const std::string collation = declared != index.collations.end() ? declared->second
                                  : key.GetColumn() ? table.columns[*key.GetColumn()].collation
                                                    : "";
    collations.push_back(Value::FromInteger(GetCollationId(key.expression->type, collation)));
    if (!key.GetColumn())
      expressions.emplace_back(FormatTree(writer, table, key.expression).AsString());
  }
  writer.AddRow({{"indexrelid", index.id},
                 {"indrelid", table.id},
                 {"indnatts", numbers.size()},
                 {"indnkeyatts", index.keys.size()},
                 {"indisunique", index.is_unique || index.is_deferrable},
                 {"indimmediate", !index.is_deferrable},
                 {"indnullsnotdistinct", index.is_nulls_not_distinct},
                 {"indisprimary", index.constraint == IndexConstraint::kPrimaryKey},
                 {"indisreplident", index.id == table.identity_index_id},
                 {"indisvalid", index.state == BuildState::kValid},
                 {"indkey", Value::FromArray(numbers, 0)},
                 {"indcollation", Value::FromArray(collations, 0)},
                 {"indclass", Value::FromArray(class_ids, 0)},
                 {"indoption", Value::FromArray(options, 0)},
                 {"indexprs", expressions.empty() ? Value()
                                                  : Value::FromString(fmt::to_string(
                                                        fmt::join(expressions, ", ")))},
                 {"indpred", FormatTree(writer, table, index.predicate)}});
}

void WriteKeyConstraint(RowWriter& writer, const TableDefinition& table,
                        const IndexDefinition& index) {
  writer.AddRow({{"oid", index.constraint_id},
                 {"conname", index.name},
                 {"connamespace", table.schema_id},
                 {"contype", index.constraint == IndexConstraint::kPrimaryKey ? "p" : "u"},
                 {"condeferrable", index.is_deferrable},
                 {"condeferred", index.is_initially_deferred},
                 {"convalidated", index.state == BuildState::kValid},
                 {"conrelid", table.id},
                 {"conindid", index.id},
                 {"conislocal", index.parent_id == 0},
                 {"coninhcount", index.parent_id == 0 ? 0 : 1},
                 {"connoinherit", true},
                 {"conkey", Value::FromArray(ListKeyNumbers(index))}});
}

void WriteCheck(RowWriter& writer, const TableDefinition& table, const CheckDefinition& check) {
  if (check.builder_id != kInvalidTransactionId) return;  // Its statement may yet fail.
  std::vector<ColumnPosition> positions;
  VisitExpression(*check.condition, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn && std::ranges::count(positions, node.index) == 0)
      positions.push_back(node.index);
  });
  writer.AddRow({{"oid", check.id},
                 {"conname", check.name},
                 {"connamespace", table.schema_id},
                 {"contype", "c"},
                 {"convalidated", check.state == BuildState::kValid},
                 {"conrelid", table.id},
                 {"conkey", ListColumnNumbers(positions)},
                 {"conislocal", check.parent_id == 0},
                 {"coninhcount", check.parent_id == 0 ? 0 : 1},
                 {"connoinherit", check.is_no_inherit},
                 {"conbin", FormatTree(writer, table, check.condition)}});
}

void WriteForeignKey(RowWriter& writer, const TableDefinition& table,
                     const ForeignKeyDefinition& key, ObjectId oid) {
  if (key.builder_id != kInvalidTransactionId) return;
  const bool is_inherited = !table.OwnsKey(key);
  const auto get_letter = [](ReferentialAction action) {
    return std::string_view("arcnd").substr(static_cast<size_t>(action), 1);
  };
  writer.AddRow({{"oid", oid},
                 {"conname", key.name},
                 {"connamespace", table.schema_id},
                 {"contype", "f"},
                 {"condeferrable", key.is_deferrable},
                 {"condeferred", key.is_initially_deferred},
                 {"convalidated", key.state == BuildState::kValid},
                 {"conrelid", table.id},
                 {"conindid", key.referenced_index_id},
                 {"conparentid", is_inherited ? key.id : 0},
                 {"conislocal", !is_inherited},
                 {"coninhcount", is_inherited ? 1 : 0},
                 {"confrelid", key.referenced_table_id},
                 {"confupdtype", get_letter(key.on_update)},
                 {"confdeltype", get_letter(key.on_delete)},
                 {"confmatchtype", key.is_match_full ? "f" : "s"},
                 {"connoinherit", true},
                 {"conkey", ListColumnNumbers(key.columns)},
                 {"confkey", ListColumnNumbers(key.referenced_columns)}});
}

}  // namespace

std::vector<ColumnDefinition> ListColumns(const Relation& relation) {
  if (relation.index != nullptr) return ListIndexColumns(*relation.table, *relation.index);
  if (relation.table != nullptr) return relation.table->columns;
  if (relation.sequence != nullptr) {
    return {{"last_value", TypeId::kInt8, true},
            {"log_cnt", TypeId::kInt8, true},
            {"is_called", TypeId::kBool, true}};
  }
  std::vector<ColumnDefinition> columns;
  for (const auto& [name, type, domain_id, collation] :
       relation.view != nullptr ? relation.view->columns : relation.virtual_table->columns) {
    if (relation.view != nullptr || name != kTableOidColumn)
      columns.push_back(
          {.name = name, .type = type, .domain_id = domain_id, .collation = collation});
  }
  return columns;
}

void WriteClasses(RowWriter& writer) {
  for (const auto* type : writer.GetCatalog().List<UserTypeDefinition>()) {
    if (!type->IsComposite()) continue;
    writer.AddRow({{"oid", type->id},
                   {"relname", type->name},
                   {"relnamespace", type->schema_id},
                   {"reltype", type->id},
                   {"relowner", GetRoleId(writer.GetCatalog(), type->owner)},
                   {"relkind", "c"},
                   {"relnatts", type->fields.size()}});
  }
  for (const Relation& relation : ListRelations(writer.GetCatalog())) {
    const OwnedObject& object = relation.GetOwnedObject();
    const TableDefinition* table = relation.IsTable() ? relation.table : nullptr;
    const std::string_view kind = GetKindLetter(relation);
    const bool is_partition = table != nullptr && table->parent_id != 0;
    writer.AddRow(
        {{"oid", relation.GetId()},
         {"relname", relation.GetName()},
         {"relnamespace", object.schema_id},
         {"relowner", GetRoleId(writer.GetCatalog(), object.owner)},
         {"relam", relation.index != nullptr    ? kIndexMethodIds.at(relation.index->method)
                   : kind == "r" || kind == "m" ? kHeapMethodId
                                                : 0},
         {"relfilenode", GetStorageId(relation)},
         {"relhasindex", table != nullptr && !table->indexes.empty()},
         {"relpersistence", IsTemporaryId(object.id) ? "t" : "p"},
         {"relkind", kind},
         {"reloptions", relation.view != nullptr && relation.view->is_security_barrier
                            ? Value::FromArray({Value::FromString("security_barrier=true")})
                            : Value()},
         {"relreplident",
          std::string(1, static_cast<char>(table != nullptr ? table->replica_identity
                                                            : ReplicaIdentity::kNothing))},
         {"relrowsecurity", table != nullptr && table->has_row_security},
         {"relforcerowsecurity", table != nullptr && table->forces_row_security},
         {"relhassubclass", relation.table != nullptr && !relation.table->partitions.empty()},
         {"relispartition",
          is_partition || (relation.index != nullptr && relation.index->parent_id != 0)},
         {"relpartbound", is_partition ? Value::FromString(FormatPartitionBound(
                                             writer.GetCatalog(), *table, writer.GetSettings()))
                                       : Value()},
         {"relhasrules", relation.view != nullptr || kind == "m"},
         {"relispopulated", table == nullptr || table->is_populated},
         {"relnatts", ListColumns(relation).size()},
         {"relchecks", table != nullptr ? std::ranges::count(table->checks, kInvalidTransactionId,
                                                             &CheckDefinition::builder_id)
                                        : 0},
         // psql looks for foreign keys only if a table has triggers.
         {"relhastriggers",
          table != nullptr && !(table->foreign_keys.empty() && table->triggers.empty() &&
                                table->incoming_foreign_keys.empty())},
         {"relacl",
          relation.index != nullptr
              ? Value()
              : FormatAccessList(writer.GetHost(), object,
                                 kind == "S" ? kAllSequencePrivileges : kAllTablePrivileges)}});
  }
}

void WriteAttributes(RowWriter& writer) {
  for (const auto* type : writer.GetCatalog().List<UserTypeDefinition>()) {
    for (int number = 0; const NamedColumn& field : type->fields) {
      writer.AddRow({{"attrelid", type->id},
                     {"attname", field.name},
                     {"atttypid", field.type.GetOid()},
                     {"attlen", field.type.GetSize()},
                     {"attnum", ++number},
                     {"atttypmod", field.type.modifier},
                     {"attcollation", GetCollationId(field.type, field.collation)}});
    }
  }
  for (const Relation& relation : ListRelations(writer.GetCatalog())) {
    int number = 0;
    std::vector<ColumnDefinition> columns = ListColumns(relation);
    const bool is_inherited = relation.IsTable() && relation.table->parent_id != 0;
    const ColumnGrants column_grants = ListColumnGrants(relation);
    for (const ColumnDefinition& column : columns) {
      const auto grants = column_grants.find(number++);
      writer.AddRow(
          {{"attrelid", relation.GetId()},
           {"attname",
            column.is_dropped ? fmt::format("........pg.dropped.{}........", number) : column.name},
           {"atttypid", column.is_dropped       ? 0
                        : column.domain_id != 0 ? column.domain_id
                                                : column.type.GetOid()},
           {"attlen", column.type.GetSize()},
           {"attnum", number},
           {"attndims", column.type.is_array ? 1 : 0},
           {"atttypmod", column.domain_id != 0 ? Type::kNoModifier : column.type.modifier},
           {"attnotnull", column.is_not_null && !column.is_dropped},
           {"atthasdef", HasDefault(column)},
           {"attidentity", column.identity == IdentityKind::kNone     ? ""
                           : column.identity == IdentityKind::kAlways ? "a"
                                                                      : "d"},
           {"attgenerated", column.is_generated ? "s" : ""},
           {"attisdropped", column.is_dropped},
           {"atthasmissing", !column.missing_value.IsNull() && !relation.table->IsPartitioned()},
           {"attislocal", !is_inherited},
           {"attinhcount", is_inherited ? 1 : 0},
           {"attcollation", GetCollationId(column.type, column.collation)},
           {"attacl", grants == column_grants.end()
                          ? Value()
                          : FormatAccessList(writer.GetHost(),
                                             {.owner = relation.GetOwnedObject().owner,
                                              .grants = grants->second},
                                             /*owner_privileges=*/0)},
           {"attoptions", FormatColumnOptions(relation, number - 1)}});
    }
  }
}

std::vector<ColumnDefault> ListColumnDefaults(const Catalog& catalog) {
  std::vector<ColumnDefault> defaults;
  ObjectId next_id = kFirstUserObjectId;
  for (const auto* table : catalog.List<TableDefinition>()) {
    for (ColumnPosition position = 0; position < table->columns.size(); ++position) {
      if (HasDefault(table->columns[position])) defaults.push_back({next_id++, table, position});
    }
  }
  return defaults;
}

void WriteDefaults(RowWriter& writer) {
  for (const auto& [id, table, position] : ListColumnDefaults(writer.GetCatalog())) {
    writer.AddRow(
        {{"oid", id},
         {"adrelid", table->id},
         {"adnum", position + 1},
         {"adbin", FormatTree(writer, *table, table->columns[position].GetWrittenDefault())}});
  }
}

void WriteDistribution(RowWriter& writer) {
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    const std::optional<ColumnPosition> position = table->distribution_column;
    writer.AddRow(
        {{"schema_name", writer.GetCatalog().Find<SchemaDefinition>(table->schema_id)->name},
         {"table_name", table->name},
         {"method", position ? "hash" : "replication"},
         {"column_name", position ? Value::FromString(table->columns[*position].name) : Value()},
         {"is_explicit", table->is_distribution_explicit}});
  }
}

void WriteIndexes(RowWriter& writer) {
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    for (const IndexDefinition& index : table->indexes) WriteIndex(writer, *table, index);
  }
}

void WriteConstraints(RowWriter& writer) {
  WriteDomainConstraints(writer);
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    for (const IndexDefinition& index : table->indexes) {
      if (index.constraint != IndexConstraint::kNone) WriteKeyConstraint(writer, *table, index);
    }
    for (const CheckDefinition& check : table->checks) WriteCheck(writer, *table, check);
  }
  VisitForeignKeys(writer.GetCatalog(), std::bind_front(WriteForeignKey, std::ref(writer)));
}

void WritePolicies(RowWriter& writer) {
  static const std::map<std::string, std::string> kLetters = {
      {"all", "*"}, {"select", "r"}, {"insert", "a"}, {"update", "w"}, {"delete", "d"}};
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    for (const PolicyDefinition& policy : table->policies) {
      Row role_ids;
      for (const std::string& role : policy.roles)
        role_ids.push_back(
            Value::FromInteger(role == kPublicRole ? 0 : GetRoleId(writer.GetCatalog(), role)));
      writer.AddRow({{"oid", policy.id},
                     {"polname", policy.name},
                     {"polrelid", table->id},
                     {"polcmd", kLetters.at(policy.command)},
                     {"polpermissive", policy.is_permissive},
                     {"polroles", Value::FromArray(role_ids)},
                     {"polqual", FormatTree(writer, *table, policy.condition)},
                     {"polwithcheck", FormatTree(writer, *table, policy.check)}});
    }
  }
}

void WriteSequences(RowWriter& writer) {
  for (const auto* sequence : writer.GetCatalog().List<SequenceDefinition>()) {
    writer.AddRow({{"seqrelid", sequence->id},
                   {"seqtypid", sequence->type.GetOid()},
                   {"seqstart", sequence->start},
                   {"seqincrement", sequence->increment},
                   {"seqmax", sequence->maximum},
                   {"seqmin", sequence->minimum},
                   {"seqcache", sequence->cache_size},
                   {"seqcycle", sequence->is_cyclic}});
  }
}

void WriteDescriptions(RowWriter& writer) {
  const auto add_comment = [&](ObjectId class_id, ObjectId id, size_t column_number,
                               const std::string& comment) {
    if (comment.empty()) return;
    writer.AddRow({{"objoid", id},
                   {"classoid", class_id},
                   {"objsubid", column_number},
                   {"description", comment}});
  };
  for (const auto* schema : writer.GetCatalog().List<SchemaDefinition>())
    add_comment(kNamespaceTableId, schema->id, 0, schema->comment);
  for (const auto* publication : writer.GetCatalog().ListPublications())
    add_comment(kPublicationTableId, publication->id, 0, publication->comment);
  for (const auto* routine : writer.GetCatalog().List<RoutineDefinition>())
    add_comment(kRoutineTableId, routine->id, 0, routine->comment);
  for (const auto* type : writer.GetCatalog().List<UserTypeDefinition>()) {
    add_comment(kTypeTableId, type->id, 0, type->comment);
    for (const CheckDefinition& check : type->checks)
      add_comment(kConstraintTableId, check.id, 0, check.comment);
  }
  VisitForeignKeys(writer.GetCatalog(), [&](const auto&, const auto& key, ObjectId oid) {
    add_comment(kConstraintTableId, oid, 0, key.comment);
  });
  for (const Relation& relation : ListRelations(writer.GetCatalog())) {
    add_comment(
        kClassTableId, relation.GetId(), 0,
        relation.index != nullptr ? relation.index->comment : relation.GetOwnedObject().comment);
    if (relation.view != nullptr) {
      for (const auto& [position, comment] : relation.view->column_comments)
        add_comment(kClassTableId, relation.GetId(), position + 1, comment);
    }
    if (!relation.IsTable()) continue;
    const TableDefinition& table = *relation.table;
    for (size_t index = 0; index < table.columns.size(); ++index)
      add_comment(kClassTableId, table.id, index + 1, table.columns[index].comment);
    for (const CheckDefinition& check : table.checks)
      add_comment(kConstraintTableId, check.id, 0, check.comment);
    for (const IndexDefinition& index : table.indexes)
      add_comment(kConstraintTableId, index.constraint_id, 0, index.constraint_comment);
    for (const TriggerDefinition& trigger : table.triggers)
      add_comment(kTriggerTableId, trigger.id, 0, trigger.comment);
  }
}

}  // namespace snapshard::sql
