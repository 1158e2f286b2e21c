#include "sql/ddl/row_work.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/format.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/user_types.h"
#include "sql/planner/deferrable_keys.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

TableReference AddReference(BoundStatement& statement,
                            std::shared_ptr<const TableDefinition> table) {
  TableReference reference{.table = std::move(table)};
  reference.alias = reference.table->name;
  for (const ColumnDefinition& column : reference.table->columns) {
    reference.columns.push_back(statement.AddColumn(column.name, column.type));
  }
  return reference;
}

// Makes the statement a scan of `table`.
TableReference StartWithScan(BoundStatement& statement,
                             std::shared_ptr<const TableDefinition> table) {
  TableReference reference = AddReference(statement, std::move(table));
  statement.root = {TableScan{reference}};
  return reference;
}

Limit MakeLimitOne() { return {.count = MakeConstant(Value::FromInteger(1), TypeId::kInt8)}; }

void PlanCheck(const TableReference& table, const CheckDefinition& check, RowWork& work) {
  BoundStatement& statement = work.statement;
  const auto values = statement.MakeReferences(table.columns);
  AddParent(statement.root, Filter{MakeNot(SubstituteColumns(check.condition, values))});
  AddParent(statement.root, MakeLimitOne());
  Error error{
      .code = sql_state::kCheckViolation,
      .message = fmt::format("check constraint \"{}\" of relation \"{}\" is violated by some row",
                             check.name, table.alias),
      .table_name = table.alias,
      .constraint_name = check.name};
  if (check.not_null_column) {
    const std::string& column = table.table->columns[*check.not_null_column].name;
    error = {.code = sql_state::kNotNullViolation,
             .message = fmt::format("column \"{}\" of relation \"{}\" contains null values", column,
                                    table.alias),
             .table_name = table.alias,
             .column_name = column};
  }
  error.row_table_id = table.table->id;
  work.make_error = [error](RowView, const SessionSettings&) { return error; };
}

void PlanForeignKey(const TableReference& child, const ForeignKeyDefinition& key, RowWork& work) {
  BoundStatement& statement = work.statement;
  const TableReference parent =
      AddReference(statement, work.catalog->GetTable(key.referenced_table_id));
  const auto child_values = statement.MakeReferences(child.columns);
  const auto parent_values = statement.MakeReferences(parent.columns);
  std::vector<ExpressionPtr> presence_tests;
  std::vector<ExpressionPtr> equalities;
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const ExpressionPtr& value = child_values[key.columns[index]];
    presence_tests.push_back(MakeIsNotNull(value));
    equalities.push_back(
        MakeComparison(Comparison::kEqual, value, parent_values[key.referenced_columns[index]]));
    statement.output_columns.push_back(value->index);
  }
  // Under MATCH FULL, a partly null key is checked, and matches no row.
  AddParent(statement.root, Filter{key.is_match_full ? MakeOr(std::move(presence_tests))
                                                     : MakeAnd(std::move(presence_tests))});
  AddParent(statement.root, {TableScan{parent}},
            Join{JoinKind::kAnti, MakeAnd(std::move(equalities))});
  AddParent(statement.root, MakeLimitOne());
  work.scanned_table_ids.push_back(key.referenced_table_id);
  work.make_error = [table = child.table, key, parent_name = parent.alias](
                        RowView row, const SessionSettings& settings) {
    std::vector<std::string> names;
    std::vector<std::string> values;
    for (size_t index = 0; index < row.size(); ++index) {
      const ColumnDefinition& column = table->columns[key.columns[index]];
      names.push_back(column.name);
      values.push_back(row[index].IsNull() ? "null"
                                           : FormatValue(column.type, row[index], settings));
    }
    return Error{
        .code = sql_state::kForeignKeyViolation,
        .message =
            fmt::format("insert or update on table \"{}\" violates foreign key constraint \"{}\"",
                        table->name, key.name),
        .detail = fmt::format("Key is not present in table \"{}\".", parent_name),
        .table_name = table->name,
        .constraint_name = key.name,
        .row_detail = fmt::format("Key ({})=({}) is not present in table \"{}\".",
                                  fmt::join(names, ", "), fmt::join(values, ", "), parent_name),
        .row_table_id = table->id};
  };
}

