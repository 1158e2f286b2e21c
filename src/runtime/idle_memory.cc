#include "runtime/idle_memory.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/metrics.h"
#include "common/query_memory.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// A client that is reading asks for more rows sooner.
constexpr Duration kMinIdleTime = 200ms;
constexpr Duration kCheckInterval = 25ms;
constexpr int kMaxEvictionCountPerCheck = 64;  // Bounds the turn in which they are freed.

std::atomic<int64_t> total_idle_size;

Counter eviction_counter("node_evicted_results_total",
                         "Unread results that were ended to free query memory.");

// The sizes of the entries are estimates, so the actual total must confirm them.
bool ExceedsIdleLimit() {
  return std::min(total_idle_size.load(), GetTotalQueryMemorySize()) > GetQueryMemoryLimit() / 2;
}

Error MakeEvictionError() {
  Error error = MakeError(sql_state::kOutOfMemory, "out of memory for unread results");
  error.detail = fmt::format(
      "Results that clients are not reading hold more than half of query_memory_mb ({}), and this "
      "one has waited longest.",
      GetQueryMemoryLimit() >> 20);
  error.hint = "Read results without pauses, close cursors, or raise query_memory_mb.";
  return error;
}

}  // namespace

IdleMemory::Entry::Entry(IdleMemory& memory, int64_t size_bytes,
                         Function<void(const Status&)> evict)
    : size_bytes_(size_bytes), evict_(std::move(evict)) {
  if (size_bytes_ == 0) return;
  start_time_ = memory.loop_.GetTime();
  memory.recent_entries_.push_back(*this);
  memory.StartTimer();
}

IdleMemory::Entry::~Entry() {
  if (is_counted_) total_idle_size -= size_bytes_;
}

void IdleMemory::StartTimer() {
  // The sizes depend on the process's earlier allocations, which must not affect a simulation.
  if (GetQueryMemoryLimit() == INT64_MAX || std::exchange(is_timer_running_, true)) return;
  if (timer_ == nullptr) timer_ = loop_.CreateTimer([this] { EvictExcess(); });
  timer_->Start(kCheckInterval);
}

void IdleMemory::EvictExcess() {
  const TimePoint now = loop_.GetTime();
  while (!recent_entries_.empty() && now - recent_entries_.front().start_time_ >= kMinIdleTime) {
    Entry& entry = recent_entries_.front();
    idle_entries_.splice(idle_entries_.end(), recent_entries_, recent_entries_.begin());
    entry.is_counted_ = true;
    total_idle_size += entry.size_bytes_;
  }
  for (int count = 0;
       count < kMaxEvictionCountPerCheck && !idle_entries_.empty() && ExceedsIdleLimit(); ++count) {
    Entry& entry = idle_entries_.front();
    idle_entries_.pop_front();
    entry.is_counted_ = false;
    total_idle_size -= entry.size_bytes_;
    eviction_counter.Increment();
    entry.evict_(MakeEvictionError());
  }
  is_timer_running_ = false;
  if (!recent_entries_.empty() || !idle_entries_.empty()) StartTimer();
}

}  // namespace snapshard
