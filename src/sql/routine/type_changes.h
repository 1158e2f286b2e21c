#pragma once

// Carries types and values from one catalog to another, which may be older or newer.

#include "sql/catalog/routines.h"

namespace snapshard::sql::program {

// Gives each enum in `type` and `value`, also within rows and arrays, its version and labels in
// `catalog`. Returns whether anything has changed.
bool UpdateEnums(const Catalog& catalog, Type& type, Value& value);

// Returns `id` if that row type still exists, or else the one that has taken its name, or else 0.
ObjectId FindSuccessorId(ObjectId id, const Catalog& old_catalog, const Catalog& new_catalog);
// Returns the version in `new_catalog` of `type`, which is of `old_catalog`.
DataType UpdateDataType(DataType type, const Catalog& old_catalog, const Catalog& new_catalog);

struct RowTypeVersion {
  const DataType& type;
  const Catalog& catalog;
};

// For each field of `target`, the index of the same column in `source`.
std::vector<std::optional<size_t>> MapFields(RowTypeVersion source, RowTypeVersion target);

}  // namespace snapshard::sql::program
