#pragma once

#include <cstddef>
#include <future>
#include <stop_token>
#include <vector>

#include "base/id_set.h"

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

// Calls function(index, stop_token) likewise. The first exception signals the token, and is the one
// that is rethrown.
template <typename Function>
void run_until_failure(std::size_t thread_count, const Function& function) {
  std::stop_source stop_source;
  run_in_parallel(thread_count, [&](std::size_t index) {
    try {
      function(index, stop_source.get_token());
    } catch (...) {
      if (stop_source.request_stop()) throw;
    }
  });
}

// As run_until_failure(), with each of `sites` in place of an index.
template <typename Function>
void run_at_sites(SiteSet sites, const Function& function) {
  const std::vector<SiteId> list(sites.begin(), sites.end());
  run_until_failure(list.size(), [&](std::size_t index, const std::stop_token& stop_token) {
    function(list[index], stop_token);
  });
}

}  // namespace interlock::cli
