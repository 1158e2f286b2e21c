#include "sql/catalog/temporary_search_path.h"

#include <algorithm>

namespace snapshard::sql {

bool IsTemporarySchemaName(std::string_view name) {
  return name == kTemporarySchemaAlias || name == kTemporarySchemaName;
}

bool IsTemporarySchemaFirst(const Catalog& catalog, AccessContext access) {
  const auto entry = std::ranges::find_if(access.search_path, IsTemporarySchemaName);
  if (entry == access.search_path.end()) return false;
  access.search_path.erase(entry, access.search_path.end());
  return GetSearchSchemas(catalog, access).empty();
}

}  // namespace snapshard::sql
