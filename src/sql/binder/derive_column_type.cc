// The domains and collations that PostgreSQL gives the columns of a query. A dump declares
// them for a view, and PostgreSQL compares them with its own. A collation also selects the ASCII
// variant of a function. A routine checks a column against a domain only if it lacks that domain.

#include <algorithm>

#include "common/cluster_version.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/expression/bounded_evaluation.h"
#include "sql/functions/ascii_variants.h"

namespace snapshard::sql {
namespace {

// Returns the operands whose common type `node`, or each of its elements, has. A null one is
// untyped.
std::vector<const ast::Expression*> ListTypeSources(const ast::Expression& node) {
  static constexpr std::string_view kPolymorphicFunctions[] = {
      "array_agg", "first_value", "lag", "last_value", "lead", "nth_value"};
  std::vector<const ast::Expression*> sources;
  const auto add = [&](const ast::ExpressionPointer& operand) { sources.push_back(operand.get()); };
  if (const auto* collate = node.GetIf<ast::Collate>()) add(collate->operand);
  if (const auto* array = node.GetIf<ast::ArrayConstructor>())
    std::ranges::for_each(array->elements, add);
  if (const auto* choice = node.GetIf<ast::Conditional>();
      choice != nullptr && choice->kind != ast::Conditional::Kind::kNullIf)
    std::ranges::for_each(choice->operands, add);
  if (const auto* choice = node.GetIf<ast::Case>()) {
    for (const ast::Case::Branch& branch : choice->branches) add(branch.result);
    add(choice->else_result);
  }
  if (const auto* call = node.GetIf<ast::FunctionCall>()) {
    const std::string& name = call->name.name;
    if (name == "mode" || name == "percentile_disc") add(call->order_by[0].expression);
    if (std::ranges::count(kPolymorphicFunctions, name) == 0) return sources;
    add(call->arguments[0]);
    if (call->arguments.size() == 3) add(call->arguments[2]);
  }
  return sources;
}

}  // namespace

ObjectId StatementBinder::GetDomainId(const Expression& value) const {
  if (value.kind == ExpressionKind::kCoalesce) {  // A column that FULL JOIN has merged.
    const ObjectId id = GetDomainId(*value.arguments.front());
    return id == GetDomainId(*value.arguments.back()) ? id : 0;
  }
  return value.kind == ExpressionKind::kColumn ? columns_[value.index].domain_id : 0;
}

ObjectId StatementBinder::GetDomainId(const ast::Expression* node) const {
  const auto entry = domain_ids_.find(node);
  return entry == domain_ids_.end() ? 0 : entry->second;
}

ObjectId StatementBinder::FindCommonDomain(const ast::Values& values, size_t column_count,
                                           size_t index) const {
  const auto get_id = [&](const ast::ExpressionList& row) {
    return row.size() == column_count ? GetDomainId(row[index].get()) : 0;
  };
  const ObjectId id = get_id(values.rows.front());
  return std::ranges::count(values.rows, id, get_id) == std::ssize(values.rows) ? id : 0;
}

Status StatementBinder::DeriveDomain(const ast::Expression& node, const Expression& value) {
  ObjectId id = 0;
  if (const auto* cast = node.GetIf<ast::Cast>()) {
    ASSIGN_OR_RETURN(const UserTypeDefinition* type, FindUserType(cast->type));
    if (type != nullptr && type->is_domain) id = type->id;
  } else if (node.GetIf<ast::FieldSelection>() && value.kind == ExpressionKind::kCall) {
    if (value.function.definition->name == kRecordFieldFunction)
      id = GetDomainId(
          *FindRowStructure(value.arguments[0])->arguments[value.arguments[1]->value.AsInteger()]);
  } else if (node.GetIf<ast::ColumnReference>() || node.GetIf<ast::RangeColumn>() ||
             node.GetIf<ast::FieldSelection>() || node.GetIf<ast::Subquery>()) {
    id = GetDomainId(value);
  } else if (!domain_ids_.empty()) {
    const auto sources = ListTypeSources(node);
    if (!sources.empty()) id = GetDomainId(sources[0]);
    if (std::ranges::any_of(sources, [&](const auto* source) { return GetDomainId(source) != id; }))
      id = 0;
  }
  const auto* domain = id == 0 ? nullptr : catalog_.Find<UserTypeDefinition>(id);
  if (domain != nullptr && value.type.is_array != domain->type.is_array) {
    // There are no arrays of domains here.
    if (recorded_expression_ != nullptr) recorded_expression_->needs_cast = true;
    has_unknown_domains_ = true;
    id = 0;
  }
  has_unknown_domains_ |= value.type.id == TypeId::kRecord;
  if (id != 0 && (node.GetIf<ast::Subquery>() || node.GetIf<ast::FunctionCall>()))
    ClearDomainIfNotNull(id);
  domain_ids_.erase(&node);  // The query of an earlier view may have had that address.
  if (id != 0) domain_ids_[&node] = id;
  return {};
}

void StatementBinder::ClearDomainIfNotNull(ObjectId& domain_id) const {
  const auto* domain = catalog_.Find<UserTypeDefinition>(domain_id);
  if (domain == nullptr || !defines_table_) return;
  const ExpressionPtr check = AddDomainChecks(*domain, MakeConstant(Value(), domain->type));
  if (!EvaluateWithBoundedCost(*check, {}, {}).IsOk()) domain_id = 0;
}

void StatementBinder::AddOutputCollation(const ast::Expression& node, Type type) {
  Collation& collation = collations_.back();
  // The placeholder of pg_dump for such a column has the collation "C".
  const bool is_default_name = GetDomainId(&node) != 0 && type.id == TypeId::kName &&
                               collation.id == Collation::Id::kDefault;
  if (!is_default_name && (!collation.has_conflict || IsNewView())) return;
  record_->expressions[&node].needs_collate = true;
  collation = {.id = Collation::Id::kC, .is_explicit = true};
}

Status StatementBinder::CheckCollation(Collation collation) const {
  if (!collation.has_conflict || (!IsNewView() && !access_->is_strict)) return {};
  return MakeError(SqlState("42P21"), "collation mismatch between {} collations",
                   collation.is_explicit ? "explicit" : "implicit");
}

bool StatementBinder::HasAsciiOperands(size_t first_index) const {
  const Collation input =
      DeriveCollation(TypeId::kText, std::span(collations_).subspan(first_index));
  if (input.id <= Collation::Id::kDefault || !uses_ascii_variants_ || GetActiveClusterVersion() < 6)
    return false;
  return !keeps_domain_casts_ || !access_->uses_legacy_letter_case;
}

ExpressionPtr StatementBinder::ApplyOperandCollation(ExpressionPtr call, size_t first_index) const {
  if (!HasAsciiOperands(first_index)) return call;
  Expression copy = *call;
  SelectAsciiVariant(copy.function);
  return copy.function == call->function ? call : MakeExpression(std::move(copy));
}

ExpressionPtr StatementBinder::ApplyCallCollation(const RoutineCall& call, ExpressionPtr value) {
  if (!call.is_ascii_only) return value;
  Expression copy = *value;
  copy.function.argument_types[0].modifier = kAsciiCallModifier;
  return MakeExpression(std::move(copy));
}

Status StatementBinder::CheckViewCollations(const NamedExpressions& columns) const {
  for (const NamedExpression& column : columns) {
    if (!column.GetImplicitCollation().has_conflict || !IsNewView()) continue;
    return Error{
        .code = SqlState("42P22"),
        .message = fmt::format("could not determine which collation to use for view column \"{}\"",
                               column.name),
        .hint = "Use the COLLATE clause to set the collation explicitly."};
  }
  return {};
}

}  // namespace snapshard::sql