RowWork PlanDuplicateSearch(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                            const IndexDefinition& index) {
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  BoundStatement& statement = work.statement;
  const TableReference scan = StartWithScan(statement, work.catalog->GetTable(table_id));
  std::vector<ColumnId> keys;
  for (const IndexKey& key : index.keys) {
    keys.push_back(scan.columns[*key.GetColumn()]);
    AddParent(statement.root, Filter{MakeIsNotNull(statement.MakeReference(keys.back()))});
  }
  statement.root = MakeDuplicateSearch(statement, std::move(statement.root), keys);
  AddParent(statement.root, MakeLimitOne());
  Error error{.code = sql_state::kUniqueViolation,
              .message = fmt::format("could not create unique index \"{}\"", index.name),
              .table_name = scan.alias,
              .constraint_name = index.name,
              .row_table_id = scan.table->id};
  work.make_error = [error](RowView, const SessionSettings&) { return error; };
  return work;
}

RowWork PlanDomainCheck(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                        const ExpressionPtr& check) {
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  const TableReference scan = StartWithScan(work.statement, work.catalog->GetTable(table_id));
  const auto values = work.statement.MakeReferences(scan.columns);
  // The filter evaluates the checks, and is then FALSE.
  const ExpressionPtr is_null = MakeIsNull(SubstituteColumns(check, values));
  AddParent(work.statement.root,
            Filter{MakeComparison(Comparison::kLess, is_null, MakeBoolConstant(false))});
  return work;
}

}  // namespace

std::vector<RowWork> PlanIndexChecks(const std::shared_ptr<const Catalog>& catalog,
                                     ObjectId table_id, ObjectId index_id) {
  const IndexDefinition& index = *catalog->Find<TableDefinition>(table_id)->FindIndex(index_id);
  std::vector<RowWork> steps;
  if (index.is_deferrable) steps.push_back(PlanDuplicateSearch(catalog, table_id, index));
  for (const ExpressionPtr& check : index.domain_checks)
    steps.push_back(PlanDomainCheck(catalog, table_id, check));
  return steps;
}

RowWork PlanIndexFill(std::shared_ptr<const Catalog> catalog, ObjectId table_id, ObjectId index_id,
                      std::optional<RowKeyRange> range, int earlier_pass_count) {
  // By then few entries are left, so a wait blocks few writers. Those that keep rolling back would
  // otherwise keep an entry from every pass.
  constexpr int kMaxSkippingPassCount = 4;
  const bool waits_for_writers = earlier_pass_count >= kMaxSkippingPassCount;
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  const TableReference scan = StartWithScan(work.statement, work.catalog->GetTable(table_id));
  AddParent(work.statement.root, BuildIndex{scan, index_id, waits_for_writers, std::move(range)});
  return work;
}

std::vector<RowWork> PlanValidation(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                                    ObjectId member_id) {
  std::vector<RowWork> steps;
  if (catalog->Find<TableDefinition>(table_id)->FindIndex(member_id) != nullptr) {
    steps = PlanIndexChecks(catalog, table_id, member_id);
    steps.push_back(PlanIndexFill(std::move(catalog), table_id, member_id, /*range=*/std::nullopt,
                                  /*earlier_pass_count=*/0));
    return steps;
  }
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  const TableReference scan = StartWithScan(work.statement, work.catalog->GetTable(table_id));
  const TableDefinition& table = *scan.table;
  if (const auto check = std::ranges::find(table.checks, member_id, &CheckDefinition::id);
      check != table.checks.end()) {
    PlanCheck(scan, *check, work);
  } else {
    const auto key = std::ranges::find(table.foreign_keys, member_id, &ForeignKeyDefinition::id);
    CHECK(key != table.foreign_keys.end());
    PlanForeignKey(scan, *key, work);
  }
  steps.push_back(std::move(work));
  return steps;
}

