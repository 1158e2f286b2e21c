#pragma once

// Internal to the binder.

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "sql/binder/definition_binder.h"

namespace snapshard::sql {

// What StatementBinder::RecordQuery() has decided about the nodes of a query, other than those of
// the views that it reads. After a failure, it has the nodes up to the failed one.
struct QueryRecord {
  struct BoundExpression {
    size_t sequence_number = 0;  // It is above those of the expressions that determine its type.
    ExpressionPtr result;        // Null after a failure.
    std::optional<ast::RangeColumn> column;
    ObjectId row_relation_id = 0;  // For a field selection: the relation of the whole row.
    bool needs_cast = false;       // PostgreSQL would derive an array of a domain.
    bool needs_collate = false;    // See AddOutputCollation().
  };

  struct StarColumn {
    std::string name;
    ast::RangeColumn column;
  };

  struct BoundRange {
    std::string name;
    ast::NameList column_names;
    ObjectId relation_id = 0;
    std::vector<ColumnPosition> positions;
  };

  // These return null if the binder has not reached `node`.
  const BoundExpression* Find(const ast::Expression& node) const {
    const auto entry = expressions.find(&node);
    return entry == expressions.end() ? nullptr : &entry->second;
  }
  ExpressionPtr FindResult(const ast::Expression& node) const {
    const BoundExpression* bound = Find(node);
    return bound == nullptr ? nullptr : bound->result;
  }

  std::span<const ExpressionResolver::LiteralConversion> GetConversions(
      const ast::Expression& literal) const {
    const auto entry = literal_conversions.find(FindResult(literal));
    if (entry == literal_conversions.end()) return {};
    return entry->second;
  }

  std::map<const ast::Expression*, BoundExpression> expressions;
  size_t finished_expression_count = 0;
  ExpressionResolver::LiteralConversions literal_conversions;
  std::map<const ast::FunctionCall*, const FunctionDefinition*> functions;
  std::map<const ast::FunctionCall*, ObjectId> routine_ids;
  std::map<const ast::Expression*, Type> argument_casts;  // In the calls of routines.
  std::map<const ast::ColumnReference*, std::vector<StarColumn>> stars;
  std::map<const ast::SelectItem*, std::string> output_names;
  std::map<const ast::Join*, std::vector<ast::Join::MergedColumn>> merged_columns;
  std::map<const ast::FromItem*, BoundRange> ranges;
  std::map<ColumnId, std::pair<ObjectId, ColumnPosition>> relation_columns;
  std::map<ObjectId, std::set<ColumnPosition>> used_columns;  // By relation.
  std::set<ObjectId> whole_row_relation_ids;
  std::set<ObjectId> grouped_table_ids;
  std::vector<NamedColumn> output_columns;
  bool has_field_selection = false;
};

// What a binder passes to the one that converts a text view for it.
struct ViewNesting {
  int depth = 0;
  std::shared_ptr<std::map<ObjectId, Result<BoundView>>> converted_views;  // May be null.
};

}  // namespace snapshard::sql
