#include "runtime/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>
#include <sys/mman.h>

#include <atomic>

namespace snapshard {
namespace {

namespace context = boost::context;

// As large as a thread's, for the recursion over deeply nested SQL. Only touched pages take memory.
constexpr size_t kStackSize = size_t{64} << 20;
constexpr size_t kGuardSize = size_t{64} << 10;
// Each takes two of the 65,530 mappings that Linux allows a process by default.
constexpr size_t kMaxFiberCount = 16384;

std::atomic<size_t> fiber_count;

}  // namespace

std::unique_ptr<Fiber> Fiber::Create() {
  if (fiber_count >= kMaxFiberCount) return nullptr;
  void* stack = mmap(nullptr, kStackSize, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return nullptr;
  std::unique_ptr<Fiber> fiber(new Fiber(static_cast<char*>(stack)));
  return mprotect(stack, kGuardSize, PROT_NONE) == 0 ? std::move(fiber) : nullptr;
}

Fiber::Fiber(char* stack)
    : stack_(stack),
      own_{.context = context::detail::make_fcontext(stack + kStackSize, kStackSize, RunCoroutines),
           .stack_bottom = stack,
           .stack_size = kStackSize} {
  ++fiber_count;
#if __has_feature(thread_sanitizer)
  own_.thread_sanitizer_fiber = __tsan_create_fiber(0);
#endif
}

// An idle fiber has no object on its stack, so it needs no unwinding.
Fiber::~Fiber() {
#if __has_feature(thread_sanitizer)
  __tsan_destroy_fiber(own_.thread_sanitizer_fiber);
#endif
  // The frames in which it waits are at the top.
  ASAN_UNPOISON_MEMORY_REGION(stack_ + kStackSize - kGuardSize, kGuardSize);
  munmap(stack_, kStackSize);
  --fiber_count;
}

void Fiber::Start(std::coroutine_handle<> handle) {
  handle_ = handle;
  Resume();
}

void Fiber::Resume() {
#if __has_feature(thread_sanitizer)
  caller_.thread_sanitizer_fiber = __tsan_get_current_fiber();
#endif
  Switch(own_);
}

void Fiber::Switch(Side& target) {
#if __has_feature(thread_sanitizer)
  __tsan_switch_to_fiber(target.thread_sanitizer_fiber, 0);
#endif
#if __has_feature(address_sanitizer)
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, target.stack_bottom, target.stack_size);
#endif
  target.context = context::detail::jump_fcontext(target.context, this).fctx;
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(fake_stack, &target.stack_bottom, &target.stack_size);
#endif
}

void Fiber::RunCoroutines(context::detail::transfer_t transfer) {
  Fiber& fiber = *static_cast<Fiber*>(transfer.data);
  fiber.caller_.context = transfer.fctx;
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(nullptr, &fiber.caller_.stack_bottom, &fiber.caller_.stack_size);
#endif
  while (true) {
    fiber.handle_.resume();
    fiber.handle_ = nullptr;
    fiber.Suspend();
  }
}

}  // namespace snapshard
