#pragma once

// Derives the collation that PostgreSQL gives an expression. Text always sorts bytewise, but a
// dump declares the collations of a view's columns, and PostgreSQL checks them against the query.

#include <cstdint>
#include <span>
#include <string_view>

#include "common/status.h"
#include "sql/types/type.h"

namespace snapshard::sql {

struct Collation {
  enum class Id : uint8_t { kNone, kDefault, kC, kPosix, kUcsBasic };

  Id id = Id::kNone;
  bool is_explicit = false;   // It comes from a COLLATE clause in the same expression.
  bool has_conflict = false;  // Another collation has the same strength, so PostgreSQL has none.
};

bool IsCollatable(Type type);
// Fails with 42804 unless `name` is empty or `type` is collatable.
Status CheckCollatable(std::string_view name, Type type);

// Returns kNone for an empty `name`.
Collation::Id FindCollationId(std::string_view name);

// Returns an empty string if a column of `type` has `collation` without a COLLATE clause.
std::string_view GetDeclaredCollationName(Collation collation, Type type);

// An explicit collation prevails over an implicit one, and any other one over the default. Of two
// that conflict, it returns `left` with `has_conflict`.
Collation MergeCollations(Collation left, Collation right);

// Returns the collation of an expression of `type` whose operands have the collations `operands`.
Collation DeriveCollation(Type type, std::span<const Collation> operands);

}  // namespace snapshard::sql
