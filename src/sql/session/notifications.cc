#include "sql/session/notifications.h"

#include <fmt/format.h>

#include <functional>
#include <span>

#include "kv/connection_budget.h"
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
// Estimates of memory. The first includes the hub's.
constexpr std::size_t subscription_bytes = 640;
constexpr std::size_t channel_change_bytes = 160;
constexpr std::size_t unsent_overhead_bytes = 96;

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

// Returns the name that clients use for `channel`, which has its database.
std::string_view get_client_channel(std::string_view channel) {
  return channel.substr(channel.find(channel_separator) + 1);
}

}  // namespace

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
      process_id_(session.get_process_id()),
      budget_(session.get_engine().environment.get_query_resources().get_connection_memory()),
      memory_(budget_) {}

Notifications::~Notifications() {
  hub_.cancel_delivery(*this);
  for (const auto& [name, channel] : channels_) hub_.unsubscribe(name, process_id_);
}

void Notifications::check_memory(std::string_view subject, std::size_t byte_count) const {
  if (!kv::can_take_memory(budget_, memory_.get_size(), byte_count))
    throw kv::make_connection_memory_error(budget_, subject, memory_.get_size() + byte_count);
}

void Notifications::update_memory() {
  memory_.resize(channels_.size() * subscription_bytes + changes_.size() * channel_change_bytes +
                 unsent_bytes_ + unsent_.size() * unsent_overhead_bytes +
                 received_.size() * sizeof(UnreadBatch));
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
  check_memory("NOTIFY", measure_notification(channel, payload));
  unsent_bytes_ += measure_notification(channel, payload);
  const Scheduler& scheduler = session_.get_scheduler();
  unsent_.push_back({channel, std::string(payload), scheduler.get_last_savepoint(),
                     scheduler.get_task_position()});
  unsent_texts_.emplace(unsent_.back().channel, unsent_.back().payload);
  update_memory();
}

Task<> Notifications::listen(std::string channel) {
  channel = qualify_channel(session_, channel);
  if (channels_.size() == max_channel_count && !channels_.contains(channel)) {
    throw_error(error_code::program_limit_exceeded, "a session can listen to at most {} channels",
                max_channel_count);
  }
  check_memory("LISTEN", subscription_bytes);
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
    hub_.confirm_channel(channel);
    for (const auto& [site, position] : positions) {
      start_indexes.resize(site + 1);
      start_indexes[site] = position.index();
      hub_.add_site(site, position);
    }
  }
  add_change(std::move(channel), /*is_listen=*/true);
}

void Notifications::unlisten(std::string_view channel) {
  // A transaction's first UNLISTEN can always free memory.
  if (!changes_.empty()) check_memory("UNLISTEN", channel_change_bytes);
  add_change(qualify_channel(session_, channel), /*is_listen=*/false);
}

void Notifications::add_change(std::string channel, bool is_listen) {
  changes_.push_back(
      {std::move(channel), is_listen, session_.get_scheduler().get_last_savepoint()});
  update_memory();
}

bool Notifications::is_notifying_itself() const {
  return std::ranges::any_of(
      unsent_, [this](const Unsent& unsent) { return channels_.contains(unsent.channel); });
}

SiteOperation Notifications::make_send_operation() {
  std::string writes;
  std::uint32_t sequence_number = 0;
  for (const Unsent& unsent : unsent_) {
    const kv::NotificationKey key{process_id_, sequence_number++, unsent.channel, unsent.payload};
    kv::append_write(writes, {kv::WriteKind::erase, key.encode_key(), {}});
  }
  lacks_own_notification_ = is_notifying_itself();
  return {session_.get_engine().transactions.get_home_site(), make_replication_operation(writes)};
}

