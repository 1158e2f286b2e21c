#include "net/epoll_event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "common/logging.h"
#include "common/metrics.h"
#include "crypto/crypto.h"
#include "runtime/thread_worker.h"

namespace snapshard {
namespace {

constexpr size_t kReadBufferSize = size_t{128} << 10;
// Keeps the sum of the current time and a delay from overflowing.
constexpr Duration kMaxTimerDelay = std::chrono::years(100);
// One name that does not resolve should not delay the others.
constexpr int kResolverThreadCount = 4;
constexpr Duration kRegistrationRetryDelay = std::chrono::milliseconds(50);

Histogram turn_histogram("node_turn_seconds", "Durations of the turns of the event loops.");
Counter delayed_turn_counter("node_delayed_turns_total",
                             "Turns of the event loops that pacing has delayed.");
Gauge longest_turn_gauge("node_longest_turn_seconds",
                         "The longest turn of an event loop since the node started.");

thread_local Duration polling_time;

// Of all processes of the host, the calling thread included. SIZE_MAX if it is unknown.
size_t CountRunnableThreads() {
  std::ifstream file("/proc/loadavg");
  double load_average = 0;
  size_t runnable_count = 0;
  file >> load_average >> load_average >> load_average >> runnable_count;
  return file ? runnable_count : SIZE_MAX;
}

}  // namespace

void WatchedSocket::SetSocket(FileDescriptor socket) {
  WatchEvents(0);
  socket_ = std::move(socket);
}

FileDescriptor WatchedSocket::ReleaseSocket() {
  WatchEvents(0);
  return std::move(socket_);
}

void WatchedSocket::WatchEvents(uint32_t events) {
  const uint32_t previous_events = std::exchange(watched_events_, events);
  if (events == previous_events) return;
  if (retry_hook_.is_linked()) {
    if (events == 0) retry_hook_.unlink();
    return;
  }
  if (previous_events == 0) {
    if (!Register()) loop_.DeferRegistration(*this);
    return;
  }
  int operation = EPOLL_CTL_MOD;
  if (events == 0) {
    operation = EPOLL_CTL_DEL;  // A registered socket would still report errors.
    for (epoll_event& event : loop_.pending_events_) {
      if (event.data.ptr == this) event.data.ptr = nullptr;
    }
  }
  epoll_event event = {.events = events, .data = {.ptr = this}};
  CHECK_EQ(epoll_ctl(loop_.epoll_.Get(), operation, socket_.Get(), &event), 0);
}

bool WatchedSocket::Register() {
  epoll_event event = {.events = watched_events_, .data = {.ptr = this}};
  if (epoll_ctl(loop_.epoll_.Get(), EPOLL_CTL_ADD, socket_.Get(), &event) == 0) return true;
  CHECK(errno == ENOSPC || errno == ENOMEM);
  return false;
}

Duration GetThreadWorkTime() { return GetThreadCpuTime() - polling_time; }

std::unique_ptr<SystemEventLoop> SystemEventLoop::Create(const EventLoopOptions& options) {
  return std::make_unique<EpollEventLoop>(options);
}

EpollEventLoop::EpollEventLoop(const EventLoopOptions& options)
    : defers_acknowledgements_(options.defers_acknowledgements),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      post_event_(eventfd(0, EFD_CLOEXEC)),
      wake_up_timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      pacing_policy_(options.polling_core_count, CountRunnableThreads),
      random_generator_(GenerateSecureInteger()),
      read_buffer_(kReadBufferSize) {
  // These only end a sleep. They are edge-triggered, so they never have to be read.
  for (const int descriptor : {post_event_.Get(), wake_up_timer_.Get()}) {
    epoll_event event = {.events = EPOLLIN | EPOLLET};
    CHECK_EQ(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptor, &event), 0);
  }
}

std::chrono::system_clock::time_point EpollEventLoop::GetWallTime() const {
  return std::chrono::system_clock::now();
}

std::unique_ptr<Timer> EpollEventLoop::CreateTimer(Function<void()> callback) {
  return std::make_unique<LoopTimer>(*this, std::move(callback));
}

std::unique_ptr<Worker> EpollEventLoop::CreateWorker(const WorkerOptions& options) {
  return CreateThreadWorker(*this, options);
}

Worker& EpollEventLoop::GetResolver() {
  if (!resolver_) resolver_ = CreateWorker({"resolver", kResolverThreadCount});
  return *resolver_;
}

HandshakeWorker& EpollEventLoop::GetHandshakeWorker() {
  if (!handshake_worker_) handshake_worker_ = std::make_unique<HandshakeWorker>(*this);
  return *handshake_worker_;
}

void EpollEventLoop::Post(Function<void()> callback) {
  posted_callbacks_.Push(std::move(callback));
  if (!is_sleeping_.exchange(false)) return;
  CHECK_EQ(eventfd_write(post_event_.Get(), 1), 0);
}

void EpollEventLoop::RequestPeerPolling(TimePoint deadline) {
  pacing_policy_.RequestPolling(deadline, GetTime());
}

void EpollEventLoop::Run() {
  RunScheduledCalls();
  for (TimePoint end_time = GetTime(); !std::exchange(is_stopping_, false);) {
    WaitForWork(end_time);
    const TimePoint start_time = turn_start_time_ = GetTime();
    HandleSocketEvents();
    HandleDeferredInputs();
    PollInputs();
    RunPostedCallbacks();
    RunExpiredTimers();
    RunScheduledCalls();
    end_time = GetTime();
    turn_histogram.Record(end_time - start_time);
    longest_turn_gauge.RaiseTo(end_time - start_time);
    if (preemption_monitor_.ShouldMigrate(start_time, end_time)) MigrateThread();
    const TimePoint next_start_time = pacing_policy_.EndTurn(start_time, end_time);
    if (std::exchange(has_continuation_, false) || next_start_time == end_time) continue;
    delayed_turn_counter.Increment();
    std::this_thread::sleep_for(next_start_time - end_time);
  }
}

