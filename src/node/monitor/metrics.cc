#include "node/monitor/metrics.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>

#include "node/monitor/site_history.h"

namespace interlock::node {
namespace {

constexpr std::string_view abort_causes_view = "interlock_abort_causes";
constexpr std::string_view in_doubt_view = "interlock_in_doubt";
constexpr std::string_view log_readers_view = "interlock_log_readers";
constexpr std::string_view mirrors_view = "interlock_mirrors";

// A metric with one sample for each row of a view.
struct ViewMetric {
  std::string_view name;
  std::string_view help;
  std::string_view view;
  std::string_view value_column;
  std::array<std::string_view, 2> label_columns;  // Numeric, so they need no escaping.
  double divisor = 1;
};

// clang-format off
constexpr auto view_metrics = std::to_array<ViewMetric>({
    {"interlock_commits_total", "Committed transactions of this site's clients.",
     sites_view, "commits"},
    {"interlock_read_only_commits_total", "Those of them that wrote nothing.",
     sites_view, "read_only_commits"},
    {"interlock_lock_timeouts_total", "Transactions aborted by a lock timeout.",
     sites_view, "lock_timeouts"},
    {"interlock_other_aborts_total", "Transactions aborted for another reason.",
     sites_view, "other_aborts"},
    {"interlock_active_transactions", "Running transactions.",
     sites_view, "active_transactions"},
    {"interlock_queued_transactions", "Transactions that wait to start, because of overload.",
     sites_view, "queued_transactions"},
    {"interlock_overload_refusals_total", "Transactions that were refused because of overload.",
     sites_view, "overload_refusals"},
    {"interlock_prepared_transactions", "Transactions that wait for another site's decision.",
     sites_view, "prepared_transactions"},
    {"interlock_locks", "Locks at this site.",
     sites_view, "locks"},
    {"interlock_commit_latency_p50_seconds", "Median time from first attempt to commit.",
     sites_view, "p50_ms", {}, 1000},
    {"interlock_commit_latency_p99_seconds", "99th percentile from first attempt to commit.",
     sites_view, "p99_ms", {}, 1000},
    {"interlock_retrying_transactions", "Transactions that were aborted and are still retried.",
     sites_view, "retrying_transactions"},
    {"interlock_oldest_retry_seconds", "Time since the first attempt of the oldest of them.",
     sites_view, "oldest_retry_ms", {}, 1000},
    {"interlock_lock_wait_timeout_seconds", "The lock wait timeout, by count of locks held.",
     timeouts_view, "timeout_ms", {"locks_held"}, 1000},
    {"interlock_caused_aborts_total", "Lock timeouts here, by site of the holder and the victim.",
     abort_causes_view, "aborts", {"holder_site", "victim_site"}},
});
// clang-format on

class MetricWriter {
 public:
  explicit MetricWriter(NodeAddress address)
      : common_labels_(fmt::format(R"(site="{}",node="{}")", address.site, address.node)) {}

