#include "rpc/fiber.h"

#include <boost/context/protected_fixedsize_stack.hpp>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <utility>

namespace snapshard {
namespace {

namespace context = boost::context;

// As large as a thread's, for the recursion over deeply nested SQL. Only touched pages take memory.
constexpr size_t kStackSize = size_t{64} << 20;

}  // namespace

Fiber::Fiber() : memory_(context::protected_fixedsize_stack(kStackSize).allocate()) {
  own_ = {.context = context::detail::make_fcontext(memory_.sp, memory_.size, RunCoroutines),
          .stack_bottom = static_cast<char*>(memory_.sp) - memory_.size,
          .stack_size = memory_.size};
#if __has_feature(thread_sanitizer)
  own_.thread_sanitizer_fiber = __tsan_create_fiber(0);
#endif
}

// An idle fiber has no object on its stack, so it needs no unwinding.
Fiber::~Fiber() {
#if __has_feature(thread_sanitizer)
  __tsan_destroy_fiber(own_.thread_sanitizer_fiber);
#endif
  ASAN_UNPOISON_MEMORY_REGION(own_.stack_bottom, own_.stack_size);
  context::protected_fixedsize_stack(kStackSize).deallocate(memory_);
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
