#pragma once

#include <cstdint>
#include <functional>
#include <thread>

namespace interlock::node {

// Starts a thread whose `name` appears in top and in profiles. An exception that leaves `body` is
// logged and aborts the process.
std::jthread start_thread(const char* name, std::function<void()> body);

// Makes the calling thread yield the processor to those that serve short transactions.
void lower_thread_priority();

std::size_t count_usable_cores();  // By the CPU affinity of the calling thread.

// Returns a seed from a secure source. Thread-safe.
std::uint64_t generate_seed();

}  // namespace interlock::node