  // By Prometheus's convention, exactly the counters end in "_total".
  void add_header(std::string_view name, std::string_view help) {
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  void add_sample(std::string_view name, std::string_view labels, double value) {
    text_ += fmt::format("{}{{{}{}}} {}\n", name, common_labels_, labels, value);
  }

  void add_metric(std::string_view name, std::string_view help, auto value) {
    add_header(name, help);
    add_sample(name, "", static_cast<double>(value));
  }

  std::string take_text() { return std::move(text_); }

 private:
  const std::string common_labels_;
  std::string text_;
};

void add_node_metrics(MetricWriter& writer, const NodeReport& report) {
  writer.add_metric("interlock_serving", "1 if this node can serve clients.", report.is_serving());
  const raft::Status& raft = report.replica.status.raft;
  writer.add_metric("interlock_leader", "1 if this node leads its site.",
                    raft.role == raft::Role::leader);
  writer.add_metric("interlock_recovering", "1 until this node has caught up.", raft.is_recovering);
  writer.add_metric("interlock_raft_term", "The Raft term.", raft.term);
  writer.add_metric("interlock_raft_last_index", "The last log index.", raft.last_index);
  writer.add_metric("interlock_raft_commit_index", "The last committed index.", raft.commit_index);
  writer.add_metric("interlock_raft_applied_index", "The last applied index.", raft.applied_index);
  writer.add_metric("interlock_raft_checkpoint_index", "The index from which a restart replays.",
                    raft.checkpoint_index);
  writer.add_metric("interlock_sql_connections", "Open SQL connections.",
                    report.sql.open_connections);
  writer.add_metric("interlock_sql_connections_accepted_total", "SQL connections within the limit.",
                    report.sql.accepted_connections);
  writer.add_metric("interlock_sql_connections_refused_total", "SQL connections over the limit.",
                    report.sql.refused_connections);
  const net::PeerCounters& peers = report.replica.peer_counters;
  writer.add_metric("interlock_peer_sent_messages_total", "Messages to other nodes.",
                    peers.sent_messages);
  writer.add_metric("interlock_peer_sent_bytes_total", "Bytes to other nodes.", peers.sent_bytes);
  writer.add_metric("interlock_peer_received_messages_total", "Messages from other nodes.",
                    peers.received_messages);
  writer.add_metric("interlock_peer_received_bytes_total", "Bytes from other nodes.",
                    peers.received_bytes);
  writer.add_metric("interlock_peer_overflow_messages_total", "Messages dropped at a full queue.",
                    peers.overflow_messages);
  writer.add_metric("interlock_peer_rejected_connections_total",
                    "Peer connections that failed to authenticate.", peers.rejected_connections);
}

void add_process_metrics(MetricWriter& writer) {
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  writer.add_metric(
      "process_cpu_seconds_total", "User and system CPU time.",
      static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) / 1e9);
  long virtual_page_count = 0;
  long resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  writer.add_metric("process_resident_memory_bytes", "Resident memory.",
                    resident_page_count * sysconf(_SC_PAGESIZE));
}

void add_view_metric(MetricWriter& writer, const ViewMetric& metric,
                     const proto::TextTable& table) {
  writer.add_header(metric.name, metric.help);
  for (const proto::TextRow& row : table.rows()) {
    std::string labels;
    for (const std::string_view column : metric.label_columns) {
      if (column.empty()) continue;
      labels += fmt::format(R"(,{}="{}")", column, get_column_text(metric.view, row, column));
    }
    if (const auto value = get_column_number(metric.view, row, metric.value_column)) {
      writer.add_sample(metric.name, labels, *value / metric.divisor);
    }
  }
}

void add_in_doubt_metrics(MetricWriter& writer, const proto::TextTable& table) {
  double max_age_ms = 0;
  for (const proto::TextRow& row : table.rows()) {
    max_age_ms = std::max(max_age_ms, get_column_number(in_doubt_view, row, "age_ms").value_or(0));
  }
  writer.add_metric("interlock_in_doubt_transactions",
                    "Prepared transactions whose decision is overdue.", table.rows_size());
  writer.add_metric("interlock_oldest_in_doubt_seconds", "The age of the oldest of them.",
                    max_age_ms / 1000);
}

void add_mirror_metrics(MetricWriter& writer, const proto::TextTable& table) {
  int unready_count = 0;
  double max_lag_ms = 0;
  for (const proto::TextRow& row : table.rows()) {
    if (const std::optional<double> lag_ms = get_column_number(mirrors_view, row, "lag_ms")) {
      max_lag_ms = std::max(max_lag_ms, *lag_ms);
    } else {
      ++unready_count;
    }
  }
  writer.add_metric("interlock_unready_mirrors",
                    "Pairs of a mirrored table and another site that have no complete copy here.",
                    unready_count);
  writer.add_metric("interlock_mirror_lag_seconds", "The largest lag of the other mirrors.",
                    max_lag_ms / 1000);
}

void add_log_reader_metrics(MetricWriter& writer, const proto::TextTable& table) {
  const auto add_samples = [&](std::string_view kind, std::string_view name,
                               std::string_view help) {
    writer.add_header(name, help);
    for (const proto::TextRow& row : table.rows()) {
      if (get_column_text(log_readers_view, row, "kind") != kind) continue;
      const std::string_view reader_id = get_column_text(log_readers_view, row, "reader_id");
      writer.add_sample(name, kind == "backup" ? "" : fmt::format(R"(,reader_id="{}")", reader_id),
                        get_column_number(log_readers_view, row, "lag_ms").value_or(0) / 1000);
    }
  };
  add_samples("archive", "interlock_archive_lag_seconds",
              "The age of the last state of this site that an archive has.");
  add_samples("changes", "interlock_change_feed_lag_seconds",
              "The age of the last state that a change feed has printed.");
  add_samples("backup", "interlock_backup_age_seconds",
              "The age of the state in the last complete backup.");
}

bool is_leader(const NodeReport& report) {
  return report.replica.status.raft.role == raft::Role::leader;
}

}  // namespace

std::vector<ViewKey> list_metric_views(const NodeReport& report) {
  if (!is_leader(report)) return {};
  const SiteId site = report.address.site;
  return {{site, sites_view},    {site, timeouts_view},    {site, abort_causes_view},
          {site, in_doubt_view}, {site, log_readers_view}, {site, mirrors_view}};
}

std::string format_metrics(const NodeReport& report, const ViewCache& views,
                           WallTime certificate_expiry_time) {
  MetricWriter writer(report.address);
  add_node_metrics(writer, report);
  add_process_metrics(writer);
  writer.add_metric("interlock_certificate_expiry_timestamp_seconds",
                    "When this node's certificate or its authority's expires.",
                    certificate_expiry_time.time_since_epoch() / 1s);
  if (is_leader(report)) {
    writer.add_metric("interlock_protected", "1 if this site would survive the loss of any region.",
                      report.replica.status.is_protected ? 1 : 0);
    writer.add_metric("interlock_survival_required", "1 unless the cluster's survival is none.",
                      report.replica.topology->survival != kv::Survival::none ? 1 : 0);
  }
  for (const ViewMetric& metric : view_metrics) {
    const auto table = views.get_view({report.address.site, metric.view});
    if (is_leader(report) && table.has_value()) add_view_metric(writer, metric, **table);
  }
  const auto in_doubt = views.get_view({report.address.site, in_doubt_view});
  if (is_leader(report) && in_doubt.has_value()) add_in_doubt_metrics(writer, **in_doubt);
  const auto readers = views.get_view({report.address.site, log_readers_view});
  if (is_leader(report) && readers.has_value()) add_log_reader_metrics(writer, **readers);
  const auto mirrors = views.get_view({report.address.site, mirrors_view});
  if (is_leader(report) && mirrors.has_value()) add_mirror_metrics(writer, **mirrors);
  return writer.take_text();
}

}  // namespace interlock::node
