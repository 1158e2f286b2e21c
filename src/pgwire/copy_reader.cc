#include "pgwire/copy_reader.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <bit>
#include <charconv>

#include "pgwire/message_reader.h"

namespace snapshard::pgwire {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

template <typename... Arguments>
Error MakeFormatError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sql_state::kBadCopyFileFormat, format, std::forward<Arguments>(arguments)...);
}

Error MakeRowSizeError() {
  return MakeError(sql_state::kProgramLimitExceeded, "COPY row exceeds the limit of {} bytes",
                   CopyReader::kMaxRowSize);
}

// Returns the index of the first of `bytes` in `text` from `index` on, or text.size(). It tests 8
// bytes at a time. Requires: index <= text.size().
template <typename... Bytes>
size_t FindAnyByte(std::string_view text, size_t index, Bytes... bytes) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  for (; index + sizeof(uint64_t) <= text.size(); index += sizeof(uint64_t)) {
    const uint64_t word =
        boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(&text[index]));
    // A borrow can set the high bit of a byte that is not zero, but only above one that is.
    const auto mark_zero_bytes = [](uint64_t value) { return (value - kLowBits) & ~value; };
    const uint64_t matches =
        (mark_zero_bytes(word ^ kLowBits * static_cast<uint8_t>(bytes)) | ...) & kLowBits << 7;
    if (matches != 0) return index + std::countr_zero(matches) / 8;
  }
  while (index < text.size() && ((text[index] != bytes) && ...)) ++index;
  return index;
}

// Removes up to `max_digit_count` digits from `text` and returns their value as a byte.
std::optional<char> ConsumeByteValue(std::string_view& text, size_t max_digit_count, int base) {
  const std::string_view digits = text.substr(0, max_digit_count);
  unsigned value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, base);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - digits.begin());
  return static_cast<char>(value);
}

// Removes the escape sequence that follows a backslash from `text`, which is not empty.
char ConsumeEscapeSequence(std::string_view& text) {
  if (const std::optional<char> byte = ConsumeByteValue(text, 3, 8)) return *byte;
  const char letter = text.front();
  text.remove_prefix(1);
  if (letter == 'x') return ConsumeByteValue(text, 2, 16).value_or('x');
  const size_t index = kControlLetters.find(letter);
  return index == std::string_view::npos ? letter : kControlBytes[index];
}

Status AppendUnescapedText(std::string_view text, std::string& output) {
  while (!text.empty()) {
    const char byte = text.front();
    text.remove_prefix(1);
    if (byte != '\\') {
      output.push_back(byte);
    } else if (text.starts_with('.')) {
      return MakeFormatError("end-of-copy marker is not alone on its line");
    } else if (!text.empty()) {
      output.push_back(ConsumeEscapeSequence(text));
    }
  }
  return {};
}

bool IsCsvEscapeSequence(const CopyFormat& format, std::string_view text, size_t index) {
  return text[index] == format.escape && index + 1 < text.size() &&
         (text[index + 1] == format.quote || text[index + 1] == format.escape);
}

// Appends the field that starts at `index` without its quotes, and returns the index of its end.
size_t AppendUnquotedField(const CopyFormat& format, std::string_view line, size_t index,
                           std::string& output) {
  for (bool is_in_quotes = false; index < line.size(); ++index) {
    const size_t start = index;
    index = FindAnyByte(line, start, format.quote, is_in_quotes ? format.escape : format.delimiter);
    output.append(line, start, index - start);
    if (index == line.size()) break;
    if (is_in_quotes && IsCsvEscapeSequence(format, line, index)) {
      output.push_back(line[++index]);
    } else if (line[index] == format.quote) {
      is_in_quotes = !is_in_quotes;
    } else if (line[index] == format.delimiter && !is_in_quotes) {
      break;
    } else {
      output.push_back(line[index]);
    }
  }
  return index;
}

}  // namespace

