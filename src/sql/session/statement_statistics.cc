#include "sql/session/statement_statistics.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>
#include <vector>

#include "proto/activity.pb.h"
#include "sql/session/statement_text.h"

namespace interlock::sql {

void StatementTotals::record_call(Duration duration) {
  ++counters[statement_counter::calls];
  counters[statement_counter::time_us] += duration.count();
  min_time = std::min(min_time, duration);
  max_time = std::max(max_time, duration);
  squared_time_sum += static_cast<double>(duration.count()) * static_cast<double>(duration.count());
}

void StatementStatistics::update_cache(StatementTotalsCache& cache, std::string_view text,
                                       const std::string& user_name, DatabaseId database) {
  if (cache.totals && cache.totals->is_listed && cache.totals->user_name == user_name) return;
  if (cache.query_id == 0) cache.query_id = compute_query_id(text);
  if (entries_.size() == max_entry_count) evict_entries();
  std::shared_ptr<StatementTotals>& totals = entries_[{cache.query_id, user_name, database}];
  if (!totals)
    totals = std::make_shared<StatementTotals>(
        StatementTotals{.user_name = user_name, .query = replace_constants(text)});
  cache.totals = totals;
}

// Removes the quarter that has taken the least time, so that a rare but slow statement stays.
void StatementStatistics::evict_entries() {
  std::vector<StatementTotals*> candidates;
  candidates.reserve(entries_.size());
  for (const auto& [key, totals] : entries_) candidates.push_back(totals.get());
  const std::span evicted = std::span(candidates).first(candidates.size() / 4);
  std::ranges::nth_element(
      candidates, candidates.begin() + std::ssize(evicted), {},
      [](const StatementTotals* totals) { return totals->counters[statement_counter::time_us]; });
  for (StatementTotals* totals : evicted) totals->is_listed = false;
  absl::erase_if(entries_, [](const auto& entry) { return !entry.second->is_listed; });
}

void StatementStatistics::append_rows(proto::SessionReport& report) const {
  for (const auto& [key, totals] : entries_) {
    if (totals->counters[statement_counter::calls] == 0) continue;
    proto::StatementRow& row = *report.add_statements();
    row.set_query_id(std::get<0>(key));
    row.set_database_id(static_cast<std::uint32_t>(std::get<DatabaseId>(key)));
    row.set_user_name(totals->user_name);
    row.set_query(totals->query);
    row.mutable_counters()->Assign(totals->counters.begin(), totals->counters.end());
    row.set_min_time_us(totals->min_time.count());
    row.set_max_time_us(totals->max_time.count());
    row.set_squared_time_sum(totals->squared_time_sum);
  }
}

void StatementStatistics::reset() {
  for (const auto& [key, totals] : entries_) totals->is_listed = false;
  entries_.clear();
}

void merge_statement_rows(proto::SessionReport& report) {
  google::protobuf::RepeatedPtrField<proto::StatementRow> rows;
  rows.Swap(report.mutable_statements());
  absl::flat_hash_map<std::tuple<std::uint64_t, std::string, std::uint32_t>, proto::StatementRow*>
      sums;
  for (proto::StatementRow& row : rows) {
    // A node of another release may have fewer or more counters.
    row.mutable_counters()->Resize(statement_counter::count, 0);
    proto::StatementRow*& sum = sums[{row.query_id(), row.user_name(), row.database_id()}];
    if (sum == nullptr) {
      sum = report.add_statements();
      *sum = std::move(row);
      continue;
    }
    for (int index = 0; index < row.counters_size(); ++index)
      sum->set_counters(index, sum->counters(index) + row.counters(index));
    sum->set_min_time_us(std::min(sum->min_time_us(), row.min_time_us()));
    sum->set_max_time_us(std::max(sum->max_time_us(), row.max_time_us()));
    sum->set_squared_time_sum(sum->squared_time_sum() + row.squared_time_sum());
  }
}

}  // namespace interlock::sql
