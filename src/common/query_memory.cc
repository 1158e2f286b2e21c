#include "common/query_memory.h"

#include <algorithm>
#include <atomic>

#include "common/computation.h"
#include "common/metrics.h"
#include "common/planning_work.h"

namespace snapshard {
namespace {

std::atomic<int64_t> total_size;
std::atomic<int64_t> limit = INT64_MAX;

Gauge memory_gauge("node_query_memory_bytes", "Memory that statements and open cursors hold.");

}  // namespace

void SetQueryMemoryLimit(int64_t limit_bytes) { limit = limit_bytes; }

bool ExceedsQueryMemoryShare(int64_t size_bytes) {
  return size_bytes > kExemptQueryMemorySize && total_size + size_bytes > limit;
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
  published_size += size;
  memory_gauge.Add(static_cast<double>(size));
  Computation* computation = Computation::GetCurrent();
  if (computation == nullptr) return;
  computation->memory_size = std::max<int64_t>(computation->memory_size + size, 0);
  if (size < 0 || !ExceedsQueryMemoryShare(computation->memory_size)) return;
  computation->is_out_of_memory = true;
  Computation::GetThreadState().remaining_cost = -1;
}

}  // namespace snapshard
