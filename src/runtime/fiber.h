#pragma once

#include <boost/context/detail/fcontext.hpp>

#include <coroutine>
#include <cstddef>
#include <memory>

namespace snapshard {

// A second stack, on which a coroutine runs so that the synchronous calls within it can be
// suspended. It is occupied only until the coroutine suspends, so a few serve any number of waiting
// coroutines. Stays on one thread.
class Fiber {
 public:
  // Returns null if the process has too many fibers, or no address space.
  static std::unique_ptr<Fiber> Create();
  Fiber(const Fiber&) = delete;
  // Requires: !IsSuspended().
  ~Fiber();

  // Resumes `handle` on this fiber. Returns when that does, or at a Suspend().
  // Requires: !IsSuspended().
  void Start(std::coroutine_handle<> handle);
  // Called on the fiber.
  void Suspend() { Switch(caller_); }
  bool IsSuspended() const { return handle_ != nullptr; }
  // Returns as Start() does. Requires: IsSuspended().
  void Resume();

 private:
  // The saved registers of the fiber or of its caller, and what the sanitizers need to know of its
  // stack. boost::context::fiber cannot tell them about a switch.
  struct Side {
    boost::context::detail::fcontext_t context = nullptr;
    const void* stack_bottom = nullptr;
    size_t stack_size = 0;
    void* thread_sanitizer_fiber = nullptr;
  };

  explicit Fiber(char* stack);
  [[noreturn]] static void RunCoroutines(boost::context::detail::transfer_t transfer);
  void Switch(Side& target);

  char* stack_;
  std::coroutine_handle<> handle_;
  Side own_;
  Side caller_;
};

}  // namespace snapshard
