#pragma once
// Temporary switches and sums in shared memory.
#include <fcntl.h>
#include <sys/mman.h>
#include <atomic>
#include <chrono>
#include <cstdlib>
namespace snapshard {
inline thread_local std::chrono::steady_clock::time_point own_polling_deadline;
inline bool is_manager_process = false;
inline std::atomic<long>& GetKnob(int index) {
  static auto* knobs = static_cast<std::atomic<long>*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("KNOBS"), O_RDWR), 0));
  return knobs[index];
}
inline std::chrono::nanoseconds GetKnobTime(int index) { return std::chrono::microseconds(GetKnob(index).load()); }
inline void AddSample(int index, std::chrono::nanoseconds time) { GetKnob(64 + 8 * index) += time.count(); ++GetKnob(65 + 8 * index); }
}
