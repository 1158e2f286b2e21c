#include "sql/catalog/extensions.h"

#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

Status DdlEditor::Apply(const ast::ExtensionCommand& statement) {
  using enum ast::ExtensionCommand::Kind;
  for (const std::string& name : statement.names) {
    const SchemaDefinition* location = name == "plpgsql"
                                           ? catalog_->Find<SchemaDefinition>(kSystemSchemaId)
                                           : FindExtensionSchema(*catalog_, name);
    if ((location != nullptr) == (statement.kind == kCreate)) {
      RETURN_IF_ERROR(SkipOrFail(
          statement.is_conditional,
          location != nullptr
              ? MakeError(sql_state::kDuplicateObject, R"(extension "{}" already exists)", name)
              : MakeError(sql_state::kUndefinedObject, R"(extension "{}" does not exist)", name)));
      continue;
    }
    if (statement.kind == kComment) continue;  // pg_dump repeats the extension's own description.
    if (FindExtension(name) == nullptr)
      return MakeError(sql_state::kFeatureNotSupported,
                       R"(creating or dropping extension "{}" is not supported)", name);
    if (statement.kind == kCreate) {
      ASSIGN_OR_RETURN(location, ResolveCreationSchema({statement.schema, name}));
    } else {
      RETURN_IF_ERROR(CheckOwner(*location, "schema"));
    }
    SchemaDefinition schema = *location;
    if (schema.extension_ids.erase(name) == 0) schema.extension_ids[name] = AllocateId();
    const std::vector<std::string> function_names = ListExtensionFunctions(schema);
    std::erase_if(schema.function_grants, [&](const auto& entry) {
      return std::ranges::count(function_names, entry.first) == 0;
    });
    Store(schema.id, schema);
  }
  return {};
}

}  // namespace snapshard::sql
