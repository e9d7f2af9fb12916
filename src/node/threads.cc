#include "node/threads.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "net/secrets.h"

namespace interlock::node {

std::jthread start_thread(const char* name, std::function<void()> body) {
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    try {
      body();
    } catch (const std::exception& error) {
      spdlog::critical("the {} thread failed: {}", name, error.what());
      std::abort();
    }
  });
}

void lower_thread_priority() {
  constexpr int niceness = 5;  // A third of another thread's share, so that it still progresses.
  // Relative to the main thread, because a worker that starts another passes its own priority on.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + niceness);
}

std::size_t count_usable_cores() {
  cpu_set_t cores{};
  // The call fails on a machine with more cores than the set can hold.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

std::uint64_t generate_seed() {
  std::uint64_t seed = 0;
  std::memcpy(&seed, net::generate_random_bytes(sizeof(seed)).data(), sizeof(seed));
  return seed;
}

}  // namespace interlock::node
