#pragma once

// The terms under which a GIN index lists a jsonb value or an array; part of the stored format.
//
// A term is a hash of an array's element, of a jsonb scalar with the object keys above it, or of a
// top-level key. A value that satisfies an operator satisfies its TermQuery. The reverse is false,
// so a scan must still evaluate the operator.

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace snapshard::sql {

// With the indexed value on the left: @>, <@ and && of arrays, and @>, ?, ?| and ?& of jsonb.
enum class TermOperator : uint8_t {
  kContains,
  kIsContained,
  kOverlaps,
  kHasKey,
  kHasAnyKey,
  kHasAllKeys
};

inline constexpr std::array<std::string_view, 6> kTermOperatorNames = {"@>", "<@", "&&",
                                                                       "?",  "?|", "?&"};

struct TermQuery {
  bool MatchesEveryValue() const { return needs_all_terms && terms.empty(); }

  std::vector<int64_t> terms;    // Distinct.
  bool needs_all_terms = false;  // Otherwise one of them.
};

inline bool HasTerms(Type type) { return type.is_array || type.Is(TypeId::kJsonb); }
// Whether the operator needs the terms of top-level keys.
inline bool TestsKeys(TermOperator term_operator) { return term_operator >= TermOperator::kHasKey; }

// Returns distinct terms, and none for NULL.
std::vector<int64_t> ListTerms(const Value& value, bool includes_keys);
TermQuery MakeTermQuery(TermOperator term_operator, const Value& operand);

}  // namespace snapshard::sql
