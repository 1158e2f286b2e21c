#pragma once

#include <span>
#include <string_view>

#include "txn/identifiers.h"

namespace snapshard::sql {

struct SystemViewDefinition {
  ObjectId schema_id;
  std::string_view name;
  std::string_view query;
};

// A view's position determines its OID, which user views store: add new ones at the end.
std::span<const SystemViewDefinition> GetSystemViewDefinitions();

}  // namespace snapshard::sql
