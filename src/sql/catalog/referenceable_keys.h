#pragma once

#include <algorithm>

#include "sql/catalog/definitions.h"

namespace snapshard::sql {

// Whether a foreign key could reference `index`. A change of its key locks the row in kUpdate mode.
inline bool IsReferenceable(const IndexDefinition& index) {
  const auto is_column = [](const IndexKey& key) { return key.GetColumn().has_value(); };
  return index.is_unique && !index.predicate && std::ranges::all_of(index.keys, is_column);
}

}  // namespace snapshard::sql
