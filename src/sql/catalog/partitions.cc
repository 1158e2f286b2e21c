#include "sql/catalog/partitions.h"

#include <fmt/ranges.h>

#include "common/computation.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

// For AddWork().
constexpr size_t kComparisonCost = 10;
constexpr size_t kSearchCost = 200;

}  // namespace

std::vector<ObjectId> ListRelatedTableIds(const TableDefinition& table) {
  std::vector<ObjectId> ids = {table.id};
  if (table.parent_id != 0) ids.push_back(table.parent_id);
  for (const TableDefinition& partition : table.partitions) ids.push_back(partition.id);
  return ids;
}

SortedValues::SortedValues(RowView values) {
  for (const Value& value : values) {
    AddWork(kSearchCost);
    values_.insert(value);
  }
}

size_t SortedValues::CountCommonValues(RowView others) const {
  std::set<const Value*> matches;
  for (const Value& other : others) {
    AddWork(kSearchCost);
    if (const auto match = values_.find(other); match != values_.end()) matches.insert(&*match);
  }
  return matches.size();
}

bool CanSatisfy(const PartitionBound& bound, Comparison comparison, const Value& value) {
  using enum Comparison;
  const bool accepts_less =
      comparison == kLess || comparison == kLessOrEqual || comparison == kNotEqual;
  const bool accepts_greater =
      comparison == kGreater || comparison == kGreaterOrEqual || comparison == kNotEqual;
  const bool accepts_equal =
      comparison == kEqual || comparison == kLessOrEqual || comparison == kGreaterOrEqual;
  if (!bound.values.empty()) {
    AddWork(kComparisonCost * bound.values.size());
    return std::ranges::any_of(bound.values, [&](const Value& member) {
      if (member.IsNull() || value.IsNull()) return member.IsNull() && value.IsNull();
      const int order = CompareValues(member, value);
      return order == 0 ? accepts_equal : order < 0 ? accepts_less : accepts_greater;
    });
  }
  if (value.IsNull()) return false;
  const int lower_order = bound.lower.IsNull() ? -1 : CompareValues(bound.lower, value);
  const bool is_below_upper = bound.upper.IsNull() || CompareValues(value, bound.upper) < 0;
  return (accepts_less && lower_order < 0) || (accepts_greater && is_below_upper) ||
         (accepts_equal && lower_order <= 0 && is_below_upper);
}

bool HaveCommonValue(const PartitionBound& left, const PartitionBound& right) {
  if (left.is_default || right.is_default) return left.is_default && right.is_default;
  if (left.values.size() > right.values.size()) return HaveCommonValue(right, left);
  if (!left.values.empty()) return SortedValues(left.values).CountCommonValues(right.values) > 0;
  return (left.upper.IsNull() || CanSatisfy(right, Comparison::kLess, left.upper)) &&
         (right.upper.IsNull() || CanSatisfy(left, Comparison::kLess, right.upper));
}

bool SpansPartitions(const TableDefinition& table, const IndexDefinition& index) {
  return table.IsPartitioned() && (index.is_unique || index.is_deferrable) &&
         std::ranges::count(index.keys, table.partition_column, &IndexKey::GetColumn) == 0;
}

ExpressionPtr MakePartitionCondition(const TableDefinition& parent, const PartitionBound& bound) {
  const Type type = parent.columns[*parent.partition_column].type;
  const ExpressionPtr column = MakeColumn(*parent.partition_column, type);
  std::vector<ExpressionPtr> terms;
  if (bound.is_default) {
    for (const TableDefinition& other : parent.partitions) {
      if (!other.bound.is_default) terms.push_back(MakePartitionCondition(parent, other.bound));
    }
    return MakeNot(MakeOr(std::move(terms)));
  }
  const auto add_comparison = [&](Comparison comparison, const Value& value) {
    if (!value.IsNull())
      terms.push_back(MakeComparison(comparison, column, MakeConstant(value, type)));
  };
  add_comparison(Comparison::kGreaterOrEqual, bound.lower);
  add_comparison(Comparison::kLess, bound.upper);
  for (const Value& value : bound.values) add_comparison(Comparison::kEqual, value);
  const ExpressionPtr condition =
      MakeAnd({MakeIsNotNull(column), bound.values.empty() ? MakeAnd(terms) : MakeOr(terms)});
  return std::ranges::any_of(bound.values, &Value::IsNull) ? MakeOr({MakeIsNull(column), condition})
                                                           : condition;
}

