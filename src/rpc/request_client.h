#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <optional>

#include "rpc/primary_link.h"

namespace snapshard {

// Calls the RequestServer of one member of a group. When the link ends, it sends the unanswered
// requests to the next member.
template <typename Request, typename Reply>
class RequestClient final : private PrimaryLinkHandler {
 public:
  struct Answer {
    Reply reply;
    uint16_t member_index = 0;
  };

  // `handle_open` may be null. It is called before the requests are sent on a new link.
  RequestClient(EventLoop& loop, Network& network, NodeId first_member, Service service,
                Function<void()> handle_open = nullptr)
      : loop_(loop),
        handle_open_(std::move(handle_open)),
        link_(loop, network, first_member, service, *this) {}

  // Returns nothing after `timeout`, if there is one.
  Task<std::optional<Answer>> CallMember(Request request, std::optional<Duration> timeout = {}) {
    const uint64_t request_number = ++last_request_number_;
    Call call{std::move(request), Condition(loop_)};
    calls_[request_number] = &call;
    const absl::Cleanup remove_call = [&] { calls_.erase(request_number); };
    const auto timer = loop_.CreateTimer([&] { call.finished.NotifyAll(); });
    if (timeout) timer->Start(*timeout);
    link_.SendRequest(std::tie(request_number, call.request));
    co_await call.finished.Wait();
    co_return std::move(call.answer);
  }

  // Sends `request` once, and ignores its reply.
  void SendOnce(const Request& request) { link_.Send(std::pair(uint64_t{0}, request)); }
  // Tries the next member, unless that has happened since `member_index` answered.
  void LeaveMember(uint16_t member_index) {
    if (link_.GetPeer().index == member_index) link_.Reconnect();
  }

 private:
  struct Call {
    Request request;
    Condition finished;
    std::optional<Answer> answer;
  };

  void HandleOpen() override {
    if (handle_open_) handle_open_();
    for (const auto& [number, call] : calls_) link_.SendRequest(std::tie(number, call->request));
  }
  void HandleMessage(std::string_view message) override {
    auto reply = Decode<std::pair<uint64_t, Reply>>(message);
    if (!reply.IsOk()) return link_.Reconnect();
    if (const auto entry = calls_.extract(reply->first)) {
      entry.mapped()->answer = Answer{std::move(reply->second), link_.GetPeer().index};
      entry.mapped()->finished.NotifyAll();
    }
    if (!calls_.empty()) link_.ExpectReply();
  }
  void HandleClose(const Status& /*reason*/) override {}

  EventLoop& loop_;
  Function<void()> handle_open_;
  PrimaryLink link_;
  uint64_t last_request_number_ = 0;
  std::map<uint64_t, Call*> calls_;
};

}  // namespace snapshard
