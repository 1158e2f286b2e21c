#pragma once

// Internal to the binder.

#include <map>
#include <span>
#include <string>

#include "sql/catalog/access.h"
#include "sql/parser/ast_query.h"

namespace snapshard::sql {

// Prints a resolved query as SQL with the same meaning under the current names. It has no star, no
// USING and no alias of a join, and each column has a qualifier that no enclosing FROM item shares.
// So no column that a relation gains can change it. Unresolved nodes are printed as written.
class QueryFormatter {
 public:
  QueryFormatter(const Catalog& catalog, const AccessContext& access)
      : catalog_(catalog), access_(access) {}

  std::string FormatRoot(ast::Query& query, const ast::NameList& output_names);

 private:
  struct PrintedColumn {
    std::string text;
    std::string name;  // That of a select item with `text`.
    bool is_dropped = false;
  };

  struct PrintedRange {
    std::string name;  // Quoted.
    std::string row_text;
    std::vector<PrintedColumn> columns;
    bool has_column_use = false;
    bool has_row_use = false;
    bool is_grouped = false;   // Its query has GROUP BY.
    bool is_nullable = false;  // An outer join that has yet to be printed pads it.
    std::vector<const ast::FromItem*> joins_with_row_use;  // Itself, and those within it.
  };

  // format_query.cc
  // `output_names` replaces the names of the outputs unless it is empty.
  std::string FormatQuery(const ast::Query& query, const ast::NameList& output_names = {});
  std::string FormatSubquery(const ast::Query& query);
  std::string FormatWith(const ast::Query& query);
  std::string FormatSelect(const ast::Select& select, const ast::NameList& output_names);
  std::string FormatValues(const ast::Query& query, const ast::NameList& output_names);
  std::string FormatSetOperation(const ast::SetOperation& operation,
                                 const ast::NameList& output_names);
  // Takes the keys of `elements` from the start of `keys`.
  std::string FormatGrouping(const std::vector<ast::GroupingElement>& elements,
                             std::span<const ast::ExpressionPointer>& keys);
  std::string FormatLocking(const ast::LockingClause& clause, const ast::Query& query);
  // Starts a line on which `keyword` ends in the column of SELECT.
  std::string StartClause(std::string_view keyword) const;
  std::string GetOutputSeparator() const { return "," + StartClause("") + "   "; }
  static std::string FormatNames(const ast::NameList& names);

  // format_from.cc
  std::string FormatFromItem(const ast::FromItem& item);
  std::string FormatJoin(const ast::Join& join, PrintedRange& range);
  std::string FormatTableFunction(const ast::TableFunction& function);
  std::string FormatRelation(const Relation& relation) const;
  // Returns the alias and the column list of an item that is not a join, and fills `range`.
  std::string FormatAlias(const ast::FromItem& item, PrintedRange& range);
  std::string FormatUnresolvedAlias(const ast::FromItem& item) const;
  std::string FormatColumnList(const ast::FromItem& item, const ast::NameList& names) const;
  // Makes a subquery supply the whole row of `item`, and returns what replaces `text`, the item.
  std::string AddRowSubquery(const std::string& text, const ast::FromItem& item,
                             PrintedRange& range);
  std::string ReserveRangeName(const std::string& name);
  PrintedColumn GetColumn(const ast::RangeColumn& column);
  // Returns the printed name of the item in `item` that was written as `name`, or an empty string.
  std::string FindPrintedName(const ast::FromItem& item, const std::string& name);

  // format_expression.cc. Each result can be the operand of any operator.
  std::string Format(const ast::ExpressionPointer& expression);
  std::string FormatList(const ast::ExpressionList& list);
  std::string FormatSortItems(const std::vector<ast::SortItem>& items);
  std::string FormatWindow(const ast::WindowDefinition& window);
  std::string FormatType(const ast::TypeName& type) const;
  static std::string FormatName(const ast::QualifiedName& name);
  std::string FormatConstantText(const ast::Constant& node) const;
  static std::string FormatNode(const ast::Literal& node);
  std::string FormatNode(const ast::Constant& node) const;
  static std::string FormatNode(const ast::ColumnReference& node);
  std::string FormatNode(const ast::RangeColumn& node);
  static std::string FormatNode(const ast::Parameter& node);
  std::string FormatNode(const ast::Operator& node);
  std::string FormatNode(const ast::Logical& node);
  std::string FormatNode(const ast::IsTest& node);
  std::string FormatNode(const ast::IsDistinct& node);
  std::string FormatNode(const ast::Between& node);
  std::string FormatNode(const ast::InList& node);
  std::string FormatNode(const ast::ArrayComparison& node);
  std::string FormatNode(const ast::Cast& node);
  std::string FormatNode(const ast::Collate& node);
  std::string FormatNode(const ast::FunctionCall& node);
  // `routine` is null for a built-in function.
  std::string FormatArgument(const ast::FunctionCall& node, const RoutineDefinition* routine,
                             size_t index);
  static std::string FormatNode(const ast::ValueFunction& node);
  std::string FormatNode(const ast::Conditional& node);
  std::string FormatNode(const ast::Case& node);
  std::string FormatNode(const ast::ArrayConstructor& node);
  std::string FormatNode(const ast::RowConstructor& node);
  std::string FormatNode(const ast::Subscript& node);
  std::string FormatNode(const ast::FieldSelection& node);
  std::string FormatNode(const ast::Subquery& node);
  std::string FormatNode(const ast::GroupingMask& node);
  static std::string FormatNode(const ast::DefaultValue& node);
  // For an item of SELECT, ROW or VALUES, where `name.*` would be expanded.
  std::string FormatField(const ast::ExpressionPointer& expression);
  std::string FormatFields(const ast::ExpressionList& list);

  template <typename Items>
  static std::string JoinItems(const Items& items, const auto& format_item,
                               std::string_view separator = ", ") {
    std::string text;
    for (const auto& item : items) {
      if (&item != &*items.begin()) text += separator;
      text += format_item(item);
    }
    return text;
  }

  const Catalog& catalog_;
  const AccessContext& access_;
  std::map<uint32_t, PrintedRange> ranges_;  // By range ID.
  // These are stacks, with the names of the current query and the enclosing ones.
  std::vector<std::string> range_names_;
  std::vector<std::string> common_table_names_;
  size_t subquery_depth_ = 0;
};

}  // namespace snapshard::sql
