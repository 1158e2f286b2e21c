#include "sql/catalog/format.h"

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/catalog/printed_collations.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

// Returns the OID for a dropped object or an unfinished index, whose name a restore would not find.
std::string FormatObjectName(const Catalog& catalog, const AccessContext& access, Type type,
                             ObjectId id) {
  if (type.Is(TypeId::kRegclass)) {
    const Relation relation = catalog.FindRelation(id);
    const bool is_unfinished =
        relation.index != nullptr && relation.index->state == BuildState::kBuilding;
    if (relation.Exists() && !is_unfinished) return FormatRelationName(catalog, access, relation);
  } else if (type.Is(TypeId::kRegtype)) {
    if (auto name = FormatUserTypeOid(catalog, access, id)) return *std::move(name);
  } else if (type.Is(TypeId::kRegnamespace)) {
    if (const auto* schema = catalog.Find<SchemaDefinition>(id))
      return QuoteIdentifier(schema->name);
  } else if (const auto* role = catalog.Find<RoleDefinition>(id)) {
    return QuoteIdentifier(role->name);
  }
  return id == 0 ? "-" : std::to_string(id);
}

// Returns `value` with a cast to `type` that is only printed, unless its text already has one.
ExpressionPtr AddPrintedCast(const ExpressionPtr& value, Type type) {
  const bool shows_type =
      value->kind == ExpressionKind::kCast || value->kind == ExpressionKind::kConstant;
  if (type.id == TypeId::kRecord || (shows_type && value->type.WithoutModifier() == type))
    return value;
  return MakeExpression({.kind = ExpressionKind::kCast, .type = type, .arguments = {value}});
}

ExpressionPtr AddArgumentCast(const Catalog& catalog, const RoutineDefinition& routine,
                              ObjectId type_id, const ExpressionPtr& value) {
  const DataType declared = GetDataType(catalog, type_id);
  const Type type = declared.type.WithoutModifier();
  if (!NeedsArgumentCast(catalog, routine, value->type.WithoutModifier() == type)) return value;
  if (declared.domain_id == 0) return AddPrintedCast(value, type);
  if (value->kind == ExpressionKind::kCall &&
      value->function.definition->name == kDomainCastFunctionName &&
      value->arguments[1]->value.AsInteger() == declared.domain_id)
    return value;
  UserTypeDefinition domain{{.id = declared.domain_id}};  // Without its constraints.
  domain.is_domain = true;
  const auto cast = CastToDomain(domain, value, /*keeps_identity=*/true);
  return cast.IsOk() ? *cast : value;
}

// Returns null unless a routine has the name of the built-in function in `call`.
ExpressionPtr QualifyBuiltInCall(const Catalog& catalog, const AccessContext& access,
                                 const Expression& call) {
  const std::string& name = call.function.definition->name;
  if (catalog.ListRoutines(name).empty() || !IsLetter(name[0]) ||
      name.find(' ') != std::string::npos || name == "greatest" || name == "least")
    return nullptr;
  const ast::QualifiedName qualified = QualifyBuiltInFunction(catalog, {.name = name});
  std::vector<ExpressionPtr> arguments = call.arguments;
  for (size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = UpdateObjectNames(catalog, access, arguments[index]);
    const Type type = call.function.argument_types[index].WithoutModifier();
    if (arguments[index]->type.WithoutModifier() != type)
      arguments[index] = AddPrintedCast(arguments[index], type);
  }
  // The call of a routine is printed with any name.
  const ExpressionPtr result = MakeRoutineCall({}, {call.type}, std::move(arguments));
  arguments = result->arguments;
  arguments[0] = MakeConstant(
      Value::FromNamedOid(0, QuoteIdentifier(qualified.schema) + "." + QuoteIdentifier(name)),
      TypeId::kRegproc);
  return ReplaceArguments(result, std::move(arguments));
}

ExpressionPtr UpdateRoutineName(const Catalog& catalog, const AccessContext& access,
                                const ExpressionPtr& call) {
  std::vector<ExpressionPtr> arguments = call->arguments;
  const RoutineDefinition& routine =
      *catalog.Find<RoutineDefinition>(arguments[0]->value.AsInteger());
  size_t index = 2;
  for (const ObjectId type_id : routine.ListInputTypeIds()) {
    ExpressionPtr& input = arguments[index++];
    input = UpdateObjectNames(catalog, access, AddArgumentCast(catalog, routine, type_id, input));
  }
  // The fields of the result can have been renamed.
  if (const Value& row = arguments[1]->value; IsRoutineCall(*call) && !row.IsNull()) {
    const DataType result = GetResultType(catalog, routine);
    if (result.fields.size() == row.AsRecord().fields.size())
      arguments[1] = MakeConstant(result.MakeNullRow(), TypeId::kRecord);
  }
  arguments[0] =
      MakeConstant(Value::FromNamedOid(routine.id, FormatRoutineName(catalog, access, routine)),
                   arguments[0]->type);
  return ReplaceArguments(call, std::move(arguments));
}

// Returns an empty string for the default collation.
std::string_view GetCollationName(Type type, std::string_view declared_name) {
  if (declared_name.empty()) return type.id == TypeId::kName ? "C" : "";
  return declared_name == "default" ? "" : declared_name;
}

// Returns an empty string unless `node` is a column or a cast to a domain, with another collation
// than the default.
std::string_view GetOwnCollationName(const Catalog& catalog, const TableDefinition& table,
                                     const Expression& node) {
  if (node.kind == ExpressionKind::kColumn)
    return GetCollationName(node.type, table.columns[node.index].collation);
  if (node.kind != ExpressionKind::kCall ||
      node.function.definition->name != kDomainCastFunctionName ||
      !IsObjectConstant(*node.arguments[1]))
    return "";
  const auto* domain = catalog.Find<UserTypeDefinition>(node.arguments[1]->value.AsInteger());
  return domain != nullptr ? GetCollationName(domain->type, domain->collation) : "";
}

