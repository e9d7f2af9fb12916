#include "model/survival/simulation.h"

namespace interlock::survival_model {

Time Simulation::read_clock(const Group& group) const { return now_ + group.clock_offset; }

void Simulation::advance_clock(Group& group, Time time) {
  group.clock_offset += std::max<Time>(0, time + 1 - read_clock(group));
  renew_bound(group);
}

void Simulation::renew_bound(Group& group) {
  if (group.state.bound - read_clock(group) < bound_lead - 500)
    append_record(group, {.type = RecordType::bound, .time = read_clock(group) + bound_lead});
}

Time Simulation::get_lease(const Group& group) const { return group.state.bound - lease_margin; }

bool Simulation::is_active(const Group& group) {
  return group.role == Role::primary && !group.awaits_restart_check;
}

long Simulation::get_witnessed_index(const Group& group) { return get_index(group.witnessed); }

bool Simulation::has_region_lease(const Group& group) const {  // Rule 9.
  return is_active(group) && group.witnessed &&
         now_ < group.witnessed->proposal_time + region_lease;
}

bool Simulation::may_reply(const Group& group) const {
  return defects[no_region_lease] ? group.witnessed != nullptr : has_region_lease(group);
}

void Simulation::wait_for_witness(Group& group, long index, std::function<void()> action) {
  wait_until(
      group, [=, this, &group] { return get_witnessed_index(group) >= index && may_reply(group); },
      std::move(action));
}

bool Simulation::is_witness(const Group& group, int site) const {  // Rule 3.
  const unsigned settled_set =
      defects[new_witness_counts_at_once]
          ? ~0u
          : (group.witnessed ? group.witnessed : group.log_end)->witness_set;
  return (group.log_end->witness_set & settled_set & choose_witness_set(group)) >> site & 1;
}

void Simulation::append_record(Group& group, Record record, unsigned witness_set) {
  const Time closed = std::min(read_clock(group) - 1, group.state.bound);
  group.log_end = &entries_.emplace_back(
      group.log_end, get_index(group.log_end) + 1, group.epoch,
      witness_set ? witness_set : group.log_end->witness_set, now_, closed, record,
      (group.log_end ? group.log_end->chunk_count : 0) + (record.type == RecordType::chunk));
  group.state.apply_entry(*group.log_end);
  if (!std::exchange(group.is_commit_scheduled, true))
    schedule_for(group, 1 + draw(commit_delay_),
                 [&group] { group.committed = group.log_end, group.is_commit_scheduled = false; });
  if (record.type == RecordType::witness || std::exchange(group.is_flush_scheduled, true)) return;
  schedule_for(group, 1 + draw(flush_delay_), [this, &group] { flush_log(group); });
}

void Simulation::wait_for_commit(Group& group, long index, std::function<void()> action) {
  wait_until(group, [=, &group] { return get_index(group.committed) >= index; }, std::move(action));
}

void Simulation::flush_log(Group& group) {
  group.is_flush_scheduled = false;
  for (int site = 0; site < site_count_; ++site)
    if (is_witness(group, site)) send_to_site(group, site, nullptr, /*needs_acknowledgement=*/true);
}

// Rules 1 and 2. `handler` runs at the receiver once it has logged the sender's log. The message
// leaves once `needed_index` is committed, which by default is the log's end.
void Simulation::send_to_site(Group& from, int site, const Handler& handler,
                              bool needs_acknowledgement, long needed_index) {
  if (!is_active(from)) return;
  if (site == from.site) return schedule_for(from, 0, [&from, handler] { handler(from); });
  wait_for_commit(from, needed_index < 0 ? from.log_end->index : needed_index,
                  [=, this, &from, clock = read_clock(from)] {
                    send_committed_message(from, site, handler, needs_acknowledgement, clock);
                  });
}

void Simulation::send_committed_message(Group& from, int site, const Handler& handler,
                                        bool needs_acknowledgement, Time clock) {
  const bool has_log = is_witness(from, site);
  const auto send = [=, this, &from, position = from.committed] {
    const long promised_epoch = *from.state.tails[site].promised_epochs.rbegin();
    if (groups_[from.routes[site]].epoch < promised_epoch && !defects[sends_to_fenced_epoch])
      return;
    const bool carries_log = has_log && !(defects[message_omits_log] && !needs_acknowledgement);
    const long base_index =
        defects[tail_discarded_before_standby] ? get_witnessed_index(from) : from.standby_index;
    send_packet(from, groups_[from.routes[site]],
                [=, this, &from, term = from.term, epoch = from.epoch](Group& to) {
                  if (!is_active(to) || !accept_sender(to, from.site, epoch, term)) return;
                  to.routes[from.site] = from.id;
                  if (carries_log && !is_witness(to, from.site) && !defects[one_sided_witness])
                    return;
                  const Tail& tail = to.state.tails[from.site];
                  if (carries_log && is_later(position, tail.position)) {
                    append_record(to, {.type = RecordType::witness,
                                       .site = from.site,
                                       .holder = to.id,
                                       .position = position,
                                       .base_index = base_index});
                    to.accept_times[from.site] = now_;
                  }
                  to.heard_times[from.site] = now_;
                  const long index = defects[handled_before_commit] ? 0 : to.log_end->index;
                  advance_clock(to, clock);
                  if (needs_acknowledgement)
                    send_to_site(
                        to, from.site,
                        [=, this, witness_site = to.site](Group& sender) {
                          if (sender.epoch == epoch && sender.term == term &&
                              is_witness(sender, witness_site))
                            record_witnessed(sender, position);
                        },
                        false, index);
                  if (handler) wait_for_commit(to, index, [=, &to] { handler(to); });
                });
  };
  if (has_log || defects[colocated_message_not_held]) return send();
  wait_for_witness(from, from.committed->index, send);
}

bool Simulation::accept_sender(Group& to, int site, long epoch, long term) {  // Rules 11 and 15.
  const Tail& tail = to.state.tails[site];
  const long promised_epoch = *tail.promised_epochs.rbegin();
  const bool is_unfenced = defects[promise_does_not_fence] || now_ < to.fence_apply_times[site];
  if (epoch < (is_unfenced ? tail.position->epoch : promised_epoch) ||
      std::pair(epoch, term) < tail.leader)
    return false;
  if (epoch > promised_epoch)
    append_record(to, {.type = RecordType::promise, .site = site, .number = epoch});
  if (std::pair(epoch, term) > tail.leader)
    append_record(to, {.type = RecordType::term, .site = site, .number = term, .epoch = epoch});
  return true;
}

void Simulation::record_witnessed(Group& group, const Entry* position) {
  if (position->index <= get_witnessed_index(group)) return;
  group.witnessed = position;
  if (!record_chosen_entry(group.site, position)) print_event("forked_log", group);
}

bool Simulation::record_chosen_entry(int site, const Entry* position) {
  if (contains_entry(chosen_[site], position)) return true;
  const bool is_extension = contains_entry(position, std::exchange(chosen_[site], position));
  has_forked_log_ |= !is_extension;
  return is_extension;
}

Time Simulation::get_witnessed_bound(const Group& group) const {
  if (defects[unwitnessed_bound]) return group.state.bound;
  for (const Entry* entry = group.witnessed; entry; entry = entry->previous)
    if (entry->record.type == RecordType::bound) return entry->record.time;
  return 0;
}

// Rule 3: the sites that were last heard from another region. One change at a time.
void Simulation::update_witness_set(Group& group) {
  if (!group.witnessed || group.witnessed->witness_set != group.log_end->witness_set) return;
  const unsigned witness_set = choose_witness_set(group);
  if (witness_set != 0 && witness_set != group.log_end->witness_set)
    append_record(group, {}, witness_set);
}

unsigned Simulation::choose_witness_set(const Group& group) const {
  unsigned witness_set = 0;
  for (int site = 0; site < site_count_; ++site)
    if (site != group.site &&
        (groups_[group.routes[site]].region != group.region || defects[colocated_witness]))
      witness_set |= 1u << site;
  return witness_set;
}

}  // namespace interlock::survival_model
