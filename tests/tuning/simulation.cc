#include "tuning/simulation.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/check.h"
#include "lock/lock_table.h"
#include "tuning/event_queue.h"
#include "tuning/tuner_network.h"
#include "tuning/workload.h"

namespace interlock::tuning {
namespace {

using tuner::AttemptOutcome;

constexpr Duration log_latency = 2ms;
constexpr Duration client_latency = 500us;
constexpr Duration transaction_deadline = 25s;
constexpr Duration detection_period = 100ms;
constexpr Duration poll_period = 5ms;

struct Client {
  int site = 0;
  int index = 0;
  Booking booking;  // Without rows between bookings.
  TimePoint booking_time;
  std::uint32_t retry_count = 0;
};

// An attempt's state at one site.
struct Part {
  int site = 0;
  int next_row = 0;  // The rows [next_row, end_row) of the booking are still to lock.
  int end_row = 0;
  int wait_number = 0;
  bool is_waiting = false;
  bool is_released = false;
};

struct Attempt {
  TransactionId id{};
  Client* client = nullptr;
  int home_site = 0;
  Booking booking;
  TimePoint booking_time;
  TimePoint start_time;
  std::uint32_t retry_count = 0;
  tuner::TimeoutTable timeouts{};
  int round = -1;
  std::uint32_t remote_round_count = 0;
  int requested_row_count = 0;
  int outstanding_count = 0;
  bool has_deferred_parts = false;
  bool is_finished = false;
  std::vector<Part> parts;

  Part* find_part(int site) {
    const auto position = std::ranges::find(parts, site, &Part::site);
    return position == parts.end() ? nullptr : &*position;
  }
};

struct Site {
  std::unique_ptr<lock::LockTable> locks = std::make_unique<lock::LockTable>(nullptr);
  std::deque<Client> clients;
  std::deque<Client*> admission_queues[2];  // Retries, then first attempts.
  std::size_t running_count = 0;
  TimePoint schedule_time;
  SiteSample sample;
};

class Simulation {
 public:
  explicit Simulation(Scenario scenario)
      : scenario_(std::move(scenario)),
        random_(scenario_.seed),
        tuners_(scenario_, events_),
        sites_(scenario_.sites.size()) {}

  SimulationResult run_to_end() {
    for (int second = 0; second < scenario_.duration_s; ++second) {
      const auto [first, last] = scenario_.changes.equal_range(second);
      for (auto change = first; change != last; ++change) apply_setting(scenario_, change->second);
      add_clients();
      while (get_time() < TimePoint(1s * (second + 1))) {
        events_.run_until(get_time() + poll_period);
        tuners_.poll_tuners();
      }
      record_samples();
      tuners_.record_second(result_.get_commit_rate(second, second + 1));
    }
    for (int site = 0; site < get_site_count(); ++site) {
      for (const Client& client : sites_[site].clients) {
        if (client.retry_count > 0) record_latency(client);
      }
      result_.trials.push_back(tuners_.get_tuner(site).get_trial_rows());
    }
    std::ranges::sort(result_.latencies_ms);
    result_.tuner_byte_count = tuners_.get_sent_byte_count();
    return std::move(result_);
  }

 private:
  TimePoint get_time() const { return events_.get_time(); }
  int get_site_count() const { return static_cast<int>(sites_.size()); }
  Duration get_delay(int from, int to) const { return get_one_way_delay(scenario_, from, to); }
  Duration draw_exponential(double mean_ms) {
    return from_milliseconds(-mean_ms * std::log(1 - random_.draw_uniform()));
  }

  // The low half of an id is the attempt's slot, and the high half tells its reuses apart.
  Attempt* find_attempt(TransactionId id) {
    Attempt& attempt = attempts_[static_cast<std::uint32_t>(id)];
    return attempt.id == id ? &attempt : nullptr;
  }

  // Calls `method` for the attempt's part at `site` after `delay`, if the attempt still exists.
  template <auto method>
  void schedule_part(Duration delay, const Attempt& attempt, int site) {
    events_.schedule_callback(delay, [this, id = attempt.id, site] {
      if (Attempt* found = find_attempt(id)) (this->*method)(*found, *found->find_part(site));
    });
  }

  // Clients.

