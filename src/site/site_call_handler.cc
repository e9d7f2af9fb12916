#include "site/site_call_handler.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/serialization.h"
#include "kv/site_calls.h"
#include "kv/text_table.h"
#include "kv/write_batch.h"
#include "site/topology_calls.h"

namespace interlock::site {
namespace {

template <typename Value>
proto::TextTable make_value_table(const Value& value) {
  proto::TextTable table;
  kv::add_text_row(table, value);
  return table;
}

proto::TextTable get_site_rows(const SiteCallHandler& handler) {
  const txn::LeaderContext& context = handler.context;
  const txn::CoordinatorStatistics& statistics = handler.coordinator.get_statistics();
  const auto format_percentile = [&](const txn::LatencyWindow& window, std::size_t percent) {
    const std::optional<Duration> latency = window.compute_percentile(context.now, percent);
    return latency ? fmt::to_string(to_milliseconds(*latency)) : std::string();
  };
  std::vector<SiteId> unreachable_sites;
  for (const SiteId site : context.get_sites()) {
    if (!context.is_reachable(site)) unreachable_sites.push_back(site);
  }
  const txn::RetrySummary retries = handler.coordinator.get_retry_summary();
  proto::TextTable table;
  kv::add_text_row(
      table, context.site, handler.node, context.term, statistics.commit_count,
      statistics.lock_timeout_count, statistics.other_abort_count,
      handler.coordinator.get_running_count(), handler.participant.get_prepared_count(),
      handler.participant.get_lock_count(), format_percentile(statistics.write_latencies, 50),
      format_percentile(statistics.write_latencies, 99),
      fmt::format("{}", fmt::join(unreachable_sites, ",")), retries.retrying_count,
      to_milliseconds(retries.oldest_age),
      fmt::format("{}", fmt::join(handler.node_monitor.list_unavailable_nodes(), ",")),
      statistics.read_only_commit_count, format_percentile(statistics.read_latencies, 50),
      format_percentile(statistics.read_latencies, 99),
      fmt::join(handler.node_monitor.list_disconnected_nodes(), ","),
      handler.coordinator.count_admission_waiters(), statistics.refusal_count);
  return table;
}

std::optional<proto::TextTable> read_view(const SiteCallHandler& handler,
                                          const proto::SiteCall& call) {
  const std::string_view name = call.name();
  std::optional<TimePoint> start_time;
  if (std::uint32_t seconds = 0;
      !call.arguments().empty() && absl::SimpleAtoi(call.arguments(0), &seconds)) {
    start_time = handler.context.now - std::chrono::seconds(seconds);
  }
  const txn::RoundExecutor& rounds = handler.participant.get_round_executor();
  const txn::ContentionStatistics& statistics = rounds.get_waits().get_statistics();
  const auto describe_key = [&](std::string_view key) { return rounds.describe_key(key); };
  if (name == "interlock_sites") return get_site_rows(handler);
  if (name == kv::site_call::list_members)
    return handler.membership.get_member_rows(describe_site_wait(handler));
  if (name == kv::site_call::read_survival) return handler.membership.get_survival_rows();
  if (name == "interlock_lock_waits") return rounds.get_waits().get_lock_wait_rows();
  if (name == kv::site_call::list_locks || name == kv::site_call::list_waiting_locks) {
    return rounds.get_waits().get_lock_rows(name == kv::site_call::list_locks);
  }
  if (name == "interlock_recent_timeouts") {
    return statistics.get_recent_timeout_rows(handler.context.now, describe_key);
  }
  if (name == "interlock_hot_rows")
    return statistics.get_hot_row_rows(handler.context.now, start_time, describe_key);
  if (name == "interlock_abort_causes") return statistics.get_abort_cause_rows(start_time);
  if (name == "interlock_in_doubt") return handler.participant.get_in_doubt_rows();
  if (name == "interlock_log_readers") return handler.exporter.get_reader_rows();
  if (name == "interlock_mirrors")
    return handler.mirror_controller.get_mirror_rows(handler.context.now);
  if (name == "interlock_speculation") return handler.coordinator.get_speculation_rows();
  if (name == "interlock_timeouts") return handler.tuner.get_timeout_rows();
  if (name == kv::site_call::estimate_commit_rate)
    return make_value_table(handler.tuner.estimate_commit_rate(handler.context.now));
  if (name == "interlock_trials") return handler.tuner.get_trial_rows(handler.context.now);
  return std::nullopt;
}

void report_transaction_status(const SiteCallHandler& handler, const proto::SiteCall& call,
                               const SiteCallHandler::Callback& on_result) {
  std::uint64_t id = 0;
  if (call.arguments_size() != 1 || !absl::SimpleAtoi(call.arguments(0), &id) ||
      get_home_site(TransactionId{id}) != handler.context.site) {
    return on_result(Error(error_code::invalid_parameter_value,
                           fmt::format("expected a transaction id of site {}", call.site())));
  }
  handler.coordinator.resolve_status(TransactionId{id}, [on_result](auto status) {
    std::string_view text;
    if (status == proto::TRANSACTION_COMMITTED) text = "committed";
    if (status == proto::TRANSACTION_ABORTED) text = "aborted";
    if (status == proto::TRANSACTION_PENDING) text = "in progress";
    on_result(make_value_table(text));
  });
}

void read_backup_page(BackupSource& backup, const proto::SiteCall& call,
                      const SiteCallHandler::Callback& on_result) {
  std::uint64_t backup_id = 0;
  std::uint64_t page_index = 0;
  if (call.arguments_size() != 2 || !absl::SimpleAtoi(call.arguments(0), &backup_id) ||
      !absl::SimpleAtoi(call.arguments(1), &page_index)) {
    return on_result(
        Error(error_code::invalid_parameter_value, "expected a backup id and a page index"));
  }
  backup.read_page(backup_id, page_index, [on_result](Result<std::string> page) {
    if (!page.has_value()) return on_result(std::move(page.error()));
    on_result(make_value_table(*page));
  });
}

void estimate_row_count(const SiteCallHandler& handler, const proto::SiteCall& call,
                        const SiteCallHandler::Callback& on_result) {
  if (call.arguments_size() != 2 || call.arguments(0) >= call.arguments(1)) {
    return on_result(Error(error_code::invalid_parameter_value, "expected a range of keys"));
  }
  const auto row_count = std::make_shared<std::size_t>();
  handler.context.run_in_background(
      txn::WorkKind::operation,
      [&rows = handler.row_store, range = kv::KeyRange{call.arguments(0), call.arguments(1)},
       row_count] { *row_count = rows.estimate_row_count(range); },
      [on_result, row_count] { on_result(make_value_table(*row_count)); });
}

// A scan sorts the store's recent writes, which would delay the replica thread under load.
void list_jobs(const SiteCallHandler& handler, const SiteCallHandler::Callback& on_result) {
  const auto table = std::make_shared<Result<proto::TextTable>>(proto::TextTable());
  handler.context.run_in_background(
      txn::WorkKind::operation,
      [&executor = handler.executor, &rows = handler.row_store, site = handler.context.site,
       table] {
        try {
          *table = executor.list_jobs(site, rows);
        } catch (const Error& error) {
          *table = error;
        }
      },
      [on_result, table] { on_result(std::move(*table)); });
}

Result<proto::TextTable> read_prepared_writes(const SiteCallHandler& handler,
                                              const proto::SiteCall& call) {
  if (call.arguments_size() != 2)
    return Error(error_code::invalid_parameter_value, "expected a range of keys");
  const kv::KeyRange range{call.arguments(0), call.arguments(1)};
  std::string writes;
  for (const TransactionId id : handler.participant.get_transaction_ids()) {
    const kv::SealedWrites* sealed = handler.context.log.find_prepared_writes(id);
    if (sealed == nullptr) continue;
    kv::visit_writes(sealed->writes, [&](const kv::Write& write) {
      if (range.contains(write.key)) kv::append_write(writes, write);
    });
  }
  return make_value_table(writes);
}

void estimate_sizes(const SiteCallHandler& handler, const proto::SiteCall& call,
                    const SiteCallHandler::Callback& on_result) {
  std::vector<kv::KeyRange> ranges;
  for (int index = 0; index < call.arguments_size(); index += 2) {
    if (index + 1 == call.arguments_size() || call.arguments(index) >= call.arguments(index + 1)) {
      return on_result(Error(error_code::invalid_parameter_value, "expected ranges of keys"));
    }
    ranges.push_back({call.arguments(index), call.arguments(index + 1)});
  }
  const auto table = std::make_shared<proto::TextTable>();
  handler.context.run_in_background(
      txn::WorkKind::operation,
      [&rows = handler.row_store, site = handler.context.site, ranges = std::move(ranges), table] {
        for (const kv::KeyRange& range : ranges)
          kv::add_text_row(*table, site, rows.estimate_row_count(range),
                           rows.estimate_byte_count(range));
      },
      [on_result, table] { on_result(std::move(*table)); });
}

std::string format_site_ids(const proto::SiteLineage& lineage, SiteId own_site) {
  std::vector<std::uint64_t> site_ids;
  for (const proto::SitePosition& position : lineage.sites())
    site_ids.push_back(position.site_id());
  site_ids.resize(std::max<std::size_t>(site_ids.size(), own_site));
  site_ids[own_site - 1] = lineage.site_id();
  return fmt::format("{}", fmt::join(site_ids, ","));
}

// The barrier also logs the positions that this leader has heard.
void read_site_history(const SiteCallHandler& handler, const SiteCallHandler::Callback& on_result) {
  handler.context.log.append_barrier([&handler, on_result] {
    proto::SiteHistory history;
    history.set_cluster_version(to_integer(handler.state.get_cluster_version()));
    history.set_applied_index(handler.log.get_applied_index());
    *history.mutable_lineage() = handler.state.get_lineage();
    *history.mutable_point() = handler.state.get_recovery().get_point();
    *history.mutable_notices() = handler.state.get_recovery().get_notices();
    history.set_heard_sites(handler.context.failure_detector.get_heard_sites(handler.context.now));
    history.set_is_recovering(handler.resolver.get_unresolved_term() != 0 ||
                              handler.context.is_recovering());
    for (const TransactionId id : handler.state.list_prepared_ids())
      history.add_prepared_ids(to_integer(id));
    on_result(make_value_table(absl::Base64Escape(serialize_message(history))));
  });
}

void fence_site(const SiteCallHandler& handler, const proto::SiteCall& call,
                const SiteCallHandler::Callback& on_result) {
  txn::LeaderContext& context = handler.context;
  proto::HeardPosition fence;
  if (std::string bytes; call.arguments_size() != 1 ||
                         !absl::Base64Unescape(call.arguments(0), &bytes) ||
                         !parse_message(bytes, fence) || !context.is_valid_site(fence.site()) ||
                         fence.site() == context.site) {
    return on_result(
        Error(error_code::invalid_parameter_value, "expected a position of another site"));
  }
  if (!context.is_version_active(ClusterVersion::v5)) {
    return on_result(
        Error(error_code::feature_not_supported, "fencing a site needs cluster version 5"));
  }
  if (std::optional<Error> error = handler.lineage_guard.fence_site(fence.site(), fence.position()))
    return on_result(std::move(*error));
  // The barrier's entry has the position.
  context.log.append_barrier(
      [&context, on_result] { on_result(make_value_table(context.read_clock())); });
}

std::optional<Error> run_tuner_command(tuner::Tuner& tuner, const proto::SiteCall& call) {
  if (call.name() == kv::site_call::reset_timeouts) {
    tuner.reset_timeouts();
    return std::nullopt;
  }
  if (call.name() == kv::site_call::resume_tuning) {
    tuner.resume_tuning();
    return std::nullopt;
  }
  if (call.name() != kv::site_call::pin_timeouts) {
    return Error(error_code::undefined_function,
                 fmt::format("site call \"{}\" does not exist", call.name()));
  }
  std::vector<double> timeouts_ms;
  for (const std::string& argument : call.arguments()) {
    if (!absl::SimpleAtod(argument, &timeouts_ms.emplace_back())) {
      return Error(error_code::invalid_parameter_value,
                   fmt::format("timeout \"{}\" is not a number of milliseconds", argument));
    }
  }
  return tuner.pin_timeouts(timeouts_ms);
}

}  // namespace

void SiteCallHandler::run_call(const proto::SiteCall& call, const Callback& on_result) const {
  if (std::optional<proto::TextTable> rows = read_view(*this, call)) {
    return on_result(std::move(*rows));
  }
  if (call.name() == kv::site_call::get_transaction_status) {
    return report_transaction_status(*this, call, on_result);
  }
  if (call.name() == kv::site_call::estimate_row_count) {
    return estimate_row_count(*this, call, on_result);
  }
  if (call.name() == kv::site_call::read_notifications)
    return notifications.serve_call(call, context.now, on_result);
  if (call.name() == kv::site_call::run_batched_operation)
    return coordinator.receive_batched_call(call, on_result);
  if (call.name() == "interlock_jobs") return list_jobs(*this, on_result);
  if (call.name() == kv::site_call::estimate_sizes) return estimate_sizes(*this, call, on_result);
  if (call.name() == kv::site_call::read_prepared_writes)
    return on_result(read_prepared_writes(*this, call));
  if (call.name() == kv::site_call::read_lineage)
    return on_result(make_value_table(serialize_message(state.get_lineage())));
  if (run_topology_call(*this, call, on_result)) return;
  if (call.name() == kv::site_call::list_site_ids)
    return on_result(make_value_table(format_site_ids(state.get_lineage(), context.site)));
  if (call.name() == kv::site_call::read_site_history) return read_site_history(*this, on_result);
  if (call.name() == kv::site_call::fence_site) return fence_site(*this, call, on_result);
  if (call.name() == kv::site_call::get_next_backup_id) {
    return on_result(make_value_table(backup.get_marked_id() + 1));
  }
  if (call.name() == kv::site_call::read_backup_page)
    return read_backup_page(backup, call, on_result);
  if (call.name() == kv::site_call::read_log_page && call.arguments_size() == 1) {
    return exporter.read_page(call.arguments(0), [on_result](Result<std::string> page) {
      page.has_value() ? on_result(make_value_table(*page)) : on_result(std::move(page.error()));
    });
  }
  if (std::uint32_t number = 0;
      call.arguments_size() == 1 && absl::SimpleAtoi(call.arguments(0), &number)) {
    if (call.name() == kv::site_call::drop_log_reader) {
      return on_result(make_value_table(exporter.drop_reader(number) ? 1 : 0));
    }
    if (call.name() == kv::site_call::record_backup) {
      exporter.record_backup(std::chrono::milliseconds(number));
      return on_result(proto::TextTable());
    }
  }
  if (std::optional<Error> error = run_tuner_command(tuner, call)) {
    return on_result(std::move(*error));
  }
  // The tuner's new state is logged in this turn. The second barrier follows it.
  context.log.append_barrier([&log = context.log, on_result] {
    log.append_barrier([on_result] { on_result(proto::TextTable()); });
  });
}

}  // namespace interlock::site
