#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/functional.h"
#include "common/status.h"
#include "common/task.h"
#include "net/byte_stream.h"
#include "pgwire/message_reader.h"
#include "runtime/event_loop.h"

namespace snapshard::pgclient {

// Column values in text format, valid only during the callback. NULL is nullopt.
using Row = std::span<const std::optional<std::string_view>>;

// Where the data of a response goes. Data without a callback is discarded.
struct ResponseHandler {
  Function<void(Row)> handle_row;
  // One call per CopyData message of COPY TO STDOUT, which is one row with its newline.
  Function<void(std::string_view)> handle_copy_data;
  // Appends the next input of COPY FROM STDIN to an empty string; appends nothing at the end.
  // An error aborts the COPY.
  Function<Status(std::string&)> produce_copy_data;
  Function<void(const Error&)> handle_notice;
};

// One session on a PostgreSQL server, opened by a Connector and used by one coroutine at a time.
//
// The Send methods only queue output, so any number of them form a pipeline that leaves in one
// write. Each SendQuery() and SendSync() is answered by one ReadResponse(), in order.
class Connection final : private ByteStreamHandler {
 public:
  Connection(EventLoop& loop, std::unique_ptr<ByteStream> stream, Duration timeout);

  // False after a network error, a timeout, a protocol violation or a fatal server error.
  bool IsOpen() const { return stream_ != nullptr; }
  // As of the last response. True also in a failed transaction block.
  bool IsInTransaction() const { return is_in_transaction_; }
  // A wait in which the server neither sends nor accepts anything for `timeout` closes the
  // connection with 08006.
  void SetTimeout(Duration timeout);

  void SendQuery(std::string_view sql);
  // The server infers the parameter types.
  void SendPrepare(std::string_view statement_name, std::string_view sql);
  // Sends Bind, Describe and Execute as libpq does, with parameters and results in text format.
  void SendExecute(std::string_view statement_name, std::span<const std::string_view> parameters);
  void SendSync();

  // Reads up to the next ReadyForQuery. Returns the first error, or else the sum of the row counts
  // in the command tags.
  Task<Result<uint64_t>> ReadResponse(ResponseHandler* handler = nullptr);
  // SendQuery() and ReadResponse(). COPY FROM STDIN must be sent this way, not in a pipeline.
  Task<Result<uint64_t>> Query(std::string_view sql, ResponseHandler handler = {});

 private:
  friend class Connector;

  void HandleInput(std::string_view bytes) override;
  void HandleDrain() override;
  void HandleClose(const Status& reason) override;
  void HandleTimer();

  void Close(const Status& reason);
  void FlushOutput();
  std::string_view GetInput() const { return std::string_view(input_).substr(input_offset_); }
  // The body is valid until the caller suspends. Returns nullopt if no message is complete.
  std::optional<pgwire::Message> TakeMessage();
  // Resumes after any input, drained output or close. Requires: IsOpen().
  Condition::Awaiter WaitForEvent();
  Task<Result<pgwire::Message>> ReadMessage();
  void DeliverRow(std::string_view body, ResponseHandler& handler);
  Task<> SendCopyInput(ResponseHandler* handler);

  EventLoop& loop_;
  std::unique_ptr<ByteStream> stream_;
  Status close_reason_;
  Condition event_;
  std::unique_ptr<Timer> timer_;
  Duration timeout_;
  std::optional<TimePoint> waiting_since_;
  std::string input_;
  size_t input_offset_ = 0;
  std::string output_;
  std::vector<std::optional<std::string_view>> row_;
  bool is_input_paused_ = false;
  bool is_in_transaction_ = false;
};

// Converts the body of an ErrorResponse.
Error ParseErrorResponse(std::string_view body);

}  // namespace snapshard::pgclient
