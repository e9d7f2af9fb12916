#include "model/survival/simulation.h"

namespace interlock::survival_model {

bool Simulation::is_pending(const Group& home, const Transaction& transaction) {
  return transaction.term > home.term || transaction.epoch > home.epoch ||
         home.coordinations.contains(transaction.id) ||
         (home.state.intents.contains(transaction.id) && !defects[inquiry_aborts_intent]);
}

void Simulation::answer_inquiry(Group& home, const Transaction& transaction, int site) {
  if (!is_pending(home, transaction)) send_decision(home, transaction, site);
}

void Simulation::send_decision(Group& home, const Transaction& transaction, int site) {
  const auto commit = home.state.commits.find(transaction.id);
  const Time timestamp = commit == home.state.commits.end() ? 0 : commit->second;
  send_to_site(home, site, [=, this, &transaction](Group& to) {
    receive_decision(to, transaction, timestamp != 0, timestamp);
  });
}

void Simulation::end_transaction(Group& home, const Transaction& transaction) {
  home.coordinations.erase(transaction.id), home.branches.erase(transaction.id),
      home.recovered_votes.erase(transaction.id);
  for (const auto& [site, part] : transaction.parts)
    if (site != home.site) send_decision(home, transaction, site);
}

void Simulation::cancel_intent(Group& home, const Transaction& transaction) {
  append_record(
      home,
      {.type = RecordType::cancel, .transaction = &transaction, .time = transaction.fallback});
}

void Simulation::abort_transaction(Group& home, Transaction& transaction,
                                   bool is_no_vote) {  // Rule 7.
  if (!home.coordinations.contains(transaction.id)) return;
  const bool has_intent = home.state.intents.contains(transaction.id);
  if (has_intent && !defects[cancel_after_release]) cancel_intent(home, transaction);
  end_transaction(home, transaction);
  if (has_intent && fault_schedule == Schedule::late_cancels)
    inject_loss_after_cancel(home, transaction);
  if (has_intent && defects[cancel_after_release])
    return schedule_for(home, 300,
                        [this, &home, &transaction] { cancel_intent(home, transaction); });
  const auto reply = [&transaction] { transaction.is_reported_aborted = true; };
  if (!has_intent || (is_no_vote && defects[no_vote_skips_witness]) ||
      defects[abort_reply_before_witness])
    return reply();
  wait_for_witness(home, home.log_end->index, reply);
}

void Simulation::begin_transaction(Group& home) {
  Transaction& transaction =
      transactions_.emplace_back(static_cast<int>(transactions_.size()), home.site);
  const bool is_read_only = draw(5) == 0;
  transaction.parts[home.site];
  for (long count = 1 + draw(3); count > 0; --count) {
    const int site = draw(3) == 0 ? home.site : draw(site_count_), key = draw(key_count_);
    const Mode mode = is_read_only                 ? Mode::read
                      : draw(100) < blind_percent_ ? Mode::blind
                      : draw(2)                    ? Mode::read
                                                   : Mode::exclusive;
    std::vector<Access>& part = transaction.parts[site];
    if (std::ranges::find(part, key, &Access::key) != part.end()) continue;
    part.push_back({key, mode});
    transaction.has_writes |= mode != Mode::read;
  }
  for (const auto& [site, part] : transaction.parts)
    if (site != home.site &&
        std::ranges::all_of(part, [](Access a) { return a.mode == Mode::read; }) && draw(4) == 0)
      transaction.earlier_round_site = site;
  transaction.start_time = now_,
  transaction.fallback = read_clock(home) + fallback_lead * (1 + defects[fallback_above_bound]);
  transaction.epoch = home.epoch, transaction.term = home.term;
  home.coordinations[transaction.id] = {&transaction};
  for (const auto& [site, part] : transaction.parts)
    if (site != home.site)
      send_to_site(home, site, [this, &transaction](Group& to) { start_part(to, transaction); });
  schedule_for(home, draw(60), [this, &home, &transaction] {
    if (home.coordinations.contains(transaction.id)) start_part(home, transaction);
  });
  if (transaction.has_writes && blind_percent_ > 0)
    for (int site = 0; site < site_count_; ++site) request_clock(home, transaction.id, site);
  schedule_for(home, draw(5) == 0 ? 60 + draw(200) : 1000 + draw(6000),
               [this, &home, &transaction] { abort_transaction(home, transaction, false); });
  schedule(draw(8000), [this, &transaction] { request_status(transaction); });
}

void Simulation::request_clock(Group& home, int id, int site) {
  if (site == home.site) return;
  send_to_site(home, site, [=, this, home_site = home.site](Group& to) {
    send_to_site(to, home_site, [=, this](Group& asker) {
      if (asker.coordinations.contains(id))
        asker.coordinations.at(id).fresh_clock_sites.insert(site), try_commit(asker, id);
    });
  });
}

void Simulation::renew_lease(Group& home, int id, int site) {
  send_to_site(home, site, [=, this, home_site = home.site](Group& to) {
    const auto branch = to.branches.find(id);
    if (branch == to.branches.end() || branch->second.has_lost_read_locks) return;
    branch->second.lease = get_lease(to);
    send_to_site(to, home_site, [=, this, lease = get_lease(to)](Group& asker) {
      if (asker.coordinations.contains(id))
        asker.coordinations.at(id).votes.at(site).lease = lease, try_commit(asker, id, false);
    });
  });
}

long Simulation::get_mark_index(const Group& group, int key, Time timestamp) const {  // Rule 8.
  long index = 0;
  for (const Mark& mark : group.state.marks[key])
    if (mark.timestamp <= timestamp && !defects[result_before_witness]) index = mark.index;
  return index;
}

void Simulation::try_commit(Group& home, int id, bool may_renew) {
  const Coordination coordination = home.coordinations.at(id);
  Transaction& transaction = *coordination.transaction;
  if (coordination.votes.size() < transaction.parts.size()) return;
  for (const auto& [site, limit] : coordination.assigners)
    if (site != home.site && !coordination.fresh_clock_sites.contains(site) &&
        read_clock(home) <= limit)
      return;
  const Time timestamp = transaction.has_writes ? read_clock(home) : coordination.read_timestamp;
  bool is_within_leases = true, is_implicit = coordination.intent_index != 0;
  for (const auto& [site, vote] : coordination.votes) {
    is_implicit &=
        vote.is_eligible || defects[reply_ignores_eligibility] || !needs_prepare(transaction, site);
    if (site == home.site || timestamp <= vote.lease) continue;
    is_within_leases = false;
    if (may_renew) renew_lease(home, id, site);
  }
  if (!is_within_leases) return;
  advance_clock(home, timestamp);
  if (!transaction.has_writes) return send_read_results(home, transaction, timestamp);
  append_record(home, {.type = RecordType::commit, .transaction = &transaction, .time = timestamp});
  long index = is_implicit ? coordination.intent_index : home.log_end->index;  // Rule 6.
  if (defects[is_implicit ? reply_before_intent_witness : reply_before_witness]) index = 0;
  end_transaction(home, transaction);
  const auto reply = [=, this, &transaction] {
    transaction.is_reported_committed = true, transaction.acknowledge_time = now_;
    ++counters[is_implicit ? "acknowledged_by_intent" : "acknowledged_by_commit_record"];
  };
  const bool is_at_follower = draw(2);
  if (is_at_follower && defects[gateway_replies_on_apply]) index = 0;
  const auto is_ready = [=, &home, record = home.log_end] {
    return get_witnessed_index(home) >= index && contains_entry(home.committed, record);
  };
  if (is_at_follower) return home.gateway_waiters.push_back({is_ready, reply});
  wait_until(home, is_ready, reply);
}

void Simulation::send_read_results(Group& home, Transaction& transaction, Time timestamp) {
  long index = 0;
  for (Access access : transaction.parts.at(home.site))
    index = std::max(index, get_mark_index(home, access.key, 1L << 60));
  end_transaction(home, transaction);
  wait_until(
      home,
      [=, this, &home] {
        return get_witnessed_index(home) >= index && may_reply(home) &&
               get_witnessed_bound(home) >= timestamp;
      },
      [=, this, &transaction] {
        for (const auto& [site, reads] : transaction.reads)
          for (const Read& read : reads)
            results_.push_back({site, read, timestamp, transaction.start_time, true});
      });
}

void Simulation::request_status(Transaction& transaction) {
  Group* home = draw_primary(transaction.home);
  if (!home || !transaction.has_writes || is_pending(*home, transaction)) return;
  const bool is_committed = home->state.commits.contains(transaction.id);
  wait_for_witness(
      *home, defects[status_before_witness] ? 0 : home->log_end->index, [=, &transaction] {
        (is_committed ? transaction.is_reported_committed : transaction.is_reported_aborted) = true;
      });
}

}  // namespace interlock::survival_model
