#include "cluster/http.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include <sstream>

namespace snapshard::cluster {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxConnectionCount = 128;
constexpr Duration kRequestTimeout = std::chrono::seconds(5);

// Feeds Beast's parser, which limits a header to 8 KiB and a response's body to 8 MiB.
template <typename Parser>
class MessageReader {
 public:
  MessageReader() { parser_.eager(true); }

  // Returns true once the message is complete or invalid.
  bool Read(std::string_view bytes) {
    unparsed_input_.append(bytes);
    boost::beast::error_code error;
    unparsed_input_.erase(0, parser_.put(boost::asio::buffer(unparsed_input_), error));
    return parser_.is_done() || (error && error != http::error::need_more);
  }

  // Null unless it is complete.
  const typename Parser::value_type* GetMessage() const {
    return parser_.is_done() ? &parser_.get() : nullptr;
  }

 private:
  Parser parser_;
  std::string unparsed_input_;
};

template <typename Message>
void WriteMessage(ByteStream& stream, Message& message) {
  message.keep_alive(false);
  std::ostringstream text;
  text << message;
  stream.Write(text.view());
}

class ClientConnection final : private ByteStreamHandler {
 public:
  ClientConnection(SystemEventLoop& loop, const Address& address, std::string_view path,
                   Function<void(std::optional<std::string>)> done)
      : stream_(loop.Connect(address)), done_(std::move(done)) {
    http::request<http::empty_body> request(http::verb::get, path, 11);
    request.set(http::field::host, address.ToString());
    WriteMessage(*stream_, request);
    stream_->SetHandler(*this);
  }

 private:
  void HandleInput(std::string_view bytes) override {
    if (reader_.Read(bytes)) HandleClose({});
  }
  void HandleDrain() override {}
  void HandleClose(const Status&) override {
    stream_.reset();
    const auto* response = reader_.GetMessage();
    const bool is_ok = response != nullptr && response->result() == http::status::ok;
    done_(is_ok ? std::optional(response->body()) : std::nullopt);
  }

  std::unique_ptr<ByteStream> stream_;
  Function<void(std::optional<std::string>)> done_;
  MessageReader<http::response_parser<http::string_body>> reader_;
};

}  // namespace

class HttpServer::Connection final : private ByteStreamHandler {
 public:
  Connection(HttpServer& server, std::unique_ptr<ByteStream> stream)
      : server_(server),
        stream_(std::move(stream)),
        timer_(server.loop_.CreateTimer([this] { Close(); })) {
    timer_->Start(kRequestTimeout);
    stream_->SetHandler(*this);
  }

 private:
  void HandleInput(std::string_view bytes) override {
    if (!reader_.Read(bytes)) return;
    stream_->SetInputPaused(true);
    HttpResponse response = BuildResponse();
    http::response<http::string_body> message(static_cast<http::status>(response.status_code), 11,
                                              std::move(response.body));
    message.set(http::field::content_type, response.content_type);
    message.prepare_payload();
    if (reader_.GetMessage() != nullptr && reader_.GetMessage()->method() == http::verb::head) {
      message.body().clear();
    }
    WriteMessage(*stream_, message);
    if (stream_->GetQueuedSize() < ByteStream::kDrainThreshold) Close();
  }
  void HandleDrain() override { Close(); }
  void HandleClose(const Status&) override { Close(); }

  HttpResponse BuildResponse() {
    const auto* request = reader_.GetMessage();
    if (request == nullptr) return {.status_code = 400, .body = "invalid request\n"};
    if (request->method() != http::verb::get && request->method() != http::verb::head) {
      return {.status_code = 405, .body = "only GET and HEAD are supported\n"};
    }
    const std::string_view target = request->target();
    return server_.respond_(target.substr(0, target.find('?')));
  }

  void Close() {
    server_.connections_.remove_if([this](const Connection& other) { return &other == this; });
  }

  HttpServer& server_;
  std::unique_ptr<ByteStream> stream_;
  std::unique_ptr<Timer> timer_;
  MessageReader<http::request_parser<http::empty_body>> reader_;
};

HttpServer::HttpServer(EventLoop& loop, Function<HttpResponse(std::string_view)> respond)
    : loop_(loop), respond_(std::move(respond)) {}

HttpServer::~HttpServer() = default;

void HttpServer::AddConnection(std::unique_ptr<ByteStream> stream) {
  // Dropping the oldest keeps idle connections from locking out a health check.
  if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
  connections_.emplace_back(*this, std::move(stream));
}

Task<std::vector<std::optional<std::string>>> FetchAll(SystemEventLoop& loop,
                                                       std::vector<Address> addresses,
                                                       std::string path, Duration timeout) {
  std::vector<std::optional<std::string>> bodies(addresses.size());
  size_t pending_count = addresses.size();
  Condition finished(loop);
  const auto timer = loop.CreateTimer([&] { finished.NotifyAll(); });
  timer->Start(timeout);
  std::list<ClientConnection> connections;
  for (size_t index = 0; index < addresses.size(); ++index) {
    connections.emplace_back(loop, addresses[index], path, [&, index](auto body) {
      bodies[index] = std::move(body);
      if (--pending_count == 0) finished.NotifyAll();
    });
  }
  if (pending_count > 0) co_await finished.Wait();
  co_return bodies;
}

}  // namespace snapshard::cluster
