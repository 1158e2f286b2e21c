// The variables of a routine in its statements.

#include <fmt/ranges.h>

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {

Result<ExpressionPtr> StatementBinder::FindVariable(const Scope& scope,
                                                    const ast::NameList& names) const {
  if (variables_ == nullptr) return nullptr;
  const size_t index = std::ranges::find(variables_->names, names) - variables_->names.begin();
  if (index == variables_->names.size()) return nullptr;
  Result<const NamedExpression*> column = nullptr;
  if (names.size() == 1) {
    column = FindColumn(scope, names[0]);
  } else if (const auto range =
                 FindRange(scope, catalog_, std::span(names).first(names.size() - 1));
             range.IsOk()) {
    column = FindRangeColumn(**range, names.back());
  }
  const bool is_column = !column.IsOk() || *column != nullptr ||
                         (names.size() == 1 && FindRange(scope, catalog_, names).IsOk());
  const Type type = statement_.parameter_types[index];
  if (is_column && (type.Is(VariableNames::kMissingField) ||
                    variables_->conflict_rule == NameConflictRule::kUseColumn))
    return nullptr;
  if (type.Is(VariableNames::kMissingField))
    return MakeError(sql_state::kUndefinedColumn, R"(record "{}" has no field "{}")",
                     names.end()[-2], names.back());
  if (type.Is(VariableNames::kFieldOfUnassignedRecord))
    return MakeError(sql_state::kObjectNotInPrerequisiteState, R"(record "{}" is not assigned yet)",
                     names.end()[-2]);
  if (!is_column || variables_->conflict_rule == NameConflictRule::kUseVariable) {
    const auto alias = variables_->aliased_indexes.find(index);
    // The fields of a row are found by the name of its parameter.
    const bool is_aliased =
        alias != variables_->aliased_indexes.end() && type.id != TypeId::kRecord;
    return MakeParameter(is_aliased ? alias->second : index, type);
  }
  return Error{
      .code = sql_state::kAmbiguousColumn,
      .message = fmt::format(R"(column reference "{}" is ambiguous)", fmt::join(names, ".")),
      .detail = "It could refer to either a PL/pgSQL variable or a table column."};
}

Collation StatementBinder::GetVariableCollation(size_t parameter_index) const {
  const bool is_ascii_only =
      std::ranges::count(variables_->ascii_only_indexes, parameter_index) > 0;
  return {is_ascii_only ? Collation::Id::kC : Collation::Id::kNone};
}

ExpressionPtr StatementBinder::UseVariable(ExpressionPtr variable) {
  collations_.push_back(GetVariableCollation(variable->index));
  return variable;
}

bool StatementBinder::IsVariableHidden(const Scope& scope, const ast::NameList& names) const {
  return variables_ == nullptr || (variables_->conflict_rule != NameConflictRule::kUseVariable &&
                                   FindRange(scope, catalog_, names).IsOk());
}

ExpressionPtr StatementBinder::FindRowVariable(const Scope& scope,
                                               const ast::NameList& names) const {
  if (IsVariableHidden(scope, names)) return nullptr;
  const size_t index = std::ranges::find(variables_->names, names) - variables_->names.begin();
  if (index == variables_->names.size() || !statement_.parameter_types[index].Is(TypeId::kRecord))
    return nullptr;
  return MakeParameter(index, statement_.parameter_types[index]);
}

bool StatementBinder::ExpandVariable(const Scope& scope, const ast::NameList& names,
                                     NamedExpressions& output) const {
  if (IsVariableHidden(scope, names)) return false;
  const size_t previous_count = output.size();
  for (size_t index = variables_->first_expanded_index; index < variables_->names.size(); ++index) {
    const std::span<const std::string> field = variables_->names[index];
    if (std::ranges::equal(field.first(field.size() - 1), names))
      output.push_back({.name = field.back(),
                        .expression = MakeParameter(index, statement_.parameter_types[index]),
                        .collation = GetVariableCollation(index)});
  }
  return output.size() > previous_count;
}

Result<ExpressionPtr> BindSimpleQuery(const ast::Query& query, const BindContext& context,
                                      std::vector<ObjectId>* domain_ids) {
  const auto* select = std::get_if<ast::Select>(&query.body);
  if (select == nullptr || query.invocation != ast::Query::Invocation::kNone ||
      select->items.size() != 1 || select->is_distinct || !select->from.empty() || select->where ||
      select->has_group_by || select->having || !select->windows.empty() || !query.with.empty() ||
      !query.order_by.empty() || query.limit || query.offset)
    return nullptr;
  const ast::Expression& node = *select->items[0].expression;
  if (const auto* reference = node.GetIf<ast::ColumnReference>();
      reference != nullptr && reference->is_star)
    return nullptr;
  StatementBinder binder(context);
  ASSIGN_OR_RETURN(ExpressionPtr value,
                   binder.BindStandalone(node, {"simple expressions", 0}, nullptr));
  if (domain_ids != nullptr) *domain_ids = binder.GetCastDomainIds();
  return binder.GetResolver().CoerceUnknownToText(std::move(value));
}

}  // namespace snapshard::sql
