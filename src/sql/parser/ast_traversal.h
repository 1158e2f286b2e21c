#pragma once

#include <concepts>
#include <vector>

#include "common/codec.h"
#include "sql/parser/ast_query.h"

namespace snapshard::sql::ast {

// Calls `visit` on `node` and on each of its parts for which it has an overload, children first.
// `visit` may change or replace the part that it receives.
template <typename Node, typename Visitor>
void VisitTree(Node& node, const Visitor& visit) {
  using codec_internal::kIsInstance;
  using Plain = std::remove_const_t<Node>;
  if constexpr (kIsInstance<Plain, std::unique_ptr>) {
    if (node != nullptr) VisitTree(*node, visit);
  } else if constexpr (kIsInstance<Plain, std::vector>) {
    for (auto& element : node) VisitTree(element, visit);
  } else if constexpr (kIsInstance<Plain, std::variant>) {
    std::visit([&](auto& alternative) { VisitTree(alternative, visit); }, node);
  } else if constexpr (requires { node.GetFields(); }) {
    const auto visit_fields = [&](auto&... fields) { (VisitTree(fields, visit), ...); };
    std::apply(visit_fields, node.GetFields());
    if constexpr (codec_internal::HasAddedFields<Plain>)
      std::apply(visit_fields, node.GetAddedFields());
    if constexpr (std::invocable<const Visitor&, Node&>) visit(node);
  }
}

// Returns a copy of the encoded members, which do not include positions.
template <typename Node>
std::unique_ptr<Node> CopyTree(const Node& node) {
  return std::make_unique<Node>(*Decode<Node>(EncodeLocally(node)));
}

template <typename Node>
ExpressionPointer MakeNode(Node node) {
  return std::make_unique<Expression>(Expression{std::move(node)});
}

}  // namespace snapshard::sql::ast
