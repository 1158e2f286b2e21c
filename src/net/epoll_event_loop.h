#pragma once

// Private to src/net.

#include <boost/intrusive/set.hpp>
#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <deque>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "common/atomic_queue.h"
#include "net/handshake_worker.h"
#include "net/preemption_monitor.h"
#include "net/system_event_loop.h"
#include "runtime/computation_scheduler.h"
#include "runtime/pacing_policy.h"

namespace snapshard {

class EpollEventLoop;

// A socket whose level-triggered events the loop reports. A subclass may destroy itself in
// HandleEvents().
class WatchedSocket {
 public:
  WatchedSocket(const WatchedSocket&) = delete;
  WatchedSocket& operator=(const WatchedSocket&) = delete;

 protected:
  explicit WatchedSocket(EpollEventLoop& loop) : loop_(loop) {}
  ~WatchedSocket() { WatchEvents(0); }

  int GetSocket() const { return socket_.Get(); }
  // Closes the previous socket.
  void SetSocket(FileDescriptor socket);
  FileDescriptor ReleaseSocket();
  uint32_t GetWatchedEvents() const { return watched_events_; }
  // Takes EPOLLIN, EPOLLOUT, both or 0. An error or a hang-up is reported as all watched events.
  // While the kernel refuses another registration, events are delayed and not lost.
  void WatchEvents(uint32_t events);
  PacingPolicy::SocketState& GetPacingState() { return pacing_state_; }

 private:
  friend class EpollEventLoop;
  using RetryHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  virtual void HandleEvents(uint32_t events) = 0;
  // Returns false after ENOSPC or ENOMEM.
  bool Register();

  EpollEventLoop& loop_;
  FileDescriptor socket_;
  uint32_t watched_events_ = 0;
  PacingPolicy::SocketState pacing_state_;
  RetryHook retry_hook_;  // Linked while `watched_events_` are not registered.
};

// Input that the loop checks in every turn, without a system call.
class PolledInput : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                        boost::intrusive::tag<PolledInput>> {
 public:
  virtual bool HasWork() = 0;
  // Arranges for a socket event on the next input. Returns false if there is work already.
  virtual bool RequestWakeUp() = 0;
  virtual void CancelWakeUp() = 0;
  // May destroy any input.
  virtual void Poll() = 0;

 protected:
  ~PolledInput() = default;
};

// Input that has been read from a socket, and is handled after the turn's other socket events.
class DeferredInput : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                          boost::intrusive::tag<DeferredInput>> {
 public:
  // May destroy any input.
  virtual void HandleDeferredInput() = 0;

 protected:
  ~DeferredInput() = default;
};

// A turn is one epoll_wait(), then socket events, deferred inputs, polled inputs, posted callbacks,
// timers and scheduled calls.
class EpollEventLoop final : public SystemEventLoop {
 public:
  explicit EpollEventLoop(const EventLoopOptions& options);

  TimePoint GetTime() const override { return std::chrono::steady_clock::now(); }
  std::chrono::system_clock::time_point GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_generator_(); }
  std::unique_ptr<Timer> CreateTimer(Function<void()> callback) override;
  std::unique_ptr<Worker> CreateWorker(const WorkerOptions& options) override;
  void Post(Function<void()> callback) override;
  ComputationScheduler& GetComputationScheduler() override { return computation_scheduler_; }
  void RequestPeerPolling(TimePoint deadline) override;

