#pragma once

#include <memory>
#include <string>

#include "runtime/event_loop.h"

namespace snapshard {

// Names the calling thread for debuggers and profilers.
void SetThreadName(const std::string& name);

Duration GetThreadCpuTime();

// Returns a Worker with its own threads, whose completions reach `loop` through Post().
std::unique_ptr<Worker> CreateThreadWorker(EventLoop& loop, const WorkerOptions& options);

}  // namespace snapshard
