#pragma once

// The memory that the statements and fragments of this process hold: SQL values, batches, sorts,
// hash tables and scan buffers. A computation may grow only while it holds less than what remains
// of the limit; otherwise its next checkpoint fails it with 53200. So one takes at most half, the
// largest fails first, and there is always memory left for smaller ones.

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <utility>

#include "common/status.h"

namespace snapshard {

// There is no limit by default, so the nodes of a simulation do not affect each other.
void SetQueryMemoryLimit(int64_t limit_bytes);
// Whether a consumer that holds `size_bytes`, which are charged, must fail.
bool ExceedsQueryMemoryShare(int64_t size_bytes);
Error MakeQueryMemoryError();

namespace query_memory_internal {

// A thread publishes its charges in steps of this size.
inline constexpr int64_t kStepSize = int64_t{64} << 10;
inline constinit thread_local int64_t unpublished_size = 0;
void PublishCharges();

}  // namespace query_memory_internal

// A smaller consumer never fails, so short transactions work whatever the others hold.
inline constexpr int64_t kExemptQueryMemorySize = 2 * query_memory_internal::kStepSize;

// A negative `size_bytes` releases memory, on any thread. Never fails or suspends by itself.
inline void ChargeQueryMemory(int64_t size_bytes) {
  using namespace query_memory_internal;
  unpublished_size += size_bytes;
  if (std::abs(unpublished_size) >= kStepSize) [[unlikely]]
    PublishCharges();
}

// The charge for the allocations of its owner, until it is destroyed.
class MemoryCharge {
 public:
  MemoryCharge() = default;
  MemoryCharge(MemoryCharge&& other) noexcept : size_bytes_(std::exchange(other.size_bytes_, 0)) {}
  MemoryCharge& operator=(MemoryCharge&& other) noexcept {
    ChargeQueryMemory(-std::exchange(size_bytes_, std::exchange(other.size_bytes_, 0)));
    return *this;
  }
  ~MemoryCharge() { SetSize(0); }

  int64_t GetSize() const { return size_bytes_; }
  void SetSize(int64_t size_bytes) {
    ChargeQueryMemory(size_bytes - std::exchange(size_bytes_, size_bytes));
  }
  void AddSize(int64_t size_bytes) { SetSize(size_bytes_ + size_bytes); }

 private:
  int64_t size_bytes_ = 0;
};

}  // namespace snapshard
