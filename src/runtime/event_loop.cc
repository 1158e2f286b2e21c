#include "runtime/event_loop.h"

#include <algorithm>

namespace snapshard {

void EventLoop::Schedule(TurnPhase phase, ScheduledCall& call) {
  if (call.is_linked()) return;
  queues_[static_cast<size_t>(phase)].push_back(call);
  if (!std::exchange(is_end_of_turn_requested_, true)) RequestEndOfTurn();
}

void EventLoop::RunScheduledCalls() {
  while (true) {
    const auto queue = std::ranges::find_if(queues_, [](auto& calls) { return !calls.empty(); });
    if (queue == queues_.end()) break;
    ScheduledCall& call = queue->front();
    queue->pop_front();
    call.Run();
  }
  is_end_of_turn_requested_ = false;
}

void Condition::NotifyAll() {
  while (!waiters_.empty()) {
    ScheduledCall& waiter = waiters_.front();
    waiters_.pop_front();
    loop_.Schedule(TurnPhase::kResume, waiter);
  }
}

Task<> Sleep(EventLoop& loop, Duration duration) {
  Condition expired(loop);
  const auto timer = loop.CreateTimer([&] { expired.NotifyAll(); });
  timer->Start(duration);
  co_await expired.Wait();
}

}  // namespace snapshard
