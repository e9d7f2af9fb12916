#pragma once

#include <functional>

namespace interlock::storage {

// Queues a callback for the replica thread, in order. Called from any thread, the replica thread
// included, until the store that received it is destroyed. Callbacks that run after that do
// nothing.
using PostFunction = std::function<void(std::function<void()>)>;

}  // namespace interlock::storage