RowWork PlanDomainValidation(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                             ColumnPosition position, const UserTypeDefinition& domain) {
  const Type type = catalog->GetTable(table_id)->columns[position].type;
  return PlanDomainCheck(std::move(catalog), table_id,
                         AddDomainChecks(domain, MakeColumn(position, type)));
}

RowWork PlanBoundValidation(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                            const ExpressionPtr& condition) {
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  const TableReference scan = StartWithScan(work.statement, work.catalog->GetTable(table_id));
  PlanCheck(scan, {.condition = condition}, work);
  work.make_error = [name = scan.alias](RowView, const SessionSettings&) {
    return MakeError(sql_state::kCheckViolation,
                     R"(partition constraint of relation "{}" is violated by some row)", name);
  };
  return work;
}

RowWork PlanEmptinessCheck(std::shared_ptr<const Catalog> catalog, ObjectId table_id) {
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  StartWithScan(work.statement, work.catalog->GetTable(table_id));
  AddParent(work.statement.root, MakeLimitOne());
  work.make_error = [](RowView, const SessionSettings&) {
    return MakeError(sql_state::kCardinalityViolation, "the table is not empty");
  };
  return work;
}

RowWork PlanRewrite(std::shared_ptr<const Catalog> catalog,
                    std::shared_ptr<const TableDefinition> old_table,
                    std::span<const ExpressionPtr> values) {
  const ObjectId table_id = old_table->id;
  RowWork work{.catalog = std::move(catalog), .scanned_table_ids = {table_id}};
  BoundStatement& statement = work.statement;
  const TableReference source = StartWithScan(statement, std::move(old_table));
  const auto old_values = statement.MakeReferences(source.columns);
  // Foreign keys are validated separately where a value changes, and existing rows may violate a
  // check that is not valid.
  auto target = std::make_shared<TableDefinition>(*work.catalog->GetTable(table_id));
  target->triggers.clear();
  const auto remove_constraints = [&](TableDefinition& table) {
    // The feed has sent the rows of a committed table, and ignores the old storage of a new one.
    if (work.catalog->IsCommitted(table.id)) table.published_actions = kCopiesSentRows;
    table.foreign_keys.clear();
    table.incoming_foreign_keys.clear();
    std::erase_if(table.checks, [](const CheckDefinition& check) {
      return check.state == BuildState::kNotValid;
    });
  };
  remove_constraints(*target);
  std::ranges::for_each(target->partitions, remove_constraints);
  std::erase_if(target->domain_checks, [&](const ExpressionPtr& check) {
    const ColumnPosition position = GetCheckedColumn(*check);
    return values[position]->kind == ExpressionKind::kColumn &&
           source.table->columns[values[position]->index].domain_id ==
               target->columns[position].domain_id;
  });
  const auto is_converted = [&](ColumnPosition position) {
    return values[position]->kind != ExpressionKind::kColumn || values[position]->index != position;
  };
  for (IndexDefinition& index : target->indexes) {
    std::erase_if(index.domain_checks,
                  [&](const ExpressionPtr& check) { return !UsesAnyColumn(check, is_converted); });
  }
  Insert insert{.target = AddReference(statement, std::move(target))};
  for (const ExpressionPtr& value : values) {
    insert.values.push_back(SubstituteColumns(value, old_values));
  }
  AddParent(statement.root, std::move(insert));
  return work;
}

RowWork PlanFill(std::shared_ptr<const Catalog> catalog, ObjectId table_id, BoundStatement query) {
  RowWork work{.catalog = std::move(catalog), .statement = std::move(query), .is_user_query = true};
  BoundStatement& statement = work.statement;
  auto target = std::make_shared<TableDefinition>(*work.catalog->GetTable(table_id));
  target->domain_checks.clear();  // The query's values already have those domains.
  Insert insert{.target = AddReference(statement, std::move(target)),
                .values = statement.MakeReferences(std::exchange(statement.output_columns, {}))};
  AddParent(statement.root, std::move(insert));
  return work;
}

}  // namespace snapshard::sql
