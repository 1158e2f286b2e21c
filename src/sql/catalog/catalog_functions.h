#pragma once

#include "sql/catalog/access.h"
#include "sql/catalog/sequence_state.h"
#include "sql/functions/user_type_functions.h"

namespace snapshard::sql {

// What the functions below need from their session; see FunctionHost.
class CatalogHost {
 public:
  // The catalog of the running statement.
  virtual const Catalog& GetCatalog() = 0;
  // That catalog with the roles, owners and grants of the newest one that the coordinator has
  // received. Null if there is no newer one.
  virtual Result<std::shared_ptr<const Catalog>> FindLatestPrivileges() { return nullptr; }
  virtual const AccessContext& GetAccessContext() = 0;
  virtual SequenceState& GetSequenceState() = 0;
  virtual bool IsReadOnly() = 0;
  // Precedes an effect that outlasts a rollback, and that a retry must therefore not repeat.
  virtual Task<Status> PreventRetry() { co_return Status(); }

 protected:
  ~CatalogHost() = default;
};

// Evaluates `expression` if it converts a constant to regclass or a similar type, so that the
// object is looked up once, and stays the same if it is renamed. Returns any other one unchanged.
Result<ExpressionPtr> FoldObjectName(const Catalog& catalog, const AccessContext& access,
                                     ExpressionPtr expression);

// Returns the field at `index` of `record`, which has type `type`.
ExpressionPtr MakeRecordField(ExpressionPtr record, size_t index, Type type);

// nextval() without its privilege check. No query can name it, and no definition stores it.
inline constexpr std::string_view kNextIdentityFunctionName = "(identity nextval)";

// The value of DEFAULT in a write. That of an identity column needs no privilege on the sequence.
ExpressionPtr MakeDefaultValue(const ColumnDefinition& column);

// Registers the sequence functions, current_schema, current_schemas, and the conversions to
// regclass, regtype, regnamespace and regrole. Idempotent and thread-safe. Catalog::Decode() calls
// it.
void RegisterCatalogFunctions();

}  // namespace snapshard::sql
