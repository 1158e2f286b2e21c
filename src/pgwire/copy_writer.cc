#include "pgwire/copy_writer.h"

#include <algorithm>
#include <vector>

#include "pgwire/backend_messages.h"
#include "pgwire/message_writer.h"

namespace snapshard::pgwire {
namespace {

// The signature, no flags, and an empty header extension.
void WriteBinaryHeader(MessageWriter& writer) {
  writer.WriteBytes(kBinaryCopySignature).WriteInteger<uint32_t>(0).WriteInteger<uint32_t>(0);
}

}  // namespace

CopyWriter::CopyWriter(const CopyFormat& format) : format_(format) {
  const bool is_csv = format.kind == CopyFormat::Kind::kCsv;
  for (const uint8_t byte : is_csv ? "\n\r" : kControlBytes) is_special_byte_[byte] = true;
  is_special_byte_[static_cast<uint8_t>(is_csv ? format.quote : '\\')] = true;
  is_special_byte_[static_cast<uint8_t>(format.delimiter)] = true;
}

void CopyWriter::WriteHeader(std::string& output) const {
  if (format_.kind != CopyFormat::Kind::kBinary && format_.header != CopyFormat::Header::kNone) {
    std::vector<Field> names;
    names.reserve(format_.columns.size());
    for (const CopyFormat::Column& column : format_.columns) names.emplace_back(column.name);
    WriteLine(names, /*is_header=*/true, output);
  }
}

void CopyWriter::WriteRow(std::span<const Field> fields, bool is_first_row,
                          std::string& output) const {
  if (format_.kind != CopyFormat::Kind::kBinary) {
    return WriteLine(fields, /*is_header=*/false, output);
  }
  MessageWriter writer(output, backend::kCopyData);
  if (is_first_row) WriteBinaryHeader(writer);
  writer.WriteInteger<int16_t>(fields.size());
  for (const Field& field : fields) writer.WriteValue(field);
}

void CopyWriter::WriteTrailer(bool has_rows, std::string& output) const {
  if (format_.kind != CopyFormat::Kind::kBinary) return;
  MessageWriter writer(output, backend::kCopyData);
  if (!has_rows) WriteBinaryHeader(writer);
  writer.WriteInteger<int16_t>(-1);
}

void CopyWriter::WriteLine(std::span<const Field> fields, bool is_header,
                           std::string& output) const {
  const MessageWriter writer(output, backend::kCopyData);
  const bool is_csv = format_.kind == CopyFormat::Kind::kCsv;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) output.push_back(format_.delimiter);
    if (!fields[index]) {
      output.append(format_.null_text);
      continue;
    }
    const std::string_view text = *fields[index];
    const bool has_special_byte =
        std::ranges::any_of(text, [&](uint8_t byte) { return is_special_byte_[byte]; });
    // Without quotes, the second and third would be read back as NULL and as the end marker.
    if (is_csv && (has_special_byte || text == format_.null_text ||
                   (fields.size() == 1 && text == kEndMarker) ||
                   (format_.columns[index].force_quote && !is_header))) {
      AppendQuotedText(text, output);
    } else if (has_special_byte) {
      AppendEscapedText(text, output);
    } else {
      output.append(text);
    }
  }
  output.push_back('\n');
}

void CopyWriter::AppendEscapedText(std::string_view text, std::string& output) const {
  for (char byte : text) {
    if (is_special_byte_[static_cast<uint8_t>(byte)]) {
      output.push_back('\\');
      const size_t index = kControlBytes.find(byte);
      if (index != std::string_view::npos) byte = kControlLetters[index];
    }
    output.push_back(byte);
  }
}

void CopyWriter::AppendQuotedText(std::string_view text, std::string& output) const {
  output.push_back(format_.quote);
  for (const char byte : text) {
    if (byte == format_.quote || byte == format_.escape) output.push_back(format_.escape);
    output.push_back(byte);
  }
  output.push_back(format_.quote);
}

}  // namespace snapshard::pgwire