  void add_clients() {
    for (int site = 0; site < get_site_count(); ++site) {
      std::deque<Client>& clients = sites_[site].clients;
      while (static_cast<double>(clients.size()) < scenario_.sites[site].client_count) {
        clients.push_back({.site = site, .index = static_cast<int>(clients.size())});
        schedule_booking(clients.back(), from_milliseconds(random_.draw_uniform(0, 500)));
      }
    }
  }

  void schedule_booking(Client& client, Duration delay) {
    const SiteScenario& site = scenario_.sites[client.site];
    client.retry_count = 0;
    if (site.offered_rate > 0 && client.index < site.client_count) {
      // As in pgbench, a free client takes the next booking of a common schedule, however late.
      client.booking_time = sites_[client.site].schedule_time +=
          draw_exponential(1000 / site.offered_rate);
    } else {
      client.booking_time = get_time() + delay;
      if (site.offered_rate == 0) sites_[client.site].schedule_time = get_time();
    }
    events_.schedule_callback(client.booking_time - get_time(), [this, &client] {
      const SiteScenario& site = scenario_.sites[client.site];
      if (client.index >= site.client_count || site.is_paused) {
        return schedule_booking(client, from_milliseconds(random_.draw_uniform(250, 750)));
      }
      client.booking = draw_booking(scenario_, client.site, random_);
      submit_attempt(client);
    });
  }

  bool needs_unreachable_site(const Client& client) const {
    return std::ranges::any_of(client.booking.rows, [&](const RowAccess& row) {
      const SiteScenario& site = scenario_.sites[row.site];
      return row.site != client.site &&
             (!site.is_reachable || site.is_paused || !scenario_.sites[client.site].is_reachable);
    });
  }

  void submit_attempt(Client& client) {
    tuner::Tuner& tuner = tuners_.get_tuner(client.site);
    tuner.record_attempt_start(get_time(), client.retry_count);
    if (needs_unreachable_site(client)) {
      tuner.record_attempt_end(get_time(), AttemptOutcome::other_abort, 0);
      return schedule_booking(client, 100ms);
    }
    const bool is_first = client.retry_count == 0;
    sites_[client.site].admission_queues[is_first].push_back(&client);
    admit_clients(client.site);
  }

  void record_latency(const Client& client) {
    if (get_time() < TimePoint(from_milliseconds(1000 * scenario_.warmup_s))) return;
    result_.latencies_ms.push_back(
        static_cast<float>(to_milliseconds(get_time() + log_latency - client.booking_time)));
  }

  // Coordinators.

  void admit_clients(int site) {
    for (std::deque<Client*>& queue : sites_[site].admission_queues) {
      while (!queue.empty() && sites_[site].running_count < scenario_.sites[site].admission_limit) {
        Client& client = *queue.front();
        queue.pop_front();
        start_attempt(client);
      }
    }
  }

  void start_attempt(Client& client) {
    if (free_slots_.empty()) {
      free_slots_.push_back(static_cast<std::uint32_t>(attempts_.size()));
      attempts_.emplace_back();
    }
    Attempt& attempt = attempts_[free_slots_.back()];
    attempt = {.id = TransactionId(++attempt_count_ << 32 | free_slots_.back()),
               .client = &client,
               .home_site = client.site,
               .booking = client.booking,
               .booking_time = client.booking_time,
               .start_time = get_time(),
               .retry_count = client.retry_count,
               .timeouts = tuners_.get_timeouts(client.site, client.retry_count)};
    free_slots_.pop_back();
    attempt.parts.reserve(attempt.booking.rows.size());  // References to parts stay valid.
    attempt.parts.push_back({.site = client.site});
    ++sites_[client.site].running_count;
    start_round(attempt, attempt.parts.front());
  }

  void start_round(Attempt& attempt, Part& /*home_part*/) {
    if (attempt.is_finished) return;
    ++attempt.round;
    const auto& rows = attempt.booking.rows;
    int& index = attempt.requested_row_count;
    for (; index < std::ssize(rows) && rows[index].round == attempt.round; ++index) {
      Part* part = attempt.find_part(rows[index].site);
      if (!part) part = &attempt.parts.emplace_back(Part{.site = rows[index].site});
      if (part->next_row == part->end_row) part->next_row = index;
      part->end_row = index + 1;
    }
    Part& home_part = attempt.parts.front();
    attempt.has_deferred_parts = scenario_.home_first && home_part.next_row < home_part.end_row;
    if (attempt.has_deferred_parts) return acquire_locks(attempt, home_part);
    send_parts(attempt);
  }

