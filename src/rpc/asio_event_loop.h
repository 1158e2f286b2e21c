#pragma once

// Private to src/rpc: no other module includes Asio.

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/set.hpp>

#include <random>
#include <span>
#include <string>
#include <vector>

#include "rpc/system_event_loop.h"

namespace snapshard {

class AsioEventLoop final : public SystemEventLoop {
 public:
  AsioEventLoop();

  TimePoint GetTime() const override { return std::chrono::steady_clock::now(); }
  std::chrono::system_clock::time_point GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_generator_(); }
  std::unique_ptr<Timer> CreateTimer(Function<void()> callback) override;
  std::unique_ptr<Worker> CreateWorker(const WorkerOptions& options) override;
  void Post(Function<void()> callback) override;

  void Run() override;
  void Stop() override;
  std::unique_ptr<ByteStream> Connect(const Address& address) override;
  Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                           Function<void(AcceptedSocket)> accept) override;
  std::unique_ptr<ByteStream> Adopt(AcceptedSocket socket) override;

  boost::asio::io_context& GetContext() { return context_; }
  // All streams share these, so that an idle connection holds no input memory.
  std::span<char> GetReadBuffer() { return read_buffer_; }
  std::string& GetDecryptionBuffer() { return decryption_buffer_; }

 private:
  // Restarting an Asio timer queues a cancellation and can cost a system call, and protocols
  // restart their timeouts with every message. These timers only move within a tree; one Asio timer
  // is moved when a deadline precedes it.
  class LoopTimer final : public Timer,
                          public boost::intrusive::set_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    LoopTimer(AsioEventLoop& loop, Function<void()> callback)
        : loop_(loop), callback_(std::move(callback)) {}
    ~LoopTimer() override;

    void Start(Duration delay) override;
    void Cancel() override { unlink(); }
    void Expire();
    TimePoint GetDeadline() const { return deadline_; }
    bool operator<(const LoopTimer& other) const { return deadline_ < other.deadline_; }

   private:
    AsioEventLoop& loop_;
    Function<void()> callback_;
    TimePoint deadline_;
  };

  void RequestEndOfTurn() override;
  void RequestWakeUp(TimePoint deadline, TimePoint now);
  void RunExpiredTimers();

  boost::asio::io_context context_;
  boost::asio::steady_timer wake_up_timer_;
  TimePoint wake_up_time_ = TimePoint::max();
  bool is_timer_run_posted_ = false;
  boost::intrusive::multiset<LoopTimer, boost::intrusive::constant_time_size<false>> timers_;
  LoopTimer* expiring_timer_ = nullptr;  // Null once its callback has destroyed it.
  std::mt19937_64 random_generator_;
  std::vector<char> read_buffer_;
  std::string decryption_buffer_;
};

}  // namespace snapshard
