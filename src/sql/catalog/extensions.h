#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/parser/ast_expression.h"

// The features of these extensions are built in. Creating one only records it in a schema.

namespace snapshard::sql {

struct Extension {
  std::string_view name;
  std::string_view version;
  std::string_view function_names;  // Separated by spaces. Some are not implemented.
};

std::span<const Extension> ListExtensions();
const Extension* FindExtension(std::string_view name);
// Returns the name of the built-in function that `name` denotes through a created extension, or an
// empty string. Fails with 0A000 if that function is not implemented.
Result<std::string> ResolveExtensionFunction(const Catalog& catalog,
                                             const ast::QualifiedName& name);
// Returns the extension that has the function `name` in PostgreSQL, or null if none or pg_catalog
// has it.
const Extension* FindFunctionExtension(std::string_view name);
// The same, but also if pg_catalog has it too.
const Extension* FindDefiningExtension(std::string_view function_name);
// Returns the schema of the created extension whose function `name` denotes, or null.
const SchemaDefinition* FindFunctionSchema(const Catalog& catalog, const ast::QualifiedName& name);
// The name under which such a function is built in.
std::string GetBuiltInName(const std::string& name);
// Returns a name for a resolved call of the built-in function `written`. It has the current schema
// of an extension, and denotes no routine of the catalog.
ast::QualifiedName QualifyBuiltInFunction(const Catalog& catalog,
                                          const ast::QualifiedName& written);
// Returns null unless the extension has been created.
const SchemaDefinition* FindExtensionSchema(const Catalog& catalog, std::string_view name);
// The functions of the extensions of `schema`.
std::vector<std::string> ListExtensionFunctions(const SchemaDefinition& schema);
// Returns the name and the grants of such a function. They apply to all of its overloads.
OwnedObject DescribeExtensionFunction(const SchemaDefinition& schema, const std::string& name);
void UpdateFunctionGrants(SchemaDefinition& schema, const std::string& name,
                          const std::string& grantee, bool is_grant);

// Such a type is built in, and counts as a member of every schema that has no type of its name.
inline bool IsExtensionType(std::string_view name) { return name == "citext"; }

}  // namespace snapshard::sql
