#include "pgclient/connection.h"

#include <charconv>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"

namespace snapshard::pgclient {
namespace {

namespace frontend = pgwire::frontend;
using pgwire::MessageReader;
using pgwire::MessageWriter;

constexpr size_t kMaxMessageSize = size_t{1} << 30;
// Reading pauses above this many unconsumed bytes, and COPY input above this many unsent bytes.
constexpr size_t kMaxBufferedSize = size_t{1} << 20;

// Returns the number that ends a command tag such as "INSERT 0 5", or 0 if there is none.
uint64_t ParseRowCount(std::string_view body) {
  const std::string_view tag = MessageReader(body).ReadString();
  uint64_t row_count = 0;
  std::from_chars(tag.begin() + (tag.rfind(' ') + 1), tag.end(), row_count);
  return row_count;
}

}  // namespace

Error ParseErrorResponse(std::string_view body) {
  Error error{.code = sql_state::kProtocolViolation};
  MessageReader reader(body);
  while (const char field = reader.ReadInteger<char>()) {
    const std::string_view value = reader.ReadString();
    if (field == 'C' && value.size() == 5) error.code = SqlState(value);
    if (field == 'M') error.message = value;
    if (field == 'D') error.detail = value;
    if (field == 'H') error.hint = value;
    if (field == 'W') error.context = value;
    if (field == 'n') error.constraint_name = value;
  }
  return error;
}

Connection::Connection(EventLoop& loop, std::unique_ptr<ByteStream> stream, Duration timeout)
    : loop_(loop),
      stream_(std::move(stream)),
      event_(loop),
      timer_(loop.CreateTimer([this] { HandleTimer(); })) {
  stream_->SetHandler(*this);
  SetTimeout(timeout);
}

void Connection::SetTimeout(Duration timeout) {
  timeout_ = timeout;
  timer_->Start(timeout);
}

void Connection::SendQuery(std::string_view sql) {
  MessageWriter(output_, frontend::kQuery).WriteString(sql);
  FlushOutput();
}

void Connection::SendPrepare(std::string_view statement_name, std::string_view sql) {
  MessageWriter(output_, frontend::kParse)
      .WriteString(statement_name)
      .WriteString(sql)
      .WriteInteger<int16_t>(0);
}

void Connection::SendExecute(std::string_view statement_name,
                             std::span<const std::string_view> parameters) {
  {
    MessageWriter bind(output_, frontend::kBind);
    bind.WriteString("").WriteString(statement_name).WriteInteger<int16_t>(0);
    bind.WriteInteger<uint16_t>(parameters.size());
    for (const std::string_view parameter : parameters) bind.WriteValue(parameter);
    bind.WriteInteger<int16_t>(0);
  }
  MessageWriter(output_, frontend::kDescribe).WriteString("P");
  MessageWriter(output_, frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
}

void Connection::SendSync() {
  MessageWriter(output_, frontend::kSync).WriteBytes("");
  FlushOutput();
}

Task<Result<uint64_t>> Connection::ReadResponse(ResponseHandler* handler) {
  Status first_error;
  uint64_t row_count = 0;
  while (true) {
    const std::optional<pgwire::Message> message = TakeMessage();
    if (!message) {
      if (!IsOpen()) co_return first_error.IsOk() ? close_reason_ : first_error;
      co_await WaitForEvent();
      continue;
    }
    switch (message->type) {
      case 'C':
        row_count += ParseRowCount(message->body);
        break;
      case 'D':
        if (handler != nullptr && handler->handle_row) DeliverRow(message->body, *handler);
        break;
      case 'd':
        if (handler != nullptr && handler->handle_copy_data) {
          handler->handle_copy_data(message->body);
        }
        break;
      case 'E':
        if (first_error.IsOk()) first_error = ParseErrorResponse(message->body);
        break;
      case 'G':
        co_await SendCopyInput(handler);
        break;
      case 'N':
        if (handler != nullptr && handler->handle_notice)
          handler->handle_notice(ParseErrorResponse(message->body));
        break;
      case 'Z':
        is_in_transaction_ = message->body != "I";
        if (!first_error.IsOk()) co_return first_error;
        co_return row_count;
      default:  // Acknowledgements, descriptions and parameter changes.
        break;
    }
  }
}

Task<Result<uint64_t>> Connection::Query(std::string_view sql, ResponseHandler handler) {
  SendQuery(sql);
  co_return co_await ReadResponse(&handler);
}

void Connection::HandleInput(std::string_view bytes) {
  input_.erase(0, std::exchange(input_offset_, 0));
  input_.append(bytes);
  if (input_.size() > kMaxBufferedSize && !waiting_since_) {
    is_input_paused_ = true;
    stream_->SetInputPaused(true);
  }
  waiting_since_.reset();
  event_.NotifyAll();
}

void Connection::HandleDrain() {
  waiting_since_.reset();
  event_.NotifyAll();
}

void Connection::HandleClose(const Status& reason) {
  Close(MakeError(sql_state::kConnectionFailure, "the connection was closed: {}",
                  reason.IsOk() ? "end of input" : reason.GetError().message));
}

// The timer is restarted when it expires, not for each request, which keeps it off the hot path.
void Connection::HandleTimer() {
  if (!IsOpen()) return;
  const Duration waited = waiting_since_ ? loop_.GetTime() - *waiting_since_ : Duration(0);
  if (waited < timeout_) return timer_->Start(timeout_ - waited);
  Close(MakeError(sql_state::kConnectionFailure, "the server did not respond within {:g} s",
                  std::chrono::duration<double>(timeout_).count()));
}

void Connection::Close(const Status& reason) {
  if (IsOpen()) close_reason_ = reason;
  stream_.reset();
  event_.NotifyAll();
}

void Connection::FlushOutput() {
  if (IsOpen()) stream_->Write(output_);
  output_.clear();
}

std::optional<pgwire::Message> Connection::TakeMessage() {
  const auto message = pgwire::PeekMessage(GetInput(), kMaxMessageSize);
  if (!message.IsOk()) {
    Close(message.GetStatus());
    return std::nullopt;
  }
  if (*message) input_offset_ += (*message)->GetFramedSize();
  return *message;
}

Condition::Awaiter Connection::WaitForEvent() {
  if (std::exchange(is_input_paused_, false)) stream_->SetInputPaused(false);
  waiting_since_ = loop_.GetTime();
  return event_.Wait();
}

Task<Result<pgwire::Message>> Connection::ReadMessage() {
  while (true) {
    if (const auto message = TakeMessage()) co_return *message;
    if (!IsOpen()) co_return close_reason_;
    co_await WaitForEvent();
  }
}

void Connection::DeliverRow(std::string_view body, ResponseHandler& handler) {
  MessageReader reader(body);
  row_.resize(reader.ReadInteger<uint16_t>());
  for (auto& value : row_) value = reader.ReadValue();
  if (const Status status = reader.CheckEnd(); !status.IsOk()) {
    input_offset_ = input_.size();
    return Close(status);
  }
  handler.handle_row(row_);
}

// An ErrorResponse that arrives meanwhile stays in the input: the server discards CopyData after
// it.
Task<> Connection::SendCopyInput(ResponseHandler* handler) {
  Status status;
  if (handler == nullptr || !handler->produce_copy_data) {
    status = MakeError(sql_state::kFeatureNotSupported, "the client has no input for COPY");
  }
  std::string data;
  while (status.IsOk() && IsOpen() && !GetInput().starts_with('E')) {
    if (stream_->GetQueuedSize() > kMaxBufferedSize) {
      co_await WaitForEvent();
      continue;
    }
    data.clear();
    status = handler->produce_copy_data(data);
    if (data.empty()) break;
    MessageWriter(output_, frontend::kCopyData).WriteBytes(data);
    FlushOutput();
  }
  if (status.IsOk()) {
    MessageWriter(output_, frontend::kCopyDone).WriteBytes("");
  } else {
    MessageWriter(output_, frontend::kCopyFail).WriteString(status.GetError().message);
  }
  FlushOutput();
}

}  // namespace snapshard::pgclient
