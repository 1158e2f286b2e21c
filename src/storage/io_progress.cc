#include "storage/io_progress.h"

namespace snapshard {
namespace {

thread_local IoCounter* thread_counter = nullptr;

}  // namespace

IoCountingScope::IoCountingScope(IoCounter& counter) { thread_counter = &counter; }
IoCountingScope::~IoCountingScope() { thread_counter = nullptr; }

void CountIoOfThread() {
  if (thread_counter != nullptr) ++*thread_counter;
}

}  // namespace snapshard
