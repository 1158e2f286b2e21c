// Preloaded into a node to move its wall clock. The offset in seconds is the size of the file
// $CLOCK_OFFSET_FILE minus $CLOCK_OFFSET_BIAS. libfaketime deadlocks in jemalloc's initialization.

#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = syscall(SYS_clock_gettime, clock, result);
  struct stat file;
  if ((clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) &&
      stat(getenv("CLOCK_OFFSET_FILE"), &file) == 0) {
    result->tv_sec += file.st_size - atol(getenv("CLOCK_OFFSET_BIAS"));
  }
  return status;
}

int gettimeofday(struct timeval* result, void* time_zone) {
  struct timespec now;
  const int status = clock_gettime(CLOCK_REALTIME, &now);
  *result = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return status;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? *result = now.tv_sec : now.tv_sec;
}
