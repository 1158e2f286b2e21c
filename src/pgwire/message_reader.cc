#include "pgwire/message_reader.h"

namespace snapshard::pgwire {

Result<std::optional<Message>> PeekMessage(std::string_view input, size_t max_body_size) {
  if (input.size() < kMessageHeaderSize) return std::nullopt;
  MessageReader reader(input);
  const auto type = reader.ReadInteger<char>();
  const auto length = reader.ReadInteger<int32_t>();
  if (length < 4) [[unlikely]] {
    return MakeError(sql_state::kProtocolViolation, "invalid message length {}", length);
  }
  const size_t body_size = length - 4;
  if (body_size > max_body_size) [[unlikely]] {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "message of {} bytes exceeds the limit of {} bytes", body_size, max_body_size);
  }
  if (body_size > reader.GetRemainingBytes().size()) return std::nullopt;
  return Message{.type = type, .body = reader.ReadBytes(body_size)};
}

Status MessageReader::CheckEnd() const {
  if (has_failed_) [[unlikely]] {
    return MakeError(sql_state::kProtocolViolation, "insufficient data left in message");
  }
  if (!input_.empty()) [[unlikely]] {
    return MakeError(sql_state::kProtocolViolation, "invalid message format: {} trailing bytes",
                     input_.size());
  }
  return {};
}

}  // namespace snapshard::pgwire
