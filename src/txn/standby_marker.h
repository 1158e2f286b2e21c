#pragma once

#include "txn/catalog_image.h"

namespace snapshard {

// The catalog of a standby cluster has this object, whose ID is just below those of users.
inline constexpr ObjectId kStandbyMarkerId = 16383;

inline bool IsStandby(const CatalogImage& catalog) {
  return catalog.GetDefinitionVersion(kStandbyMarkerId) != 0;
}

// To the SQL layer, the definition is that of an object which only occupies its ID.
inline CatalogChange BuildStandbyMarkerChange(bool is_standby) {
  CatalogChange change;
  change.definitions[kStandbyMarkerId] =
      is_standby ? std::optional(std::string(1, '\0')) : std::nullopt;
  return change;
}

}  // namespace snapshard
