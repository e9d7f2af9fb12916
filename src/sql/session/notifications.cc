#include "sql/session/notifications.h"

#include <fmt/format.h>

#include "kv/notification_key.h"
#include "kv/site_calls.h"
#include "kv/write_batch.h"
#include "sql/execute/raw_operations.h"
#include "sql/parse/nodes.h"
#include "sql/session/session.h"
#include "sql/session/site_views.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_channel_bytes = 63;
constexpr std::size_t max_payload_bytes = 7999;
constexpr std::size_t max_channel_count = 1000;
constexpr std::size_t max_unsent_bytes = std::size_t{8} << 20;
constexpr std::size_t max_received_bytes = std::size_t{32} << 20;

std::size_t measure_notification(std::string_view channel, std::string_view payload) {
  constexpr std::size_t overhead_bytes = 64;
  return overhead_bytes + channel.size() + payload.size();
}

// It ends the OID that precedes a channel of any database but initial_database. No UTF-8 text has
// it.
constexpr char channel_separator = '\xff';

std::string qualify_channel(Session& session, std::string_view channel) {
  const DatabaseId database = session.get_database().id;
  if (database == initial_database || channel.empty()) return std::string(channel);
  return fmt::format("{}{}{}", get_database_oid(database), channel_separator, channel);
}

Error make_loss_error(std::string_view code, std::string_view cause) {
  Error error(code,
              fmt::format("terminating connection because notifications may be lost: {}", cause));
  error.hint = "Connect again, run LISTEN, and then read the current state.";
  return error;
}

}  // namespace

std::string_view get_client_channel(std::string_view channel) {
  return channel.substr(channel.find(channel_separator) + 1);
}

Task<Notifications*> Notifications::open_notifications(Session& session) {
  TransactionState& transaction = session.get_transaction();
  if (transaction.find_notifications() != nullptr) co_return transaction.find_notifications();
  kv::TransactionService& service = session.get_engine().transactions;
  if (service.get_cluster_version() < ClusterVersion::v5) {
    // The leader's answer tells this thread the current version.
    proto::SiteCall call;
    call.set_site(service.get_home_site());
    call.set_name(std::string(kv::site_call::list_site_ids));
    co_await call_site(session, std::move(call));
  }
  refuse_if(service.get_cluster_version() < ClusterVersion::v5,
            "LISTEN or NOTIFY before cluster version 5");
  transaction.set_notifications(std::make_shared<Notifications>(session));
  co_return transaction.find_notifications();
}

Notifications::Notifications(Session& session)
    : session_(session),
      hub_(NotificationHub::get_hub(session.get_engine())),
      process_id_(session.get_process_id()) {}

Notifications::~Notifications() {
  for (const auto& [name, channel] : channels_) hub_.unsubscribe(name, process_id_);
}

void Notifications::add_notification(std::string_view client_channel, std::string_view payload) {
  if (client_channel.empty())
    throw Error(error_code::invalid_parameter_value, "channel name cannot be empty");
  if (client_channel.size() > max_channel_bytes)
    throw Error(error_code::invalid_parameter_value, "channel name too long");
  if (payload.size() > max_payload_bytes)
    throw Error(error_code::invalid_parameter_value, "payload string too long");
  if (session_.get_settings().is_read_only()) {
    throw Error(error_code::read_only_sql_transaction,
                "cannot execute NOTIFY in a read-only transaction");
  }
  const std::string channel = qualify_channel(session_, client_channel);
  if (unsent_texts_.contains(std::pair(std::string_view(channel), payload))) return;
  if (unsent_bytes_ + measure_notification(channel, payload) > max_unsent_bytes) {
    throw_error(error_code::program_limit_exceeded,
                "the notifications of a transaction exceed {} bytes", max_unsent_bytes);
  }
  unsent_bytes_ += measure_notification(channel, payload);
  const Scheduler& scheduler = session_.get_scheduler();
  unsent_.push_back({channel, std::string(payload), scheduler.get_last_savepoint(),
                     scheduler.get_task_position()});
  unsent_texts_.emplace(unsent_.back().channel, unsent_.back().payload);
}

Task<> Notifications::listen(std::string channel) {
  channel = qualify_channel(session_, channel);
  if (channels_.size() == max_channel_count && !channels_.contains(channel)) {
    throw_error(error_code::program_limit_exceeded, "a session can listen to at most {} channels",
                max_channel_count);
  }
  if (channels_[channel].start_indexes.empty()) {
    hub_.subscribe(channel, process_id_, *this);
    std::map<SiteId, Future<Result<proto::NotificationPage>>> answers;
    for (const SiteId site : session_.get_engine().transactions.get_connected_sites())
      hub_.read_page(site, {}, answers[site].get_resolver());
    // A site that does not answer is read from the start of its log, or else reports a gap.
    std::map<SiteId, proto::NotificationPosition> positions;
    for (const auto& [site, answer] : answers) {
      Result<proto::NotificationPage> page =
          co_await session_.get_scheduler().wait_for_event(answer);
      positions[site] = page.has_value() ? page->position() : proto::NotificationPosition();
    }
    std::vector<LogIndex>& start_indexes = channels_.at(channel).start_indexes;
    start_indexes.resize(max_site_count + 1);
    for (const auto& [site, position] : positions) {
      start_indexes[site] = position.index();
      hub_.add_site(site, position);
    }
  }
  changes_.push_back({std::move(channel), true, session_.get_scheduler().get_last_savepoint()});
}

