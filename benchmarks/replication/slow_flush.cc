// A library for LD_PRELOAD that makes each flush of a log take 1 to 2 ms longer. If the file's path
// contains the value of SLOW_FLUSH_PATH, it takes 10 to 20 ms longer.

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <random>
#include <thread>

namespace {

bool IsSlowFile(int descriptor) {
  static const char* const kPattern = secure_getenv("SLOW_FLUSH_PATH");
  if (kPattern == nullptr) return false;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  return path.native().find(kPattern) != std::string::npos;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwritev2(int descriptor, const iovec* parts, int part_count, off_t offset,
                            int flags) {
  if ((flags & RWF_DSYNC) != 0) {
    thread_local std::minstd_rand generator(gettid());
    const std::chrono::microseconds delay(std::uniform_int_distribution(1000, 2000)(generator));
    std::this_thread::sleep_for(IsSlowFile(descriptor) ? 10 * delay : delay);
  }
  return syscall(SYS_pwritev2, descriptor, parts, part_count, offset, 0, flags);
}
