#include "cli/changes/transaction_merger.h"

#include <algorithm>

#include "base/check.h"
#include "base/serialization.h"
#include "base/time.h"
#include "kv/write_batch.h"
#include "site/replicated_state.h"
#include "sql/execute/row_codec.h"

namespace interlock::cli {
namespace {

constexpr Duration max_site_lead = 2s;
constexpr TransactionId last_id{UINT64_MAX};

void release_pin(auto& pins, LogIndex index) {
  const auto pin = pins.find(index);
  if (--pin->second.count == 0) pins.erase(pin);
}

}  // namespace

TransactionMerger::TransactionMerger(const proto::ChangeCursor& cursor)
    : last_order_(cursor.timestamp(), TransactionId{cursor.transaction_id()}) {
  for (const proto::StreamPosition& position : cursor.positions()) sites_.push_back({position});
}

TransactionMerger::TransactionMerger(const std::vector<proto::LogPage>& start_pages) {
  for (const proto::LogPage& page : start_pages) {
    Site& site = sites_.emplace_back(Site{page.start()});
    for (const std::uint64_t id : page.prepared_ids())
      site.initial_prepares.insert(TransactionId{id});
    last_order_ = std::max(last_order_, Order(page.max_timestamp(), last_id));
  }
}

bool TransactionMerger::has_started() const {
  return std::ranges::all_of(sites_,
                             [](const Site& site) { return site.initial_prepares.empty(); });
}

LogicalTime TransactionMerger::get_resolved_timestamp() const {
  return std::ranges::min_element(sites_, {}, &Site::resolved_timestamp)->resolved_timestamp;
}

bool TransactionMerger::needs_page(SiteId site) const {
  return !has_started() ||
         sites_[site - 1].resolved_timestamp <= get_resolved_timestamp() + max_site_lead.count();
}

void TransactionMerger::add_page(SiteId site_id, const proto::LogPage& page) {
  Site& site = sites_[site_id - 1];
  for (const proto::LogPage::Entry& entry : page.entries()) {
    google::protobuf::Arena arena;
    const proto::EntryPayload& payload =
        entry.payload().empty() ? proto::EntryPayload::default_instance()
                                : *site::ReplicatedState::parse_entry(entry.payload(), arena);
    for (const proto::Record& record : payload.records()) {
      if (record.has_prepare()) {
        site.prepares[TransactionId{record.prepare().transaction_id()}] = {record.prepare(),
                                                                           site.position.index()};
        ++site.prepare_pins.try_emplace(site.position.index(), Pin{site.position.term()})
              .first->second.count;
      } else if (record.has_decision()) {
        add_decision(site_id, record.decision());
      } else if (!record.commit().writes().empty()) {
        add_changes({record.commit().timestamp(), TransactionId{record.commit().transaction_id()}},
                    {site_id, record.commit().writes()});
      }
    }
    site.position = entry.position();
  }
  site.closed_timestamp = std::max<LogicalTime>(site.closed_timestamp, page.closed_timestamp());
  site.resolved_timestamp = site.closed_timestamp;
  for (const auto& [id, prepare] : site.prepares) {
    site.resolved_timestamp = std::min<LogicalTime>(
        site.resolved_timestamp, std::max<std::uint64_t>(prepare.record.vote_time(), 1) - 1);
  }
}

void TransactionMerger::add_decision(SiteId site_id, const proto::DecisionRecord& decision) {
  Site& site = sites_[site_id - 1];
  const Order order(decision.timestamp(), TransactionId{decision.transaction_id()});
  if (site.initial_prepares.erase(order.second) != 0) {
    // A commit record that precedes it may lack its deltas, so that is left out too.
    last_order_ = std::max(last_order_, Order(order.first, last_id));
    for (const auto& [pending_order, changes] : pending_) {
      last_order_ = std::max(last_order_, Order(pending_order.first, last_id));
    }
  }
  auto prepare = site.prepares.extract(order.second);
  if (prepare.empty()) return;  // It precedes the cursor.
  if (decision.is_committed()) {
    SiteChanges changes{site_id, std::move(*prepare.mapped().record.mutable_writes())};
    changes.counter_writes = decision.counter_writes();
    CHECK(parse_message(prepare.mapped().record.locks(), changes.locks));
    for (const proto::Reservation& reservation : changes.locks.reservations()) {
      correct_later_rows(order, site_id, reservation);
    }
    add_changes(order, std::move(changes));
  }
  release_pin(site.prepare_pins, prepare.mapped().previous_index);
}

// A resumed reader needs these changes, and every prepare that may yet correct them.
void TransactionMerger::add_changes(Order order, SiteChanges changes) {
  if (order <= last_order_) return;
  Site& site = sites_[changes.site - 1];
  const auto [index, pin] =
      site.prepare_pins.empty()
          ? std::pair<LogIndex, Pin>(site.position.index(), {site.position.term()})
          : std::pair<LogIndex, Pin>(*site.prepare_pins.begin());
  ++site.commit_pins.try_emplace(index, Pin{pin.term}).first->second.count;
  if (changes.site == get_home_site(order.second)) {
    kv::visit_writes(changes.writes, [&](const kv::Write& write) {
      site.writers[std::string(write.key)].push_back(order);
    });
  }
  pending_[order].push_back({std::move(changes), index});
}

// A commit record has whole rows, also for its reservations. Such a row lacks the deltas of an
// earlier transaction whose decision was logged after it.
void TransactionMerger::correct_later_rows(Order order, SiteId site_id,
                                           const proto::Reservation& reservation) {
  const auto& writers = sites_[site_id - 1].writers;
  const auto found = writers.find(reservation.key());
  if (found == writers.end()) return;
  for (const Order& writer : found->second) {
    if (writer < order) continue;
    SiteChanges& changes =
        std::ranges::find(pending_.at(writer), site_id, [](const PendingChanges& pending) {
          return pending.changes.site;
        })->changes;
    std::string corrected;
    kv::visit_writes(changes.writes, [&](const kv::Write& write) {
      if (write.key != reservation.key() || write.kind != kv::WriteKind::put) {
        return kv::append_write(corrected, write);
      }
      std::string row(write.value);
      for (const proto::CounterChange& change : reservation.changes()) {
        sql::add_to_row_counter(row, change.column(), change.delta());
      }
      kv::append_write(corrected, {write.kind, write.key, row});
    });
    changes.writes = std::move(corrected);
  }
}

std::optional<CommittedTransaction> TransactionMerger::take_transaction() {
  while (!pending_.empty() && has_started() &&
         pending_.begin()->first.first <= get_resolved_timestamp()) {
    auto next = pending_.extract(pending_.begin());
    const Order order = next.key();
    CommittedTransaction transaction{order.second, order.first};
    for (PendingChanges& pending : next.mapped()) {
      Site& site = sites_[pending.changes.site - 1];
      release_pin(site.commit_pins, pending.pinned_index);
      kv::visit_writes(pending.changes.writes, [&](const kv::Write& write) {
        const auto found = site.writers.find(std::string(write.key));
        if (found == site.writers.end()) return;
        std::erase(found->second, order);
        if (found->second.empty()) site.writers.erase(found);
      });
      transaction.sites.push_back(std::move(pending.changes));
    }
    if (order <= last_order_) continue;
    last_order_ = order;
    std::ranges::sort(transaction.sites, {}, &SiteChanges::site);
    transaction.cursor = get_cursor();
    return transaction;
  }
  return std::nullopt;
}

proto::ChangeCursor TransactionMerger::get_cursor() const {
  proto::ChangeCursor cursor;
  cursor.set_timestamp(last_order_.first);
  cursor.set_transaction_id(to_integer(last_order_.second));
  for (const Site& site : sites_) {
    proto::StreamPosition& position = *cursor.add_positions() = site.position;
    for (const PinMap* pins : {&site.prepare_pins, &site.commit_pins}) {
      if (pins->empty() || pins->begin()->first >= position.index()) continue;
      position.set_index(pins->begin()->first);
      position.set_term(pins->begin()->second.term);
    }
  }
  return cursor;
}

}  // namespace interlock::cli