Task<> Notifications::wait_for_own_notification() {
  if (!std::exchange(expects_own_notification_, false) || !lacks_own_notification_ || failure_)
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
    std::erase_if(received_, [&](const UnreadBatch& unread) {
      if (channels_.contains(unread.batch->channel)) return false;
      received_bytes_ -= unread.count_bytes();
      return true;
    });
    std::ranges::make_heap(received_, std::greater(), &UnreadBatch::get_sequence_number);
  }
  if (channels_.empty()) failure_.reset();
  expects_own_notification_ = is_committed && is_notifying_itself();
  if (!expects_own_notification_) lacks_own_notification_ = false;
  unsent_texts_.clear();
  unsent_.clear();
  unsent_bytes_ = 0;
  delivered_statement_number_ = 0;
  update_memory();
}

std::size_t Notifications::UnreadBatch::count_bytes() const {
  std::size_t byte_count = batch->byte_count;
  for (const NotificationBatch::Item& item : std::span(batch->items).first(index))
    byte_count -= measure_notification(batch->channel, item.payload);
  return byte_count;
}

bool Notifications::take_received(
    absl::FunctionRef<void(std::string_view channel, const NotificationBatch::Item&)> write) {
  if (received_.empty()) return false;
  std::ranges::pop_heap(received_, std::greater(), &UnreadBatch::get_sequence_number);
  UnreadBatch& unread = received_.back();
  const NotificationBatch::Item& item = unread.batch->items[unread.index];
  write(get_client_channel(unread.batch->channel), item);
  received_bytes_ -= measure_notification(unread.batch->channel, item.payload);
  if (++unread.index < unread.batch->items.size()) {
    std::ranges::push_heap(received_, std::greater(), &UnreadBatch::get_sequence_number);
  } else {
    received_.pop_back();
    update_memory();
  }
  return true;
}

void Notifications::receive_batch(SiteId site,
                                  const std::shared_ptr<const NotificationBatch>& batch) {
  const std::vector<LogIndex>& start_indexes = channels_.at(batch->channel).start_indexes;
  if (failure_ || start_indexes.empty()) return;
  const LogIndex start_index = site < start_indexes.size() ? start_indexes[site] : LogIndex();
  const auto first =
      std::ranges::upper_bound(batch->items, start_index, {}, &NotificationBatch::Item::log_index);
  if (first == batch->items.end()) return;
  if (lacks_own_notification_) {
    lacks_own_notification_ = std::ranges::count(first, batch->items.end(), process_id_,
                                                 &NotificationBatch::Item::process_id) == 0;
  }
  received_.push_back({batch, static_cast<std::size_t>(first - batch->items.begin())});
  received_bytes_ += received_.back().count_bytes();
  std::ranges::push_heap(received_, std::greater(), &UnreadBatch::get_sequence_number);
}

// A session fails only between pages, so that what it has received has no gap.
void Notifications::finish_page() {
  if (failure_) return;
  update_memory();
  const std::size_t held_bytes = received_bytes_ + received_.size() * sizeof(NotificationBatch);
  if (!kv::can_take_memory(budget_, held_bytes, 0)) {
    failure_ = make_loss_error(
        error_code::out_of_memory,
        kv::make_connection_memory_error(budget_, "their queue", held_bytes).message);
    received_.clear();
    received_bytes_ = 0;
    update_memory();
  } else if (received_bytes_ > max_received_bytes) {
    failure_ = make_loss_error(
        error_code::program_limit_exceeded,
        fmt::format("over {} bytes of them wait for this session", max_received_bytes));
  }
  schedule_delivery();
}

void Notifications::receive_gap(SiteId site) {
  if (failure_) return;
  failure_ = make_loss_error(error_code::connection_failure,
                             fmt::format("site {} no longer has all of them", site));
  schedule_delivery();
}

void Notifications::schedule_delivery() {
  if (!received_.empty() || failure_) hub_.schedule_delivery(*this);
}

// Either call may destroy the session.
void Notifications::deliver_received() {
  if (!end_own_wait_) return session_.get_client().send_notifications();
  if (!lacks_own_notification_ || failure_) (*std::exchange(end_own_wait_, std::nullopt))(true);
}

}  // namespace interlock::sql
