#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <map>

#include "sql/types/string_codecs.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

// PostgreSQL's limits.
constexpr size_t kMaxTextSize = size_t{1} << 20;
constexpr size_t kMaxLexemeSize = 2046;
constexpr size_t kMaxPositionCount = 256;
constexpr size_t kMaxPosition = 16383;
constexpr std::string_view kWeights = "DCBA";

using Positions = std::map<size_t, size_t>;  // To an index in kWeights.
using Lexemes = std::map<std::string, Positions>;

class LexemeParser {
 public:
  explicit LexemeParser(std::string_view text) : text_(text) {}

  // Returns nothing for invalid syntax.
  std::optional<Lexemes> ParseLexemes() {
    Lexemes lexemes;
    while (!text_.empty()) {
      if (IsAtSeparator()) {
        TakeByte();
        continue;
      }
      const std::string word = ParseWord();
      if (word.empty() || word.size() > kMaxLexemeSize) return std::nullopt;
      Positions& positions = lexemes[word];
      if (Accept(':') && !ParsePositions(positions)) return std::nullopt;
    }
    return lexemes;
  }

 private:
  bool IsAtSeparator() const { return text_.empty() || absl::ascii_isspace(text_[0]); }
  char TakeByte() { return std::exchange(text_, text_.substr(1))[0]; }
  bool Accept(char byte) { return text_.starts_with(byte) && TakeByte() == byte; }

  // Returns an empty string for invalid syntax.
  std::string ParseWord() {
    const bool is_quoted = Accept('\'');
    std::string word;
    while (is_quoted ? !Accept('\'') || text_.starts_with('\'')
                     : !IsAtSeparator() && (word.empty() || text_[0] != ':')) {
      Accept('\\');
      if (text_.empty()) return "";
      word.push_back(TakeByte());
    }
    return word;
  }

  bool ParsePositions(Positions& positions) {
    do {
      size_t position = 0;
      while (!text_.empty() && absl::ascii_isdigit(text_[0]))
        position = std::min(10 * position + (TakeByte() - '0'), kMaxPosition);
      const size_t weight =
          IsAtSeparator() || text_[0] == ',' ? 0 : kWeights.find(absl::ascii_toupper(TakeByte()));
      if (position == 0 || weight == std::string_view::npos) return false;
      positions[position] = std::max(positions[position], weight);
      if (positions.size() > kMaxPositionCount) positions.erase(std::prev(positions.end()));
    } while (Accept(','));
    return IsAtSeparator();
  }

  std::string_view text_;
};

Error MakeSizeError() {
  return MakeError(sql_state::kProgramLimitExceeded,
                   "the text of a tsvector exceeds the limit of {} bytes", kMaxTextSize);
}

Result<std::string> FormatLexemes(const Lexemes& lexemes) {
  std::string value;
  for (const auto& [word, positions] : lexemes) {
    value += fmt::format("{}'{}'", value.empty() ? "" : " ",
                         absl::StrReplaceAll(word, {{"'", "''"}, {"\\", "\\\\"}}));
    for (char separator = ':'; const auto& [position, weight] : positions)
      value += fmt::format("{}{}{}", std::exchange(separator, ','), position,
                           kWeights.substr(weight, weight == 0 ? 0 : 1));
  }
  if (value.size() > kMaxTextSize) return MakeSizeError();  // A restore must accept it.
  return value;
}

Result<std::string> ParseTsvectorText(std::string_view text) {
  if (text.size() > kMaxTextSize) return MakeSizeError();
  const std::optional<Lexemes> lexemes = LexemeParser(text).ParseLexemes();
  if (lexemes) return FormatLexemes(*lexemes);
  return MakeError(sql_state::kSyntaxError, R"(syntax error in tsvector: "{}")", text);
}

Result<std::string> ParseTsvectorBinary(std::string_view bytes) {
  if (bytes.size() > 2 * kMaxTextSize) return MakeSizeError();
  bool is_valid = true;
  const auto take_bytes = [&](size_t size) {
    is_valid &= size <= bytes.size();
    return std::exchange(bytes, bytes.substr(std::min(size, bytes.size()))).substr(0, size);
  };
  const auto take_number = [&](size_t size) {
    size_t number = 0;
    for (const uint8_t byte : take_bytes(size)) number = number << 8 | byte;
    return number;
  };
  Lexemes lexemes;
  for (size_t lexeme_count = take_number(4); is_valid && lexeme_count > 0; --lexeme_count) {
    const std::string_view word = take_bytes(bytes.find('\0'));
    take_bytes(1);
    RETURN_IF_ERROR(ValidateUtf8(word));
    Positions& positions = lexemes[std::string(word)];
    for (size_t position_count = take_number(2); is_valid && position_count > 0; --position_count) {
      const size_t entry = take_number(2);
      positions[entry & kMaxPosition] = entry >> 14;
    }
    is_valid &= !word.empty() && word.size() <= kMaxLexemeSize && !positions.contains(0) &&
                positions.size() <= kMaxPositionCount;
  }
  if (is_valid && bytes.empty()) return FormatLexemes(lexemes);
  return MakeError(sql_state::kInvalidBinaryRepresentation, "invalid external tsvector value");
}

std::string FormatTsvectorBinary(std::string_view value) {
  const Lexemes lexemes = LexemeParser(value).ParseLexemes().value_or(Lexemes());
  std::string bytes = EncodeBigEndian(lexemes.size(), 4);
  for (const auto& [word, positions] : lexemes) {
    bytes += word + '\0' + EncodeBigEndian(positions.size(), 2);
    for (const auto& [position, weight] : positions)
      bytes += EncodeBigEndian(weight << 14 | position, 2);
  }
  return bytes;
}

}  // namespace

const StringCodec kTsvectorCodec = {ParseTsvectorText, ParseTsvectorBinary, CopyString,
                                    FormatTsvectorBinary};

}  // namespace snapshard::sql
