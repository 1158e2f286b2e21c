#pragma once

// The part of query_resolution.h that concerns expressions. Internal to the binder.

#include <vector>

#include "sql/binder/query_record.h"

namespace snapshard::sql {

class ExpressionResolution {
 public:
  // Without `has_search_path`, a literal with an unqualified name denotes an object only if a
  // single schema has one of that name.
  ExpressionResolution(const QueryRecord& record, const BindContext& context, bool has_search_path)
      : record_(record), context_(context), has_search_path_(has_search_path) {}

  // Requires: the children of `node` are resolved.
  void ResolveNode(ast::Expression& node);
  // See StoredQuery::has_unresolved_literal.
  bool HasUnresolvedLiteral() const { return has_unresolved_literal_; }

 private:
  void ResolveOperation(ast::Expression& node);
  void ResolveLiteral(ast::Expression& node);
  // `names` is a text or an array of texts. Returns nothing if one of them denotes no object.
  std::optional<Value> FindObjects(const Value& names, Type type) const;
  std::vector<AccessContext> ListNameContexts() const;
  void ResolveCall(ast::Expression& node, const Expression& result) const;
  // Whether `operand` is a literal that is compared as several types, or a row with such a field.
  bool HasSeveralTypes(const ast::Expression& operand) const;
  void AddOperandCasts(ast::Expression& node, const Expression& result) const;

  const QueryRecord& record_;
  const BindContext& context_;
  bool has_search_path_;
  bool has_unresolved_literal_ = false;
};

}  // namespace snapshard::sql
