#include <algorithm>
#include <future>
#include <list>

#include "net/epoll_event_loop.h"
#include "unit/rpc/loop_test_fixture.h"
#include "unit/rpc/server_context.h"

namespace snapshard {
namespace {

class HandshakeWorkerTest : public LoopTest {
 protected:
  // Fills the worker with jobs that wait for `unblock_worker`.
  HandshakeWorkerTest() {
    const std::shared_future<void> unblocked = unblock_worker.get_future();
    for (int count = 0; count < 100; ++count)
      worker.Submit([unblocked] { unblocked.wait(); }, [] {});
  }

  HandshakeWorker& worker = static_cast<EpollEventLoop&>(*loop).GetHandshakeWorker();
  std::promise<void> unblock_worker;
};

TEST_F(HandshakeWorkerTest, FinishesStartedHandshakesAndThenStartsTheNewest) {
  struct Handshake final : HandshakeWorker::Waiter {
    explicit Handshake(HandshakeWorker& worker) : worker(worker) {}
    void StartHandshake() override {
      is_started = true;
      worker.Submit([] {}, [this] { worker.Submit([] {}, std::move(on_finished)); });
    }

    HandshakeWorker& worker;
    Function<void()> on_finished = [] {};
    bool is_started = false;
  };
  std::list<Handshake> handshakes;
  while (handshakes.size() < 100) worker.RequestHandshake(handshakes.emplace_back(worker));
  bool is_oldest_finished = false;
  handshakes.front().on_finished = [&] { is_oldest_finished = true; };
  int64_t started_count = 100;
  handshakes.back().on_finished = [&] {
    started_count = std::ranges::count_if(handshakes, &Handshake::is_started);
  };
  unblock_worker.set_value();
  ASSERT_TRUE(RunUntil([&] { return is_oldest_finished; }));
  EXPECT_LT(started_count, 50);
}

TEST_F(HandshakeWorkerTest, ClosesAWaitingConnectionWhoseClientHasGone) {
  const TlsContext context = CreateServerContext();
  RecordingStreamHandler server_handler;
  std::unique_ptr<ByteStream> server;
  auto client = loop->Connect(ListenOnLoopback([&](auto stream) {
    server = std::move(stream);
    server->StartTls(context);
    server->SetHandler(server_handler);
  }));
  client->StartTls(TlsContext::CreateClient());
  ASSERT_TRUE(RunUntil([&] { return server != nullptr && !client->HasUndeliveredOutput(); }));
  client.reset();
  EXPECT_TRUE(RunUntil([&] { return server_handler.close_reason.has_value(); }));
}

}  // namespace
}  // namespace snapshard
