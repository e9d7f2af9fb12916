#include "tuner/trial_log.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <string>
#include <utility>

#include "kv/text_table.h"

namespace interlock::tuner {
namespace {

using Change = proto::TableChange;
using proto::Trial;

constexpr std::size_t max_entry_count = 256;

// Covers either `site` or all the others.
std::optional<double> compute_commit_gain(const SiteLoads& before, const SiteLoads& tried,
                                          SiteId site, bool is_own) {
  const auto sum_rates = [&](const SiteLoads& loads) {
    double rate = 0;
    for (const auto& [source, totals] : loads) {
      if ((source == site) == is_own) rate += totals.commits / totals.seconds;
    }
    return rate;
  };
  const double rate_before = sum_rates(before);
  const double tried_rate = sum_rates(tried);
  if (rate_before == 0 || tried_rate == 0) return std::nullopt;
  return std::log(tried_rate / rate_before);
}

std::string describe_change(const Change& change) {
  switch (change.shape()) {
    case Change::SLOPE:
      return fmt::format("slope {:+.2f}", change.distance());
    case Change::FIRST_ENTRY:
      return fmt::format("entry 0 {:+.2f}", change.distance());
    case Change::FAIR_SHARE:
      return fmt::format("level {:+.2f} for a fair share", change.distance());
    case Change::DEFAULT_TABLE:
      return "return to the default table";
    case Change::SHORT_TABLE:
      return "short table";
    case Change::FALLING_TABLE:
      return "falling table";
    case Change::PEER_TABLE:
      return "return to the peers' table";
    default:
      return fmt::format("level {:+.2f}", change.distance());
  }
}

std::string_view get_verdict(Trial::Outcome outcome, double own_gain, double neighbour_gain) {
  switch (outcome) {
    case Trial::ACCEPTED:
      return own_gain < 0 && neighbour_gain > 0 ? "accepted as helpful" : "accepted";
    case Trial::REJECTED:
      return own_gain > 0 && neighbour_gain < 0 ? "rejected as selfish" : "rejected";
    case Trial::RESTORED:
      return "restored";
    case Trial::INCONCLUSIVE:
      return "inconclusive";
    default:
      return "discarded";
  }
}

// Returns the used entry that changes by the largest factor.
std::size_t find_most_changed_entry(const TrialLog::Entry& entry) {
  return std::ranges::max(std::views::iota(0U, entry.last_used_entry + 1), {}, [&](auto index) {
    return std::abs(std::log(entry.candidate[index] / entry.table[index]));
  });
}

std::string format_gain(std::optional<double> gain) {
  return gain ? fmt::format("{:.4f}", *gain) : "";
}

}  // namespace

void TrialLog::add_entry(Entry entry, const SiteLoads& before, const SiteLoads& tried) {
  entry.own_gain = compute_commit_gain(before, tried, site_, /*is_own=*/true);
  entry.neighbour_gain = compute_commit_gain(before, tried, site_, /*is_own=*/false);
  entries_.push_back(std::move(entry));
  if (entries_.size() <= max_entry_count) return;
  // The cause of the current table stays, however many trials have lost against it.
  const auto is_change = [](const Entry& old) { return !old.trial || changes_table(*old.trial); };
  const bool is_last_change =
      is_change(entries_.front()) && std::ranges::count_if(entries_, is_change) == 1;
  entries_.erase(entries_.begin() + (is_last_change ? 1 : 0));
}

proto::TextTable TrialLog::get_rows(TimePoint now) const {
  proto::TextTable rows;
  for (const Entry& entry : entries_) {
    const std::size_t index = find_most_changed_entry(entry);
    const std::string timeout = fmt::format("{:.1f}", entry.table[index]);
    const std::string tried_timeout = fmt::format("{:.1f}", entry.candidate[index]);
    const std::string tried_table = fmt::format("{:.1f}", fmt::join(entry.candidate, ", "));
    const double age_ms = to_milliseconds(now - entry.time);
    if (!entry.trial) {
      kv::add_text_row(rows, site_, "", entry.kind, "", entry.cause, "", "", "applied", age_ms,
                       index, timeout, tried_timeout, "", "", "", tried_table);
      continue;
    }
    const Trial& trial = *entry.trial;
    kv::add_text_row(
        rows, site_, trial.number(), trial.is_joint() ? "joint" : "solo", entry.proposer,
        describe_change(trial.change()) + (trial.has_backlog() ? ", with a backlog" : ""),
        format_gain(entry.own_gain), format_gain(entry.neighbour_gain),
        get_verdict(trial.outcome(), entry.own_gain.value_or(0), entry.neighbour_gain.value_or(0)),
        age_ms, index, timeout, tried_timeout,
        trial.has_gain() ? format_gain(trial.gain().value()) : "",
        trial.has_gain() ? format_gain(trial.gain().noise()) : "", to_milliseconds(entry.duration),
        tried_table);
  }
  return rows;
}

}  // namespace interlock::tuner
