// A library for LD_PRELOAD that makes each fdatasync() take 1 to 2 ms longer. If the file's path
// contains the value of SLOW_FLUSH_PATH, it takes 10 to 20 ms longer.

#include <sys/syscall.h>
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
extern "C" int fdatasync(int descriptor) {
  thread_local std::minstd_rand generator(gettid());
  const std::chrono::microseconds delay(std::uniform_int_distribution(1000, 2000)(generator));
  std::this_thread::sleep_for(IsSlowFile(descriptor) ? 10 * delay : delay);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
