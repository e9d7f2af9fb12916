#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/future.h"
#include "base/task.h"
#include "sql/plan/statement_context.h"
#include "sql/session/notification_hub.h"

namespace interlock::sql {

class Session;

// A session's LISTEN and NOTIFY. Both take effect when its transaction commits.
class Notifications final : private NotificationHub::Subscriber {
 public:
  // Those of `session`, which the first call creates. Throws Error before cluster version 5.
  static Task<Notifications*> open_notifications(Session& session);
  explicit Notifications(Session& session);
  Notifications(const Notifications&) = delete;
  Notifications& operator=(const Notifications&) = delete;
  ~Notifications() override;

  // These three run within a statement, and throw Error.
  void add_notification(std::string_view client_channel, std::string_view payload);
  Task<> listen(std::string channel);
  void unlisten(std::string_view channel);  // An empty `channel` stands for all.

  bool has_unsent_notifications() const { return !unsent_.empty(); }
  // Returns the write that sends them, for the commit round.
  SiteOperation make_send_operation();
  // Call it after the commit. A session that notifies itself gets that before its next statement,
  // unless the site takes over 1 s to answer.
  Task<> wait_for_own_notification();

  void record_delivery(std::uint64_t statement_number) {
    delivered_statement_number_ = std::max(delivered_statement_number_, statement_number);
  }
  // The statements whose results are undelivered are about to run again.
  void discard_undelivered_calls();
  void roll_back_to_savepoint(std::uint64_t savepoint);
  void end_transaction(bool is_committed);

  bool is_listening() const { return !channels_.empty(); }
  // Passes the next notification for the client to `write`, or returns false. No transaction may
  // be open.
  bool take_received(
      absl::FunctionRef<void(std::string_view channel, const NotificationBatch::Item&)> write);
  // If set, the connection must end once take_received() returns false: later ones are lost.
  const std::optional<Error>& get_failure() const { return failure_; }
  // Calls SessionClient::send_notifications() later, if that has work.
  void schedule_delivery();

 private:
  struct Unsent {
    std::string channel;
    std::string payload;
    std::uint64_t savepoint = 0;
    std::uint64_t statement_number = 0;
  };

  struct ChannelChange {
    std::string channel;
    bool is_listen = false;
    std::uint64_t savepoint = 0;
  };

  // It collects notifications from its LISTEN statement on, because that may precede a NOTIFY in
  // the same transaction.
  struct Channel {
    // By site: the log index when LISTEN ran. Empty until all sites have answered.
    std::vector<LogIndex> start_indexes;
    bool is_committed = false;
  };

  // The items of `batch` from `index` on.
  struct UnreadBatch {
    std::uint64_t get_sequence_number() const { return batch->items[index].sequence_number; }
    std::size_t count_bytes() const;

    std::shared_ptr<const NotificationBatch> batch;
    std::size_t index = 0;
  };

  void receive_batch(SiteId site, const std::shared_ptr<const NotificationBatch>& batch) override;
  void finish_page() override;
  void receive_gap(SiteId site) override;
  void deliver_received() override;
  void remove_last_unsent();
  bool is_notifying_itself() const;
  void add_change(std::string channel, bool is_listen);
  // Throws Error (53200) if the node's connections cannot hold `byte_count` more for `subject`.
  void check_memory(std::string_view subject, std::size_t byte_count) const;
  void update_memory();

  Session& session_;
  NotificationHub& hub_;
  const std::uint32_t process_id_;
  MemoryBudget& budget_;
  MemoryReservation memory_;  // Of all but the batches, which have their own.

  std::deque<Unsent> unsent_;
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> unsent_texts_;
  std::size_t unsent_bytes_ = 0;
  std::uint64_t delivered_statement_number_ = 0;

  std::map<std::string, Channel> channels_;
  std::vector<ChannelChange> changes_;
  std::deque<UnreadBatch> received_;  // A min-heap by sequence number.
  std::size_t received_bytes_ = 0;
  std::optional<Error> failure_;
  bool lacks_own_notification_ = false;    // Since make_send_operation().
  bool expects_own_notification_ = false;  // From the last commit.
  std::optional<Future<bool>::Resolver> end_own_wait_;
};

}  // namespace interlock::sql
