#include "pgwire/frontend_messages.h"

#include <algorithm>

#include "pgwire/message_reader.h"

namespace snapshard::pgwire {
namespace {

Status ReadStartupBody(MessageReader& reader, StartupPacket& packet) {
  const auto code = reader.ReadInteger<uint32_t>();
  if (code == kTlsRequestCode) {
    packet.kind = StartupPacket::Kind::kTlsRequest;
  } else if (code == kGssEncryptionRequestCode) {
    packet.kind = StartupPacket::Kind::kGssEncryptionRequest;
  } else if (code == kCancelRequestCode) {
    packet.kind = StartupPacket::Kind::kCancelRequest;
    packet.cancel_key.process_id = reader.ReadInteger<int32_t>();
    packet.cancel_key.secret = reader.ReadInteger<uint32_t>();
  } else if (code >> 16 == kProtocolVersion >> 16) {
    packet.minor_version = code & 0xffff;
    for (std::string_view name = reader.ReadString(); !name.empty(); name = reader.ReadString()) {
      packet.parameters.emplace_back(name, reader.ReadString());
    }
  } else {
    return MakeError(sql_state::kFeatureNotSupported,
                     "unsupported frontend protocol {}.{}: server supports 3.0", code >> 16,
                     code & 0xffff);
  }
  return reader.CheckEnd();
}

Status ReadFormats(MessageReader& reader, std::vector<Format>& formats) {
  formats.clear();
  for (auto count = reader.ReadInteger<uint16_t>(); count > 0 && !reader.HasFailed(); --count) {
    const auto code = reader.ReadInteger<int16_t>();
    if (code != 0 && code != 1) {
      return MakeError(sql_state::kInvalidParameterValue, "unsupported format code: {}", code);
    }
    formats.push_back(static_cast<Format>(code));
  }
  return {};
}

}  // namespace

Result<std::optional<StartupPacket>> PeekStartupPacket(std::string_view input) {
  MessageReader framing(input);
  const auto length = framing.ReadInteger<uint32_t>();
  if (framing.HasFailed()) return std::nullopt;
  if (length < 8 || length > kMaxStartupMessageSize) {
    return MakeError(sql_state::kProtocolViolation, "invalid length {} of startup packet", length);
  }
  if (input.size() < length) return std::nullopt;
  MessageReader reader(framing.ReadBytes(length - 4));
  StartupPacket packet{.framed_size = length};
  RETURN_IF_ERROR(ReadStartupBody(reader, packet));
  return packet;
}

Status DecodeParse(std::string_view body, ParseMessage& message) {
  MessageReader reader(body);
  message.statement_name = reader.ReadString();
  message.text = reader.ReadString();
  message.parameter_type_oids.clear();
  for (auto count = reader.ReadInteger<uint16_t>(); count > 0 && !reader.HasFailed(); --count) {
    message.parameter_type_oids.push_back(reader.ReadInteger<uint32_t>());
  }
  return reader.CheckEnd();
}

Status DecodeBind(std::string_view body, BindMessage& message) {
  MessageReader reader(body);
  message.portal_name = reader.ReadString();
  message.statement_name = reader.ReadString();
  RETURN_IF_ERROR(ReadFormats(reader, message.parameter_formats));
  message.parameters.clear();
  for (auto count = reader.ReadInteger<uint16_t>(); count > 0 && !reader.HasFailed(); --count) {
    message.parameters.push_back(reader.ReadValue());
  }
  RETURN_IF_ERROR(ReadFormats(reader, message.result_formats));
  RETURN_IF_ERROR(reader.CheckEnd());
  const size_t format_count = message.parameter_formats.size();
  if (format_count > 1 && format_count != message.parameters.size()) {
    return MakeError(sql_state::kProtocolViolation,
                     "bind message has {} parameter formats but {} parameters", format_count,
                     message.parameters.size());
  }
  return {};
}

Result<ExecuteMessage> DecodeExecute(std::string_view body) {
  MessageReader reader(body);
  ExecuteMessage message;
  message.portal_name = reader.ReadString();
  message.row_limit = std::max(reader.ReadInteger<int32_t>(), 0);
  RETURN_IF_ERROR(reader.CheckEnd());
  return message;
}

Result<TargetMessage> DecodeTarget(std::string_view body) {
  MessageReader reader(body);
  const auto subtype = reader.ReadInteger<uint8_t>();
  const std::string_view name = reader.ReadString();
  RETURN_IF_ERROR(reader.CheckEnd());
  if (subtype != 'P' && subtype != 'S') {
    return MakeError(sql_state::kProtocolViolation, "invalid Describe or Close subtype {}",
                     subtype);
  }
  return TargetMessage{.is_portal = subtype == 'P', .name = name};
}

Result<SaslInitialResponse> DecodeSaslInitialResponse(std::string_view body) {
  MessageReader reader(body);
  SaslInitialResponse message;
  message.mechanism = reader.ReadString();
  message.data = reader.ReadValue().value_or("");
  RETURN_IF_ERROR(reader.CheckEnd());
  return message;
}

Result<std::string_view> DecodeText(std::string_view body) {
  MessageReader reader(body);
  const std::string_view text = reader.ReadString();
  RETURN_IF_ERROR(reader.CheckEnd());
  return text;
}

}  // namespace snapshard::pgwire
