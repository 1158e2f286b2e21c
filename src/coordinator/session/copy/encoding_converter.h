#pragma once

#include <iconv.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard {

// Converts text in a single-byte encoding to UTF-8. The text may be split anywhere.
class EncodingConverter {
 public:
  // `name` is PostgreSQL's: WIN1252 and most other WIN125n, LATIN1 to LATIN10 or ISO-8859-n.
  // Returns null for UTF8 and SQL_ASCII, which need no conversion, and 0A000 for any other name.
  static Result<std::unique_ptr<EncodingConverter>> Create(std::string_view name);

  explicit EncodingConverter(iconv_t descriptor) : descriptor_(descriptor) {}
  EncodingConverter(const EncodingConverter&) = delete;
  ~EncodingConverter() { iconv_close(descriptor_); }

  // Fails with 22P05 for a byte that the encoding does not define. `result` then ends before it.
  Status ConvertToUtf8(std::string_view text, std::string& result);

 private:
  iconv_t descriptor_;
};

}  // namespace snapshard