  bool is_last_round(const Attempt& attempt) const {
    return attempt.round + 1 == attempt.booking.round_count;
  }

  void send_parts(Attempt& attempt) {
    const auto is_target = [&](const Part& part) {
      return part.next_row < part.end_row || is_last_round(attempt);
    };
    Duration longest_delay{};
    for (const Part& part : attempt.parts) {
      if (!is_target(part)) continue;
      longest_delay = std::max(longest_delay, get_delay(attempt.home_site, part.site));
    }
    attempt.remote_round_count += longest_delay > 0us;
    for (const Part& part : attempt.parts) {
      if (!is_target(part)) continue;
      ++attempt.outstanding_count;
      const Duration delay = get_delay(attempt.home_site, part.site);
      const double share = delay == 0us ? scenario_.home_delay : scenario_.remote_delay;
      const double slack_ms = 2 * to_milliseconds(longest_delay - delay);
      const double jitter_ms =
          delay == 0us ? 0 : random_.draw_uniform(0, scenario_.delay_jitter_ms);
      schedule_part<&Simulation::acquire_locks>(
          delay + from_milliseconds(share * slack_ms + jitter_ms), attempt, part.site);
    }
    if (attempt.outstanding_count == 0) finish_round(attempt);
  }

  void receive_reply(Attempt& attempt, Part& /*part*/) {
    if (!attempt.is_finished && --attempt.outstanding_count == 0) finish_round(attempt);
  }

  void finish_round(Attempt& attempt) {
    if (is_last_round(attempt)) return finish_attempt(attempt, true);
    const Duration think_time = draw_exponential(scenario_.sites[attempt.home_site].think_ms);
    schedule_part<&Simulation::start_round>(client_latency + think_time, attempt,
                                            attempt.home_site);
  }

  void receive_abort(Attempt& attempt, Part& /*part*/) { finish_attempt(attempt, false); }

  void finish_attempt(Attempt& attempt, bool is_committed) {
    if (std::exchange(attempt.is_finished, true)) return;
    const int home_site = attempt.home_site;
    const Duration log_delay = is_committed ? log_latency : 0us;
    Duration longest_delay{};
    for (const Part& part : attempt.parts) {
      const Duration delay = log_delay + get_delay(home_site, part.site);
      schedule_part<&Simulation::release_locks>(delay, attempt, part.site);
      longest_delay = std::max(longest_delay, delay);
    }
    events_.schedule_callback(longest_delay, [this, &attempt] {
      free_slots_.push_back(static_cast<std::uint32_t>(std::exchange(attempt.id, {})));
    });

    Site& site = sites_[home_site];
    Client& client = *attempt.client;
    ++(is_committed ? site.sample.commit_count : site.sample.abort_count);
    tuners_.get_tuner(home_site).record_attempt_end(
        get_time(), is_committed ? AttemptOutcome::committed : AttemptOutcome::lock_timeout,
        attempt.remote_round_count);
    const Duration backoff =
        from_milliseconds(is_committed ? 0
                                       : random_.draw_uniform(0, 2) *
                                             to_milliseconds(tuners_.get_retry_backoff(home_site)));
    if (is_committed) record_latency(client);
    if (is_committed || !scenario_.sites[home_site].retries) {
      schedule_booking(client, log_delay + client_latency + backoff);
    } else {
      ++client.retry_count;
      events_.schedule_callback(client_latency + backoff,
                                [this, &client] { submit_attempt(client); });
    }
    --site.running_count;
    admit_clients(home_site);
  }

  // Participants.

  // Locks requested at other sites in the same round count as held.
  static int count_held_locks(const Attempt& attempt, const Part& part) {
    int count = attempt.requested_row_count - (part.end_row - part.next_row);
    if (!attempt.has_deferred_parts) return count;
    for (const Part& other : attempt.parts) {
      if (&other != &part) count -= other.end_row - other.next_row;
    }
    return count;
  }

