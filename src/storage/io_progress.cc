#include "storage/io_progress.h"

namespace snapshard {
namespace {

thread_local IoCounter* thread_counter = nullptr;
thread_local std::atomic<bool>* is_thread_reading = nullptr;

}  // namespace

IoCountingScope::IoCountingScope(IoCounter& counter, std::atomic<bool>* is_reading) {
  thread_counter = &counter;
  is_thread_reading = is_reading;
}

IoCountingScope::~IoCountingScope() {
  thread_counter = nullptr;
  is_thread_reading = nullptr;
}

FileReadScope::FileReadScope() {
  if (is_thread_reading != nullptr) *is_thread_reading = true;
}

FileReadScope::~FileReadScope() {
  if (is_thread_reading != nullptr) *is_thread_reading = false;
  if (thread_counter != nullptr) ++*thread_counter;
}

}  // namespace snapshard
