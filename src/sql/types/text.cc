#include "sql/types/text.h"

#include <algorithm>
#include <bit>
#include <charconv>

#include "common/preemptible_copy.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

constexpr char32_t kMaxCodePoint = 0x10ffff;

// The size of the sequence that `lead_byte` starts.
size_t GetSequenceSize(char lead_byte) {
  return std::max(1, std::countl_one(static_cast<uint8_t>(lead_byte)));
}

bool StartsWithMultibyteCharacter(std::string_view text) {
  constexpr char32_t kMinCodePoints[] = {0, 0, 0x80, 0x800, 0x10000};
  const size_t size = GetSequenceSize(text[0]);
  if (size < 2 || size > 4 || size > text.size()) return false;
  if (!std::ranges::all_of(text.substr(1, size - 1), IsContinuationByte)) return false;
  const char32_t code_point = ConsumeCharacter(text);
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return code_point >= kMinCodePoints[size] && code_point <= kMaxCodePoint && !is_surrogate;
}

}  // namespace

Status ValidateUtf8(std::string_view text) {
  while (true) {
    ConsumeWhile(text, [](char byte) { return static_cast<int8_t>(byte) > 0; });
    if (text.empty()) return {};
    if (!StartsWithMultibyteCharacter(text)) {
      return MakeError(sql_state::kCharacterNotInRepertoire,
                       "invalid byte sequence for encoding \"UTF8\": 0x{:02x}",
                       static_cast<uint8_t>(text[0]));
    }
    text.remove_prefix(GetSequenceSize(text[0]));
  }
}

size_t CountCharacters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, IsContinuationByte);
}

std::string_view TakeCharacters(std::string_view text, size_t count) {
  if (count >= text.size()) return text;
  size_t size = 0;
  for (; count > 0 && size < text.size(); --count) size += GetSequenceSize(text[size]);
  return text.substr(0, size);
}

std::string_view TruncateUtf8(std::string_view text, size_t max_size) {
  if (text.size() <= max_size) return text;
  while (max_size > 0 && IsContinuationByte(text[max_size])) --max_size;
  return text.substr(0, max_size);
}

char32_t ConsumeCharacter(std::string_view& text) {
  const size_t size = std::min(GetSequenceSize(text[0]), text.size());
  char32_t code_point = static_cast<uint8_t>(text[0]) & (size == 1 ? 0x7f : 0xff >> (size + 1));
  for (size_t index = 1; index < size; ++index) code_point = code_point << 6 | (text[index] & 0x3f);
  text.remove_prefix(size);
  return code_point;
}

void AppendCharacter(char32_t code_point, std::string& output) {
  if (code_point < 0x80) return output.push_back(static_cast<char>(code_point));
  const int continuation_count = code_point < 0x800 ? 1 : code_point < 0x10000 ? 2 : 3;
  output.push_back(
      static_cast<char>(0xff80 >> continuation_count | code_point >> (6 * continuation_count)));
  for (int index = continuation_count - 1; index >= 0; --index) {
    output.push_back(static_cast<char>(0x80 | (code_point >> (6 * index) & 0x3f)));
  }
}

std::string_view TrimWhitespace(std::string_view text) {
  ConsumeWhile(text, IsSpace);
  while (!text.empty() && IsSpace(text.back())) text.remove_suffix(1);
  return text;
}

std::string EncodeInternalChar(uint8_t byte) {
  std::string value;
  if (byte != 0) AppendCharacter(byte, value);
  return value;
}

uint8_t DecodeInternalChar(std::string_view value) {
  return value.empty() ? 0 : ConsumeCharacter(value);
}

std::string FormatInternalChar(uint8_t byte) {
  if (byte >= 0x80) return fmt::format("\\{:o}", byte);
  return EncodeInternalChar(byte);
}

uint8_t ParseInternalChar(std::string_view text) {
  if (text.size() == 4 && text[0] == '\\' &&
      text.find_first_not_of("01234567", 1) == std::string_view::npos) {
    return static_cast<uint8_t>(std::stoi(std::string(text.substr(1)), nullptr, 8));
  }
  return text.empty() ? 0 : text[0];
}

std::string QuoteText(std::string_view text, char quote) {
  std::string quoted(1, quote);
  CopyPreemptibly(text, [&](std::string_view part) {
    for (const char byte : part) quoted.append(byte == quote ? 2 : 1, byte);
  });
  return std::move(quoted) + quote;
}

void AppendHex(std::string_view bytes, std::string& output) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  for (const uint8_t byte : bytes) {
    output.push_back(kDigits[byte >> 4]);
    output.push_back(kDigits[byte & 15]);
  }
}

Result<std::string> DecodeHex(std::string_view text) {
  std::string bytes;
  for (ConsumeWhile(text, IsSpace); !text.empty(); ConsumeWhile(text, IsSpace)) {
    if (text.size() < 2 || ParseHexDigit(text[0]) < 0 || ParseHexDigit(text[1]) < 0) {
      return MakeError(sql_state::kInvalidParameterValue, "invalid hexadecimal data: \"{}\"",
                       TakeCharacters(text, 2));
    }
    bytes.push_back(static_cast<char>(ParseHexDigit(text[0]) * 16 + ParseHexDigit(text[1])));
    text.remove_prefix(2);
  }
  return bytes;
}

Result<std::string> DecodeEscapes(std::string_view text) {
  std::string bytes;
  while (true) {
    bytes += ConsumeWhile(text, [](char byte) { return byte != '\\'; });
    if (!ConsumeByte(text, '\\')) return bytes;
    uint8_t byte = '\\';
    if (!ConsumeByte(text, '\\')) {
      const std::string_view digits = text.substr(0, 3);
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, 8);
      if (error != std::errc() || end - digits.begin() != 3) {
        return MakeError(sql_state::kInvalidTextRepresentation,
                         "invalid input syntax for type bytea");
      }
      text.remove_prefix(3);
    }
    bytes.push_back(static_cast<char>(byte));
  }
}

Error MakeStringSizeError() {
  return MakeError(sql_state::kProgramLimitExceeded, "value size exceeds the limit of {} bytes",
                   Value::kMaxStringSize);
}

Error MakeSyntaxError(std::string_view type_name, std::string_view text) {
  constexpr size_t kMaxQuotedSize = size_t{128} << 10;
  text = TruncateUtf8(text, kMaxQuotedSize);
  return MakeError(sql_state::kInvalidTextRepresentation,
                   "invalid input syntax for type {}: \"{}\"", type_name, text);
}

}  // namespace snapshard::sql
