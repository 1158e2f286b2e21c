#pragma once

// The messages that the server sends. Each function appends one message to `output`.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "pgwire/frontend_messages.h"

namespace snapshard::pgwire {

namespace backend {
inline constexpr char kBindComplete = '2';
inline constexpr char kCloseComplete = '3';
inline constexpr char kCopyBothResponse = 'W';
inline constexpr char kCopyData = 'd';
inline constexpr char kCopyDone = 'c';
inline constexpr char kCopyInResponse = 'G';
inline constexpr char kCopyOutResponse = 'H';
inline constexpr char kDataRow = 'D';
inline constexpr char kEmptyQueryResponse = 'I';
inline constexpr char kNoData = 'n';
inline constexpr char kParseComplete = '1';
inline constexpr char kPortalSuspended = 's';
}  // namespace backend

// JDBC and asyncpg prepare a statement again after this error. They recognize it by the name of the
// PostgreSQL routine that raises it, which WriteDiagnostic() therefore adds.
inline constexpr std::string_view kChangedResultTypeMessage =
    "cached plan must not change result type";

enum class AuthenticationCode : int32_t {
  kOk = 0,
  kSasl = 10,
  kSaslContinue = 11,
  kSaslFinal = 12,
};

enum class TransactionIndicator : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

enum class Severity : uint8_t { kDebug, kLog, kInfo, kNotice, kWarning, kError, kFatal };

struct FieldDescription {
  std::string name;
  uint32_t table_oid = 0;
  int16_t column_number = 0;
  uint32_t type_oid = 0;
  int16_t type_size = -1;
  int32_t type_modifier = -1;
};

// For the message types that have no body.
void WriteEmptyMessage(std::string& output, char type);
void WriteAuthentication(std::string& output, AuthenticationCode code, std::string_view data = {});
void WriteNegotiateProtocolVersion(std::string& output,
                                   std::span<const std::string_view> unrecognized_options);
void WriteNotification(std::string& output, int32_t process_id, std::string_view channel,
                       std::string_view payload);
void WriteParameterStatus(std::string& output, std::string_view name, std::string_view value);
void WriteBackendKeyData(std::string& output, CancelKey key);
void WriteReadyForQuery(std::string& output, TransactionIndicator indicator);
void WriteCommandComplete(std::string& output, std::string_view tag);
// Appends `row_count` to `tag`.
void WriteCommandComplete(std::string& output, std::string_view tag, uint64_t row_count);
void WriteParameterDescription(std::string& output, std::span<const uint32_t> type_oids);
void WriteRowDescription(std::string& output, std::span<const FieldDescription> fields,
                         std::span<const Format> formats);
// `type` is kCopyInResponse or kCopyOutResponse.
void WriteCopyResponse(std::string& output, char type, Format format, size_t column_count);
// Writes an ErrorResponse or a NoticeResponse. `statement_text` converts the error's byte position
// into the character position of the protocol; without it no position is sent. `schema_name` is
// that of the error's table.
void WriteDiagnostic(std::string& output, Severity severity, const Error& error,
                     std::string_view statement_text = {}, std::string_view schema_name = {});

}  // namespace snapshard::pgwire
