#pragma once

// A row value has no collations, so the binder and a routine's variables track them beside it.

#include <cstddef>
#include <vector>

#include "sql/types/value.h"

namespace snapshard::sql {

struct DataType;

// Each path is a sequence of field indexes, from the outermost row inward. The empty path denotes
// the value itself. The paths of an array apply to each element.
using FieldPaths = std::vector<std::vector<size_t>>;

// Returns the paths that start with `index`, without that first element.
inline FieldPaths SelectFieldPaths(const FieldPaths& paths, size_t index) {
  FieldPaths selected;
  for (const std::vector<size_t>& path : paths) {
    if (!path.empty() && path[0] == index) selected.emplace_back(path.begin() + 1, path.end());
  }
  return selected;
}

// Appends each of `field_paths` to `paths`, with `index` as its first element.
inline void AppendFieldPaths(size_t index, const FieldPaths& field_paths, FieldPaths& paths) {
  for (const std::vector<size_t>& field_path : field_paths) {
    std::vector<size_t>& path = paths.emplace_back(field_path);
    path.insert(path.begin(), index);
  }
}

// Returns the paths of the parts of `type` with DataType::is_ascii_only.
FieldPaths ListAsciiOnlyPaths(const DataType& type);

// A call has one additional input if the argument of a `record` parameter has such fields: an array
// of their paths, each of which starts with the input's index and ends with NULL.
FieldPaths DecodeFieldPaths(const Value& input);

}  // namespace snapshard::sql
