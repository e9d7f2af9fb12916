#pragma once

#include <deque>

namespace interlock {

// As pop_front(), but a deque that never has two elements keeps using one slot. Otherwise it would
// advance through uncached memory, and allocate a block now and then.
template <typename T>
void pop_front_in_place(std::deque<T>& elements) {
  elements.size() == 1 ? elements.pop_back() : elements.pop_front();
}

}  // namespace interlock
