#include "pgwire/backend_messages.h"

#include <boost/locale/utf.hpp>

#include <algorithm>
#include <array>

#include "pgwire/message_writer.h"

namespace snapshard::pgwire {
namespace {

size_t CountUtf8Characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

// An error can quote input that was never validated.
std::string EscapeInvalidBytes(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string escaped;
  while (!text.empty()) {
    const char* end = text.begin();
    const utf::code_point character = utf::utf_traits<char>::decode(end, text.end());
    if (character != 0 && utf::is_valid_codepoint(character)) {
      escaped.append(text.begin(), end);
      text = {end, text.end()};
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
      text.remove_prefix(1);
    }
  }
  return escaped;
}

}  // namespace

void WriteEmptyMessage(std::string& output, char type) {
  const std::array<char, 5> message = {type, 0, 0, 0, 4};
  output.append(message.data(), message.size());
}

void WriteAuthentication(std::string& output, AuthenticationCode code, std::string_view data) {
  MessageWriter(output, 'R').WriteInteger<int32_t>(static_cast<int32_t>(code)).WriteBytes(data);
}

void WriteNegotiateProtocolVersion(std::string& output,
                                   std::span<const std::string_view> unrecognized_options) {
  MessageWriter writer(output, 'v');
  writer.WriteInteger<uint32_t>(kProtocolVersion)
      .WriteInteger<int32_t>(unrecognized_options.size());
  for (const std::string_view option : unrecognized_options) writer.WriteString(option);
}

void WriteNotification(std::string& output, int32_t process_id, std::string_view channel,
                       std::string_view payload) {
  MessageWriter(output, 'A')
      .WriteInteger<int32_t>(process_id)
      .WriteString(channel)
      .WriteString(payload);
}

void WriteParameterStatus(std::string& output, std::string_view name, std::string_view value) {
  MessageWriter(output, 'S').WriteString(name).WriteString(value);
}

void WriteBackendKeyData(std::string& output, CancelKey key) {
  MessageWriter(output, 'K')
      .WriteInteger<int32_t>(key.process_id)
      .WriteInteger<uint32_t>(key.secret);
}

void WriteReadyForQuery(std::string& output, TransactionIndicator indicator) {
  const std::array<char, 6> message = {'Z', 0, 0, 0, 5, static_cast<char>(indicator)};
  output.append(message.data(), message.size());
}

void WriteCommandComplete(std::string& output, std::string_view tag) {
  MessageWriter(output, 'C').WriteString(tag);
}

void WriteCommandComplete(std::string& output, std::string_view tag, uint64_t row_count) {
  const fmt::format_int digits(row_count);
  MessageWriter(output, 'C')
      .WriteBytes(tag)
      .WriteInteger<char>(' ')
      .WriteBytes({digits.c_str(), digits.size() + 1});
}

void WriteParameterDescription(std::string& output, std::span<const uint32_t> type_oids) {
  MessageWriter writer(output, 't');
  writer.WriteInteger<uint16_t>(type_oids.size());
  for (const uint32_t type_oid : type_oids) writer.WriteInteger<uint32_t>(type_oid);
}

void WriteRowDescription(std::string& output, std::span<const FieldDescription> fields,
                         std::span<const Format> formats) {
  MessageWriter writer(output, 'T');
  writer.WriteInteger<uint16_t>(fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    const FieldDescription& field = fields[index];
    std::array<char, 18> attributes{};
    StoreInteger(&attributes[0], field.table_oid);
    StoreInteger(&attributes[4], field.column_number);
    StoreInteger(&attributes[6], field.type_oid);
    StoreInteger(&attributes[10], field.type_size);
    StoreInteger(&attributes[12], field.type_modifier);
    StoreInteger(&attributes[16], static_cast<int16_t>(GetColumnFormat(formats, index)));
    writer.WriteString(field.name).WriteBytes({attributes.data(), attributes.size()});
  }
}

void WriteCopyResponse(std::string& output, char type, Format format, size_t column_count) {
  const auto code = static_cast<int8_t>(format);
  MessageWriter writer(output, type);
  writer.WriteInteger<int8_t>(code).WriteInteger<uint16_t>(column_count);
  for (size_t index = 0; index < column_count; ++index) writer.WriteInteger<int16_t>(code);
}

void WriteDiagnostic(std::string& output, Severity severity, const Error& error,
                     std::string_view statement_text, std::string_view schema_name) {
  constexpr std::array<std::string_view, 7> kNames = {"DEBUG",   "LOG",   "INFO", "NOTICE",
                                                      "WARNING", "ERROR", "FATAL"};
  MessageWriter writer(output, severity >= Severity::kError ? 'E' : 'N');
  const auto write_field = [&](char code, std::string_view text) {
    if (!text.empty()) writer.WriteInteger<char>(code).WriteString(EscapeInvalidBytes(text));
  };
  write_field('S', kNames[static_cast<size_t>(severity)]);
  write_field('V', kNames[static_cast<size_t>(severity)]);
  write_field('C', error.code.GetText());
  write_field('M', error.message);
  write_field('D', error.detail);
  write_field('H', error.hint);
  if (error.position > 0 && !statement_text.empty()) {
    const size_t preceding_count =
        CountUtf8Characters(statement_text.substr(0, error.position - 1));
    write_field('P', fmt::to_string(preceding_count + 1));
  }
  write_field('W', error.context);
  write_field('s', schema_name);
  write_field('t', error.table_name);
  write_field('c', error.column_name);
  write_field('n', error.constraint_name);
  if (error.message == kChangedResultTypeMessage) write_field('R', "RevalidateCachedQuery");
  writer.WriteInteger<char>(0);
}

}  // namespace snapshard::pgwire
