#pragma once

// Resolves the names and types of a statement, checks privileges, and builds its logical plan.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "sql/binder/variable_names.h"
#include "sql/catalog/row_policies.h"
#include "sql/parser/ast.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

// A field of RowDescription.
struct ResultColumn {
  std::string name;
  Type type;
  ObjectId table_id = 0;       // 0 unless it is a plain column of a relation.
  int16_t column_number = 0;   // 1-based.
  ObjectId domain_id = 0;      // If it is set, `type` is the domain's base type.
  bool is_ascii_only = false;  // As in DataType.

  bool operator==(const ResultColumn&) const = default;
};

enum class CommandKind : uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge, kCall, kDo };

struct BindResult {
  // For PlanStatement(). statement.parameter_types has the declared and the inferred types.
  BoundStatement statement;
  CommandKind command = CommandKind::kSelect;
  bool returns_rows = false;  // A SELECT, even of no columns, or a statement with RETURNING.
  // One per statement.output_columns. For COPY FROM, the columns that the RowSource supplies.
  std::vector<ResultColumn> columns;
  bool uses_time_zone = false;  // It depends on BindContext::time_zone.
  // A column may lack its `domain_id`, because the value has passed a row, an array or a routine.
  bool has_unknown_domains = false;
  std::vector<ObjectId> view_ids;    // Of the views that it reads, other than system views.
  std::vector<ObjectId> domain_ids;  // Of the domains to which it casts.
  // The schemas of the extensions' functions that it calls, and the routines that it has inlined.
  std::vector<ObjectId> function_grant_ids;
  std::vector<ObjectId> expanded_routine_ids;  // Their bodies have replaced their calls.
  std::vector<RelationUse> relation_uses;  // Of its tables and of those views, in order of binding.
  // For each of the `columns` of CALL: the index of its written argument, or SIZE_MAX.
  std::vector<size_t> output_argument_indexes;
};

struct BindContext {
  const Catalog& catalog;
  const AccessContext& access;
  // Missing and TypeId::kUnknown elements are inferred.
  std::span<const Type> parameter_types;
  // False for a simple query, in which $1 gives 42P02.
  bool allows_parameters = true;
  // Fixes the value of literals that depend on the session; see ExpressionResolver.
  const SessionSettings* settings = nullptr;
  std::optional<TimeZone> time_zone;         // Without `settings`, fixes only timestamptz literals.
  const VariableNames* variables = nullptr;  // Set for a statement of a routine.
  bool defines_table = false;                // Set for the query of CREATE TABLE AS.
  // The body of a simple SQL function may replace its call. The caller must then treat
  // BindResult::expanded_routine_ids as called.
  bool expands_functions = false;
};

// The results refer to neither the AST nor the context. They are valid while the catalog and
// context.access stay the same.
Result<BindResult> BindQuery(const ast::Query& query, const BindContext& context);
// Returns the output of `SELECT expression`, or null for any other query. Fails if the expression
// needs a plan, as a subquery does. `domain_ids` is as in BindResult.
Result<ExpressionPtr> BindSimpleQuery(const ast::Query& query, const BindContext& context,
                                      std::vector<ObjectId>* domain_ids = nullptr);
// COPY TO is a SELECT; COPY FROM is an INSERT over a SourceScan. It ignores `copy.options`.
Result<BindResult> BindCopy(const ast::Copy& copy, const BindContext& context);

// Binds the arguments of EXECUTE, converted to `types`. They reference no columns.
Result<std::vector<ExpressionPtr>> BindExecuteArguments(const ast::Execute& execute,
                                                        std::span<const Type> types,
                                                        const BindContext& context);

}  // namespace snapshard::sql
