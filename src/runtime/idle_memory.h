#pragma once

#include <boost/intrusive/list.hpp>

#include <cstdint>
#include <memory>

#include "common/functional.h"
#include "common/status.h"
#include "runtime/event_loop.h"

namespace snapshard {

// The query memory that one loop holds for results that their clients are not reading. Each such
// result is small, so the share of a consumer does not stop thousands of them from taking all
// memory. While those of the process exceed half of the limit, the oldest are evicted.
class IdleMemory {
 public:
  // One holder, for as long as it waits.
  class Entry : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `evict` gets the error for the client. It frees the memory soon, but not within the call.
    Entry(IdleMemory& memory, int64_t size_bytes, Function<void(const Status&)> evict);
    Entry(const Entry&) = delete;
    ~Entry();

   private:
    friend class IdleMemory;

    int64_t size_bytes_;
    TimePoint start_time_;
    bool is_counted_ = false;  // In the total of the process.
    Function<void(const Status&)> evict_;
  };

  explicit IdleMemory(EventLoop& loop) : loop_(loop) {}

 private:
  void StartTimer();
  void EvictExcess();

  EventLoop& loop_;
  // Both are ordered by age. The recent ones may have clients that are reading, and do not count.
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> recent_entries_;
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> idle_entries_;
  std::unique_ptr<Timer> timer_;  // Runs while there are entries.
  bool is_timer_running_ = false;
};

}  // namespace snapshard
