#pragma once

#include "sql/catalog/access.h"

// The names, types and dependencies of functions and procedures.

namespace snapshard::sql {

// The type of a parameter, a result or a variable, under one catalog.
struct DataType {
  Type type;
  ObjectId domain_id = 0;  // If it is set, `type` is the domain's base type.
  std::vector<DataType>
      fields;        // Of a row type or its array. Empty for `record`, which takes any row.
  std::string name;  // Of a field.
  ObjectId row_type_id =
      0;  // The relation or the composite type that has `fields`, if it is known.
  bool is_ascii_only = false;  // Its collation is not the default one. See ascii_variants.h.

  bool IsRow() const { return !fields.empty() && !type.is_array; }
  // These convert between a row type and a record of NULLs. A type without fields is NULL.
  Value MakeNullRow() const;
  static DataType FromRow(Type type, const Value& row);
};

// Requires: the type exists.
DataType GetDataType(const Catalog& catalog, ObjectId type_id);
DataType GetResultType(const Catalog& catalog, const RoutineDefinition& routine);

struct ResolvedType {
  ObjectId id = 0;
  DataType type;  // With its modifier.
};

Result<ResolvedType> ResolveDeclaredType(const Catalog& catalog, const AccessContext& access,
                                         const ast::DeclaredType& declared);

// Returns the routines of that name, in the order of the search path.
Result<std::vector<const RoutineDefinition*>> LookUpRoutines(const Catalog& catalog,
                                                             const AccessContext& access,
                                                             const ast::QualifiedName& name);
// Returns the schemas whose routines hide a built-in function of that name and the same input
// types, or nothing if `name` denotes no built-in function. An extension's count as in its schema.
std::optional<std::vector<const SchemaDefinition*>> ListSchemasBeforeBuiltIn(
    const Catalog& catalog, const AccessContext& access, const ast::QualifiedName& name);
// Fails with 42883 if there is none or a built-in function hides it, and with 42725 if there are
// several.
Result<const RoutineDefinition*> ResolveRoutine(const Catalog& catalog, const AccessContext& access,
                                                const ast::RoutineName& name);
// Whether its unqualified name and its input types denote it.
bool IsRoutineVisible(const Catalog& catalog, const AccessContext& access,
                      const RoutineDefinition& routine);

// The types and relations of its parameters and its result. The body adds none.
std::vector<ObjectId> ListRoutineDependencies(const Catalog& catalog,
                                              const RoutineDefinition& routine);

}  // namespace snapshard::sql
