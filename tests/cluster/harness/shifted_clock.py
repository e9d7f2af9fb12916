"""The source of a library that shifts the wall clock of a node."""

# A preloaded library that shifts the wall clock of one process.
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += CLOCK_OFFSET_S;
  return result;
}
"""
