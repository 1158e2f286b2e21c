#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "pgwire/copy_format.h"

namespace snapshard::pgwire {

// Splits the data of COPY FROM into rows and fields. The data may arrive in pieces of any size, and
// the time is linear in its length. Lines end in LF, CRLF or CR. A UTF-8 byte order mark before CSV
// data is dropped. Fields are not checked for valid UTF-8.
class CopyReader {
 public:
  using Field = std::optional<std::string_view>;

  // A row of 32 MiB can take seven times that as text, in a jsonb string of control characters.
  static constexpr size_t kMaxRowSize = size_t{256} << 20;

  // `format` outlives the reader.
  explicit CopyReader(const CopyFormat& format) : format_(format) {}

  void AppendData(std::string_view bytes);
  // Records that no more data follows.
  void EndData() { has_all_data_ = true; }

  // Returns false if more data is needed or, after EndData(), if no row is left. Not called again
  // after an error.
  Result<bool> ReadRow();
  // One field per column. Valid until the next call of a non-const method.
  std::span<const Field> GetFields() const { return fields_; }
  // The line (in binary data: the row) on which the last row or error began, from 1.
  uint64_t GetLineNumber() const { return line_number_; }
  size_t GetMemorySize() const { return buffer_.capacity() + unescaped_text_.capacity(); }

 private:
  enum class LineEnding : uint8_t { kUnknown, kLf, kCr, kCrLf };

  std::string_view GetUnreadData() const { return std::string_view(buffer_).substr(row_offset_); }
  void ConsumeData(size_t size);
  // The result of a step that has found an incomplete row.
  Result<bool> RequestMoreData(std::string_view message_at_end) const;

  Result<bool> ReadTextualRow();
  // These advance `scanned_size_` to the row's line ending and return whether it was found.
  bool ScanTextLine(std::string_view data);
  bool ScanCsvLine(std::string_view data);
  Result<bool> ReadLine(std::string_view& line);
  Status CheckLineEnding(LineEnding ending);
  Status SplitTextLine(std::string_view line);
  void SplitCsvLine(std::string_view line);
  Status CheckHeader() const;
  Status CheckFieldCount() const;

  Result<bool> ReadBinaryHeader();
  Result<bool> ReadBinaryRow();

  const CopyFormat& format_;
  std::string buffer_;
  size_t row_offset_ = 0;
  // The unread bytes that are known to be part of the next row.
  size_t scanned_size_ = 0;
  bool is_in_quotes_ = false;
  bool has_all_data_ = false;
  bool has_read_prologue_ = false;
  bool has_seen_end_marker_ = false;
  LineEnding line_ending_ = LineEnding::kUnknown;
  uint64_t line_number_ = 0;
  uint64_t next_line_number_ = 1;
  std::vector<Field> fields_;
  std::string unescaped_text_;
};

}  // namespace snapshard::pgwire
