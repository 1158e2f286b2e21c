#pragma once

// Blocking connections on libpq, which has every authentication method that a source can demand.
// It is loaded on first use, because the binary must start on a minimal system.

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

struct pg_conn;
struct pg_result;

namespace snapshard::migrate {

// Text values. NULL is an empty string.
using Rows = std::vector<std::vector<std::string>>;

// Returns the parameters of a URL or a connection string. Fails if one of them is a password.
Result<std::map<std::string, std::string>> ParseConnectionString(const std::string& text);

// Requires: `text` is in UTF-8, and the session has standard_conforming_strings.
std::string QuoteLiteral(std::string_view text);
std::string QuoteName(std::string_view name);
// Returns 0 unless `text` starts with a number.
int64_t ParseInteger(std::string_view text);

// Whether a new attempt on new connections can succeed.
bool IsTransient(const Status& status);

// A parameter of type text[], in the binary format.
class TextArray {
 public:
  void Append(std::optional<std::string_view> element);
  const std::string& GetBytes() const { return bytes_; }

 private:
  std::string bytes_;
  uint32_t element_count_ = 0;
};

// Not thread-safe. Each error message starts with the connection's label.
class Connection {
 public:
  struct Response {
    Rows rows;
    uint64_t affected_row_count = 0;
  };

  static Result<Connection> Open(std::string label, const std::string& connection_string,
                                 bool is_replication = false);

  // Whether any request has returned an error.
  bool HasFailed() const { return has_failed_; }
  int GetServerVersion() const;
  Result<std::string> MakePasswordVerifier(const std::string& password);

  // Returns the response to the last statement. With `parameters`, there must be only one.
  Result<Response> Send(const std::string& sql, std::span<const TextArray> parameters = {});
  Status Execute(const std::string& sql) { return Send(sql).GetStatus(); }
  Result<Rows> ReadRows(const std::string& sql);
  // Returns the first value, or an empty string if there is no row.
  Result<std::string> ReadValue(const std::string& sql);

  // After a statement that starts COPY or replication. Replaces `message` with the next one, or
  // with an empty string after `timeout`. Returns false at the end of the data.
  Result<bool> ReadCopyData(std::string& message, std::chrono::milliseconds timeout);
  Status WriteCopyData(std::string_view data);
  // Ends COPY FROM STDIN, and returns its row count.
  Result<uint64_t> EndCopy();

 private:
  struct Deleter {
    void operator()(pg_conn* connection) const;
  };

  // Frees `result`, which may be null.
  Result<Response> ConvertResult(pg_result* result);
  Result<Response> ReadCopyResult();
  Error MakeConnectionError();

  std::string label_;
  std::unique_ptr<pg_conn, Deleter> connection_;
  bool has_failed_ = false;
};

}  // namespace snapshard::migrate
