#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "rpc/network.h"

namespace snapshard {

// The accepted links of a service whose messages are pairs of a request number and a body.
template <typename Request, typename Reply>
class RequestServer {
 public:
  struct Caller {
    uint64_t link_id = 0;
    uint64_t request_number = 0;
  };

  explicit RequestServer(Function<void(Caller, Request)> handle_request)
      : handle_request_(std::move(handle_request)) {}

  void AcceptLink(std::unique_ptr<Link> link) {
    const uint64_t link_id = ++last_link_id_;
    connections_.try_emplace(link_id, *this, link_id, std::move(link));
  }
  bool IsLinkOpen(uint64_t link_id) const { return connections_.contains(link_id); }
  // Has no effect if the link has closed.
  void SendReply(Caller caller, const Reply& reply) {
    if (const auto entry = connections_.find(caller.link_id); entry != connections_.end())
      entry->second.link->Send(std::tie(caller.request_number, reply));
  }

 private:
  struct Connection final : LinkHandler {
    Connection(RequestServer& server, uint64_t id, std::unique_ptr<Link> link)
        : server(server), id(id), link(std::move(link)) {
      this->link->SetHandler(*this);
    }
    void HandleMessage(std::string_view message) override {
      auto request = Decode<std::pair<uint64_t, Request>>(message);
      if (!request.IsOk()) return HandleClose(request.GetStatus());
      server.handle_request_(Caller{id, request->first}, std::move(request->second));
    }
    void HandleClose(const Status& /*reason*/) override { server.connections_.erase(uint64_t{id}); }

    RequestServer& server;
    const uint64_t id;
    const std::unique_ptr<Link> link;
  };

  Function<void(Caller, Request)> handle_request_;
  uint64_t last_link_id_ = 0;
  std::map<uint64_t, Connection> connections_;
};

}  // namespace snapshard
