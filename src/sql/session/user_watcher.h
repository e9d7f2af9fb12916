#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "sql/session/engine.h"

namespace interlock::sql {

// Tells the sessions of one gateway thread that their user has been dropped. While it has watches,
// it reads the home site's users at intervals. It then also reloads a catalog that is out of date,
// which bounds how long a thread that missed publish_catalog() honors a revoked privilege. Not
// thread-safe.
class UserWatcher {
 public:
  explicit UserWatcher(Engine& engine) : engine_(engine) {}

  // Calls `on_dropped` after every read that lacks the user, until remove_watch(). The user must
  // have existed at the home site before this call. Returns an id that is not 0.
  std::uint64_t add_watch(std::string user_name, std::uint64_t user_id,
                          std::function<void()> on_dropped);
  // Ignores an unknown `watch_id`.
  void remove_watch(std::uint64_t watch_id) { watches_.erase(watch_id); }

 private:
  struct Watch {
    std::string user_name;
    std::uint64_t user_id;
    std::function<void()> on_dropped;
  };

  void schedule_read();
  void read_users();
  void notify_watches(const proto::OperationResult& user_rows, std::uint64_t last_watch_id);

  Engine& engine_;
  absl::btree_map<std::uint64_t, Watch> watches_;
  std::uint64_t last_watch_id_ = 0;
  bool is_polling_ = false;  // Either `timer_` or `transaction_` is running.
  TimerQueue::Timer timer_;
  std::unique_ptr<kv::Transaction> transaction_;
};

}  // namespace interlock::sql
