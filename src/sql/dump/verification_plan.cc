#include "sql/dump/verification_plan.h"

#include <fmt/ranges.h>

#include "sql/catalog/format.h"
#include "sql/catalog/user_types.h"
#include "sql/dump/schema_dump.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

std::string FormatViolationQuery(const Catalog& catalog, const TableDefinition& child,
                                 const ForeignKeyDefinition& key) {
  const auto& parent = *catalog.Find<TableDefinition>(key.referenced_table_id);
  std::vector<std::string> texts;
  std::vector<std::string> null_tests;
  std::vector<std::string> equalities;
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const std::string column = "child." + QuoteIdentifier(child.columns[key.columns[index]].name);
    texts.push_back(fmt::format("coalesce({}::text, 'null')", column));
    null_tests.push_back(column + " IS NOT NULL");
    equalities.push_back(
        fmt::format("parent.{} = {}",
                    QuoteIdentifier(parent.columns[key.referenced_columns[index]].name), column));
  }
  return fmt::format(
      "SELECT count(*), min({}) FROM {} child WHERE ({}) AND NOT EXISTS (SELECT 1 FROM {} parent "
      "WHERE {})",
      fmt::join(texts, " || ', ' || "), FormatQualifiedName(catalog, child),
      fmt::join(null_tests, key.is_match_full ? " OR " : " AND "),
      FormatQualifiedName(catalog, parent), fmt::join(equalities, " AND "));
}

std::vector<std::string> ListKeyNames(const TableDefinition& table, const IndexDefinition& index) {
  std::vector<std::string> names;
  names.reserve(index.keys.size());
  for (const IndexKey& key : index.keys)
    names.push_back(QuoteIdentifier(table.columns[*key.GetColumn()].name));
  return names;
}

std::string FormatDuplicateQuery(const std::string& table_name,
                                 const std::vector<std::string>& key_names) {
  return fmt::format(
      "SELECT count(*), min(key) FROM (SELECT concat_ws(', ', {0}) AS key FROM {1} WHERE ROW({0}) "
      "IS "
      "NOT NULL GROUP BY {0} HAVING count(*) > 1) duplicates",
      fmt::join(key_names, ", "), table_name);
}

class RowConstraintPlanner {
 public:
  RowConstraintPlanner(const Catalog& catalog, const TableDefinition& table)
      : catalog_(catalog), table_(table), table_name_(FormatQualifiedName(catalog, table)) {}

  VerificationPlan::RowConstraints BuildPlan() && {
    for (const CheckDefinition& check : table_.checks) {
      if (check.state == BuildState::kValid)
        AddCheck("check constraint " + QuoteIdentifier(check.name), check.condition);
    }
    for (ColumnPosition position = 0; position < table_.columns.size(); ++position) {
      if (!table_.columns[position].is_dropped) AddColumn(position);
    }
    plan_.combined_query = FormatQuery(fmt::to_string(fmt::join(conditions_, " OR ")));
    return std::move(plan_);
  }

 private:
  void AddColumn(ColumnPosition position) {
    const ColumnDefinition& column = table_.columns[position];
    const std::string name = QuoteIdentifier(column.name);
    const auto* domain = catalog_.Find<UserTypeDefinition>(column.domain_id);
    if (column.is_not_null || (domain != nullptr && domain->is_not_null)) {
      AddConstraint("NOT NULL of column " + name, name + " IS NULL");
    }
    if (column.type.id == TypeId::kEnum) {
      // A stored value has a rank, by which it compares, and a copy of its label.
      const std::string type = QualifyType(catalog_, access_, column.type.GetElementType()).ToSql();
      AddConstraint("the enum type of column " + name,
                    fmt::format("{0}::text <> {1}({0})::text OR NOT array_remove({2}, NULL) <@ "
                                "enum_range(NULL::{3})",
                                name, QuoteIdentifier(kUpdateLabelsFunctionName),
                                column.type.is_array ? name : "ARRAY[" + name + "]", type));
    }
    if (domain == nullptr) return;
    const ExpressionPtr value = MakeColumn(position, column.type);
    for (const CheckDefinition& check : domain->checks) {
      AddCheck(fmt::format("domain constraint {} on column {}", QuoteIdentifier(check.name), name),
               RewriteExpression(check.condition, [&](const ExpressionPtr& node) {
                 return node->kind == ExpressionKind::kColumn ? value : nullptr;
               }));
    }
  }

  void AddCheck(const std::string& description, const ExpressionPtr& condition) {
    // An intact row may fail a condition that depends on the time or the session.
    if (condition->Has(Expression::kUsesSettings | Expression::kVolatile)) return;
    AddConstraint(description, fmt::format("NOT ({})", FormatStoredExpression(catalog_, access_,
                                                                              table_, condition)));
  }

  void AddConstraint(const std::string& description, const std::string& violation_condition) {
    conditions_.push_back("(" + violation_condition + ")");
    plan_.constraints.push_back({fmt::format("{} of table {}", description, table_name_),
                                 "rows violate it", "example: row",
                                 FormatQuery(violation_condition)});
  }

  std::string FormatQuery(const std::string& condition) const {
    constexpr size_t kMaxExampleColumnCount = 3;
    std::vector<std::string> names;
    if (const IndexDefinition* key = table_.FindPrimaryKey()) {
      names = ListKeyNames(table_, *key);
    } else {
      for (const ColumnDefinition& column : table_.columns) {
        if (!column.is_dropped && names.size() < kMaxExampleColumnCount)
          names.push_back(QuoteIdentifier(column.name));
      }
    }
    for (std::string& name : names)
      name = fmt::format("left(coalesce({}::text, 'null'), 100)", name);
    if (names.empty()) names.emplace_back("''");
    return fmt::format("SELECT count(*), min({}) FROM {} WHERE {}",
                       fmt::join(names, " || ', ' || "), table_name_, condition);
  }

  const Catalog& catalog_;
  const TableDefinition& table_;
  const AccessContext access_ = {.search_path = {}};
  std::string table_name_;
  std::vector<std::string> conditions_;
  VerificationPlan::RowConstraints plan_;
};

}  // namespace

VerificationPlan PlanVerification(const Catalog& catalog, const Snapshot& snapshot) {
  VerificationPlan plan{.snapshot = snapshot};
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    const std::string name = FormatQualifiedName(catalog, *table);
    for (const IndexDefinition& index : table->indexes) {
      if (index.is_deferrable && index.state == BuildState::kValid) {
        plan.deferrable_keys.push_back(
            {fmt::format("unique constraint {} of table {}", QuoteIdentifier(index.name), name),
             "keys are duplicated", "example: key",
             FormatDuplicateQuery(name, ListKeyNames(*table, index))});
      }
      if (!index.NeedsRebuild()) continue;
      plan.stale_indexes.push_back(
          fmt::format("index {} of table {}", QuoteIdentifier(index.name), name));
    }
    TableDefinition definition = *table;
    std::erase_if(definition.indexes,
                  [](const IndexDefinition& index) { return index.state != BuildState::kValid; });
    plan.tables.push_back({name, StoredTable(std::move(definition))});
    auto row_constraints = RowConstraintPlanner(catalog, *table).BuildPlan();
    if (!row_constraints.constraints.empty())
      plan.row_constraints.push_back(std::move(row_constraints));
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      if (key.state != BuildState::kValid) continue;
      plan.foreign_keys.push_back(
          {fmt::format("foreign key {} of table {}", QuoteIdentifier(key.name), name),
           "rows reference no row", "missing: key", FormatViolationQuery(catalog, *table, key)});
    }
  }
  return plan;
}

}  // namespace snapshard::sql
