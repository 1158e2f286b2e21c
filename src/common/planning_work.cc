#include "common/planning_work.h"

#include <algorithm>

#include "common/check.h"
#include "common/hash_map.h"

// NOLINTNEXTLINE(readability-identifier-naming): jemalloc's, which only the server is linked with.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* value, size_t* value_size,
                                     void* new_value, size_t new_value_size);

namespace snapshard {
namespace {

constinit thread_local PlanningScope* current_scope = nullptr;
// Those with a BindingScope, including the suspended ones.
thread_local HashSet<const Computation*> binding_computations;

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
  return query_memory_internal::published_size + query_memory_internal::unpublished_size;
}

}  // namespace

PlanningScope::PlanningScope(int64_t precharged_size)
    : initial_allocated_size_(GetThreadAllocatedSize()),
      initial_charged_size_(GetThreadChargedSize() - precharged_size) {
  CHECK(current_scope == nullptr);
  current_scope = this;
}

PlanningScope::~PlanningScope() { current_scope = nullptr; }

int64_t PlanningScope::GetAllocatedSize() const {
  return std::max<int64_t>(GetThreadAllocatedSize() - initial_allocated_size_, 0);
}

int64_t PlanningScope::GetUnchargedSize() const {
  const int64_t charged_size = GetThreadChargedSize() - initial_charged_size_ - charge_.GetSize();
  return std::max<int64_t>(GetAllocatedSize() - charged_size, 0);
}

int64_t PlanningScope::ReleaseCharge() {
  charge_.SetSize(0);
  return GetUnchargedSize();
}

BindingScope::BindingScope() {
  const Computation* computation = Computation::GetCurrent();
  if (computation != nullptr && !IsPlanning() && binding_computations.insert(computation).second)
    registered_computation_ = computation;
}

BindingScope::~BindingScope() {
  if (registered_computation_ != nullptr) binding_computations.erase(registered_computation_);
}

void BindingScope::ChargeEstimatedSize(int64_t size_bytes) {
  if (!IsPlanning()) charge_.AddSize(size_bytes);
}

bool IsPlanning() {
  // A nested bounded evaluation must have the same cost as outside of planning.
  return current_scope != nullptr && current_scope->computation_ == Computation::GetCurrent();
}

void AddPlanningWork(size_t cost) {
  if (IsPlanning()) {
    current_scope->charge_.SetSize(current_scope->GetUnchargedSize());
  } else if (!binding_computations.contains(Computation::GetCurrent())) {
    return;
  }
  AddWork(cost);
}

}  // namespace snapshard
