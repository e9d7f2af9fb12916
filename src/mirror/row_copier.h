#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/lifetime.h"
#include "base/random.h"
#include "base/time.h"
#include "kv/key_space_set.h"
#include "kv/mirror_store.h"
#include "proto/changes.pb.h"

namespace interlock::mirror {

// Copies a source's existing rows into a mirror's store, in pages, while the change stream is
// applied to the same store. Not thread-safe.
//
// The store keeps every write after some *start index* above the pages, and has no earlier one to
// an uncopied key. So a page may have each row as of any index from that on, and is as right as the
// rest of the store once the mirror has reached the last index that the page may reflect.
class RowCopier {
 public:
  // `on_page_loaded` runs when a request or a key space may have become due or complete.
  RowCopier(kv::MirrorStore& rows, std::size_t max_page_bytes,
            std::function<void()> on_page_loaded);

  // These return true if they changed the set of key spaces.
  bool retain_key_spaces(const kv::KeySpaceSet& key_spaces);
  // The stream must deliver every write to `key_spaces` from now on.
  bool add_key_spaces(const kv::KeySpaceSet& key_spaces);
  // Erases every row that no page has covered. No durable checkpoint may count it as copied.
  // The store gets every write after `applied_index`.
  void erase_uncopied_rows(LogIndex applied_index);

  // Returns nullopt if all is copied, or a request is outstanding and has not timed out.
  std::optional<proto::CopyRequest> start_request(TimePoint now, Random& random);
  void cancel_request() { request_.reset(); }
  // Call it with every write batch that the stream applies to the store. The source logged it
  // at or before `log_index`.
  void record_writes(std::string_view writes, LogIndex log_index);
  void receive_reply(proto::CopyReply& reply, TimePoint now);

  // Returns the key spaces whose rows are exactly those of the source at `applied_index`.
  kv::KeySpaceSet list_complete_key_spaces(LogIndex applied_index) const;
  std::uint64_t get_copied_bytes() const { return copied_bytes_; }

  void save_state(proto::MirrorState& state) const;
  void restore_state(const proto::MirrorState& state);

 private:
  struct Copy {
    std::string next_key;    // Empty after the last page.
    LogIndex max_index = 0;  // Of its pages.
    std::uint64_t last_page_number = 0;
  };

  struct Request {
    std::uint64_t id = 0;
    TimePoint start_time;
    kv::KeySpaceSet key_spaces;
  };

  void update_loading();
  std::optional<std::string> find_first_key(const kv::KeyRange& range) const;

  kv::MirrorStore& rows_;
  const std::size_t max_page_bytes_;
  const std::function<void()> on_page_loaded_;
  std::size_t page_bytes_;                       // It adapts to the link's bandwidth.
  absl::btree_map<std::uint64_t, Copy> copies_;  // By key space.
  std::optional<Request> request_;
  LogIndex start_index_ = 0;
  bool is_loading_ = false;  // As the store was last told.
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t received_page_count_ = 0;
  std::uint64_t loaded_page_count_ = 0;
  const Lifetime lifetime_;
};

}  // namespace interlock::mirror
