#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard {

// Converts text in a single-byte encoding to UTF-8. The text may be split anywhere.
class EncodingConverter {
 public:
  // `name` is PostgreSQL's: WINn, KOI8R, KOI8U, LATIN1 to LATIN10 or ISO-8859-n.
  // Returns null for UTF8 and SQL_ASCII, which need no conversion, and 0A000 for any other name.
  static Result<std::unique_ptr<EncodingConverter>> Create(std::string_view name);

  // The UTF-8 text of each byte. It is empty if the encoding does not define the byte.
  using CharacterTable = std::array<std::string, 256>;

  explicit EncodingConverter(CharacterTable characters) : characters_(std::move(characters)) {}

  // Fails with 22P05 for a byte that the encoding does not define. `result` then ends before it.
  Status ConvertToUtf8(std::string_view text, std::string& result) const;

 private:
  CharacterTable characters_;
};

}  // namespace snapshard
