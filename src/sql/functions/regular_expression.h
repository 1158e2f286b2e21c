#pragma once

// PostgreSQL's regular expressions on RE2, which matches in linear time. The constructs that RE2
// lacks or reads differently are refused with 0A000.

#include <re2/re2.h>

#include <clocale>
#include <memory>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/functions/capture_resolver.h"

namespace snapshard::sql {

class RegularExpression {
 public:
  // The whole match, then each group. A group that did not take part has null data().
  using Match = std::vector<std::string_view>;

  // `flags` are those of regexp_match(); 'g' is ignored. Each thread caches recent results.
  static Result<std::shared_ptr<const RegularExpression>> Compile(std::string_view pattern,
                                                                  std::string_view flags,
                                                                  bool is_ascii_only);

  RegularExpression(const std::string& translated_pattern, const RE2::Options& options,
                    bool has_ambiguous_extent, locale_t locale)
      : program_(translated_pattern, options),
        has_ambiguous_extent_(has_ambiguous_extent),
        locale_(locale) {}

  bool Matches(std::string_view text) const;
  // Returns up to `max_count` matches that do not overlap.
  Result<std::vector<Match>> FindMatches(std::string_view text, size_t max_count) const;

 private:
  bool NeedsPadding(std::string_view text) const;

  RE2 program_;
  bool has_ambiguous_extent_;
  locale_t locale_;
  std::unique_ptr<RE2> padded_program_;                // Null if the pattern has no word boundary.
  std::unique_ptr<CaptureResolver> capture_resolver_;  // Null if RE2's groups are right.
};

}  // namespace snapshard::sql
