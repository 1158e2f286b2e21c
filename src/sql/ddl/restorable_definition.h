#pragma once

// A backup stores definitions as printed SQL. These functions verify that a restore accepts it.

#include <string_view>

#include "sql/binder/definition_binder.h"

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

// Fails if CREATE TRIGGER would refuse the printed condition of `trigger`.
Status CheckTriggerIsRestorable(const TriggerDefinition& trigger, const TableDefinition& table,
                                const BindContext& context);

// Fails if CREATE VIEW would refuse the printed query of `view`, as it does past kMaxNestingDepth.
Status CheckViewIsRestorable(const ViewDefinition& view, const BindContext& context);

}  // namespace snapshard::sql