// A stored expression has no COLLATE clauses, without which PostgreSQL could not evaluate this one.
bool CombinesCollations(const Catalog& catalog, const TableDefinition& table,
                        const Expression& expression) {
  std::set<std::string_view> names = {""};
  VisitExpression(expression, [&](const Expression& node) {
    names.insert(GetOwnCollationName(catalog, table, node));
  });
  return names.size() > 2;
}

}  // namespace

std::string FormatStoredExpression(const Catalog& catalog, const AccessContext& access,
                                   const TableDefinition& table, const ExpressionPtr& expression,
                                   const SessionSettings& settings) {
  const ExpressionPtr renamed = UpdateObjectNames(
      catalog, access,
      AddCollateClauses(RemoveDomainChecks(expression), access, [&](const Expression& node) {
        return !GetOwnCollationName(catalog, table, node).empty();
      }));
  const bool needs_collate = CombinesCollations(catalog, table, *renamed);
  return FormatExpression(
      *ReplaceEnumTypes(renamed, [&](Type type) { return QualifyType(catalog, access, type); }),
      [&](uint32_t position) {
        // Only UserTypeDefinition::MakeValueTable() has no ID.
        return table.id == 0 ? "VALUE" : QuoteIdentifier(table.columns[position].name);
      },
      settings,
      [&](const Expression& node) {
        return needs_collate && !GetOwnCollationName(catalog, table, node).empty();
      });
}

bool NeedsDistributionClause(const TableDefinition& table) {
  if (table.parent_id != 0) return false;
  if (table.is_distribution_explicit) return true;
  if (const auto* key = table.FindPrimaryKey(); key != nullptr && key->state == BuildState::kValid)
    return table.distribution_column != key->keys[0].GetColumn();
  const auto first = std::ranges::find_if(table.columns, [](const ColumnDefinition& column) {
    return !column.is_dropped && column.type.IsComparable();
  });
  return first != table.columns.end() && table.distribution_column != first - table.columns.begin();
}

bool IsIdentitySequence(const Catalog& catalog, const SequenceDefinition& sequence) {
  const auto* table = catalog.Find<TableDefinition>(sequence.owning_table_id);
  if (table == nullptr) return false;
  const ColumnDefinition& column = table->columns[sequence.owning_column];
  return column.identity != IdentityKind::kNone &&
         std::ranges::count(ListNamedRelations(column.default_value), sequence.id) > 0;
}

ExpressionPtr UpdateObjectNames(const Catalog& catalog, const AccessContext& access,
                                const ExpressionPtr& expression) {
  return RewriteExpression(expression, [&](const ExpressionPtr& node) {
    if (IsRoutineCall(*node) || IsInlinedCall(*node))
      return UpdateRoutineName(catalog, access, node);
    if (node->kind == ExpressionKind::kCall) return QualifyBuiltInCall(catalog, access, *node);
    if (!IsObjectConstant(*node)) return ExpressionPtr();
    const auto id = static_cast<ObjectId>(node->value.AsInteger());
    return MakeConstant(Value::FromNamedOid(id, FormatObjectName(catalog, access, node->type, id)),
                        node->type);
  });
}

bool IsObjectConstant(const Expression& node) {
  if (node.kind != ExpressionKind::kConstant || node.value.IsNull()) return false;
  if (node.type.Is(TypeId::kRegtype)) return node.value.AsInteger() >= kFirstUserObjectId;
  return node.type.Is(TypeId::kRegclass) || node.type.Is(TypeId::kRegnamespace) ||
         node.type.Is(TypeId::kRegrole);
}

bool UsesColumn(const ExpressionPtr& expression, ColumnPosition position) {
  return UsesAnyColumn(expression, [&](ColumnPosition other) { return other == position; });
}

bool UsesAnyColumn(const ExpressionPtr& expression,
                   absl::FunctionRef<bool(ColumnPosition)> is_included) {
  if (expression == nullptr) return false;
  bool is_found = false;
  VisitExpression(*expression, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::kColumn && is_included(node.index);
  });
  return is_found;
}

std::vector<ObjectId> ListNamedRelations(const ExpressionPtr& expression) {
  std::vector<ObjectId> ids;
  if (expression == nullptr) return ids;
  VisitExpression(*expression, [&](const Expression& node) {
    if (IsObjectConstant(node) && node.type.Is(TypeId::kRegclass)) {
      ids.push_back(static_cast<ObjectId>(node.value.AsInteger()));
    }
  });
  return ids;
}

bool IsIndexedColumn(const IndexDefinition& index, ColumnPosition position) {
  return UsesColumn(index.predicate, position) ||
         std::ranges::count(index.included_columns, position) > 0 ||
         std::ranges::any_of(
             index.keys, [&](const IndexKey& key) { return UsesColumn(key.expression, position); });
}

std::string_view RemoveOuterParentheses(std::string_view text) {
  if (!text.starts_with('(')) return text;
  int depth = 0;
  char open_quote = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char byte = text[index];
    if (open_quote != 0 || byte == '\'' || byte == '"') {
      open_quote = open_quote == 0 ? byte : byte == open_quote ? '\0' : open_quote;
    } else if (byte == '(') {
      ++depth;
    } else if (byte == ')' && --depth == 0) {
      return index + 1 == text.size() ? text.substr(1, index - 1) : text;
    }
  }
  return text;
}

}  // namespace snapshard::sql
