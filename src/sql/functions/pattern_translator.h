#pragma once

// Parses a regular expression by PostgreSQL's rules, and writes it in RE2's syntax. No part is
// copied unparsed, because RE2 reads bounds, brackets and case differently.

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace snapshard::sql {

// A surrogate, which no text contains. In a padded text, each character follows one byte and this
// marker, and precedes another byte. So only an empty match can start within the padding.
inline constexpr std::string_view kPaddingMarker = "\xed\xa0\x80";

struct PatternOptions {
  bool ignores_case = false;
  bool is_multiline = false;
  bool is_padded = false;      // See kPaddingMarker.
  bool is_ascii_only = false;  // See ascii_variants.h.
};

// In RE2's syntax.
struct PatternToken {
  std::string text;
  bool is_character = false;  // It matches one character. Otherwise it is an operator or an anchor.
};

struct TranslatedPattern {
  std::string text;  // It lists both cases of a letter, so RE2 must be case-sensitive.
  std::vector<PatternToken> tokens;
  bool has_lazy_quantifier = false;
  bool has_word_boundary = false;
  // RE2 agrees with PostgreSQL on whether there is a match, but possibly not on its end or groups.
  bool has_ambiguous_extent = false;
};

// Leaves the check for balanced parentheses to RE2.
Result<TranslatedPattern> TranslatePattern(std::string_view pattern, PatternOptions options);

Error MakeUnsupportedPatternError(std::string_view construct);
Error MakeInvalidPatternError(std::string_view reason);

}  // namespace snapshard::sql
