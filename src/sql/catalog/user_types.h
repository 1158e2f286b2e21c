#pragma once

// Enums and domains. An expression has a domain's base type: the domain's constraints apply where a
// value is cast to it, or stored in a column of it.

#include "sql/catalog/access.h"

namespace snapshard::sql {

// Returns null if there is none, or if a built-in type has that name.
Result<const UserTypeDefinition*> LookUpUserType(const Catalog& catalog,
                                                 const AccessContext& access,
                                                 const ast::QualifiedName& name);
// The type of the values that `name` denotes. Requires: name.name refers to `definition`.
Result<Type> GetValueType(const UserTypeDefinition& definition, const ast::TypeName& name);
// The same for the OID of a user type or of its array type.
std::optional<Type> FindValueType(const Catalog& catalog, ObjectId oid);
// The same for the OID of any type. A domain has its own modifier. Fails with 42704.
Result<Type> ResolveTypeOid(const Catalog& catalog, ObjectId oid,
                            int32_t modifier = Type::kNoModifier);

// Qualifies the name unless the search path finds it.
std::string FormatUserTypeName(const Catalog& catalog, const AccessContext& access,
                               const UserTypeDefinition& definition);
// Returns nothing unless `oid` is that of a user type or of its array type.
std::optional<std::string> FormatUserTypeOid(const Catalog& catalog, const AccessContext& access,
                                             ObjectId oid);
// Returns the version of `type` whose ToSql() the search path resolves.
Type QualifyType(const Catalog& catalog, const AccessContext& access, Type type);
// Returns the version of `type` in `catalog`, or else `type` itself.
Type GetCurrentType(const Catalog& catalog, Type type);

// Replaces each enum type in `expression`, which may be null, and updates the labels of constants.
ExpressionPtr ReplaceEnumTypes(const ExpressionPtr& expression,
                               absl::FunctionRef<Type(Type)> replace);

// Returns an expression that yields `value`, or fails if it violates a constraint of `domain`.
// Requires: `value` is not volatile.
ExpressionPtr AddDomainChecks(const UserTypeDefinition& domain, const ExpressionPtr& value);
// `check` is an element of TableDefinition::domain_checks.
ColumnPosition GetCheckedColumn(const Expression& check);

// Returns `value` cast to `domain`. In a stored expression, the cast must keep its identity.
Result<ExpressionPtr> CastToDomain(const UserTypeDefinition& domain, const ExpressionPtr& value,
                                   bool keeps_identity);
// Expands each cast to a domain in `expression`, which may be null, into the current constraints.
Result<ExpressionPtr> UpdateDomainCasts(const Catalog& catalog, const ExpressionPtr& expression);
// Leaves only the operand and the domain in each cast to a domain, as it is printed.
ExpressionPtr RemoveDomainChecks(const ExpressionPtr& expression);
// Leaves only the operand.
ExpressionPtr RemoveDomainCasts(const ExpressionPtr& expression);
// Replaces each cast to a domain by the expression that it has in a query.
ExpressionPtr ExpandDomainCasts(const Catalog& catalog, const ExpressionPtr& expression);

// Whether `expression`, which may be null, has a value of that enum or names that type.
bool UsesType(const ExpressionPtr& expression, ObjectId type_id);
// The enums, domains and inlined functions in the columns and expressions of `object`.
std::vector<ObjectId> ListUsedTypeIds(const CatalogObject& object);

// Calls `visit` on each stored expression of `table` that is not derived. Some are null.
template <typename Table, typename Visitor>
void VisitStoredExpressions(Table& table, Visitor visit) {
  for (auto& column : table.columns) visit(column.default_value);
  for (auto& check : table.checks) visit(check.condition);
  for (auto& policy : table.policies) {
    visit(policy.condition);
    visit(policy.check);
  }
  for (auto& trigger : table.triggers) visit(trigger.condition);
  for (auto& index : table.indexes) {
    visit(index.predicate);
    for (auto& key : index.keys) visit(key.expression);
  }
}

}  // namespace snapshard::sql
