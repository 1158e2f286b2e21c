#pragma once

// A backup stores definitions as printed SQL. These functions verify that a restore accepts it.

#include <string_view>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/catalog_functions.h"

namespace snapshard::sql {

// Parses `text`, which is one printed statement. An error has no position.
Result<ast::StatementPointer> ParsePrintedStatement(std::string_view text);

// Applies the DDL of a restore to a private catalog that is initially empty.
class RestoreSimulator {
 public:
  explicit RestoreSimulator(const std::string& administrator);

  // A statement that fails has no effect.
  Status ApplyStatement(std::string_view text);

 private:
  AccessContext access_;
  std::shared_ptr<const Catalog> catalog_;
  ObjectId next_id_ = kFirstUserObjectId;
};

// Prints `expression`, which is stored in `table`, and parses the text.
Result<ast::StatementPointer> ReparseExpression(const ExpressionPtr& expression,
                                                const TableDefinition& table,
                                                const BindContext& context);
// `statement` is a result of ReparseExpression().
const ast::Expression& GetReparsedExpression(const ast::Statement& statement);

// Fails with 0A000 if later DDL could make the printed text of `expression` invalid or change its
// meaning, and with 54001 if that text exceeds kMaxNestingDepth.
Status CheckExpressionIsRestorable(const ExpressionPtr& expression, StoredExpressionKind kind,
                                   const TableDefinition& table, const BindContext& context);

// Returns `view` as a restore would create it: each relation name in its query has a schema, and
// each date or time literal has its value under `context.settings`.
Result<ViewDefinition> RebindView(ViewDefinition view, const BindContext& context);

// Returns `view`, which is in `catalog`, with the labels of `enum_type` in its literals of that
// enum. Returns nothing if no literal changes, or if the view's query is invalid. Fails with 0A000
// if a literal that changes also has another type.
Result<std::optional<ViewDefinition>> UpdateEnumLiterals(ViewDefinition view, Type enum_type,
                                                         const Catalog& catalog);

// Returns `view` with literals of regclass and similar types that denote in `target` the objects
// that they denote in `source`. Returns nothing if no literal changes, or if the query is invalid.
std::optional<ViewDefinition> UpdateObjectLiterals(ViewDefinition view, const NameContext& source,
                                                   const NameContext& target);

}  // namespace snapshard::sql
