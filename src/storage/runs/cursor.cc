#include "storage/runs/cursor.h"

#include <absl/container/inlined_vector.h>

#include <utility>

namespace interlock::storage {

bool merge_cursors(std::span<const std::unique_ptr<Cursor>> cursors, kv::ScanOrder order,
                   absl::FunctionRef<bool(const kv::Write&)> visitor) {
  struct Head {
    std::span<const kv::Write> writes;
    std::size_t cursor_index;
  };
  const bool is_ascending = order == kv::ScanOrder::ascending;
  const auto get_write = [&](const Head& head) -> const kv::Write& {
    return is_ascending ? head.writes.front() : head.writes.back();
  };
  // In the order of their next writes. One cursor usually has most rows, and then stays first for
  // one comparison, where a heap would take two.
  absl::InlinedVector<Head, 16> heads;
  const auto restore_order = [&](std::size_t index) {
    if (heads[index].writes.empty()) {
      heads[index].writes = cursors[heads[index].cursor_index]->read_chunk();
      if (heads[index].writes.empty()) return void(heads.erase(heads.begin() + index));
    }
    for (; index + 1 < heads.size(); ++index) {
      const int comparison = get_write(heads[index]).key.compare(get_write(heads[index + 1]).key);
      if (comparison == 0 ? heads[index].cursor_index < heads[index + 1].cursor_index
                          : (comparison < 0) == is_ascending) {
        return;
      }
      std::swap(heads[index], heads[index + 1]);
    }
  };
  const auto advance_head = [&](std::size_t index) {
    std::span<const kv::Write>& writes = heads[index].writes;
    writes = writes.subspan(is_ascending ? 1 : 0, writes.size() - 1);
    restore_order(index);
  };
  for (std::size_t index = cursors.size(); index-- > 0;) {
    heads.insert(heads.begin(), {{}, index});
    restore_order(0);
  }
  for (; !heads.empty(); advance_head(0)) {
    const kv::Write& write = get_write(heads[0]);
    if (!visitor(write)) return false;
    while (heads.size() > 1 && get_write(heads[1]).key == write.key) advance_head(1);
  }
  return true;
}

}  // namespace interlock::storage