  std::uint32_t get_priority(const Attempt& attempt, const Part& part) const {
    switch (scenario_.grant_order) {
      case GrantOrder::fifo:
        return 0;
      case GrantOrder::oldest:
        return UINT32_MAX - attempt.booking_time.time_since_epoch() / EventQueue::tick;
      case GrantOrder::most_locks:
        return count_held_locks(attempt, part);
      case GrantOrder::home:
        return part.site == attempt.home_site;
      case GrantOrder::most_retries:
        return attempt.retry_count;
    }
    return 0;
  }

  lock::LockStatus request_row(const Attempt& attempt, const Part& part, const RowAccess& row) {
    if (row.key == 0) return lock::LockStatus::granted;
    const std::uint32_t key[3] = {1, 1, row.key};
    return sites_[part.site].locks->acquire_lock(
        attempt.id, {.key = {reinterpret_cast<const char*>(key), sizeof(key)}, .mode = row.mode});
  }

  void acquire_free_rows(Attempt& attempt, Part& part) {
    auto& rows = attempt.booking.rows;
    for (int index = part.next_row; index < part.end_row; ++index) {
      if (request_row(attempt, part, rows[index]) == lock::LockStatus::granted) {
        std::swap(rows[index], rows[part.next_row++]);
      } else {
        static_cast<void>(sites_[part.site].locks->cancel_wait(attempt.id));
      }
    }
  }

  void acquire_locks(Attempt& attempt, Part& part) {
    if (part.is_released) return;
    if (scenario_.free_rows_first) acquire_free_rows(attempt, part);
    for (; part.next_row < part.end_row; ++part.next_row) {
      const lock::LockStatus status =
          request_row(attempt, part, attempt.booking.rows[part.next_row]);
      if (status == lock::LockStatus::deadlock) return abort_part(attempt, part);
      if (status == lock::LockStatus::waiting) {
        part.is_waiting = true;
        if (scenario_.grant_order != GrantOrder::fifo) overtake_waiters(attempt, part);
        return start_wait(attempt, part);
      }
    }
    if (std::exchange(attempt.has_deferred_parts, false)) return send_parts(attempt);
    const bool is_vote = is_last_round(attempt) && part.site != attempt.home_site;
    schedule_part<&Simulation::receive_reply>(
        get_delay(part.site, attempt.home_site) + (is_vote ? log_latency : 0us), attempt,
        part.site);
  }

  // The lock table's queues are FIFO, so waiters of lower priority leave and queue again. This
  // needs all locks to be exclusive: then nobody is granted meanwhile.
  void overtake_waiters(const Attempt& attempt, const Part& part) {
    lock::LockTable& locks = *sites_[part.site].locks;
    std::vector<std::pair<std::uint32_t, Attempt*>> overtaken;
    for (const TransactionId id : locks.get_blocking_waiters(attempt.id)) {
      Attempt* other = find_attempt(id);
      const std::uint32_t priority = get_priority(*other, *other->find_part(part.site));
      if (priority < get_priority(attempt, part)) overtaken.emplace_back(priority, other);
    }
    std::ranges::stable_sort(overtaken, std::greater(),
                             [](const auto& pair) { return pair.first; });
    for (const auto& [priority, other] : overtaken) {
      const Part& other_part = *other->find_part(part.site);
      CHECK(locks.cancel_wait(other->id).empty());
      request_row(*other, other_part, other->booking.rows[other_part.next_row]);
    }
  }

  void start_wait(Attempt& attempt, Part& part) {
    Duration timeout = attempt.start_time + transaction_deadline - get_time();
    if (scenario_.resolution == Resolution::timeout) {
      const std::size_t index =
          std::min<std::size_t>(count_held_locks(attempt, part), tuner::timeout_table_size - 1);
      const double jitter = random_.draw_uniform(0.75, 1.25);
      timeout =
          std::min(timeout, from_milliseconds(to_milliseconds(attempt.timeouts[index]) * jitter));
    } else if (scenario_.resolution == Resolution::detection) {
      timeout = detection_period;
    } else {
      wound_younger_holders(attempt, part);
    }
    events_.schedule_callback(
        timeout, [this, id = attempt.id, site = part.site, number = ++part.wait_number] {
          Attempt* found = find_attempt(id);
          Part* part = found ? found->find_part(site) : nullptr;
          if (!part || !part->is_waiting || part->wait_number != number) return;
          const bool keeps_waiting = scenario_.resolution == Resolution::detection &&
                                     get_time() < found->start_time + transaction_deadline &&
                                     !is_deadlocked(*found);
          keeps_waiting ? start_wait(*found, *part) : abort_part(*found, *part);
        });
  }

