#include "common/query_memory.h"

#include <algorithm>
#include <atomic>

#include "common/computation.h"
#include "common/metrics.h"

// NOLINTNEXTLINE(readability-identifier-naming): jemalloc's, which only the server is linked with.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* value, size_t* value_size,
                                     void* new_value, size_t new_value_size);

namespace snapshard {
namespace {

// A smaller consumer never fails, so short transactions work whatever the others hold.
constexpr int64_t kExemptSize = 2 * query_memory_internal::kStepSize;

std::atomic<int64_t> total_size;
std::atomic<int64_t> limit = INT64_MAX;

Gauge memory_gauge("node_query_memory_bytes", "Memory that statements and open cursors hold.");

constinit thread_local int64_t thread_published_size = 0;

const uint64_t* FindAllocatorCounter(const char* name) {
  static constexpr uint64_t kZero = 0;
  const uint64_t* counter = &kZero;
  size_t size = sizeof(counter);
  if (mallctl != nullptr) mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0);
  return counter;
}

int64_t GetThreadAllocatedSize() {
  thread_local const uint64_t* const allocated = FindAllocatorCounter("thread.allocatedp");
  thread_local const uint64_t* const freed = FindAllocatorCounter("thread.deallocatedp");
  return static_cast<int64_t>(*allocated - *freed);
}

int64_t GetThreadChargedSize() {
  return thread_published_size + query_memory_internal::unpublished_size;
}

}  // namespace

AllocationMeter::AllocationMeter()
    : initial_allocated_size_(GetThreadAllocatedSize()),
      initial_charged_size_(GetThreadChargedSize()) {}

int64_t AllocationMeter::GetSize() const {
  return GetThreadAllocatedSize() - initial_allocated_size_;
}

int64_t AllocationMeter::GetUnchargedSize() const {
  return GetSize() - (GetThreadChargedSize() - initial_charged_size_);
}

void SetQueryMemoryLimit(int64_t limit_bytes) { limit = limit_bytes; }

int64_t GetQueryMemoryLimit() { return limit; }

int64_t GetTotalQueryMemorySize() { return total_size; }

bool ExceedsQueryMemoryShare(int64_t size_bytes) {
  return size_bytes > kExemptSize && total_size + size_bytes > limit;
}

Error MakeQueryMemoryError() {
  Error error = MakeError(sql_state::kOutOfMemory, "out of memory");
  error.detail = fmt::format(
      "The transaction needs more than half of what the node's other transactions leave of "
      "query_memory_mb ({}).",
      limit >> 20);
  error.hint = "Lower work_mem, close cursors, or raise query_memory_mb.";
  return error;
}

void query_memory_internal::PublishCharges() {
  const int64_t size = std::exchange(unpublished_size, 0);
  total_size += size;
  thread_published_size += size;
  memory_gauge.Add(static_cast<double>(size));
  Computation* computation = Computation::GetCurrent();
  if (computation == nullptr) return;
  computation->memory_size = std::max<int64_t>(computation->memory_size + size, 0);
  if (size < 0 || !ExceedsQueryMemoryShare(computation->memory_size)) return;
  computation->is_out_of_memory = true;
  Computation::GetThreadState().remaining_cost = -1;
}

}  // namespace snapshard