  PacingPolicy& GetPacingPolicy() override { return pacing_policy_; }
  void Run() override;
  void Stop() override;
  std::unique_ptr<ByteStream> Connect(const Address& address) override;
  Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                           Function<void(AcceptedSocket)> accept) override;
  Result<std::unique_ptr<Listener>> ListenLocally(const Address& address,
                                                  Function<void(AcceptedSocket)> accept) override;
  std::unique_ptr<PausableStream> ConnectLocally(const Address& address) override;
  Function<void(AcceptedSocket)> PeekFirstByte(
      Function<void(AcceptedSocket, uint8_t)> accept) override;
  std::unique_ptr<ByteStream> Adopt(AcceptedSocket socket) override;
  std::unique_ptr<PausableStream> AdoptLink(AcceptedSocket socket) override;

  void AddPolledInput(PolledInput& input) { polled_inputs_.push_back(input); }
  // Requires: a socket event is being handled.
  void DeferInput(DeferredInput& input) { deferred_inputs_.push_back(input); }
  TimePoint GetTurnStartTime() const { return turn_start_time_; }
  bool DefersAcknowledgements() const { return defers_acknowledgements_; }
  // All streams share these, so that an idle connection holds no input memory.
  std::span<char> GetReadBuffer() { return read_buffer_; }
  std::string& GetDecryptionBuffer() { return decryption_buffer_; }
  // For the resolution of host names.
  Worker& GetResolver();
  HandshakeWorker& GetHandshakeWorker();

 private:
  friend class WatchedSocket;
  using PolledInputList =
      boost::intrusive::list<PolledInput, boost::intrusive::base_hook<PolledInput::list_base_hook>,
                             boost::intrusive::constant_time_size<false>>;

  // Protocols restart their timeouts with every message, which only moves a node of this tree.
  class LoopTimer final : public Timer,
                          public boost::intrusive::set_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    LoopTimer(EpollEventLoop& loop, Function<void()> callback)
        : loop_(loop), callback_(std::move(callback)) {}
    ~LoopTimer() override;

    void Start(Duration delay) override;
    void Cancel() override { unlink(); }
    void Expire();
    TimePoint GetDeadline() const { return deadline_; }
    bool operator<(const LoopTimer& other) const { return deadline_ < other.deadline_; }

   private:
    EpollEventLoop& loop_;
    Function<void()> callback_;
    TimePoint deadline_;
  };

  std::unique_ptr<ByteStream> AdoptTcpSocket(AcceptedSocket socket, bool is_client);
  // Every turn ends with the scheduled calls.
  void RequestEndOfTurn() override {}
  // Returns false if there is work already.
  bool PrepareToSleep();
  void WaitForWork(TimePoint now);
  // Returns false if the polling has ended without work.
  bool PollForWork(TimePoint start_time);
  void PollSockets(bool may_sleep);
  void HandleSocketEvents();
  void HandleDeferredInputs();
  void PollInputs();
  void RunPostedCallbacks();
  void RunExpiredTimers();
  void DeferRegistration(WatchedSocket& socket);
  void RetryRegistrations();

  const bool defers_acknowledgements_;
  FileDescriptor epoll_;
  FileDescriptor post_event_;
  FileDescriptor wake_up_timer_;
  TimePoint wake_up_time_;  // The last deadline that was given to wake_up_timer_.
  std::array<epoll_event, 256> events_{};
  std::span<epoll_event> pending_events_;  // The part of events_ that has not been handled.
  boost::intrusive::multiset<LoopTimer, boost::intrusive::constant_time_size<false>> timers_;
  LoopTimer* expiring_timer_ = nullptr;  // Null once its callback has destroyed it.
  boost::intrusive::list<WatchedSocket,
                         boost::intrusive::member_hook<WatchedSocket, WatchedSocket::RetryHook,
                                                       &WatchedSocket::retry_hook_>,
                         boost::intrusive::constant_time_size<false>>
      unregistered_sockets_;
  LoopTimer registration_timer_{*this, [this] { RetryRegistrations(); }};
  std::deque<Function<void()>> running_callbacks_;
  boost::intrusive::list<DeferredInput, boost::intrusive::base_hook<DeferredInput::list_base_hook>,
                         boost::intrusive::constant_time_size<false>>
      deferred_inputs_;
  PolledInputList polled_inputs_;
  PacingPolicy pacing_policy_;
  TimePoint turn_start_time_;
  PreemptionMonitor preemption_monitor_{CountThreadPreemptions};
  bool has_continuation_ = false;  // The current turn has started a timer without a delay.
  bool is_stopping_ = false;
  std::mt19937_64 random_generator_;
  std::vector<char> read_buffer_;
  std::string decryption_buffer_;

  AtomicQueue<Function<void()>> posted_callbacks_;
  std::atomic<bool> is_sleeping_ = false;

  // Last, because their threads call Post().
  ComputationScheduler computation_scheduler_{*this};
  std::unique_ptr<Worker> resolver_;
  std::unique_ptr<HandshakeWorker> handshake_worker_;
};

}  // namespace snapshard
