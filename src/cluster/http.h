#pragma once

// HTTP/1.1 with one GET request per connection, over the streams of an event loop.

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/functional.h"
#include "net/system_event_loop.h"

namespace snapshard::cluster {

struct HttpResponse {
  int status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// Its clients are not authenticated, so it bounds their number, their requests' size and their
// time.
class HttpServer {
 public:
  // `respond` receives the request's path, without the query.
  HttpServer(EventLoop& loop, Function<HttpResponse(std::string_view)> respond);
  ~HttpServer();

  void AddConnection(std::unique_ptr<ByteStream> stream);

 private:
  class Connection;

  EventLoop& loop_;
  Function<HttpResponse(std::string_view)> respond_;
  std::list<Connection> connections_;
};

// Requests `path` from all `addresses` in parallel, and returns the body of each response with
// status 200 that arrives within `timeout`.
Task<std::vector<std::optional<std::string>>> FetchAll(SystemEventLoop& loop,
                                                       std::vector<Address> addresses,
                                                       std::string path, Duration timeout);

}  // namespace snapshard::cluster
