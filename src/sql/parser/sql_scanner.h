#pragma once

// Finds the literals of SQL text without parsing it.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace snapshard {

struct SqlToken {
  enum class Kind : uint8_t {
    kInteger,       // Digits only.
    kDecimal,       // With a decimal point or an exponent.
    kString,        // '...', possibly with doubled quotes.
    kOtherLiteral,  // A string with a prefix or in dollar quotes, or one that does not end.
    kComment,
    kParameter,
    kSemicolon,
  };

  Kind kind = Kind::kInteger;
  size_t offset = 0;
  size_t size = 0;
};

// Skips names, keywords, operators and white space. It accepts any bytes.
class SqlScanner {
 public:
  explicit SqlScanner(std::string_view text) : text_(text) {}

  // Returns nullopt at the end of the text.
  std::optional<SqlToken> ReadToken();

 private:
  // Returns 0 past the end.
  char Peek(size_t distance = 0) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }
  // Each of these starts at the first byte of its token.
  std::optional<SqlToken::Kind> ScanToken();
  std::optional<SqlToken::Kind> ScanWord();
  std::optional<SqlToken::Kind> ScanDollar();
  SqlToken::Kind ScanNumber();
  SqlToken::Kind ScanEscapeString();
  void SkipBlockComment();
  // Returns false if the closing quote is missing.
  bool SkipQuotedText(bool has_backslash_escapes);
  void SkipDigits();

  std::string_view text_;
  size_t offset_ = 0;
  // A string at this offset continues an E string, with the same escapes.
  size_t continuation_offset_ = std::string_view::npos;
};

struct TokenCounts {
  size_t token_count = 0;  // Each byte of an operator counts as one.
  size_t semicolon_count = 0;
};

TokenCounts EstimateTokenCounts(std::string_view text);

// Keeps the offsets and the meaning of `text`. So a block comment that separates two strings stays,
// as does a comment at the end, which may be unterminated.
std::string ReplaceCommentsBySpaces(std::string_view text);

// Replaces each literal and comment by "?", so that the text can be logged.
std::string RedactLiterals(std::string_view text);

// Replaces each literal by a new parameter, and each run of white space and comments by a space.
std::string NormalizeStatementText(std::string_view text);

}  // namespace snapshard
