#pragma once

// Name resolution and privilege checks.

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/parser/ast_expression.h"
#include "sql/types/date_order.h"

namespace snapshard::sql {

// The optional checks of PL/pgSQL.
struct ExtraChecks {
  bool shadowed_variables = false;
  bool strict_multi_assignment = false;
  bool too_many_rows = false;

  bool operator==(const ExtraChecks&) const = default;
  SNAPSHARD_FIELDS(shadowed_variables, strict_multi_assignment, too_many_rows)
};

// The session state on which the meaning of a statement depends. With the catalog version, the text
// and the declared parameter types, it is the key of a plan cache.
struct AccessContext {
  std::vector<std::string> search_path = {"$user", "public"};
  std::string role;
  // The administrator from the cluster's configuration: a superuser that is not in the catalog.
  bool is_administrator = false;
  // Empty for a stored definition, whose text can have an earlier name of the database.
  std::string database_name;
  std::string configured_database_name;
  // See portable_definitions.h for these two.
  bool is_restoring = false;  // check_function_bodies is off, as in the output of pg_dump.
  bool is_dumping =
      false;  // row_security is off and search_path is empty, as in pg_dump's session.
  bool allows_row_security = true;  // The setting row_security.
  // Within a referential action, FORCE ROW LEVEL SECURITY does not apply to a table's owner.
  bool ignores_forced_row_security = false;
  bool is_replica_session = false;  // session_replication_role is replica.
  DateOrder date_order = DateOrder::kMonthFirst;
  // Refuses the input that PostgreSQL refuses and release 0.5.0 accepted. It is false where the
  // text can be that old: in a restore, a stored view, and a routine without `has_strict_body`.
  bool is_strict = false;
  // snapshard.legacy_letter_case: a stored expression selects no ASCII variant.
  bool uses_legacy_letter_case = false;
  bool checks_assertions = true;  // plpgsql.check_asserts.
  ExtraChecks extra_errors;       // plpgsql.extra_errors.

  bool operator==(const AccessContext&) const = default;
  // A delegated call is planned with it on a data node, so every member is encoded.
  SNAPSHARD_FIELDS(search_path, role, is_administrator, database_name, configured_database_name,
                   is_restoring, is_dumping, allows_row_security, ignores_forced_row_security,
                   date_order, is_strict, uses_legacy_letter_case, checks_assertions, extra_errors,
                   is_replica_session)
};

bool IsSuperuser(const Catalog& catalog, const AccessContext& access);
// The role itself, and every role from which it inherits.
std::set<std::string_view> ListEffectiveRoles(const Catalog& catalog, std::string_view role);
// Whether `member` is `role` or inherits from it.
bool InheritsFrom(const Catalog& catalog, std::string_view member, std::string_view role);
// Whether the role is `role`, inherits from it, or is a superuser.
bool HasRole(const Catalog& catalog, const AccessContext& access, std::string_view role);
// Whether the role has at least one of `privileges`.
bool HasPrivilege(const Catalog& catalog, const AccessContext& access, const OwnedObject& object,
                  PrivilegeMask privileges);
// Fails with 42501 unless HasPrivilege(). `kind` is "table", "schema" and so on.
Status CheckPrivilege(const Catalog& catalog, const AccessContext& access,
                      const OwnedObject& object, PrivilegeMask privileges, std::string_view kind);

// The privileges that were revoked from the owner, which has all others.
PrivilegeMask GetRevokedOwnerPrivileges(const OwnedObject& object);
// Applies a GRANT or a REVOKE.
void UpdateGrants(OwnedObject& object, const std::string& grantee, PrivilegeMask privileges,
                  bool is_grant);
// Also moves all privileges of the former owner to `owner`.
void TransferOwnership(OwnedObject& object, const std::string& owner);

// The schemas of the search path that exist and that the role may use, without the implicit
// pg_catalog. The first one is current_schema().
std::vector<const SchemaDefinition*> GetSearchSchemas(const Catalog& catalog,
                                                      const AccessContext& access);

// Whether the temporary schema exists and is not in the search path. It is then searched first.
bool IsTemporarySchemaImplicit(const Catalog& catalog, const AccessContext& access);

// The result may not exist. Fails with 42501 if the role may not use the named schema, or if
// another role's temporary relation hides a permanent one.
Result<Relation> LookUpRelation(const Catalog& catalog, const AccessContext& access,
                                const ast::QualifiedName& name);
// Also fails with 42P01 if the relation does not exist.
Result<Relation> ResolveRelation(const Catalog& catalog, const AccessContext& access,
                                 const ast::QualifiedName& name);

Result<Type> ResolveTypeName(const ast::TypeName& name);
// Also fails with 0A000 instead of 42704 if `name` is the row type of a table or a view.
Result<Type> ResolveTypeName(const Catalog& catalog, const AccessContext& access,
                             const ast::TypeName& name);

template <typename... Arguments>
Error MakeErrorAt(ast::Position position, SqlState code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  Error error = MakeError(code, format, std::forward<Arguments>(arguments)...);
  error.position = position;
  return error;
}

// Returns `status` with `position`, unless it is OK or has a position already.
Status AddPosition(const Status& status, ast::Position position);

// The quoted name, with its schema unless the search path finds the relation.
std::string FormatRelationName(const Catalog& catalog, const AccessContext& access,
                               const Relation& relation);

}  // namespace snapshard::sql
