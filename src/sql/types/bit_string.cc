#include <absl/strings/ascii.h>

#include "sql/types/string_codecs.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxInputSize = size_t{1} << 20;

Error MakeSizeError() {
  return MakeError(sql_state::kProgramLimitExceeded,
                   "the input of a bit string exceeds the limit of {} bytes", kMaxInputSize);
}

Result<std::string> ParseBitText(std::string_view text) {
  if (text.size() > kMaxInputSize) return MakeSizeError();
  const char prefix = text.empty() ? '0' : absl::ascii_tolower(text[0]);
  std::string bits;
  for (const char digit : text.substr(prefix == 'x' || prefix == 'b' ? 1 : 0)) {
    const size_t number = std::string_view(prefix == 'x' ? "0123456789abcdef" : "01")
                              .find(absl::ascii_tolower(digit));
    if (number == std::string_view::npos)
      return MakeError(sql_state::kInvalidTextRepresentation,
                       "a bit string has an invalid {} digit",
                       prefix == 'x' ? "hexadecimal" : "binary");
    bits += fmt::format("{:0{}b}", number, prefix == 'x' ? 4 : 1);
  }
  return bits;
}

Result<std::string> ParseBitBinary(std::string_view bytes) {
  if (bytes.size() > kMaxInputSize) return MakeSizeError();
  size_t bit_count = 0;
  for (const uint8_t byte : bytes.substr(0, 4)) bit_count = bit_count << 8 | byte;
  if (bytes.size() != 4 + (bit_count + 7) / 8)
    return MakeError(sql_state::kInvalidBinaryRepresentation,
                     "invalid length in external bit string");
  std::string bits;
  for (const uint8_t byte : bytes.substr(4)) bits += fmt::format("{:08b}", byte);
  return bits.substr(0, bit_count);
}

std::string FormatBitBinary(std::string_view bits) {
  std::string bytes((bits.size() + 7) / 8, '\0');
  for (size_t index = 0; index < bits.size(); ++index) {
    if (bits[index] == '1')
      bytes[index / 8] = static_cast<char>(bytes[index / 8] | 0x80 >> index % 8);
  }
  return EncodeBigEndian(bits.size(), 4) + bytes;
}

}  // namespace

const StringCodec kBitStringCodec = {ParseBitText, ParseBitBinary, CopyString, FormatBitBinary};

}  // namespace snapshard::sql
