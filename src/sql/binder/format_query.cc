#include <algorithm>

#include "common/scoped_value.h"
#include "sql/binder/query_formatter.h"
#include "sql/binder/query_resolution.h"
#include "sql/parser/ast_traversal.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

constexpr size_t kIndentWidth = 4;
constexpr size_t kMaxIndentedDepth = 8;

bool NeedsParentheses(const ast::Query& operand) {
  return std::holds_alternative<ast::SetOperation>(operand.body) || !operand.with.empty() ||
         !operand.order_by.empty() || operand.limit || operand.offset || !operand.locking.empty();
}

}  // namespace

std::string QueryFormatter::FormatRoot(ast::Query& query, const ast::NameList& output_names) {
  ast::VisitTree(query, [&](const ast::RangeColumn& column) {
    PrintedRange& range = ranges_[column.range_id];
    (column.index == ast::RangeColumn::kWholeRow ? range.has_row_use : range.has_column_use) = true;
  });
  return FormatQuery(query, query.range_id == 0 ? ast::NameList() : output_names);
}

std::string QueryFormatter::FormatQuery(const ast::Query& query,
                                        const ast::NameList& output_names) {
  const size_t range_count = range_names_.size();
  const size_t common_table_count = common_table_names_.size();
  std::string text = FormatWith(query);
  if (const auto* select = std::get_if<ast::Select>(&query.body)) {
    text += FormatSelect(*select, output_names);
  } else {
    const auto* operation = std::get_if<ast::SetOperation>(&query.body);
    text += operation ? FormatSetOperation(*operation, output_names)
                      : FormatValues(query, output_names);
    std::vector<PrintedColumn>& columns = ranges_[query.range_id].columns = {};
    for (const std::string& name : output_names.empty() ? ListOutputNames(query) : output_names)
      columns.push_back({QuoteIdentifier(name), name});
  }
  if (!query.order_by.empty())
    text += StartClause("ORDER") + "BY " + FormatSortItems(query.order_by);
  if (query.offset != nullptr) text += StartClause("OFFSET") + Format(query.offset);
  if (query.is_with_ties) {
    text += StartClause("FETCH") + "FIRST (" + Format(query.limit) + ") ROWS WITH TIES";
  } else if (query.limit != nullptr) {
    text += StartClause("LIMIT") + Format(query.limit);
  }
  for (const ast::LockingClause& clause : query.locking) text += FormatLocking(clause, query);
  range_names_.resize(range_count);
  common_table_names_.resize(common_table_count);
  return text;
}

std::string QueryFormatter::FormatSubquery(const ast::Query& query) {
  const ScopedValue depth(subquery_depth_, subquery_depth_ + 1);
  return "(" + FormatQuery(query) + ")";
}

std::string QueryFormatter::FormatWith(const ast::Query& query) {
  if (query.with.empty()) return "";
  for (const auto& table : query.with) common_table_names_.push_back(table.name.name);
  const auto format_table = [&](const ast::CommonTableExpression& table) {
    static constexpr const char* kMaterializations[] = {"", "MATERIALIZED ", "NOT MATERIALIZED "};
    return QuoteIdentifier(table.name.name) + FormatNames(table.column_names) + " AS " +
           kMaterializations[static_cast<size_t>(table.materialization)] +
           FormatSubquery(*table.query);
  };
  return (query.is_recursive ? "WITH RECURSIVE " : "WITH ") + JoinItems(query.with, format_table) +
         StartClause("");
}

std::string QueryFormatter::FormatSelect(const ast::Select& select,
                                         const ast::NameList& output_names) {
  for (const auto& item : select.from) ranges_[item->range_id].is_grouped = select.has_group_by;
  // This names the ranges, so it comes first.
  const std::string from =
      JoinItems(select.from, [&](const auto& item) { return FormatFromItem(*item); });
  std::string text = select.is_distinct ? "SELECT DISTINCT" : "SELECT";
  if (!select.distinct_on.empty()) text += " ON (" + FormatList(select.distinct_on) + ")";
  for (size_t index = 0; index < select.items.size(); ++index) {
    const ast::SelectItem& item = select.items[index];
    const std::string& name = index < output_names.size() ? output_names[index] : item.alias;
    const auto* column = item.expression->GetIf<ast::RangeColumn>();
    text += index == 0 ? " " : GetOutputSeparator();
    text += FormatField(item.expression);
    if (!name.empty() && (column == nullptr || GetColumn(*column).name != name))
      text += " AS " + QuoteIdentifier(name);
  }
  if (!from.empty()) text += StartClause("FROM") + from;
  if (select.where != nullptr) text += StartClause("WHERE") + Format(select.where);
  if (select.has_group_by) {
    std::span<const ast::ExpressionPointer> keys = select.group_by;
    text += StartClause("GROUP") + "BY ";
    text += !select.grouping_sets.empty() ? FormatGrouping(select.grouping_elements, keys)
            : keys.empty()                ? "()"
                                          : FormatList(select.group_by);
  }
  if (select.having != nullptr) text += StartClause("HAVING") + Format(select.having);
  if (select.windows.empty()) return text;
  return text + StartClause("WINDOW") + JoinItems(select.windows, [&](const auto& window) {
           return QuoteIdentifier(window.name) + " AS " + FormatWindow(window);
         });
}

