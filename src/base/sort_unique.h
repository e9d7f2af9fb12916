#pragma once

#include <algorithm>

namespace interlock {

// Sorts the sequence container `values`, and erases its duplicates.
void sort_unique(auto& values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

}  // namespace interlock
