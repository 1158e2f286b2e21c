#include "sql/parser/sql_scanner.h"

#include <algorithm>
#include <charconv>
#include <utility>
#include <vector>

namespace snapshard {
namespace {

using Kind = SqlToken::Kind;

constexpr std::string_view kWhiteSpace = " \t\r\n\f";

bool IsDigit(char byte) { return byte >= '0' && byte <= '9'; }

bool IsLetter(char byte) {
  const int lower_case = byte | 0x20;
  return (lower_case >= 'a' && lower_case <= 'z') || byte == '_' || (byte & 0x80) != 0;
}

}  // namespace

std::optional<SqlToken> SqlScanner::ReadToken() {
  while (offset_ < text_.size()) {
    const size_t start = offset_;
    if (const std::optional<Kind> kind = ScanToken())
      return SqlToken{*kind, start, offset_ - start};
  }
  return std::nullopt;
}

std::optional<Kind> SqlScanner::ScanToken() {
  const char byte = Peek();
  if (IsLetter(byte)) return ScanWord();
  if (IsDigit(byte) || (byte == '.' && IsDigit(Peek(1)))) return ScanNumber();
  if (byte == '$') return ScanDollar();
  if (byte == '\'' && offset_ == continuation_offset_) return ScanEscapeString();
  if (byte == '\'') return SkipQuotedText(false) ? Kind::kString : Kind::kOtherLiteral;
  if (byte == '"') {
    SkipQuotedText(false);
    return std::nullopt;
  }
  if (byte == '-' && Peek(1) == '-') {
    offset_ = std::min(text_.find_first_of("\r\n", offset_), text_.size());
    return Kind::kComment;
  }
  if (byte == '/' && Peek(1) == '*') {
    SkipBlockComment();
    return Kind::kComment;
  }
  ++offset_;
  return byte == ';' ? std::optional(Kind::kSemicolon) : std::nullopt;
}

std::optional<Kind> SqlScanner::ScanWord() {
  const int prefix = Peek() | 0x20;
  if (prefix == 'u' && Peek(1) == '&' && Peek(2) == '\'') ++offset_;
  if (Peek(1) == '\'') {
    ++offset_;
    if (prefix == 'e') return ScanEscapeString();
    SkipQuotedText(/*has_backslash_escapes=*/false);
    return Kind::kOtherLiteral;
  }
  while (IsLetter(Peek()) || IsDigit(Peek()) || Peek() == '$') ++offset_;
  return std::nullopt;
}

std::optional<Kind> SqlScanner::ScanDollar() {
  const size_t start = offset_++;
  if (IsDigit(Peek())) {
    SkipDigits();
    return Kind::kParameter;
  }
  while (IsLetter(Peek()) || IsDigit(Peek())) ++offset_;
  if (Peek() != '$') return std::nullopt;
  const std::string_view delimiter = text_.substr(start, ++offset_ - start);
  const size_t end = text_.find(delimiter, offset_);
  offset_ = end == std::string_view::npos ? text_.size() : end + delimiter.size();
  return Kind::kOtherLiteral;
}

Kind SqlScanner::ScanNumber() {
  SkipDigits();
  const size_t integer_end = offset_;
  if (Peek() == '.') {
    ++offset_;
    SkipDigits();
  }
  const size_t sign_size = Peek(1) == '+' || Peek(1) == '-' ? 1 : 0;
  if ((Peek() | 0x20) == 'e' && IsDigit(Peek(1 + sign_size))) {
    offset_ += 1 + sign_size;
    SkipDigits();
  }
  return offset_ == integer_end ? Kind::kInteger : Kind::kDecimal;
}

Kind SqlScanner::ScanEscapeString() {
  SkipQuotedText(/*has_backslash_escapes=*/true);
  size_t next = text_.find_first_not_of(kWhiteSpace, offset_);
  while (next != std::string_view::npos && text_.substr(next).starts_with("--"))
    next = text_.find_first_not_of(kWhiteSpace, text_.find_first_of("\r\n", next));
  continuation_offset_ = next;
  return Kind::kOtherLiteral;
}

void SqlScanner::SkipBlockComment() {
  for (size_t depth = 0; offset_ < text_.size();) {
    if (Peek() == '/' && Peek(1) == '*') {
      offset_ += 2;
      ++depth;
    } else if (Peek() == '*' && Peek(1) == '/') {
      offset_ += 2;
      if (--depth == 0) return;
    } else {
      ++offset_;
    }
  }
}

bool SqlScanner::SkipQuotedText(bool has_backslash_escapes) {
  for (const char quote = text_[offset_++]; offset_ < text_.size(); ++offset_) {
    if ((Peek() == quote && Peek(1) == quote) || (has_backslash_escapes && Peek() == '\\')) {
      ++offset_;
    } else if (Peek() == quote) {
      ++offset_;
      return true;
    }
  }
  offset_ = text_.size();
  return false;
}

void SqlScanner::SkipDigits() {
  while (IsDigit(Peek())) ++offset_;
}

TokenCounts EstimateTokenCounts(std::string_view text) {
  TokenCounts counts;
  SqlScanner scanner(text);
  for (size_t offset = 0;;) {
    const std::optional<SqlToken> token = scanner.ReadToken();
    for (bool is_in_word = false; offset < (token ? token->offset : text.size()); ++offset) {
      const bool was_in_word =
          std::exchange(is_in_word, IsLetter(text[offset]) || IsDigit(text[offset]));
      if (!(was_in_word && is_in_word) && static_cast<uint8_t>(text[offset]) > ' ')
        ++counts.token_count;
    }
    if (!token) return counts;
    offset += token->size;
    ++counts.token_count;
    if (token->kind == SqlToken::Kind::kSemicolon) ++counts.semicolon_count;
  }
}

std::string ReplaceCommentsBySpaces(std::string_view text) {
  std::string result(text);
  SqlScanner scanner(text);
  size_t previous_end = 0;
  bool follows_string = false;  // Apart from comments.
  std::optional<SqlToken> separator;
  while (const std::optional<SqlToken> token = scanner.ReadToken()) {
    follows_string &= text.find_first_not_of(kWhiteSpace, previous_end) == token->offset;
    previous_end = token->offset + token->size;
    if (token->kind == Kind::kComment) {
      if (previous_end < text.size()) result.replace(token->offset, token->size, token->size, ' ');
      if (text[token->offset] == '/') separator = token;
      continue;
    }
    if (follows_string && separator)
      text.copy(&result[separator->offset], separator->size, separator->offset);
    separator.reset();
    follows_string = text[previous_end - 1] == '\'';
  }
  return result;
}

std::string RedactLiterals(std::string_view text) {
  std::string result;
  size_t copied_size = 0;
  SqlScanner scanner(text);
  while (const std::optional<SqlToken> token = scanner.ReadToken()) {
    if (token->kind == Kind::kParameter || token->kind == Kind::kSemicolon) continue;
    result.append(text.substr(copied_size, token->offset - copied_size)).push_back('?');
    copied_size = token->offset + token->size;
  }
  return result.append(text.substr(copied_size));
}

std::string NormalizeStatementText(std::string_view text) {
  std::vector<SqlToken> tokens;
  uint64_t parameter_count = 0;
  SqlScanner scanner(text);
  while (const std::optional<SqlToken> token = scanner.ReadToken()) {
    if (token->kind == Kind::kParameter) {
      uint16_t number = 0;
      std::from_chars(&text[token->offset] + 1, &text[token->offset] + token->size, number);
      parameter_count = std::max<uint64_t>(parameter_count, number);
    } else if (token->kind != Kind::kSemicolon) {
      tokens.push_back(*token);
    }
  }
  std::string result;
  bool is_in_quotes = false;
  const auto append = [&](std::string_view part) {
    for (const char byte : part) {
      is_in_quotes ^= byte == '"';
      if (is_in_quotes || static_cast<uint8_t>(byte) > ' ') {
        result.push_back(byte);
      } else if (!result.empty() && result.back() != ' ') {
        result.push_back(' ');
      }
    }
  };
  size_t copied_size = 0;
  for (const SqlToken& token : tokens) {
    append(text.substr(copied_size, token.offset - copied_size));
    append(token.kind == Kind::kComment ? " " : "$" + std::to_string(++parameter_count));
    copied_size = token.offset + token.size;
  }
  append(text.substr(copied_size));
  if (result.ends_with(' ')) result.pop_back();
  return result;
}

}  // namespace snapshard
