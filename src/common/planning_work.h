#pragma once

// The checkpoints and the memory of binding and planning a query.

#include <cstddef>
#include <cstdint>

#include "common/computation.h"
#include "common/query_memory.h"

namespace snapshard {

// For AddPlanningWork(): to create one node of an expression or a plan, and to visit one.
inline constexpr size_t kNodeCreationCost = 256;
inline constexpr size_t kNodeVisitCost = 32;

// A plan has too many small objects to charge each, so this charges whatever its thread allocates
// during its lifetime. It measures nothing in a program without jemalloc. Requires: the caller is a
// job of stoppable_job.h or of RunOffLoop(), so the thread runs nothing else meanwhile.
class PlanningScope {
 public:
  // The caller has charged `precharged_size` bytes in advance.
  explicit PlanningScope(int64_t precharged_size);
  PlanningScope(const PlanningScope&) = delete;
  ~PlanningScope();

  // What the thread has allocated and not freed since the construction.
  int64_t GetAllocatedSize() const;
  // Returns GetUnchargedSize(), for which the caller accounts from now on.
  int64_t ReleaseCharge();

 private:
  friend bool IsPlanning();
  friend void AddPlanningWork(size_t cost);

  // The part of GetAllocatedSize() that no object, such as a Value, has charged for itself.
  int64_t GetUnchargedSize() const;

  const Computation* computation_ = Computation::GetCurrent();
  int64_t initial_allocated_size_;
  int64_t initial_charged_size_;
  MemoryCharge charge_;
};

// Makes the current computation preemptible at each AddPlanningWork() during its lifetime. Has no
// effect within a PlanningScope, or outside a computation.
class BindingScope {
 public:
  BindingScope();
  BindingScope(const BindingScope&) = delete;
  ~BindingScope();

  // Charges `size_bytes` until the destruction, unless a PlanningScope measures the allocations.
  void ChargeEstimatedSize(int64_t size_bytes);

 private:
  const Computation* registered_computation_ = nullptr;  // Null in a nested scope.
  MemoryCharge charge_;
};

// Whether the current computation is that of a PlanningScope.
bool IsPlanning();
// AddWork() within a PlanningScope, which never suspends, or a BindingScope. No effect elsewhere.
void AddPlanningWork(size_t cost);

namespace query_memory_internal {

// The sum of the charges that this thread has published.
inline constinit thread_local int64_t published_size = 0;

}  // namespace query_memory_internal

}  // namespace snapshard
