#pragma once

// A view is stored as text. These functions keep the meaning of its literals that name objects or
// enum labels. They treat an invalid view as BindContext::accepts_invalid_views does.

#include <optional>

#include "sql/catalog/catalog_functions.h"

namespace snapshard::sql {

// Qualifies the literals of regclass and similar types with the schemas that `context` finds, and
// sets `named_object_ids` and `has_resolved_literals`. Returns the error of a missing object, after
// it has resolved the others.
Status ResolveViewLiterals(ViewDefinition& view, const NameContext& context);

// For a view whose creator's search path is unknown. Searches the view's schema, its owner's,
// "public", and then all others.
ViewDefinition ResolveLiteralsByDefaultPath(ViewDefinition view, const Catalog& catalog);

// Returns `view`, which is in `catalog`, with the labels of `enum_type` in its literals of that
// enum. Returns nothing if no literal changes, or if the view's query is invalid.
std::optional<ViewDefinition> UpdateEnumLiterals(ViewDefinition view, Type enum_type,
                                                 const Catalog& catalog);

// Returns `view` with literals of regclass and similar types that denote in `target` the objects
// that they denote in `source`. Returns nothing if no literal changes, or if the query is invalid.
std::optional<ViewDefinition> UpdateObjectLiterals(ViewDefinition view, const NameContext& source,
                                                   const NameContext& target);

}  // namespace snapshard::sql
