#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "files/file_descriptor.h"
#include "files/file_system.h"
#include "runtime/event_loop.h"

namespace snapshard::cluster {

// A process of this machine. Unlike a process ID, it never comes to mean another process.
class Process {
 public:
  // Starts this program again with `arguments`, in a new process group, with its output appended to
  // `output_file`. It outlives the caller.
  static Result<Process> StartSelf(const std::vector<std::string>& arguments,
                                   const Path& output_file);
  // Returns nothing if the process has ended.
  static Result<std::optional<Process>> Find(pid_t pid);

  pid_t GetPid() const { return pid_; }
  Status SendSignal(int signal_number) const;
  // Returns true once it has exited, and so has released its ports and locks.
  bool WaitForExit(Duration timeout) const;

 private:
  Process(pid_t pid, FileDescriptor handle) : pid_(pid), handle_(std::move(handle)) {}

  pid_t pid_;
  FileDescriptor handle_;
};

// The path of this program at the first call. An upgrade that replaces the file changes the name
// that the kernel reports.
const Path& GetProgramPath();

// Raises the soft limit on open files to the hard limit.
void RaiseOpenFileLimit();
// Grows the process's descriptor table now. With several threads, each doubling waits for an RCU
// grace period, which would block accept() and its event loop for tens of milliseconds.
void ReserveDescriptorTable();

}  // namespace snapshard::cluster
