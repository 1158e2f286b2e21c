#include "sql/catalog/extensions.h"

#include "common/hash_map.h"
#include "sql/catalog/access.h"
#include "sql/functions/registry.h"
#include "sql/functions/string_functions.h"

namespace snapshard::sql {
namespace {

constexpr Extension kExtensions[] = {
    {"btree_gin", "1.3"},
    {"btree_gist", "1.7"},
    {"citext", "1.6"},
    {"pg_stat_statements", "1.10", "pg_stat_statements_reset"},
    {"pg_trgm", "1.6", "similarity word_similarity strict_word_similarity show_trgm"},
    {"pgcrypto", "1.3",
     "digest hmac gen_random_bytes gen_random_uuid crypt gen_salt encrypt decrypt pgp_sym_encrypt "
     "pgp_sym_decrypt pgp_pub_encrypt pgp_pub_decrypt armor dearmor encrypt_iv decrypt_iv "
     "pgp_sym_encrypt_bytea pgp_sym_decrypt_bytea pgp_pub_encrypt_bytea pgp_pub_decrypt_bytea"},
    {"uuid-ossp", "1.1",
     "uuid_generate_v4 uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v5 "
     "uuid_nil uuid_ns_dns uuid_ns_url uuid_ns_oid uuid_ns_x500"}};

}  // namespace

const Extension* FindDefiningExtension(std::string_view function_name) {
  static const auto* const extensions_by_function = [] {
    auto* entries = new HashMap<std::string_view, const Extension*, StringHash>;
    for (const Extension& extension : kExtensions) {
      for (const std::string_view name : SplitText(extension.function_names, " ")) {
        if (!name.empty()) entries->emplace(name, &extension);
      }
    }
    return entries;
  }();
  const auto entry = extensions_by_function->find(function_name);
  return entry == extensions_by_function->end() ? nullptr : entry->second;
}

std::span<const Extension> ListExtensions() { return kExtensions; }

const Extension* FindExtension(std::string_view name) {
  const auto* extension = std::ranges::find(kExtensions, name, &Extension::name);
  return extension == std::end(kExtensions) ? nullptr : extension;
}

const SchemaDefinition* FindExtensionSchema(const Catalog& catalog, std::string_view name) {
  for (const SchemaDefinition* schema : catalog.List<SchemaDefinition>()) {
    if (schema->extension_ids.contains(std::string(name))) return schema;
  }
  return nullptr;
}

const Extension* FindFunctionExtension(std::string_view name) {
  return name == "gen_random_uuid" ? nullptr : FindDefiningExtension(name);
}

const SchemaDefinition* FindFunctionSchema(const Catalog& catalog, const ast::QualifiedName& name) {
  const Extension* extension =
      name.schema.empty() ? FindFunctionExtension(name.name) : FindDefiningExtension(name.name);
  if (extension == nullptr) return nullptr;
  const SchemaDefinition* schema = FindExtensionSchema(catalog, extension->name);
  return schema != nullptr && (name.schema.empty() || name.schema == schema->name) ? schema
                                                                                   : nullptr;
}

std::vector<std::string> ListExtensionFunctions(const SchemaDefinition& schema) {
  std::vector<std::string> names;
  for (const Extension& extension : kExtensions) {
    if (!schema.extension_ids.contains(std::string(extension.name))) continue;
    for (const auto name : SplitText(extension.function_names, " ")) {
      if (!name.empty()) names.emplace_back(name);
    }
  }
  return names;
}

OwnedObject DescribeExtensionFunction(const SchemaDefinition& schema, const std::string& name) {
  const auto entry = schema.function_grants.find(name);
  if (entry != schema.function_grants.end()) return {.name = name, .grants = entry->second};
  return {.name = name, .grants = {{std::string(kPublicRole), kExecutePrivilege}}};
}

void UpdateFunctionGrants(SchemaDefinition& schema, const std::string& name,
                          const std::string& grantee, bool is_grant) {
  OwnedObject function = DescribeExtensionFunction(schema, name);
  UpdateGrants(function, grantee, kExecutePrivilege, is_grant);
  schema.function_grants.erase(name);
  if (function.grants != DescribeExtensionFunction(schema, name).grants)
    schema.function_grants[name] = std::move(function.grants);
}

std::string GetBuiltInName(const std::string& name) {
  return name == "uuid_generate_v4" ? "gen_random_uuid" : name;
}

ast::QualifiedName QualifyBuiltInFunction(const Catalog& catalog,
                                          const ast::QualifiedName& written) {
  const Extension* extension = FindFunctionExtension(written.name);
  const auto* schema =
      extension == nullptr ? nullptr : FindExtensionSchema(catalog, extension->name);
  const std::string name = schema == nullptr ? GetBuiltInName(written.name) : written.name;
  if (written.schema.empty() && catalog.ListRoutines(name).empty()) return {.name = name};
  if (schema != nullptr) return {schema->name, name};
  return {written.schema == "information_schema" ? written.schema : "pg_catalog", name};
}

Result<std::string> ResolveExtensionFunction(const Catalog& catalog,
                                             const ast::QualifiedName& name) {
  if (name.schema.empty() && !FindOverloads(name.name).empty()) return std::string();
  if (FindFunctionSchema(catalog, name) == nullptr) return std::string();
  if (!FindOverloads(GetBuiltInName(name.name)).empty()) return GetBuiltInName(name.name);
  return MakeError(sql_state::kFeatureNotSupported,
                   R"(function {} of extension "{}" is not supported)", name.name,
                   FindDefiningExtension(name.name)->name);
}

}  // namespace snapshard::sql
