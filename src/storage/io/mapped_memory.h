#pragma once

#include <cstddef>
#include <memory>

namespace interlock::storage {

// Returns `byte_count` zero bytes, whose pages take memory only once they are written. With
// malloc(), a nearly empty block would take a huge page at each end, and keep them for seconds
// after it is freed. Only if it `is_dense` do its ends have huge pages too.
std::shared_ptr<char> map_memory(std::size_t byte_count, bool is_dense = false);

}  // namespace interlock::storage
