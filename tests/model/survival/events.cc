#include <cstdio>

#include "model/survival/simulation.h"

namespace interlock::survival_model {

long Simulation::draw(long count) { return static_cast<long>(generator_() % count); }

void Simulation::schedule(Time delay, std::function<void()> action) {
  events_.push({now_ + delay, ++sequence_, std::move(action)});
}

// Runs `action` after `delay`, unless the leader of `group` has changed.
void Simulation::schedule_for(Group& group, Time delay, std::function<void()> action) {
  schedule(delay, [this, &group, term = group.term, action = std::move(action)] {
    if (group.term == term && group.role != Role::destroyed) action(), run_waiters(group);
  });
}

void Simulation::print_event(const char* name, const Group& group, long value) const {
  if (is_tracing)
    std::printf(
        "%6ld %-16s site=%d group=%d region=%d role=%d epoch=%ld index=%ld witnessed=%ld set=%x "
        "value=%ld\n",
        now_, name, group.site, group.id, group.region, static_cast<int>(group.role), group.epoch,
        get_index(group.log_end), get_witnessed_index(group),
        group.log_end ? group.log_end->witness_set : 0, value);
}

bool Simulation::is_linked(int from, int to) const {
  return from == to || (now_ >= cut_until_[from][to]);
}

void Simulation::send_packet(const Group& from, Group& to, Handler handler) {
  if (!is_linked(from.region, to.region) || (now_ < fault_end_time && draw(1000) < loss_per_mille_))
    return;
  Time delay = from.region == to.region ? 1 : 40 + draw(21);
  if (now_ < slow_until_[from.region][to.region]) delay += draw(max_message_delay);
  if (now_ < fault_end_time && draw(1000) < delay_per_mille_)
    delay += draw(draw(2) ? 300 : max_message_delay);
  schedule(delay, [this, &to, handler = std::move(handler)] {
    if (to.role != Role::destroyed) handler(to), run_waiters(to);
  });
}

void Simulation::wait_until(Group& group, std::function<bool()> is_ready,
                            std::function<void()> action) {
  if (is_ready()) return action();
  group.waiters.push_back({std::move(is_ready), std::move(action)});
}

void Simulation::run_waiters(Group& group) {
  // Only these values can make a waiter ready, except for the passing of time.
  const auto inputs =
      std::tuple(group.witnessed, group.committed, group.state.outcome_count, now_ / 100);
  if (std::exchange(group.waiter_inputs, inputs) == inputs) return;
  for (Waiter& waiter : std::exchange(group.waiters, {}))
    wait_until(group, std::move(waiter.is_ready), std::move(waiter.action));
  std::erase_if(group.gateway_waiters, [](const Waiter& waiter) {
    if (!waiter.is_ready()) return false;
    waiter.action();
    return true;
  });
}

std::string Simulation::run_seed() {
  for (int site = 0; site < site_count_; ++site) {
    Group& group = add_group(site, site, Role::primary);
    group.state.site = site;
    append_record(group, {.type = RecordType::bound, .time = 10000},
                  ((1u << site_count_) - 1) & ~(1u << site));
    chosen_[site] = group.committed = group.witnessed = group.log_end;
  }
  for (int site = 0; site < site_count_; ++site) {
    Group& group = groups_[site];
    for (int other = 0; other < site_count_; ++other)
      append_record(
          group,
          {.type = RecordType::witness, .site = other, .holder = site, .position = chosen_[other]});
    start_leader(group);
    add_group(site, (site + 1) % site_count_, Role::standby).log_end = group.log_end;
  }
  schedule(300, [this] { run_client(), supervise_sites(); });
  schedule(1500, [this] {
    if (fault_schedule == Schedule::failback_island) return inject_failback_island();
    if (fault_schedule == Schedule::witness_elections) return inject_witness_election();
    if (fault_schedule == Schedule::late_cancels) return;
    fault_schedule == Schedule::late_messages ? inject_late_messages() : inject_fault();
  });
  if (blind_percent_ > 0 && draw(4) == 0)
    schedule(500, [this] { inject_skewed_loss(); });
  else if (draw(6) == 0)
    schedule(1000, [this] { inject_island(); });
  else if (draw(3) == 0)
    schedule(1000, [this] { inject_clock_jump(60 + draw(600)); });
  Time check_time = client_end_time + 9000;
  while (true) {
    if (events_.top().time >= check_time) {
      const std::string violation = check_history();
      if (check_time >= end_time ||
          (violation != "site_not_served" && violation != "left_in_doubt")) {
        for (const Group& group : groups_) print_event("final", group, group.awaits_restart_check);
        return violation;
      }
      check_time += 7000;
    }
    const Event event = std::move(const_cast<Event&>(events_.top()));
    events_.pop();
    now_ = event.time;
    event.action();
  }
}

}  // namespace interlock::survival_model