std::string QueryFormatter::FormatValues(const ast::Query& query,
                                         const ast::NameList& output_names) {
  const auto format_row = [&](const auto& row) { return "(" + FormatFields(row) + ")"; };
  std::string text = "VALUES " + JoinItems(std::get<ast::Values>(query.body).rows, format_row);
  if (output_names.empty() || output_names == ListOutputNames(query)) return text;
  const std::string alias = ReserveRangeName("query");
  const auto qualify_name = [&](const std::string& name) {
    return alias + "." + QuoteIdentifier(name);
  };
  return fmt::format("SELECT {}{}({}) {}{}",
                     JoinItems(output_names, qualify_name, GetOutputSeparator()),
                     StartClause("FROM"), text, alias, FormatNames(output_names));
}

std::string QueryFormatter::FormatSetOperation(const ast::SetOperation& operation,
                                               const ast::NameList& output_names) {
  static constexpr const char* kNames[] = {"UNION", "INTERSECT", "EXCEPT"};
  const auto format_operand = [&](const ast::QueryPointer& operand) {
    const std::string text =
        FormatQuery(*operand, operand == operation.operands[0] ? output_names : ast::NameList());
    return NeedsParentheses(*operand) ? "(" + text + ")" : text;
  };
  return JoinItems(operation.operands, format_operand,
                   StartClause("") + kNames[static_cast<size_t>(operation.kind)] +
                       (operation.is_all ? " ALL" : "") + StartClause(""));
}

std::string QueryFormatter::FormatGrouping(const std::vector<ast::GroupingElement>& elements,
                                           std::span<const ast::ExpressionPointer>& keys) {
  return JoinItems(elements, [&](const ast::GroupingElement& element) {
    static constexpr const char* kPrefixes[] = {"", "(", "ROLLUP(", "CUBE(", "GROUPING SETS ("};
    if (element.kind == ast::GroupingElement::Kind::kKey)
      return Format(std::exchange(keys, keys.subspan(1)).front());
    return kPrefixes[static_cast<size_t>(element.kind)] + FormatGrouping(element.elements, keys) +
           ")";
  });
}

std::string QueryFormatter::FormatLocking(const ast::LockingClause& clause,
                                          const ast::Query& query) {
  static constexpr const char* kStrengths[] = {"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"};
  static constexpr const char* kPolicies[] = {"", " SKIP LOCKED", " NOWAIT"};
  const auto format_table = [&](const ast::QualifiedName& table) {
    const auto* select = std::get_if<ast::Select>(&query.body);
    for (size_t index = 0; select != nullptr && index < select->from.size(); ++index) {
      std::string name = FindPrintedName(*select->from[index], table.name);
      if (!name.empty()) return name;
    }
    return FormatName(table);
  };
  return StartClause("FOR") + kStrengths[static_cast<size_t>(clause.strength)] +
         (clause.tables.empty() ? "" : " OF ") + JoinItems(clause.tables, format_table) +
         kPolicies[static_cast<size_t>(clause.wait_policy)];
}

std::string QueryFormatter::StartClause(std::string_view keyword) const {
  const size_t indent = kIndentWidth * std::min(subquery_depth_, kMaxIndentedDepth);
  return fmt::format("\n{:>{}} ", keyword,
                     indent + (keyword.empty() ? 0 : std::string_view(" SELECT").size()));
}

std::string QueryFormatter::FormatNames(const ast::NameList& names) {
  return names.empty() ? "" : "(" + JoinItems(names, QuoteIdentifier) + ")";
}

}  // namespace snapshard::sql
