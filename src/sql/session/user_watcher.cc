#include "sql/session/user_watcher.h"

#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

constexpr Duration user_poll_interval = 500ms;

}  // namespace

std::uint64_t UserWatcher::add_watch(std::string user_name, std::uint64_t user_id,
                                     std::function<void()> on_dropped) {
  watches_.emplace(++last_watch_id_, Watch{std::move(user_name), user_id, std::move(on_dropped)});
  if (!is_polling_) schedule_read();
  return last_watch_id_;
}

void UserWatcher::schedule_read() {
  is_polling_ = !watches_.empty();
  if (is_polling_) timer_ = engine_.start_timer(user_poll_interval, [this] { read_users(); });
}

// It locks only the users, so it neither waits for other schema changes nor delays them.
void UserWatcher::read_users() {
  kv::Round round;
  round.commit = true;
  kv::Part& part = round.get_part(engine_.transactions.get_home_site());
  part.operations.emplace_back(make_scan_operation(get_catalog_range(CatalogRowKind::user)));
  part.operations.emplace_back(
      make_unlocked_scan_operation(get_catalog_range(CatalogRowKind::catalog_version)));
  transaction_ = engine_.transactions.begin_transaction(0);
  transaction_->run_round(
      std::move(round), [this, last_watch_id = last_watch_id_](Result<proto::RoundResult> result) {
        if (result.has_value() && !result->parts(0).has_error()) {
          if (decode_catalog(result->parts(0).results(1)).get_version() !=
              engine_.catalog_cache.get_catalog()->get_version()) {
            engine_.catalog_cache.request_load([](const std::optional<Error>&) {});
          }
          notify_watches(result->parts(0).results(0), last_watch_id);
        }
        transaction_.reset();
        schedule_read();
      });
}

// The user of a watch after `last_watch_id` may be newer than `user_rows`.
void UserWatcher::notify_watches(const proto::OperationResult& user_rows,
                                 std::uint64_t last_watch_id) {
  Catalog catalog;
  try {
    catalog = decode_catalog(user_rows);
  } catch (const Error&) {
    return;  // Logins report it.
  }
  std::vector<std::uint64_t> dropped_ids;
  for (const auto& [watch_id, watch] : watches_) {
    if (watch_id > last_watch_id) break;
    const std::shared_ptr<const User> user = catalog.find_user(watch.user_name);
    if (!user || user->id != watch.user_id) dropped_ids.push_back(watch_id);
  }
  // A callback may remove any watch, its own included.
  for (const std::uint64_t watch_id : dropped_ids) {
    if (const auto entry = watches_.find(watch_id); entry != watches_.end()) {
      const std::function<void()> on_dropped = entry->second.on_dropped;
      on_dropped();
    }
  }
}

}  // namespace interlock::sql
