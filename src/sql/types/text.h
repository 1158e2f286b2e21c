#pragma once

// Operations on valid UTF-8. A character is a code point.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard::sql {

// The predicates of the C locale.
constexpr bool IsDigit(char byte) { return byte >= '0' && byte <= '9'; }
constexpr bool IsLetter(char byte) { return (byte | 0x20) >= 'a' && (byte | 0x20) <= 'z'; }
constexpr bool IsSpace(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }
// Returns -1 if `byte` is not a hexadecimal digit. A table, because a branch between digits and
// letters is mispredicted on random identifiers.
inline int ParseHexDigit(char byte) {
  static constexpr auto kValues = [] {
    std::array<int8_t, 256> values{};
    values.fill(-1);
    for (int8_t value = 0; value < 16; ++value) {
      values["0123456789abcdef"[value]] = values["0123456789ABCDEF"[value]] = value;
    }
    return values;
  }();
  return kValues[static_cast<uint8_t>(byte)];
}

constexpr bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

size_t CountCharacters(std::string_view text);
// The first `count` characters, or all of `text` if it has fewer.
std::string_view TakeCharacters(std::string_view text, size_t count);
// The longest prefix of whole characters that has at most `max_size` bytes. Accepts invalid UTF-8.
std::string_view TruncateUtf8(std::string_view text, size_t max_size);
// Removes the first character and returns its code point. Requires: !text.empty().
char32_t ConsumeCharacter(std::string_view& text);
void AppendCharacter(char32_t code_point, std::string& output);

// Removes and returns the longest prefix whose bytes satisfy `predicate`.
template <typename Predicate>
std::string_view ConsumeWhile(std::string_view& text, Predicate predicate) {
  size_t size = 0;
  while (size < text.size() && predicate(text[size])) ++size;
  const std::string_view prefix = text.substr(0, size);
  text.remove_prefix(size);
  return prefix;
}

inline bool ConsumeByte(std::string_view& text, char expected) {
  if (!text.starts_with(expected)) return false;
  text.remove_prefix(1);
  return true;
}

// Removes an optional sign, and returns whether it was '-'.
inline bool ConsumeSign(std::string_view& text) {
  return !ConsumeByte(text, '+') && ConsumeByte(text, '-');
}

std::string_view TrimWhitespace(std::string_view text);
inline std::string_view TrimPadding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// A value of type "char" holds the character whose code point is its byte, so that it sorts as that
// byte does. It is empty for 0.
std::string EncodeInternalChar(uint8_t byte);
uint8_t DecodeInternalChar(std::string_view value);
// The text of a byte is empty for 0, and an octal escape above 127.
std::string FormatInternalChar(uint8_t byte);
// Reads an octal escape, or else the first byte.
uint8_t ParseInternalChar(std::string_view text);

// Encloses `text` in `quote` and doubles the quotes in it.
std::string QuoteText(std::string_view text, char quote);

// The hex and escape formats of bytea, without the prefix \x of the former.
void AppendHex(std::string_view bytes, std::string& output);
Result<std::string> DecodeHex(std::string_view text);
Result<std::string> DecodeEscapes(std::string_view text);

// 54000, for a result past Value::kMaxStringSize.
Error MakeStringSizeError();
// 22P02: invalid input syntax for type <type_name>.
Error MakeSyntaxError(std::string_view type_name, std::string_view text);

}  // namespace snapshard::sql
