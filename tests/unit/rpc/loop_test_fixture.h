#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>

#include "net/system_event_loop.h"

namespace snapshard {

class RecordingStreamHandler final : public ByteStreamHandler {
 public:
  void HandleInput(std::string_view bytes) override { input.append(bytes); }
  void HandleDrain() override { ++drain_count; }
  void HandleClose(const Status& reason) override { close_reason = reason.ToString(); }

  std::string input;
  int drain_count = 0;
  std::optional<std::string> close_reason;
};

class LoopTest : public testing::Test {
 protected:
  void RunFor(Duration duration) {
    const auto timer = loop->CreateTimer([&] { loop->Stop(); });
    timer->Start(duration);
    loop->Run();
  }

  // Returns false after a timeout.
  [[nodiscard]] bool RunUntil(Function<bool()> condition) {
    const TimePoint deadline = loop->GetTime() + std::chrono::seconds(30);
    while (!condition() && loop->GetTime() < deadline) RunFor(std::chrono::milliseconds(1));
    return condition();
  }

  // Listens on a free loopback port, and returns its address.
  Address ListenOnLoopback(Function<void(std::unique_ptr<ByteStream>)> accept) {
    listener = *loop->Listen({"127.0.0.1", 0},
                             [this, accept = std::move(accept)](AcceptedSocket socket) mutable {
                               accept(loop->Adopt(std::move(socket)));
                             });
    return {"127.0.0.1", listener->GetPort()};
  }

  std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  std::unique_ptr<Listener> listener;
};

}  // namespace snapshard