  // A prepared holder cannot abort by itself, so the wound goes to its coordinator.
  void wound_younger_holders(const Attempt& attempt, const Part& part) {
    for (const TransactionId id : sites_[part.site].locks->get_blocking_holders(attempt.id)) {
      const Attempt& holder = *find_attempt(id);
      if (holder.booking_time <= attempt.booking_time) continue;
      schedule_part<&Simulation::receive_abort>(get_delay(part.site, holder.home_site), holder,
                                                part.site);
    }
  }

  // An oracle: it sees every site's queues at once.
  bool is_deadlocked(const Attempt& start) {
    absl::flat_hash_set<TransactionId> visited;
    for (std::vector<const Attempt*> stack = {&start}; !stack.empty();) {
      const Attempt& attempt = *stack.back();
      stack.pop_back();
      for (const Part& part : attempt.parts) {
        if (!part.is_waiting || attempt.is_finished) continue;
        for (const TransactionId id : sites_[part.site].locks->get_blocking_holders(attempt.id)) {
          if (id == start.id) return true;
          if (visited.insert(id).second) stack.push_back(find_attempt(id));
        }
      }
    }
    return false;
  }

  void abort_part(Attempt& attempt, Part& part) {
    schedule_part<&Simulation::receive_abort>(get_delay(part.site, attempt.home_site), attempt,
                                              part.site);
    for (const Part& other : attempt.parts) {
      if (!scenario_.direct_notice || &other == &part) continue;
      schedule_part<&Simulation::release_locks>(get_delay(part.site, other.site), attempt,
                                                other.site);
    }
    release_locks(attempt, part);
  }

  void release_locks(Attempt& attempt, Part& part) {
    if (std::exchange(part.is_released, true)) return;
    part.is_waiting = false;
    for (const lock::Wakeup& wakeup : sites_[part.site].locks->release_locks(attempt.id, false)) {
      Attempt& waiter = *find_attempt(wakeup.transaction);
      Part& waiting_part = *waiter.find_part(part.site);
      waiting_part.is_waiting = false;
      ++waiting_part.next_row;
      acquire_locks(waiter, waiting_part);
    }
  }

  void record_samples() {
    for (const Attempt& attempt : attempts_) {
      for (const Part& part : attempt.parts) {
        if (!part.is_waiting) continue;
        ++sites_[part.site].sample.waiter_count;
        sites_[part.site].sample.deadlocked_count += is_deadlocked(attempt);
      }
    }
    std::vector<SiteSample>& samples = result_.samples.emplace_back();
    for (int site = 0; site < get_site_count(); ++site) {
      SiteSample& sample = samples.emplace_back(std::exchange(sites_[site].sample, {}));
      sample.timeouts = tuners_.get_timeouts(site, 0);
      sample.backoff = tuners_.get_retry_backoff(site);
    }
  }

  Scenario scenario_;
  Random random_;
  EventQueue events_;
  TunerNetwork tuners_;
  std::deque<Site> sites_;
  std::deque<Attempt> attempts_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t attempt_count_ = 0;
  SimulationResult result_;
};

}  // namespace

double SimulationResult::get_commit_rate(double begin_s, double end_s,
                                         std::optional<int> site) const {
  double commit_count = 0;
  for (auto second = static_cast<std::size_t>(begin_s); second < end_s; ++second) {
    for (int index = 0; index < std::ssize(samples.at(second)); ++index) {
      if (site.value_or(index) == index) commit_count += samples[second][index].commit_count;
    }
  }
  return commit_count / (end_s - begin_s);
}

double SimulationResult::get_latency_ms(double quantile) const {
  if (latencies_ms.empty()) return 0;
  return latencies_ms[static_cast<std::size_t>(quantile * (latencies_ms.size() - 1))];
}

SimulationResult run_simulation(Scenario scenario) {
  return Simulation(std::move(scenario)).run_to_end();
}

}  // namespace interlock::tuning
