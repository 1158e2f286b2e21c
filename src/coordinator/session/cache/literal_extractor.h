#pragma once

// Lets simple queries that differ only in their literals share one parse and one plan.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "sql/parser/sql_scanner.h"
#include "sql/types/type.h"

namespace snapshard {

// The parameters of one statement: the types that their literals had (unknown for a string), and
// their values in text format.
struct ExtractedLiterals {
  std::vector<sql::Type> types;
  std::vector<std::string> texts;
};

struct ParameterizedText {
  std::string text;  // Each statement numbers its parameters from $1.
  std::vector<ExtractedLiterals> statements;
};

// Replaces a literal only where a parameter of its type means the same: as an operand of
// comparisons and arithmetic in the outermost WHERE, SET and INSERT ... VALUES. Elsewhere it can be
// a column position, a type modifier, or part of an expression that has to match another one.
//
// The first text of each shape is parsed to find those literals; later ones are only scanned.
class LiteralExtractor {
 public:
  static constexpr size_t kMaxTextSize = 4096;
  static constexpr size_t kMaxShapeCount = 2048;

  // Returns nullopt if there is no literal to replace.
  std::optional<ParameterizedText> ExtractLiterals(std::string_view text);

 private:
  struct Shape {
    size_t statement_count = 0;
    // For each literal that is replaced, its index in `literals_` and the index of its statement.
    std::vector<std::pair<uint16_t, uint16_t>> parameters;
  };

  // Sets `literals_` and `shape_key_`. Returns false if `text` has no literal, or has a parameter.
  bool ScanLiterals(std::string_view text);
  // Returns nullopt if `text` does not parse.
  std::optional<Shape> AnalyzeShape(std::string_view text) const;

  StringMap<Shape> shapes_;
  std::vector<SqlToken> literals_;
  std::string shape_key_;
};

}  // namespace snapshard