void CopyReader::AppendData(std::string_view bytes) {
  // PostgreSQL ignores what follows the end marker of the textual formats.
  if (has_seen_end_marker_ && format_.kind != CopyFormat::Kind::kBinary) return;
  buffer_.erase(0, std::exchange(row_offset_, 0));
  buffer_.append(bytes);
}

void CopyReader::ConsumeData(size_t size) {
  row_offset_ += size;
  scanned_size_ = 0;
}

Result<bool> CopyReader::RequestMoreData(std::string_view message_at_end) const {
  if (has_all_data_) return MakeFormatError("{}", message_at_end);
  if (GetUnreadData().size() > kMaxRowSize) {
    return MakeRowSizeError();
  }
  return false;
}

Result<bool> CopyReader::ReadRow() {
  line_number_ = next_line_number_;
  return format_.kind == CopyFormat::Kind::kBinary ? ReadBinaryRow() : ReadTextualRow();
}

Result<bool> CopyReader::ReadTextualRow() {
  std::string_view line;
  ASSIGN_OR_RETURN(const bool has_line, ReadLine(line));
  // In CSV, the marker is data unless a line ending follows it.
  const bool is_marker = line == kEndMarker && (format_.kind != CopyFormat::Kind::kCsv ||
                                                line.end() != GetUnreadData().begin());
  const bool is_at_end = has_line ? is_marker : has_all_data_;
  if (is_at_end && !has_read_prologue_ && format_.header == CopyFormat::Header::kMatch)
    return MakeFormatError("missing header line: expected {} fields", format_.columns.size());
  if (!has_line) return false;
  const bool is_first_line = !std::exchange(has_read_prologue_, true);
  if (is_marker) {
    has_seen_end_marker_ = true;
    return false;
  }
  const bool is_header = is_first_line && format_.header != CopyFormat::Header::kNone;
  if (is_header && format_.header == CopyFormat::Header::kPresent) return ReadRow();

  fields_.clear();
  unescaped_text_.clear();
  // Unescaping never lengthens a field, so the views into `unescaped_text_` stay valid.
  unescaped_text_.reserve(line.size());
  if (format_.kind == CopyFormat::Kind::kCsv) {
    SplitCsvLine(line);
  } else {
    RETURN_IF_ERROR(SplitTextLine(line));
  }
  if (is_header) {
    RETURN_IF_ERROR(CheckHeader());
    return ReadRow();
  }
  if (format_.columns.empty() && line.empty()) fields_.clear();
  RETURN_IF_ERROR(CheckFieldCount());
  return true;
}

bool CopyReader::ScanTextLine(std::string_view data) {
  size_t index = FindAnyByte(data, scanned_size_, '\n', '\r', '\\');
  while (index + 1 < data.size() && data[index] == '\\') {
    index = FindAnyByte(data, index + 2, '\n', '\r', '\\');
  }
  scanned_size_ = index;
  return index < data.size() && data[index] != '\\';
}

bool CopyReader::ScanCsvLine(std::string_view data) {
  const bool has_distinct_escape = format_.escape != format_.quote;
  for (size_t& index = scanned_size_; index < data.size(); ++index) {
    index = FindAnyByte(data, index, '\n', '\r', format_.quote, format_.escape);
    if (index == data.size()) break;
    const char byte = data[index];
    if (is_in_quotes_ && has_distinct_escape && byte == format_.escape) {
      if (index + 1 == data.size()) return false;
      if (IsCsvEscapeSequence(format_, data, index)) ++index;
    } else if (byte == format_.quote) {
      is_in_quotes_ = !is_in_quotes_;
    } else if (!is_in_quotes_ && (byte == '\n' || byte == '\r')) {
      return true;
    }
  }
  return false;
}

