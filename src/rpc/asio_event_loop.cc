#include "rpc/asio_event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include <algorithm>

#include "rpc/crypto.h"
#include "rpc/thread_worker.h"

namespace snapshard {
namespace {

constexpr size_t kReadBufferSize = size_t{128} << 10;
// Keeps the sum of the current time and a delay from overflowing.
constexpr Duration kMaxTimerDelay = std::chrono::years(100);

}  // namespace

std::unique_ptr<SystemEventLoop> SystemEventLoop::Create() {
  return std::make_unique<AsioEventLoop>();
}

// The hint removes Asio's locks around socket operations, and keeps post() thread-safe.
AsioEventLoop::AsioEventLoop()
    : context_(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO),
      wake_up_timer_(context_),
      random_generator_(GenerateSecureInteger()),
      read_buffer_(kReadBufferSize) {}

std::chrono::system_clock::time_point AsioEventLoop::GetWallTime() const {
  return std::chrono::system_clock::now();
}

std::unique_ptr<Timer> AsioEventLoop::CreateTimer(Function<void()> callback) {
  return std::make_unique<LoopTimer>(*this, std::move(callback));
}

std::unique_ptr<Worker> AsioEventLoop::CreateWorker(const WorkerOptions& options) {
  return CreateThreadWorker(*this, options);
}

void AsioEventLoop::Post(Function<void()> callback) {
  boost::asio::post(context_, std::move(callback));
}

void AsioEventLoop::Run() {
  const auto work_guard = boost::asio::make_work_guard(context_);
  context_.restart();
  context_.run();
  RunScheduledCalls();
}

void AsioEventLoop::Stop() {
  boost::asio::post(context_, [this] { context_.stop(); });
}

// Asio queues the handler behind those of all the events that the last poll returned.
void AsioEventLoop::RequestEndOfTurn() {
  boost::asio::post(context_, [this] { RunScheduledCalls(); });
}

void AsioEventLoop::RequestWakeUp(TimePoint deadline, TimePoint now) {
  if (is_timer_run_posted_ || deadline >= wake_up_time_) return;
  if (deadline <= now) {
    is_timer_run_posted_ = true;
    boost::asio::post(context_, [this] {
      is_timer_run_posted_ = false;
      RunExpiredTimers();
    });
    return;
  }
  wake_up_time_ = deadline;
  wake_up_timer_.expires_at(deadline);
  wake_up_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    wake_up_time_ = TimePoint::max();
    RunExpiredTimers();
  });
}

void AsioEventLoop::RunExpiredTimers() {
  // A timer that a callback starts has a deadline of at least `now`, so it waits for a later turn.
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->GetDeadline() < now) timers_.begin()->Expire();
  if (!timers_.empty()) RequestWakeUp(timers_.begin()->GetDeadline(), GetTime());
}

AsioEventLoop::LoopTimer::~LoopTimer() {
  if (loop_.expiring_timer_ == this) loop_.expiring_timer_ = nullptr;
}

void AsioEventLoop::LoopTimer::Start(Duration delay) {
  unlink();
  const TimePoint now = loop_.GetTime();
  deadline_ = now + std::clamp(delay, Duration::zero(), kMaxTimerDelay);
  loop_.timers_.insert(*this);
  loop_.RequestWakeUp(deadline_, now);
}

void AsioEventLoop::LoopTimer::Expire() {
  unlink();
  // The callback may destroy this timer, so its captures are held here while it runs.
  AsioEventLoop& loop = loop_;
  Function<void()> callback = std::move(callback_);
  loop.expiring_timer_ = this;
  callback();
  if (std::exchange(loop.expiring_timer_, nullptr) != nullptr) callback_ = std::move(callback);
}

}  // namespace snapshard
