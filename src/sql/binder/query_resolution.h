#pragma once

// Turns a written query into the resolved tree of a StoredQuery. Internal to the binder.
//
// In that tree, relations, types and function overloads are IDs, and columns are indexes into the
// FROM items. Stars, NATURAL and USING are expanded, each output has a name, and a key that denotes
// an output is its number. String literals are typed values, and the conversions of operands are
// casts. The remaining names, those of WITH queries, windows and locked items, are the query's own.

#include <functional>

#include "sql/binder/query_record.h"

namespace snapshard::sql {

struct ResolutionOptions {
  // Set if the query is that of an existing view. No search path is known for its literals.
  const ViewDefinition* view = nullptr;
  ViewNesting nesting;
  // If it is set, it is called after each binding, even a failed one. Returns whether it has
  // changed the query, which is then bound again.
  std::function<bool(const QueryRecord&)> rewrite;
};

// Leaves the resolved tree in `query`, which may be partly resolved already.
Result<BoundView> ResolveQuery(ast::Query& query, const BindContext& context,
                               const ResolutionOptions& options = {});

Result<ast::QueryPointer> DecodeQuery(const StoredQuery& query);
// Returns the value of `constant`, with the current labels of an enum or names of objects.
Result<ExpressionPtr> DecodeConstant(const Catalog& catalog, const AccessContext& access,
                                     const ast::Constant& constant);
// Returns the name that the field of `node` has now.
const std::string& GetFieldName(const Catalog& catalog, const ast::FieldSelection& node);
// Requires: `query` is resolved.
ast::NameList ListOutputNames(const ast::Query& query);
// Replaces `node` by its cast to `type`.
void AddImplicitCast(ast::Expression& node, Type type);

}  // namespace snapshard::sql
