#pragma once

#include <cstddef>
#include <memory>

#include "kv/row_store.h"
#include "storage/rows/layer_stack.h"

namespace interlock::storage {

// Implements RowStore::pin_rows(). No write may run concurrently.
std::shared_ptr<const kv::PinnedRows> pin_layer_stack(LayerStack& stack,
                                                      std::size_t scan_thread_count);

}  // namespace interlock::storage