Result<bool> CopyReader::ReadLine(std::string_view& line) {
  const bool is_csv = format_.kind == CopyFormat::Kind::kCsv;
  const std::string_view data = GetUnreadData();
  if (has_seen_end_marker_ || data.empty()) return false;

  size_t ending_size = 0;
  if (is_csv ? ScanCsvLine(data) : ScanTextLine(data)) {
    const std::string_view rest = data.substr(scanned_size_);
    if (rest == "\r" && !has_all_data_) return false;
    const LineEnding ending = rest.starts_with('\n')     ? LineEnding::kLf
                              : rest.starts_with("\r\n") ? LineEnding::kCrLf
                                                         : LineEnding::kCr;
    // psql and pgbench end the marker with LF, whatever the data uses.
    if (data.substr(0, scanned_size_) != kEndMarker) RETURN_IF_ERROR(CheckLineEnding(ending));
    ending_size = ending == LineEnding::kCrLf ? 2 : 1;
  } else if (!has_all_data_ || is_in_quotes_) {
    return RequestMoreData("unterminated CSV quoted field");
  } else {
    scanned_size_ = data.size();
  }
  line = data.substr(0, scanned_size_);
  ConsumeData(line.size() + ending_size);
  next_line_number_ += 1 + (is_csv ? std::ranges::count(line, '\n') : 0);
  if (is_csv && !has_read_prologue_ && line.starts_with(kByteOrderMark)) {
    line.remove_prefix(kByteOrderMark.size());
  }
  return true;
}

// A line ending that differs from the first one is most likely an unescaped part of a value.
Status CopyReader::CheckLineEnding(LineEnding ending) {
  if (line_ending_ == LineEnding::kUnknown) line_ending_ = ending;
  if (ending == line_ending_) return {};
  const bool is_csv = format_.kind == CopyFormat::Kind::kCsv;
  const bool is_newline = ending == LineEnding::kLf || line_ending_ == LineEnding::kCr;
  Error error = MakeFormatError("{} {} found in data", is_csv ? "unquoted" : "literal",
                                is_newline ? "newline" : "carriage return");
  error.hint = is_csv ? "End all lines alike, and quote fields that contain line breaks."
                      : R"(End all lines alike, and write line breaks in values as \r and \n.)";
  return error;
}

Status CopyReader::SplitTextLine(std::string_view line) {
  // One surplus field is enough for the error, and bounds the memory of a line of delimiters.
  for (size_t start = 0; start <= line.size() && fields_.size() <= format_.columns.size();) {
    bool has_backslash = false;
    size_t end = FindAnyByte(line, start, format_.delimiter, '\\');
    while (end < line.size() && line[end] != format_.delimiter) {
      has_backslash = true;
      end = FindAnyByte(line, std::min(end + 2, line.size()), format_.delimiter, '\\');
    }
    const std::string_view raw_text = line.substr(start, end - start);
    if (raw_text == format_.null_text) {
      fields_.emplace_back();
    } else if (has_backslash) {
      const size_t offset = unescaped_text_.size();
      RETURN_IF_ERROR(AppendUnescapedText(raw_text, unescaped_text_));
      fields_.emplace_back(std::string_view(unescaped_text_).substr(offset));
    } else {
      fields_.emplace_back(raw_text);
    }
    start = end + 1;
  }
  return {};
}

void CopyReader::SplitCsvLine(std::string_view line) {
  for (size_t start = 0; start <= line.size() && fields_.size() <= format_.columns.size();) {
    size_t end = FindAnyByte(line, start, format_.delimiter, format_.quote);
    const bool is_quoted = end < line.size() && line[end] == format_.quote;
    std::string_view text = line.substr(start, end - start);
    if (is_quoted) {
      const size_t offset = unescaped_text_.size();
      end = AppendUnquotedField(format_, line, start, unescaped_text_);
      text = std::string_view(unescaped_text_).substr(offset);
    }
    bool is_null = text == format_.null_text;
    if (is_null && fields_.size() < format_.columns.size()) {
      const CopyFormat::Column& column = format_.columns[fields_.size()];
      is_null = is_quoted ? column.force_null : !column.force_not_null;
    }
    is_null ? fields_.emplace_back() : fields_.emplace_back(text);
    start = end + 1;
  }
}

