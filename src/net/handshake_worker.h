#pragma once

// Private to src/net.

#include <boost/intrusive/list.hpp>

#include <memory>

#include "runtime/event_loop.h"

namespace snapshard {

// Runs the steps of clients' TLS handshakes, and decides when a new handshake may start.
class HandshakeWorker final : public Worker {
 public:
  // A connection whose ClientHello is still in its socket. Destroying it removes it from the queue.
  class Waiter : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                     boost::intrusive::tag<Waiter>> {
   public:
    // May destroy the waiter.
    virtual void StartHandshake() = 0;

   protected:
    ~Waiter() = default;
  };

  explicit HandshakeWorker(EventLoop& loop) : worker_(loop.CreateWorker({"tls-handshake"})) {}

  void Submit(Function<void()> job, Function<void()> completion) override;
  // Calls StartHandshake() as soon as few jobs are pending, possibly at once. The newest waiter is
  // first: under overload, the oldest one's client would time out before the end of its login.
  void RequestHandshake(Waiter& waiter);

 private:
  void StartHandshakes();

  boost::intrusive::list<Waiter, boost::intrusive::base_hook<Waiter::list_base_hook>,
                         boost::intrusive::constant_time_size<false>>
      waiters_;
  int pending_job_count_ = 0;
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard
