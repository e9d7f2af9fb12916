#include "model/survival/simulation.h"

namespace interlock::survival_model {

bool Simulation::has_conflict(const Group& group, const Transaction& transaction) const {
  for (const auto& [id, branch] : group.branches)
    if (branch.holds_locks && id != transaction.id)
      for (Access held : branch.transaction->parts.at(group.site))
        for (Access requested : transaction.parts.at(group.site))
          if (held.key == requested.key &&
              !(held.mode == Mode::read && branch.has_lost_read_locks) &&
              (held.mode != requested.mode || held.mode == Mode::exclusive))
            return true;
  return false;
}

void Simulation::execute_part(Group& group, Transaction& transaction, Time deadline) {
  const auto branch = group.branches.find(transaction.id);
  if (branch == group.branches.end()) return;
  if (!has_conflict(group, transaction)) return finish_part(group, branch->second);
  if (now_ < deadline)
    return schedule_for(
        group, 15, [=, this, &group, &transaction] { execute_part(group, transaction, deadline); });
  group.branches.erase(branch);
  send_no_vote(group, transaction);
}

void Simulation::send_no_vote(Group& group, Transaction& transaction) {
  send_to_site(group, transaction.home, [this, &transaction](Group& home) {
    abort_transaction(home, transaction, /*is_no_vote=*/true);
  });
}

void Simulation::start_part(Group& group, Transaction& transaction) {
  group.branches[transaction.id] = {&transaction};
  execute_part(group, transaction, now_ + (draw(6) == 0 ? 2500 : 300));
}

bool Simulation::is_eligible(const Group& group, const Transaction& transaction) const {  // Rule 5.
  return (defects[eligible_below_lease] ? read_clock(group) + 1 : get_lease(group)) <=
         transaction.fallback;
}

bool Simulation::needs_prepare(const Transaction& transaction, int site) {  // Rule 4.
  return transaction.has_writes && site != transaction.earlier_round_site &&
         (!defects[reader_does_not_prepare] ||
          std::ranges::any_of(transaction.parts.at(site),
                              [](Access a) { return a.mode != Mode::read; }));
}

void Simulation::finish_part(Group& group, Branch& branch) {
  Transaction& transaction = *branch.transaction;
  if (draw(100) < failure_percent_) {  // Rule 4: a violated constraint, for example.
    transaction.has_failed_part = true;
    if (!defects[failed_part_logs]) return send_no_vote(group, transaction);
  }
  renew_bound(group);
  branch.holds_locks = true, branch.lease = get_lease(group);
  std::vector<std::pair<int, Time>> assigners;
  for (Access access : transaction.parts.at(group.site)) {
    if (access.mode != Mode::blind) {
      transaction.reads[group.site].push_back(
          {access.key, group.state.read_key(access.key, 1L << 60)});
      continue;
    }
    for (const auto& [id, p] : group.state.prepared)
      if (writes_key(*p.transaction, group.site, access.key)) {
        const Branch& other = group.branches.at(id);
        assigners.emplace_back(
            p.transaction->home,
            std::max(other.lease, defects[assigner_limit_omits_fallback] ? 0 : other.hold_limit));
      }
  }
  const bool is_home = group.site == transaction.home;
  const Vote vote = {branch.lease,
                     is_eligible(group, transaction) && (transaction.earlier_round_site < 0 ||
                                                         defects[earlier_round_site_omitted])};
  if (!is_home && needs_prepare(transaction, group.site)) {
    append_record(group, {.type = RecordType::prepare,
                          .transaction = &transaction,
                          .vote = read_clock(group),
                          .flag = vote.is_eligible});
    if (vote.is_eligible) branch.hold_limit = transaction.fallback;
  }
  if (is_home && transaction.has_writes && transaction.parts.size() > 1 && vote.is_eligible) {
    append_record(group, {.type = RecordType::intent, .transaction = &transaction});
    group.coordinations.at(transaction.id).intent_index = group.log_end->index;
  }
  // Rule 7: a site may refuse after it has logged its prepare, for example for lost locks.
  if (transaction.has_failed_part || draw(100) < failure_percent_)
    return send_no_vote(group, transaction);
  send_to_site(group, transaction.home,
               [=, this, &transaction, site = group.site, clock = read_clock(group)](Group& home) {
                 const auto found = home.coordinations.find(transaction.id);
                 if (found == home.coordinations.end()) return;
                 found->second.votes[site] = vote;
                 found->second.read_timestamp = std::max(found->second.read_timestamp, clock);
                 found->second.assigners.insert(found->second.assigners.end(), assigners.begin(),
                                                assigners.end());
                 try_commit(home, transaction.id);
               });
}

void Simulation::receive_decision(Group& group, const Transaction& transaction, bool is_committed,
                                  Time timestamp) {
  if (group.state.prepared.contains(transaction.id))
    append_record(group, {.type = RecordType::decision,
                          .transaction = &transaction,
                          .time = timestamp,
                          .flag = is_committed});
  group.branches.erase(transaction.id);
}

void Simulation::sweep_branches(Group& group) {
  std::vector<int> expired_ids;
  for (auto& [id, branch] : group.branches) {
    Transaction& transaction = *branch.transaction;
    if (transaction.home == group.site || !branch.holds_locks) continue;
    const Time limit =
        std::max(branch.lease, defects[read_locks_expire_before_fallback] ? 0 : branch.hold_limit);
    if (read_clock(group) > limit &&
        now_ >= group.heard_times[transaction.home] + silence_timeout) {
      branch.has_lost_read_locks = true;
      if (!group.state.prepared.contains(id)) expired_ids.push_back(id);
    }
    if (now_ > transaction.start_time + 500)
      send_to_site(group, transaction.home, [this, &transaction, site = group.site](Group& home) {
        answer_inquiry(home, transaction, site);
      });
  }
  for (const int id : expired_ids) group.branches.erase(id);
}

}  // namespace interlock::survival_model
