#include "mvcc/write_set.h"

#include <algorithm>

#include "base/check.h"
#include "base/serialization.h"

namespace interlock::mvcc {
namespace {

std::string_view get_key(const Change& change) { return change.write.key; }

}  // namespace

const WriteSet::Contents& WriteSet::get_contents() const {
  std::call_once(decode_flag_, [this] {
    contents_ = std::make_unique<Contents>();
    CHECK(parse_message(sealed.locks, contents_->locks));
    std::vector<Change>& changes = contents_->changes;
    for (const proto::Reservation& reservation : contents_->locks.reservations()) {
      changes.push_back({{kv::WriteKind::put, reservation.key()}, &reservation});
    }
    std::ranges::stable_sort(changes, {}, get_key);
    const auto reserved_count = std::ssize(changes);
    kv::visit_writes(sealed.writes, [&](const kv::Write& write) {
      if (write.kind == kv::WriteKind::erase_range) {
        contents_->erased_ranges.push_back(write);
      } else if (!std::ranges::binary_search(changes.begin(), changes.begin() + reserved_count,
                                             write.key, {}, get_key)) {
        changes.push_back({write});
      }
    });
    if (!std::ranges::is_sorted(changes, {}, get_key))
      std::ranges::stable_sort(changes, {}, get_key);
  });
  return *contents_;
}

}  // namespace interlock::mvcc
