#include "migrate/connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <boost/endian/conversion.hpp>
#include <dlfcn.h>
#include <libpq-fe.h>
#include <poll.h>

#include <charconv>

namespace snapshard::migrate {
namespace {

constexpr Oid kTextId = 25;
constexpr Oid kTextArrayId = 1009;

void* GetLibrary() {
  static void* const library = dlopen("libpq.so.5", RTLD_NOW);
  return library;
}

Status LoadLibrary() {
  if (GetLibrary() != nullptr) return {};
  return MakeError(sql_state::kConfigFileError, "a migration needs the package postgresql-client");
}

// Requires: LoadLibrary() has succeeded.
#define SNAPSHARD_LIBPQ(function)                                                \
  ([] {                                                                          \
    static const auto pointer =                                                  \
        reinterpret_cast<decltype(&(function))>(dlsym(GetLibrary(), #function)); \
    CHECK(pointer != nullptr);                                                   \
    return pointer;                                                              \
  }())

void AppendInteger(std::string& output, uint32_t value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

}  // namespace

Result<std::map<std::string, std::string>> ParseConnectionString(const std::string& text) {
  RETURN_IF_ERROR(LoadLibrary());
  // libpq's own message can quote a password.
  PQconninfoOption* const options = SNAPSHARD_LIBPQ(PQconninfoParse)(text.c_str(), nullptr);
  if (options == nullptr)
    return MakeError(sql_state::kInvalidParameterValue, "a connection URL is invalid");
  std::map<std::string, std::string> parameters;
  for (const PQconninfoOption* option = options; option->keyword != nullptr; ++option) {
    if (option->val != nullptr) parameters[option->keyword] = option->val;
  }
  SNAPSHARD_LIBPQ(PQconninfoFree)(options);
  if (parameters.contains("password") || parameters.contains("sslpassword")) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "a connection URL has a password: put it into ~/.pgpass, or into a file that "
                     "the URL names with passfile=PATH");
  }
  return parameters;
}

std::string QuoteLiteral(std::string_view text) {
  return "'" + absl::StrReplaceAll({text.data(), text.size()}, {{"'", "''"}}) + "'";
}

std::string QuoteName(std::string_view name) {
  return '"' + absl::StrReplaceAll({name.data(), name.size()}, {{"\"", "\"\""}}) + '"';
}

int64_t ParseInteger(std::string_view text) {
  int64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

bool IsTransient(const Status& status) {
  if (status.IsOk() || status.HasCode(sql_state::kProtocolViolation)) return false;
  const std::string_view code = status.GetError().code.GetText();
  return code.starts_with("08") || code.starts_with("40") || code.starts_with("57P") ||
         status.HasCode(sql_state::kLockNotAvailable) || status.HasCode(sql_state::kObjectInUse) ||
         status.HasCode(sql_state::kIdleInTransactionSessionTimeout);
}

void TextArray::Append(std::optional<std::string_view> element) {
  constexpr size_t kLengthOffset = 12;
  // The number of dimensions, the flag for NULL, the element type, the length and the lower bound.
  if (bytes_.empty()) {
    for (const uint32_t field : {1U, 1U, kTextId, 0U, 1U}) AppendInteger(bytes_, field);
  }
  AppendInteger(bytes_, element ? element->size() : -1);
  bytes_.append(element.value_or(""));
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&bytes_[kLengthOffset]),
                               ++element_count_);
}

void Connection::Deleter::operator()(pg_conn* connection) const {
  SNAPSHARD_LIBPQ(PQfinish)(connection);
}

Result<Connection> Connection::Open(std::string label, const std::string& connection_string,
                                    bool is_replication) {
  RETURN_IF_ERROR(LoadLibrary());
  // The connection string overrides the parameters that precede "dbname".
  const std::pair<const char*, const char*> parameters[] = {
      {"connect_timeout", "10"},
      {"keepalives_idle", "10"},
      {"keepalives_interval", "5"},
      {"keepalives_count", "4"},
      {"application_name", "snapshard migrate"},
      {"dbname", connection_string.c_str()},
      {"client_encoding", "UTF8"},
      {"replication", is_replication ? "database" : nullptr},
      {nullptr, nullptr}};
  std::vector<const char*> names;
  std::vector<const char*> values;
  for (const auto& [name, value] : parameters) {
    names.push_back(name);
    values.push_back(value);
  }
  Connection connection;
  connection.label_ = std::move(label);
  connection.connection_.reset(
      SNAPSHARD_LIBPQ(PQconnectdbParams)(names.data(), values.data(), /*expand_dbname=*/1));
  if (SNAPSHARD_LIBPQ(PQstatus)(connection.connection_.get()) != CONNECTION_OK)
    return connection.MakeConnectionError();
  SNAPSHARD_LIBPQ(PQsetNoticeProcessor)(
      connection.connection_.get(), [](void*, const char*) {}, nullptr);
  return connection;
}

int Connection::GetServerVersion() const {
  return SNAPSHARD_LIBPQ(PQserverVersion)(connection_.get());
}

Result<std::string> Connection::MakePasswordVerifier(const std::string& password) {
  char* const buffer = SNAPSHARD_LIBPQ(PQencryptPasswordConn)(connection_.get(), password.c_str(),
                                                              "", "scram-sha-256");
  if (buffer == nullptr) return MakeConnectionError();
  std::string verifier = buffer;
  SNAPSHARD_LIBPQ(PQfreemem)(buffer);
  return verifier;
}

Result<Connection::Response> Connection::Send(const std::string& sql,
                                              std::span<const TextArray> parameters) {
  if (parameters.empty())
    return ConvertResult(SNAPSHARD_LIBPQ(PQexec)(connection_.get(), sql.c_str()));
  std::vector<const char*> values;
  std::vector<int> sizes;
  for (const TextArray& parameter : parameters) {
    values.push_back(parameter.GetBytes().data());
    sizes.push_back(static_cast<int>(parameter.GetBytes().size()));
  }
  const std::vector<Oid> type_ids(parameters.size(), kTextArrayId);
  const std::vector<int> formats(parameters.size(), 1);
  return ConvertResult(SNAPSHARD_LIBPQ(PQexecParams)(
      connection_.get(), sql.c_str(), static_cast<int>(parameters.size()), type_ids.data(),
      values.data(), sizes.data(), formats.data(), /*resultFormat=*/0));
}

Result<Rows> Connection::ReadRows(const std::string& sql) {
  ASSIGN_OR_RETURN(Response response, Send(sql));
  return std::move(response.rows);
}

Result<std::string> Connection::ReadValue(const std::string& sql) {
  ASSIGN_OR_RETURN(const Rows rows, ReadRows(sql));
  return rows.empty() ? "" : rows[0].at(0);
}

Result<bool> Connection::ReadCopyData(std::string& message, std::chrono::milliseconds timeout) {
  message.clear();
  while (true) {
    char* buffer = nullptr;
    const int size = SNAPSHARD_LIBPQ(PQgetCopyData)(connection_.get(), &buffer, /*async=*/1);
    if (size > 0) {
      message.assign(buffer, size);
      SNAPSHARD_LIBPQ(PQfreemem)(buffer);
      return true;
    }
    if (size == -1) {
      RETURN_IF_ERROR(ReadCopyResult().GetStatus());
      return false;
    }
    if (size < 0) return MakeConnectionError();
    pollfd request{.fd = SNAPSHARD_LIBPQ(PQsocket)(connection_.get()), .events = POLLIN};
    const bool is_readable = poll(&request, 1, static_cast<int>(timeout.count())) > 0;
    if (SNAPSHARD_LIBPQ(PQconsumeInput)(connection_.get()) == 0) return MakeConnectionError();
    if (!is_readable) return true;
  }
}

Status Connection::WriteCopyData(std::string_view data) {
  if (SNAPSHARD_LIBPQ(PQputCopyData)(connection_.get(), data.data(),
                                     static_cast<int>(data.size())) == 1 &&
      SNAPSHARD_LIBPQ(PQflush)(connection_.get()) == 0)
    return {};
  return MakeConnectionError();
}

Result<uint64_t> Connection::EndCopy() {
  if (SNAPSHARD_LIBPQ(PQputCopyEnd)(connection_.get(), nullptr) != 1) return MakeConnectionError();
  ASSIGN_OR_RETURN(const Response response, ReadCopyResult());
  return response.affected_row_count;
}

Result<Connection::Response> Connection::ReadCopyResult() {
  // The next statement discards the end of the response.
  return ConvertResult(SNAPSHARD_LIBPQ(PQgetResult)(connection_.get()));
}

Result<Connection::Response> Connection::ConvertResult(pg_result* result) {
  const std::unique_ptr<PGresult, void (*)(PGresult*)> owner(result, SNAPSHARD_LIBPQ(PQclear));
  const ExecStatusType status = SNAPSHARD_LIBPQ(PQresultStatus)(result);
  if (status == PGRES_FATAL_ERROR || status == PGRES_BAD_RESPONSE) {
    const auto get_field = [&](int code) {
      const char* const text = SNAPSHARD_LIBPQ(PQresultErrorField)(result, code);
      return std::string_view(text == nullptr ? "" : text);
    };
    if (get_field(PG_DIAG_SQLSTATE).size() != 5) return MakeConnectionError();
    has_failed_ = true;
    Error error = MakeError(SqlState(get_field(PG_DIAG_SQLSTATE)), "{}: {}", label_,
                            get_field(PG_DIAG_MESSAGE_PRIMARY));
    error.detail = get_field(PG_DIAG_MESSAGE_PRIMARY);
    return error;
  }
  Response response{.affected_row_count =
                        static_cast<uint64_t>(ParseInteger(SNAPSHARD_LIBPQ(PQcmdTuples)(result)))};
  for (int row = 0; row < SNAPSHARD_LIBPQ(PQntuples)(result); ++row) {
    std::vector<std::string>& values = response.rows.emplace_back();
    for (int column = 0; column < SNAPSHARD_LIBPQ(PQnfields)(result); ++column)
      values.emplace_back(SNAPSHARD_LIBPQ(PQgetvalue)(result, row, column));
  }
  return response;
}

Error Connection::MakeConnectionError() {
  has_failed_ = true;
  std::string message = SNAPSHARD_LIBPQ(PQerrorMessage)(connection_.get());
  absl::RemoveExtraAsciiWhitespace(&message);
  return MakeError(sql_state::kConnectionFailure, "{}: {}", label_,
                   absl::StrReplaceAll(message, {{"\n", " "}, {"\t", " "}}));
}

}  // namespace snapshard::migrate
