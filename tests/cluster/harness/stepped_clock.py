"""Steps the clocks of running nodes, through a preloaded library."""

import contextlib
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import wait_until

# CLOCK_DIRECTORY/<pid> has the offsets of CLOCK_MONOTONIC and CLOCK_REALTIME, in nanoseconds.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long zero_offsets[2];
static volatile long* offsets = zero_offsets;

__attribute__((constructor)) static void map_offsets(int argc, char** argv) {
  if (argc < 2 || strcmp(argv[1], "node") != 0) return;
  char path[4096];
  snprintf(path, sizeof path, "%s/%d", getenv("CLOCK_DIRECTORY"), getpid());
  const int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (file < 0 || ftruncate(file, sizeof zero_offsets) != 0) abort();
  offsets = mmap(0, sizeof zero_offsets, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}

static long get_offset(clockid_t id) {
  return id == CLOCK_MONOTONIC ? offsets[0] : id == CLOCK_REALTIME ? offsets[1] : 0;
}

static struct timespec add_offset(struct timespec time, long offset) {
  const __int128 total = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + offset;
  return (struct timespec){total / 1000000000, total % 1000000000};
}

int clock_gettime(clockid_t id, struct timespec* time) {
  long offset;
  do {
    offset = get_offset(id);
    if (syscall(SYS_clock_gettime, id, time) != 0) return -1;
  } while (offset != get_offset(id));
  *time = add_offset(*time, offset);
  return 0;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t id,
                           const struct timespec* time) {
  __typeof__(pthread_cond_clockwait)* wait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  const struct timespec shifted = add_offset(*time, -get_offset(id));
  return wait(condition, mutex, id, &shifted);
}
"""
MONOTONIC_INDEX, WALL_INDEX = 0, 1


def is_process_stopped(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has ended.
        return all(path.read_text().rpartition(") ")[2].startswith("T")
                   for path in Path(f"/proc/{pid}/task").glob("*/stat"))


class SteppedClocks:
    """Applies to the clusters that start later."""

    def __init__(self, directory, monkeypatch):
        self.directory = directory
        library_path = directory / "stepped_clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
                       input=LIBRARY_SOURCE, text=True, check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library_path), prepend=":")
        monkeypatch.setenv("CLOCK_DIRECTORY", str(directory))

    def add_offset(self, nodes, clock_index, offset_ns):
        for node in nodes:
            with (open(self.directory / str(node["pid"]), "r+b") as file,
                  mmap.mmap(file.fileno(), 0) as memory, memoryview(memory).cast("q") as offsets):
                offsets[clock_index] += offset_ns

    def step_wall_clocks(self, nodes, step_s):
        self.add_offset(nodes, WALL_INDEX, step_s * 10**9)

    @contextlib.contextmanager
    def suspend_nodes(self, nodes):
        """As in a suspended machine, CLOCK_MONOTONIC omits the pause."""
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        wait_until(lambda: all(is_process_stopped(node["pid"]) for node in nodes))
        start_ns = time.monotonic_ns()
        try:
            yield
        finally:
            self.add_offset(nodes, MONOTONIC_INDEX, start_ns - time.monotonic_ns())
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