void EpollEventLoop::Stop() {
  Post([this] { is_stopping_ = true; });
}

bool EpollEventLoop::PrepareToSleep() {
  if (!timers_.empty()) {
    const TimePoint now = GetTime();
    const TimePoint deadline = timers_.begin()->GetDeadline();
    if (deadline <= now) return false;
    // A wake-up that is too early costs less than moving it with each restart of a timeout.
    if (deadline < wake_up_time_ || wake_up_time_ <= now) {
      wake_up_time_ = deadline;
      const auto [seconds, nanoseconds] =
          std::div(deadline.time_since_epoch().count(), std::nano::den);
      const itimerspec setting = {.it_value = {seconds, nanoseconds}};
      CHECK_EQ(timerfd_settime(wake_up_timer_.Get(), TFD_TIMER_ABSTIME, &setting, nullptr), 0);
    }
  }
  // In this order, a concurrent Post() either is seen here or sees the flag.
  is_sleeping_ = true;
  return posted_callbacks_.IsEmpty() &&
         std::ranges::all_of(polled_inputs_, &PolledInput::RequestWakeUp);
}

void EpollEventLoop::WaitForWork(TimePoint now) {
  if (PollForWork(now)) return;
  PollSockets(/*may_sleep=*/PrepareToSleep());
  is_sleeping_ = false;
  for (PolledInput& input : polled_inputs_) input.CancelWakeUp();
}

bool EpollEventLoop::PollForWork(TimePoint start_time) {
  for (TimePoint now = start_time; pacing_policy_.ShouldPoll(now);) {
    PollSockets(/*may_sleep=*/false);
    if (!pending_events_.empty() || !posted_callbacks_.IsEmpty() ||
        (!timers_.empty() && timers_.begin()->GetDeadline() <= now) ||
        std::ranges::any_of(polled_inputs_, &PolledInput::HasWork)) {
      return true;
    }
    // The kernel may have queued a thread that this one woke on this core.
    std::this_thread::yield();
    const TimePoint previous_time = std::exchange(now, GetTime());
    polling_time += now - previous_time;
  }
  return false;
}

void EpollEventLoop::PollSockets(bool may_sleep) {
  const int count = epoll_wait(epoll_.Get(), events_.data(), events_.size(), may_sleep ? -1 : 0);
  CHECK(count >= 0 || errno == EINTR);
  pending_events_ = std::span(events_).first(std::max(count, 0));
}

void EpollEventLoop::HandleSocketEvents() {
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    auto* socket = static_cast<WatchedSocket*>(event.data.ptr);
    if (socket == nullptr) continue;
    pacing_policy_.RecordSocketEvent(socket->pacing_state_);
    const bool has_failed = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    socket->HandleEvents(has_failed ? socket->watched_events_ : event.events);
  }
}

void EpollEventLoop::HandleDeferredInputs() {
  while (!deferred_inputs_.empty()) {
    DeferredInput& input = deferred_inputs_.front();
    deferred_inputs_.pop_front();
    input.HandleDeferredInput();
  }
}

void EpollEventLoop::PollInputs() {
  PolledInputList remaining_inputs;
  remaining_inputs.swap(polled_inputs_);
  while (!remaining_inputs.empty()) {
    PolledInput& input = remaining_inputs.front();
    remaining_inputs.pop_front();
    polled_inputs_.push_back(input);
    input.Poll();
  }
}

void EpollEventLoop::RunPostedCallbacks() {
  posted_callbacks_.PopAll(running_callbacks_);
  for (Function<void()>& callback : running_callbacks_) std::exchange(callback, nullptr)();
  running_callbacks_.clear();
}

void EpollEventLoop::RunExpiredTimers() {
  // A timer that a callback starts has a deadline of at least `now`, so it waits for a later turn.
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->GetDeadline() < now) timers_.begin()->Expire();
}

void EpollEventLoop::DeferRegistration(WatchedSocket& socket) {
  if (!registration_timer_.is_linked()) {
    LogWarning("a connection waits for epoll_ctl(): {}; check fs.epoll.max_user_watches",
               std::generic_category().message(errno));
    registration_timer_.Start(kRegistrationRetryDelay);
  }
  unregistered_sockets_.push_back(socket);
}

void EpollEventLoop::RetryRegistrations() {
  while (!unregistered_sockets_.empty()) {
    if (!unregistered_sockets_.front().Register())
      return registration_timer_.Start(kRegistrationRetryDelay);
    unregistered_sockets_.pop_front();
  }
}

EpollEventLoop::LoopTimer::~LoopTimer() {
  if (loop_.expiring_timer_ == this) loop_.expiring_timer_ = nullptr;
}

void EpollEventLoop::LoopTimer::Start(Duration delay) {
  unlink();
  loop_.has_continuation_ |= delay <= Duration::zero();
  deadline_ = loop_.GetTime() + std::clamp(delay, Duration::zero(), kMaxTimerDelay);
  loop_.timers_.insert(*this);
}

void EpollEventLoop::LoopTimer::Expire() {
  unlink();
  // The callback may destroy this timer, so its captures are held here while it runs.
  EpollEventLoop& loop = loop_;
  Function<void()> callback = std::move(callback_);
  loop.expiring_timer_ = this;
  callback();
  if (std::exchange(loop.expiring_timer_, nullptr) != nullptr) callback_ = std::move(callback);
}

}  // namespace snapshard