void Notifications::unlisten(std::string_view channel) {
  changes_.push_back(
      {qualify_channel(session_, channel), false, session_.get_scheduler().get_last_savepoint()});
}

SiteOperation Notifications::make_send_operation() {
  std::string writes;
  std::uint32_t sequence_number = 0;
  for (const Unsent& unsent : unsent_) {
    const kv::NotificationKey key{process_id_, sequence_number++, unsent.channel, unsent.payload};
    kv::append_write(writes, {kv::WriteKind::erase, key.encode_key(), {}});
  }
  has_own_notification_ = false;
  return {session_.get_engine().transactions.get_home_site(), make_replication_operation(writes)};
}

Task<> Notifications::wait_for_own_notification() {
  if (!std::exchange(expects_own_notification_, false) || has_own_notification_ || failure_)
    co_return;
  const Future<bool> has_arrived;
  const auto timer =
      session_.get_engine().start_timer(1s, std::bind_front(has_arrived.get_resolver(), false));
  end_own_wait_ = has_arrived.get_resolver();
  co_await has_arrived;
  end_own_wait_.reset();
}

void Notifications::remove_last_unsent() {
  const Unsent& last = unsent_.back();
  unsent_texts_.erase(std::pair<std::string_view, std::string_view>(last.channel, last.payload));
  unsent_bytes_ -= measure_notification(last.channel, last.payload);
  unsent_.pop_back();
}

void Notifications::discard_undelivered_calls() {
  while (!unsent_.empty() && unsent_.back().statement_number > delivered_statement_number_)
    remove_last_unsent();
}

void Notifications::roll_back_to_savepoint(std::uint64_t savepoint) {
  while (!unsent_.empty() && unsent_.back().savepoint >= savepoint) remove_last_unsent();
  while (!changes_.empty() && changes_.back().savepoint >= savepoint) changes_.pop_back();
}

void Notifications::end_transaction(bool is_committed) {
  if (!is_committed) changes_.clear();
  for (const ChannelChange& change : std::exchange(changes_, {})) {
    if (change.channel.empty()) {
      for (auto& [name, channel] : channels_) channel.is_committed = false;
    } else if (const auto entry = channels_.find(change.channel); entry != channels_.end()) {
      entry->second.is_committed = change.is_listen;
    }
  }
  const std::size_t removed_count = std::erase_if(channels_, [&](const auto& entry) {
    if (!entry.second.is_committed) hub_.unsubscribe(entry.first, process_id_);
    return !entry.second.is_committed;
  });
  if (removed_count != 0) {
    std::erase_if(received_, [&](const NotificationPointer& notification) {
      if (channels_.contains(notification->channel())) return false;
      received_bytes_ -= measure_notification(notification->channel(), notification->payload());
      return true;
    });
  }
  if (channels_.empty()) failure_.reset();
  expects_own_notification_ =
      is_committed && std::ranges::any_of(unsent_, [&](const Unsent& unsent) {
        return channels_.contains(unsent.channel);
      });
  while (!unsent_.empty()) remove_last_unsent();
  delivered_statement_number_ = 0;
}

NotificationPointer Notifications::take_received() {
  if (received_.empty()) return nullptr;
  NotificationPointer notification = std::move(received_.front());
  received_.pop_front();
  received_bytes_ -= measure_notification(notification->channel(), notification->payload());
  return notification;
}

void Notifications::receive_notification(SiteId site, const NotificationPointer& notification) {
  const std::vector<LogIndex>& start_indexes = channels_.at(notification->channel()).start_indexes;
  if (failure_ || start_indexes.empty() || notification->log_index() <= start_indexes[site]) return;
  has_own_notification_ |= notification->process_id() == process_id_;
  received_.push_back(notification);
  received_bytes_ += measure_notification(notification->channel(), notification->payload());
  if (received_bytes_ > max_received_bytes) {
    failure_ = make_loss_error(
        error_code::program_limit_exceeded,
        fmt::format("over {} bytes of them wait for this session", max_received_bytes));
  }
  schedule_delivery(0s);
}

void Notifications::receive_gap(SiteId site) {
  if (failure_) return;
  failure_ = make_loss_error(error_code::connection_failure,
                             fmt::format("site {} no longer has all of them", site));
  schedule_delivery(0s);
}

void Notifications::schedule_delivery(Duration delay) {
  if (received_.empty() && !failure_) return;
  delivery_timer_ = session_.get_engine().start_timer(delay, [this] { deliver_received(); });
}

// Either call may destroy the session.
void Notifications::deliver_received() {
  if (!end_own_wait_) return session_.get_client().send_notifications();
  if (has_own_notification_ || failure_) (*std::exchange(end_own_wait_, std::nullopt))(true);
}

}  // namespace interlock::sql
