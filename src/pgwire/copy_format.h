#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace snapshard::pgwire {

// The first bytes of binary COPY data.
inline constexpr std::string_view kBinaryCopySignature("PGCOPY\n\377\r\n\0", 11);

// The text format writes each of these bytes as a backslash and the letter at the same index.
inline constexpr std::string_view kControlBytes = "\b\f\n\r\t\v";
inline constexpr std::string_view kControlLetters = "bfnrtv";
// The line that ends the data of the text and CSV formats.
inline constexpr std::string_view kEndMarker = "\\.";

// The validated options of one COPY statement.
struct CopyFormat {
  enum class Kind : uint8_t { kText, kCsv, kBinary };
  enum class Header : uint8_t { kNone, kPresent, kMatch };

  struct Column {
    std::string name;
    bool force_quote = false;
    bool force_not_null = false;
    bool force_null = false;
  };

  Kind kind = Kind::kText;
  Header header = Header::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  std::vector<Column> columns;
};

}  // namespace snapshard::pgwire
