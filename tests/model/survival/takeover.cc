#include <bit>

#include "model/survival/simulation.h"

namespace interlock::survival_model {

void Simulation::reset_leader(Group& group) {
  group.term = ++term_count_, group.is_flush_scheduled = group.is_commit_scheduled = false;
  group.branches.clear(), group.coordinations.clear(), group.recovered_votes.clear();
  group.restart_answers.clear(), group.waiters.clear(), group.campaign.reset();
}

// The new leader may lack any of the entries that are not committed.
void Simulation::elect_leader(Group& group) {
  for (long count = draw(1 + group.log_end->index - group.committed->index); count > 0; --count)
    group.log_end = group.log_end->previous, ++counters["dropped_proposals"];
  group.state = build_state(group.site, group.log_end);
  if (defects[election_cancels_inherited])
    for (auto& [id, intent] : group.state.intents) intent.is_inherited = false;
  start_leader(group);
}

void Simulation::start_leader(Group& group) {
  reset_leader(group);
  group.committed = group.log_end, group.next_sequence_value = group.state.sequence_limit;
  print_event("start_leader", group, group.awaits_restart_check);
  group.accept_times.fill(now_), group.heard_times.fill(now_), group.start_time = now_;
  group.clock_offset = group.state.bound + 1 - now_;
  run_timer(group);
  if (!group.awaits_restart_check) resume_transactions(group);
}

void Simulation::resume_transactions(Group& group) {
  renew_bound(group);
  for (const auto& [id, p] : group.state.prepared)
    group.branches[id] = {&transactions_[id], true, true};
  for (const auto& [id, intent] : std::map(group.state.intents)) {
    if (!intent.is_inherited || defects[recovery_aborts_intents]) {
      cancel_intent(group, *intent.transaction);
      continue;
    }
    group.branches[id] = {&transactions_[id], true, true};
    group.recovered_votes[id] = {group.site};
    ++counters["inherited_intents"];
  }
}

void Simulation::query_participants(Group& home, const Transaction& transaction) {  // Rule 14.
  for (const auto& [site, part] : transaction.parts) {
    if (site == home.site) continue;
    send_to_site(home, site, [this, &transaction](Group& to) {
      const auto p = to.state.prepared.find(transaction.id);
      const bool is_yes = !needs_prepare(transaction, to.site) ||
                          (p != to.state.prepared.end() && p->second.is_eligible);
      send_to_site(to, transaction.home, [=, this, &transaction, site = to.site](Group& asker) {
        receive_recovered_vote(asker, transaction, site, is_yes);
      });
    });
  }
}

void Simulation::receive_recovered_vote(Group& home, const Transaction& transaction, int site,
                                        bool is_yes) {
  const auto votes = home.recovered_votes.find(transaction.id);
  if (votes == home.recovered_votes.end()) return;
  votes->second.insert(site);
  if (is_yes && votes->second.size() < transaction.parts.size() &&
      !defects[recovery_needs_one_prepare])
    return;
  const Time timestamp =
      defects[recovery_uses_current_clock] ? read_clock(home) : transaction.fallback;
  if (is_yes)
    append_record(home,
                  {.type = RecordType::commit, .transaction = &transaction, .time = timestamp});
  else
    cancel_intent(home, transaction);
  if (is_yes)
    ++counters[transaction.acknowledge_time >= 0 ? "recovered_acknowledged_commits"
                                                 : "recovered_other_commits"];
  end_transaction(home, transaction);
}

void Simulation::check_restart(Group& group) {  // Rule 15.
  for (Group& other : groups_) {
    if (other.role != Role::primary || !(group.log_end->witness_set >> other.site & 1) ||
        group.restart_answers.contains(other.site))
      continue;
    send_packet(
        group, other, [this, &group, term = group.term, own_epoch = group.epoch](Group& to) {
          if (to.role != Role::primary) return;
          const Tail& tail = to.state.tails[group.site];
          if (*tail.promised_epochs.rbegin() > own_epoch ||
              std::pair(own_epoch, term) < tail.leader)
            return;
          if (std::pair(own_epoch, term) > tail.leader && !defects[restart_does_not_fence])
            append_record(
                to,
                {.type = RecordType::term, .site = group.site, .number = term, .epoch = own_epoch});
          const Handler receive_answer = [=, this, site = to.site, epoch = to.epoch,
                                          position = tail.position](Group& asker) {
            if (asker.term != term || !asker.awaits_restart_check ||
                epoch < asker.state.tails[site].position->epoch)
              return;
            asker.has_old_disks |= !contains_entry(asker.log_end, position);
            if (asker.has_old_disks) return;
            asker.restart_answers.insert(site);
            if (std::ssize(asker.restart_answers) + defects[restart_check_omits_one_witness] <
                std::popcount(asker.log_end->witness_set))
              return;
            asker.awaits_restart_check = false;
            print_event("restart_checked", asker);
            if (!defects[restart_cancels_intents])
              append_record(asker, {.type = RecordType::restart});
            resume_transactions(asker);
          };
          wait_for_commit(to, to.log_end->index,
                          [=, this, &to, &group] { send_packet(to, group, receive_answer); });
        });
  }
}

void Simulation::run_timer(Group& group) {
  schedule_for(group, 200, [this, &group] { run_timer(group); });
  if (group.awaits_restart_check) return check_restart(group);
  if (now_ == group.start_time) return;
  renew_bound(group), update_witness_set(group), sweep_branches(group), flush_log(group);
  for (const auto& [id, coordination] : std::map(group.coordinations)) try_commit(group, id);
  for (const auto& [id, votes] : group.recovered_votes)
    query_participants(group, transactions_[id]);
  for (Group& other : groups_) {
    const Group& known = groups_[group.routes[other.site]];
    if (other.site != group.site && other.role == Role::primary &&
        is_linked(other.region, group.region) &&
        other.epoch + (known.role != Role::primary) > known.epoch)
      group.routes[other.site] = other.id;
    if (other.site == group.site && &other != &group && other.role != Role::destroyed &&
        group.witnessed)
      send_to_standby(group, other);
  }
  for (int site = 0; site < site_count_; ++site)
    if (site != group.site && !is_witness(group, site)) send_to_site(group, site, nullptr);
}

// The standby gets witnessed entries only. A deposed primary becomes a standby from a snapshot.
void Simulation::send_to_standby(Group& group, Group& standby) {
  send_packet(group, standby,
              [this, &group, position = group.witnessed, term = group.term](Group& to) {
                if (to.campaign || position->epoch < to.epoch ||
                    (position->epoch == to.epoch && to.role == Role::primary))
                  return;
                if (to.role == Role::primary)
                  reset_leader(to), to.gateway_waiters.clear(),
                      to.role = Role::standby, to.log_end = to.committed = to.witnessed = nullptr,
                      to.has_old_disks = false;
                to.epoch = position->epoch;
                if (!to.log_end || is_later(position, to.log_end)) to.log_end = position;
                send_packet(to, group, [=](Group& primary) {
                  if (primary.term == term)
                    primary.standby_index = std::max(primary.standby_index, position->index);
                });
              });
}

void Simulation::start_campaign(Group& candidate) {
  last_campaign_time_ = campaign_times_[candidate.site] = now_;
  const auto campaign = candidate.campaign = std::make_shared<Campaign>(++epoch_count_, now_);
  print_event("campaign", candidate, campaign->epoch);
  run_campaign(candidate, campaign);
}

void Simulation::run_campaign(Group& candidate, const std::shared_ptr<Campaign>& campaign) {
  if (candidate.role == Role::destroyed || candidate.epoch == campaign->epoch) return;
  const bool has_failed =
      candidate.campaign != campaign || now_ > campaign->start_time + campaign_timeout;
  if (has_failed && candidate.campaign == campaign) candidate.campaign.reset();
  if (has_failed &&
      (defects[no_withdrawal] || now_ > std::max(fault_end_time, campaign->start_time) + 8000))
    return;
  schedule(has_failed ? 700 : 300, [=, this, &candidate] { run_campaign(candidate, campaign); });
  for (Group& other : groups_) {
    if (other.role != Role::primary || other.site == candidate.site) continue;
    if (!has_failed) {
      send_packet(candidate, other,
                  [=, this, &candidate](Group& to) { receive_fence(to, candidate, campaign); });
      continue;
    }
    send_packet(
        candidate, other,
        [this, site = candidate.site, epoch = campaign->epoch](Group& to) {  // Rule 13.
          if (to.role == Role::primary && !to.state.tails[site].released_epochs.contains(epoch))
            append_record(to, {.type = RecordType::release, .site = site, .number = epoch});
        });
  }
}

void Simulation::receive_fence(Group& group, Group& candidate,
                               const std::shared_ptr<Campaign>& campaign) {  // Rule 11.
  if (!is_active(group)) return;
  const Tail& tail = group.state.tails[candidate.site];
  if (campaign->epoch < *tail.promised_epochs.rbegin() ||
      tail.released_epochs.contains(campaign->epoch))
    return;
  if (!tail.promised_epochs.contains(campaign->epoch)) {
    append_record(group,
                  {.type = RecordType::promise, .site = candidate.site, .number = campaign->epoch});
    if (defects[fence_only_at_apply])
      group.fence_apply_times[candidate.site] = now_ + commit_delay_;
  }
  const Promise promise = {tail.position, tail.base_index, tail.holder == group.id};
  const long index = defects[promise_not_witnessed] ? 0 : group.log_end->index;
  const Time expiry_time = defects[promise_before_lease_expiry]
                               ? 0
                               : group.accept_times[candidate.site] + silence_timeout;
  wait_until(
      group,
      [=, this, &group] { return get_witnessed_index(group) >= index && now_ >= expiry_time; },
      [=, this, &group, &candidate] {
        send_packet(group, candidate, [=, this, site = group.site, id = group.id](Group& to) {
          if (to.campaign == campaign)
            campaign->promises[site] = promise, to.routes[site] = id, try_takeover(to);
        });
      });
}

void Simulation::try_takeover(Group& candidate) {  // Rule 12.
  const Campaign campaign = *candidate.campaign;
  const Entry* best = nullptr;
  for (const auto& [site, promise] : campaign.promises)
    if (!best || is_later(promise.position, best)) best = promise.position;
  int missing_count = 0;
  const unsigned witness_set =
      (defects[takeover_uses_own_witness_set] ? candidate.log_end : best)->witness_set;
  for (int site = 0; site < site_count_; ++site)
    missing_count += (witness_set >> site & 1) && !campaign.promises.contains(site);
  const unsigned remaining_set = best->witness_set & choose_witness_set(candidate);
  if (missing_count > defects[takeover_omits_one_witness] || remaining_set == 0) return;
  if (!contains_entry(candidate.log_end, best)) {
    const bool is_contiguous =
        contains_entry(best, candidate.log_end) &&
        best->chunk_count - candidate.log_end->chunk_count <= max_tail_chunk_count &&
        std::ranges::any_of(campaign.promises, [&](const auto& p) {
          return p.second.position == best && p.second.has_entries &&
                 p.second.base_index <= candidate.log_end->index;
        });
    if (!is_contiguous && !defects[takeover_ignores_gap]) return;
    if (is_contiguous) candidate.log_end = best;
  }
  candidate.standby_index = best->index;
  candidate.role = Role::primary, candidate.epoch = campaign.epoch, candidate.witnessed = nullptr;
  candidate.awaits_restart_check = candidate.has_old_disks = false;
  candidate.gateway_waiters.clear();
  candidate.state = build_state(candidate.site, candidate.log_end);
  append_record(candidate, {.type = RecordType::takeover}, remaining_set);
  start_leader(candidate);
  ++counters["takeovers"];
}

}  // namespace interlock::survival_model