Status CopyReader::CheckHeader() const {
  if (fields_.size() != format_.columns.size()) {
    return MakeFormatError("wrong number of fields in header line: expected {}",
                           format_.columns.size());
  }
  for (size_t index = 0; index < fields_.size(); ++index) {
    if (fields_[index] == format_.columns[index].name) continue;
    return MakeFormatError(
        R"(column name mismatch in header line field {}: got "{}", expected "{}")", index + 1,
        fields_[index].value_or(format_.null_text), format_.columns[index].name);
  }
  return {};
}

Status CopyReader::CheckFieldCount() const {
  if (fields_.size() == format_.columns.size()) [[likely]]
    return {};
  Error error = fields_.size() > format_.columns.size()
                    ? MakeFormatError("extra data after last expected column")
                    : MakeFormatError(R"(missing data for column "{}")",
                                      format_.columns[fields_.size()].name);
  error.hint = fmt::format(
      "Every line, even an empty one, must have {} fields separated by {:?}. Check the column "
      "list, FORMAT and DELIMITER.",
      format_.columns.size(), format_.delimiter);
  return error;
}

Result<bool> CopyReader::ReadBinaryHeader() {
  MessageReader reader(GetUnreadData());
  const std::string_view signature = reader.ReadBytes(kBinaryCopySignature.size());
  if (!reader.HasFailed() && signature != kBinaryCopySignature) {
    return MakeFormatError("COPY file signature not recognized");
  }
  const auto flags = reader.ReadInteger<uint32_t>();
  if (flags >> 16 != 0) return MakeFormatError("unrecognized critical flags in COPY file header");
  reader.ReadBytes(reader.ReadInteger<uint32_t>());
  if (reader.HasFailed()) return RequestMoreData("invalid COPY file header");
  ConsumeData(GetUnreadData().size() - reader.GetRemainingBytes().size());
  return true;
}

Result<bool> CopyReader::ReadBinaryRow() {
  if (!has_read_prologue_) {
    ASSIGN_OR_RETURN(has_read_prologue_, ReadBinaryHeader());
    if (!has_read_prologue_) return false;
  }
  const std::string_view data = GetUnreadData();
  if (data.empty() || (data.size() < scanned_size_ && !has_all_data_)) return false;
  if (has_seen_end_marker_) return MakeFormatError("received copy data after EOF marker");

  MessageReader reader(data);
  const auto field_count = reader.ReadInteger<int16_t>();
  if (field_count == -1) {
    has_seen_end_marker_ = true;
    ConsumeData(sizeof(field_count));
    return ReadBinaryRow();
  }
  if (!reader.HasFailed() && static_cast<size_t>(field_count) != format_.columns.size()) {
    return MakeFormatError("row field count is {}, expected {}", field_count,
                           format_.columns.size());
  }
  fields_.clear();
  while (fields_.size() < format_.columns.size() && !reader.HasFailed()) {
    const auto size = reader.ReadInteger<int32_t>();
    if (size < -1) return MakeFormatError("invalid field size {}", size);
    // The row is not parsed again before this field is complete.
    scanned_size_ = data.size() - reader.GetRemainingBytes().size() + std::max(size, 0);
    if (scanned_size_ > kMaxRowSize) {
      return MakeRowSizeError();
    }
    fields_.push_back(size == -1 ? Field() : reader.ReadBytes(size));
  }
  if (reader.HasFailed()) return RequestMoreData("unexpected EOF in COPY data");
  ConsumeData(data.size() - reader.GetRemainingBytes().size());
  ++next_line_number_;
  return true;
}

}  // namespace snapshard::pgwire
