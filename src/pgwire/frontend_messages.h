#pragma once

// The messages that a client sends. Decoded views point into the input. Malformed input gives
// 08P01.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "common/status.h"

namespace snapshard::pgwire {

namespace frontend {
inline constexpr char kBind = 'B';
inline constexpr char kClose = 'C';
inline constexpr char kCopyData = 'd';
inline constexpr char kCopyDone = 'c';
inline constexpr char kCopyFail = 'f';
inline constexpr char kDescribe = 'D';
inline constexpr char kExecute = 'E';
inline constexpr char kFlush = 'H';
inline constexpr char kFunctionCall = 'F';
inline constexpr char kParse = 'P';
inline constexpr char kPassword = 'p';
inline constexpr char kQuery = 'Q';
inline constexpr char kSync = 'S';
inline constexpr char kTerminate = 'X';
}  // namespace frontend

// The codes with which a startup packet begins.
inline constexpr uint32_t kProtocolVersion = 3 << 16;
inline constexpr uint32_t kCancelRequestCode = 80877102;
inline constexpr uint32_t kTlsRequestCode = 80877103;
inline constexpr uint32_t kGssEncryptionRequestCode = 80877104;

// The limit of every message before authentication has succeeded.
inline constexpr size_t kMaxStartupMessageSize = 10000;
inline constexpr size_t kMaxMessageSize = size_t{64} << 20;

enum class Format : int16_t { kText = 0, kBinary = 1 };

// `formats` is empty (all text), has one element for all columns, or has one per column.
inline Format GetColumnFormat(std::span<const Format> formats, size_t column_index) {
  if (formats.empty()) return Format::kText;
  return formats[formats.size() == 1 ? 0 : column_index];
}

struct CancelKey {
  int32_t process_id = 0;
  uint32_t secret = 0;
};

// The first packet of a connection, which has no type byte.
struct StartupPacket {
  enum class Kind : uint8_t { kStartup, kTlsRequest, kGssEncryptionRequest, kCancelRequest };

  Kind kind = Kind::kStartup;
  size_t framed_size = 0;
  uint16_t minor_version = 0;
  std::vector<std::pair<std::string_view, std::string_view>> parameters;
  CancelKey cancel_key;
};

// Returns the packet at the start of `input`, or nullopt if it is incomplete. A major version other
// than 3 gives 0A000.
Result<std::optional<StartupPacket>> PeekStartupPacket(std::string_view input);

struct ParseMessage {
  std::string_view statement_name;
  std::string_view text;
  std::vector<uint32_t> parameter_type_oids;  // 0 leaves a type to be inferred.
};

struct BindMessage {
  std::string_view portal_name;
  std::string_view statement_name;
  std::vector<Format> parameter_formats;  // As GetColumnFormat() expects.
  std::vector<std::optional<std::string_view>> parameters;
  std::vector<Format> result_formats;
};

struct ExecuteMessage {
  std::string_view portal_name;
  uint32_t row_limit = 0;  // 0 means no limit.
};

// The body of Describe and of Close.
struct TargetMessage {
  bool is_portal = false;
  std::string_view name;
};

struct SaslInitialResponse {
  std::string_view mechanism;
  std::string_view data;
};

// These reuse the capacity of the vectors in `message`.
Status DecodeParse(std::string_view body, ParseMessage& message);
Status DecodeBind(std::string_view body, BindMessage& message);

Result<ExecuteMessage> DecodeExecute(std::string_view body);
Result<TargetMessage> DecodeTarget(std::string_view body);
Result<SaslInitialResponse> DecodeSaslInitialResponse(std::string_view body);
// The body of Query and of CopyFail.
Result<std::string_view> DecodeText(std::string_view body);

}  // namespace snapshard::pgwire
