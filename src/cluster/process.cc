#include "cluster/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "files/system_file_system.h"

namespace snapshard::cluster {
namespace {

Error MakeProcessError(std::string_view action, pid_t pid) {
  return MakeError(sql_state::kIoError, "could not {} process {}: {}", action, pid,
                   std::generic_category().message(errno));
}

// Returns 0 or an error number.
int SpawnDetached(const Path& program, std::vector<std::string> arguments, int output, pid_t& pid) {
  arguments.insert(arguments.begin(), program);
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // An inherited pipe or lock would keep the caller's caller waiting for as long as the node runs.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // Not a new session: with sched_autogroup, Linux compares nice values only within a session, so
  // one node's scans would compete on equal terms with the other nodes' transactions.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const int error_number =
      posix_spawn(&pid, program.c_str(), &actions, &attributes, argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error_number;
}

}  // namespace

const Path& GetProgramPath() {
  std::error_code error;
  static const Path kPath = std::filesystem::read_symlink("/proc/self/exe", error);
  return kPath;
}

Result<Process> Process::StartSelf(const std::vector<std::string>& arguments,
                                   const Path& output_file) {
  ASSIGN_OR_RETURN(const FileDescriptor output,
                   OpenDescriptor(output_file, O_WRONLY | O_CREAT | O_APPEND));
  const Path& program = GetProgramPath();
  pid_t pid = 0;
  if (const int error_number = SpawnDetached(program, arguments, output.Get(), pid)) {
    return MakeFileError("run", program, error_number);
  }
  ASSIGN_OR_RETURN(std::optional<Process> process, Find(pid));
  if (!process) return MakeProcessError("find", pid);
  return *std::move(process);
}

Result<std::optional<Process>> Process::Find(pid_t pid) {
  FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (handle.Get() >= 0) return Process(pid, std::move(handle));
  if (errno == ESRCH) return std::nullopt;
  return MakeProcessError("open", pid);
}

Status Process::SendSignal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, handle_.Get(), signal_number, nullptr, 0) == 0 ||
      errno == ESRCH) {
    return {};
  }
  return MakeProcessError("signal", pid_);
}

bool Process::WaitForExit(Duration timeout) const {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  pollfd request = {.fd = handle_.Get(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(std::max<int64_t>(timeout_ms, 0))) == 1;
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void ReserveDescriptorTable() {
  constexpr int64_t kMaxReservedCount = 1 << 18;  // 2 MiB of kernel memory.
  const auto count = static_cast<int>(std::min<int64_t>(sysconf(_SC_OPEN_MAX), kMaxReservedCount));
  const FileDescriptor highest_descriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, count - 1));
}

}  // namespace snapshard::cluster
