#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "pgwire/copy_format.h"

namespace snapshard::pgwire {

// Encodes the rows of COPY TO. Each method appends whole CopyData messages to `output`.
class CopyWriter {
 public:
  using Field = std::optional<std::string_view>;

  // `format` outlives the writer.
  explicit CopyWriter(const CopyFormat& format);

  // Writes nothing in the binary format. As in PostgreSQL, that header starts the message of the
  // first row, or that of the trailer if there is no row.
  void WriteHeader(std::string& output) const;
  // `fields` holds the text or binary form of each column.
  void WriteRow(std::span<const Field> fields, bool is_first_row, std::string& output) const;
  void WriteTrailer(bool has_rows, std::string& output) const;

 private:
  void WriteLine(std::span<const Field> fields, bool is_header, std::string& output) const;
  void AppendEscapedText(std::string_view text, std::string& output) const;
  void AppendQuotedText(std::string_view text, std::string& output) const;

  const CopyFormat& format_;
  // The bytes that make a field need escapes or quotes.
  std::array<bool, 256> is_special_byte_{};
};

}  // namespace snapshard::pgwire
