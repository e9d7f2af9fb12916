#include "model/survival/simulation.h"

namespace interlock::survival_model {

Group* Simulation::draw_group(const std::function<bool(const Group&)>& is_suitable) {
  std::vector<Group*> groups;
  for (Group& group : groups_)
    if (group.role != Role::destroyed && is_suitable(group)) groups.push_back(&group);
  return groups.empty() ? nullptr : groups[draw(groups.size())];
}

Group* Simulation::draw_primary(int site) {
  return draw_group([=](const Group& g) { return g.site == site && is_active(g); });
}

Group* Simulation::find_serving_group(int site) {
  return draw_group([=, this](const Group& g) { return g.site == site && has_region_lease(g); });
}

Group& Simulation::add_group(int site, int region, Role role) {
  return groups_.emplace_back(static_cast<int>(groups_.size()), site, region, role);
}

bool Simulation::is_fenced(const Group& primary) {
  return draw_group([&](const Group& g) {
    return is_active(g) && g.site != primary.site &&
           *g.state.tails[primary.site].promised_epochs.rbegin() > primary.epoch;
  });
}

// True if every site has finished recovering, and has a current standby in another region.
bool Simulation::is_protected() {
  if (now_ < last_campaign_time_ + campaign_timeout / 2 || now_ < loss_time_ + region_lease + 500)
    return false;
  for (int site = 0; site < site_count_; ++site) {
    const Group* primary = find_serving_group(site);
    if (!primary || primary->witnessed->epoch != chosen_[site]->epoch) return false;
    std::set<int> regions;  // Rule 3.
    for (int witness = 0; witness < site_count_; ++witness)
      if (is_witness(*primary, witness)) regions.insert(groups_[primary->routes[witness]].region);
    if (is_fenced(*primary) || draw_group([](const Group& g) { return g.campaign != nullptr; }))
      return false;
    if (!draw_group([&](const Group& g) {
          return g.site == site && g.role == Role::standby && g.region != primary->region &&
                 g.epoch == primary->epoch && get_index(g.log_end) >= primary->standby_index &&
                 (defects[three_regions_protect] || regions.size() - regions.count(g.region) >= 2);
        }))
      return false;
  }
  return true;
}

void Simulation::supervise_sites() {
  schedule(250, [this] { supervise_sites(); });
  for (int site = 0; site < site_count_; ++site) {
    if (Group* primary = find_serving_group(site)) {
      serving_times_[site] = now_;
      if (is_fenced(*primary) && now_ > campaign_times_[site] + campaign_timeout + 2000 &&
          wins_pre_vote(*primary) && !defects[fenced_primary_never_campaigns])
        start_campaign(*primary);  // Rule 13.
      const auto is_remote_copy = [&](const Group& g) {
        return g.site == site && g.region != primary->region;
      };
      if (!draw_group(is_remote_copy) && draw(3) == 0)
        add_group(site, (primary->region + 1 + draw(site_count_ - 1)) % site_count_, Role::standby);
      continue;
    }
    if (now_ < serving_times_[site] + suspicion_delay_ ||
        now_ < campaign_times_[site] + campaign_timeout + 500 || draw(2))
      continue;
    Group* candidate = draw_group([=](const Group& g) {
      return g.site == site && g.log_end && !g.campaign && !g.has_old_disks;
    });
    if (candidate && wins_pre_vote(*candidate)) start_campaign(*candidate);
  }
}

bool Simulation::wins_pre_vote(const Group& candidate) {
  for (int site = 0; site < site_count_; ++site)
    if ((chosen_[candidate.site]->witness_set >> site & 1) && !draw_group([&](const Group& g) {
          return g.site == site && has_region_lease(g) && is_linked(g.region, candidate.region) &&
                 is_linked(candidate.region, g.region);
        }))
      return false;
  return true;
}

void Simulation::cut_links(int region, Time duration, int outgoing_percent, int incoming_percent,
                           bool only_delays) {
  auto& until = only_delays ? slow_until_ : cut_until_;
  const Time limit = std::min(now_ + duration, fault_end_time);
  for (int other = 0; other < site_count_; ++other) {
    if (draw(100) < outgoing_percent) until[region][other] = limit;
    if (draw(100) < incoming_percent) until[other][region] = limit;
  }
}

void Simulation::restart_group(Group& group, bool rolls_back, long entry_count) {
  for (long count = entry_count >= 0 ? entry_count
                    : rolls_back     ? 1 + draw(draw(2) ? 8 : 200)
                                     : 0;
       count > 0 && group.log_end->record.type != RecordType::takeover && group.log_end->index > 12;
       --count)
    group.log_end = group.log_end->previous;
  if (rolls_back)
    group.state = build_state(group.site, group.log_end),
    group.standby_index = std::min(group.standby_index, group.log_end->index);
  while (get_witnessed_index(group) > group.log_end->index)
    group.witnessed = group.witnessed->previous;
  group.gateway_waiters.clear();
  group.awaits_restart_check = !defects[no_restart_check];
  print_event("restart", group, rolls_back);
  start_leader(group);
  ++counters[rolls_back ? "rollbacks" : "restarts"];
}

void Simulation::inject_loss(int region, long kind) {
  if (!is_protected() &&
      (fault_schedule != Schedule::overlapping_losses || kind >= 4 || draw(4) != 0))
    return;
  loss_time_ = now_;
  ++counters[kind < 3 ? "region_losses" : kind < 4 ? "primary_disk_losses" : "power_failures"];
  for (Group& group : groups_) {
    const bool is_primary = group.role == Role::primary;
    if (group.region == region && (kind < 3 || (kind == 3 && is_primary)))
      print_event("destroyed", group), reset_leader(group), group.gateway_waiters.clear(),
          group.role = Role::destroyed;
    else if (is_primary && kind >= 4 && (group.region == region || kind == 7))
      restart_group(group, group.region == region && kind != 4);
  }
}

void Simulation::inject_standby_loss(Group& standby) {
  const auto is_current_primary = [&](const Group& g) {
    return g.site == standby.site && is_active(g) && g.epoch == chosen_[g.site]->epoch;
  };
  if (standby.role != Role::standby || !draw_group(is_current_primary)) return;
  if (fault_schedule != Schedule::overlapping_losses) {  // It must be the only fault, and each
                                                         // witness needs another witness.
    std::set<int> regions;
    for (int site = 0; site < site_count_; ++site) {
      const Group* primary =
          site == standby.site ? draw_group(is_current_primary) : find_serving_group(site);
      if (!primary || !primary->witnessed ||
          primary->witnessed->witness_set != choose_witness_set(*primary))
        return;
      if (site != standby.site && is_fenced(*primary)) return;
      if (site != standby.site) regions.insert(primary->region);
    }
    if (regions.size() < 2 || now_ < loss_time_ + 6000 ||
        draw_group([&](const Group& g) { return g.campaign && g.site != standby.site; }))
      return;
    if (std::exchange(has_lost_standby_, true)) return;
  }
  print_event("destroyed", standby);
  ++counters[standby.campaign ? "candidate_losses" : "standby_losses"];
  reset_leader(standby), standby.role = Role::destroyed;
}

// Wall time and leader changes elsewhere push clocks forward by any amount.
void Simulation::inject_clock_jump(Time mean_interval) {
  if (now_ < fault_end_time)
    schedule(draw(2 * mean_interval), [=, this] { inject_clock_jump(mean_interval); });
  if (Group* group = draw_primary(draw(site_count_)))
    advance_clock(*group, read_clock(*group) + draw(3500));
}

// One region stops hearing while two clocks jump, one of them unobserved. That region is then lost.
void Simulation::inject_skewed_loss() {
  if (now_ < fault_end_time - 8000) schedule(5000, [this] { inject_skewed_loss(); });
  const int region = draw(site_count_), other_region = draw(site_count_);
  const auto jump_clocks = [this](int in_region, Time distance) {
    for (Group& group : groups_)
      if (is_active(group) && group.region == in_region)
        advance_clock(group, read_clock(group) + distance), run_waiters(group);
  };
  cut_links(region, 1500, 0, 100, false);
  schedule(60, [=] { jump_clocks(other_region, 2000); });
  schedule(350 + draw(200), [=, this] {
    cut_links(other_region, 1500, 100, 0, false), jump_clocks(other_region, 2200);
  });
  schedule(900 + draw(200), [=, this] { inject_loss(region, 3); });
}

// A site is taken over. Then its old region and one other form an island, so that a second takeover
// follows.
void Simulation::inject_island() {
  if (now_ < fault_end_time - 14000) schedule(7000, [this] { inject_island(); });
  const Group *first = find_serving_group(draw(site_count_)),
              *second = find_serving_group(draw(site_count_));
  if (!first || !second || first == second || now_ <= loss_time_ + 6000) return;
  Group* candidate = draw_group([=](const Group& g) {
    return g.site == first->site && g.role == Role::standby && g.log_end && !g.campaign;
  });
  if (!candidate) return;
  start_campaign(*candidate);
  schedule(2050 + draw(300), [this, a = first->region, b = second->region] {
    cut_links(a, 8000, 100, 100, false), cut_links(b, 8000, 100, 100, false);
    cut_until_[a][b] = cut_until_[b][a] = 0;
  });
}

// Site 0 moves to region 1 and back. The two regions form an island before site 1 has added it as a
// witness.
void Simulation::inject_failback_island() {
  start_campaign(groups_[site_count_]);
  schedule(4500, [this] {
    if (groups_[0].role == Role::standby) start_campaign(groups_[0]);
  });
  const auto isolate_region = [this](int region) {
    cut_links(region, 14000, 100, 100, false);
    cut_until_[0][1] = cut_until_[1][0] = 0;
  };
  schedule(6550 + draw(200), [=] { isolate_region(1); });
  schedule(7000 + draw(1000), [=] { isolate_region(0); });
  schedule(9000,
           [this] { add_group(0, site_count_ - 1, Role::standby).log_end = groups_[0].witnessed; });
}

// A site is rolled back to the moment at which its messages began to be delayed.
void Simulation::inject_late_messages() {
  if (now_ < fault_end_time - 4000) schedule(3500, [this] { inject_late_messages(); });
  Group* group = find_serving_group(draw(site_count_));
  if (!group || !is_protected()) return;
  cut_links(group->region, 150, 100, 0, true);
  schedule_for(*group, 150, [this, group, index = group->log_end->index] {
    if (!is_protected()) return;
    loss_time_ = now_;
    restart_group(*group, true, group->log_end->index - index);
  });
}

// Another site reads a row above the fallback timestamp. The home region is lost before the cancel
// commits.
void Simulation::inject_loss_after_cancel(Group& home, const Transaction& transaction) {
  Group* client = draw_primary((home.site + 1) % site_count_);
  if (!client || read_clock(home) <= transaction.fallback || now_ >= fault_end_time) return;
  for (Access access : transaction.parts.at(home.site))
    read_snapshot(home, access.key, read_clock(home), now_, 0, *client);
  schedule(0, [this, region = home.region] { inject_loss(region, 3); });
}

// A region reaches only one witness. That one changes its leader as the region is lost.
void Simulation::inject_witness_election() {
  if (now_ < fault_end_time - 4000) schedule(3500, [this] { inject_witness_election(); });
  const Group* source = find_serving_group(draw(site_count_));
  Group* witness = find_serving_group(draw(site_count_));
  if (!source || !witness || source->region == witness->region || !is_protected()) return;
  cut_links(source->region, 400, 100, 0, false);
  cut_until_[source->region][witness->region] = 0;
  schedule(300, [=, this] { inject_loss(source->region, 3); });
  schedule_for(*witness, 300, [=, this] {
    cut_until_[source->region][witness->region] = now_ + 100, elect_leader(*witness);
  });
}

void Simulation::inject_fault() {
  if (now_ >= fault_end_time - 2000) return;
  schedule(draw(2 * fault_interval_), [this] { inject_fault(); });
  const int region = draw(site_count_), site = draw(site_count_);
  const long kind = draw(10);
  if (!(fault_mask_ >> kind & 1)) return;
  if (kind < 2) {
    if (Group* group =
            draw_group([=](const Group& g) { return g.site == site && g.role == Role::primary; }))
      elect_leader(*group);
  } else if (kind == 2) {
    cut_links(region, draw(9000), 100, 100, false), ++counters["region_partitions"];
  } else if (kind == 3) {
    cut_links(region, draw(5000), draw(100), draw(100), draw(2));
  } else if (kind < 6) {  // A false suspicion or a failback, perhaps with a competing candidate.
    if (draw(4) == 0 && groups_.size() < 24) add_group(site, region, Role::standby);
    Group* candidate = draw_group([=](const Group& g) {
      return g.site == site && g.role == Role::standby && g.log_end && !g.campaign;
    });
    if (candidate && now_ > loss_time_ + 6000) start_campaign(*candidate);
    if (candidate && draw(4) == 0)
      schedule(draw(2500), [=, this] { inject_standby_loss(*candidate); });
  } else {  // A loss follows a short, partial outage, so that the witnesses differ.
    const Time delay = draw(2) ? draw(200) : draw(1400);
    if (draw(3) == 0)
      schedule(draw(delay + 1), [=, this] {
        if (Group* group = draw_primary(site)) elect_leader(*group);
      });
    if (draw(4) != 0)
      cut_links(region, delay + draw(3) * draw(2500), 30 + draw(100), draw(2) * draw(100),
                draw(4) == 0);
    schedule(delay, [=, this, loss_kind = draw(8)] { inject_loss(region, loss_kind); });
  }
}

}  // namespace interlock::survival_model
