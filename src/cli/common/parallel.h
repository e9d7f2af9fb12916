#pragma once

#include <cstddef>
#include <future>
#include <vector>

namespace interlock::cli {

// Calls function(index) for each index below `thread_count`, each on its own thread. Waits for
// all, and rethrows the exception of the lowest index that threw.
template <typename Function>
void run_in_parallel(std::size_t thread_count, const Function& function) {
  std::vector<std::future<void>> futures;
  futures.reserve(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index) {
    futures.push_back(std::async(std::launch::async, [&function, index] { function(index); }));
  }
  for (std::future<void>& future : futures) future.get();
}

}  // namespace interlock::cli