ExpressionPtr MakePartitionAttribute(
    const TableDefinition& parent, const ExpressionPtr& value, Type type,
    absl::FunctionRef<Value(const TableDefinition&)> get_attribute) {
  const Value parent_attribute = get_attribute(parent);
  Expression choice{.kind = ExpressionKind::kCase, .type = type};
  for (const TableDefinition& partition : parent.partitions) {
    const Value attribute = get_attribute(partition);
    if (CompareValues(attribute, parent_attribute) == 0) continue;
    choice.arguments.push_back(
        RewriteExpression(partition.partition_condition, [&](const ExpressionPtr& node) {
          return node->kind == ExpressionKind::kColumn ? value : nullptr;
        }));
    choice.arguments.push_back(MakeConstant(attribute, type));
  }
  choice.arguments.push_back(MakeConstant(parent_attribute, type));
  return choice.arguments.size() == 1 ? choice.arguments[0] : MakeExpression(std::move(choice));
}

void VisitForeignKeys(
    const Catalog& catalog,
    absl::FunctionRef<void(const TableDefinition&, const ForeignKeyDefinition&, ObjectId)> visit) {
  // Above every assigned ID, and below kFirstGenerationCheckId.
  ObjectId next_inherited_id = 0xfe000000;
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    for (const ForeignKeyDefinition& key : table->foreign_keys)
      visit(*table, key, table->OwnsKey(key) ? key.id : next_inherited_id++);
  }
}

Status CheckIncludesPartitions(const ast::QualifiedName& name, const Relation& relation) {
  if (!name.has_only || !relation.IsTable() || !relation.table->IsPartitioned()) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   R"(ONLY is not supported for the rows of partitioned table "{}")", name.name);
}

std::string FormatPartitionKey(const TableDefinition& parent) {
  return fmt::format("{} ({})", parent.is_list_partitioned ? "LIST" : "RANGE",
                     QuoteIdentifier(parent.columns[*parent.partition_column].name));
}

std::string FormatPartitionBound(const Catalog& catalog, const TableDefinition& partition,
                                 const SessionSettings& settings) {
  const PartitionBound& bound = partition.bound;
  if (bound.is_default) return "DEFAULT";
  const auto parent = catalog.GetTable(partition.parent_id);
  const Type type = parent->columns[*parent->partition_column].type;
  const auto format_value = [&](const Value& value, const char* null_text) -> std::string {
    if (value.IsNull()) return null_text;
    if (type.Is(TypeId::kBool)) return value.AsBool() ? "true" : "false";
    const std::string text = FormatValue(
        type, type.id == TypeId::kEnum ? UpdateEnumLabels(type, value) : value, settings);
    return type.Is(TypeId::kInt4) && value.AsInteger() >= 0 ? text : QuoteLiteral(text);
  };
  if (bound.values.empty())
    return fmt::format("FOR VALUES FROM ({}) TO ({})", format_value(bound.lower, "MINVALUE"),
                       format_value(bound.upper, "MAXVALUE"));
  std::vector<std::string> texts;
  texts.reserve(bound.values.size());
  for (const Value& value : bound.values) texts.push_back(format_value(value, "NULL"));
  return fmt::format("FOR VALUES IN ({})", fmt::join(texts, ", "));
}

}  // namespace snapshard::sql
