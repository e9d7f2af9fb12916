#include "kv/site_calls.h"

#include <algorithm>

namespace interlock::kv {

std::span<const SystemView> get_system_views() {
  constexpr std::string_view integer = "integer";
  constexpr std::string_view bigint = "bigint";
  constexpr std::string_view real = "double precision";
  constexpr std::string_view text = "text";
  // clang-format off
  static const std::vector<SystemView> views = {
      {"interlock_sites",
       {{"site", integer}, {"leader_node", integer}, {"term", bigint}, {"commits", bigint},
        {"lock_timeouts", bigint}, {"other_aborts", bigint}, {"active_transactions", bigint},
        {"prepared_transactions", bigint}, {"locks", bigint}, {"p50_ms", real}, {"p99_ms", real},
        {"unreachable_sites", text}, {"retrying_transactions", bigint},
        {"oldest_retry_ms", real}, {"unavailable_nodes", text}, {"read_only_commits", bigint},
        {"read_p50_ms", real}, {"read_p99_ms", real}, {"disconnected_nodes", text},
        {"queued_transactions", bigint}, {"overload_refusals", bigint}}},
      {"interlock_lock_waits",
       {{"site", integer}, {"transaction_id", bigint}, {"home_site", integer},
        {"table_name", text}, {"key", text}, {"mode", text}, {"holder_id", bigint},
        {"holder_site", integer}, {"locks_held", integer}, {"waited_ms", real},
        {"timeout_ms", real}}},
      {"interlock_recent_timeouts",
       {{"site", integer}, {"age_ms", real}, {"transaction_id", bigint}, {"home_site", integer},
        {"table_name", text}, {"key", text}, {"holder_id", bigint}, {"holder_site", integer},
        {"locks_held", integer}, {"timeout_ms", real}}},
      {"interlock_hot_rows",
       {{"site", integer}, {"table_name", text}, {"key", text}, {"waits", bigint},
        {"timeouts", bigint}, {"recent_waits", bigint}, {"last_wait_ms", real}}},
      {"interlock_abort_causes",
       {{"site", integer}, {"holder_site", integer}, {"victim_site", integer}, {"aborts", bigint}}},
      {"interlock_in_doubt",
       {{"site", integer}, {"transaction_id", bigint}, {"coordinator_site", integer},
        {"age_ms", real}, {"row_count", bigint}, {"rows", text}}},
      {"interlock_jobs",
       {{"site", integer}, {"job_id", bigint}, {"description", text}, {"state", text},
        {"fraction_completed", real}, {"user_name", text}, {"start_time", "timestamptz"},
        {"end_time", "timestamptz"}, {"is_cancelable", "boolean"}, {"error", text}}},
      {"interlock_log_readers",
       {{"site", integer}, {"reader_id", bigint}, {"kind", text}, {"lag_ms", real},
        {"idle_ms", real}, {"retained_entries", bigint}}},
      {site_call::list_members,
       {{"site", integer}, {"epoch", bigint}, {"state", text}, {"voters", text}, {"learners", text},
        {"waiting_for", text}}},
      {"interlock_mirrors",
       {{"site", integer}, {"table_name", text}, {"source_site", integer}, {"is_ready", "boolean"},
        {"lag_ms", real}, {"one_way_ms", real}, {"copied_bytes", bigint}}},
      {"interlock_speculation",
       {{"site", integer}, {"transactions", bigint}, {"validation_failures", bigint}}},
      {site_call::read_survival,
       {{"site", integer}, {"region", integer}, {"is_protected", "boolean"},
        {"home_region", integer}, {"survival", text}, {"problem", text}}},
      {"interlock_timeouts",
       {{"site", integer}, {"locks_held", integer}, {"timeout_ms", real}, {"mode", text}}},
      {"interlock_trials",
       {{"site", integer}, {"trial", bigint}, {"kind", text}, {"proposer_site", integer},
        {"change", text}, {"own_gain", real}, {"neighbour_gain", real}, {"verdict", text},
        {"age_ms", real}, {"locks_held", integer}, {"timeout_ms", real},
        {"tried_timeout_ms", real}, {"score_gain", real}, {"score_noise", real},
        {"duration_ms", real}, {"tried_timeouts_ms", text}}},
  };
  // clang-format on
  return views;
}

bool is_replication_call(std::string_view name) {
  using namespace site_call;
  return name == record_backup || name == get_next_backup_id || name == read_backup_page ||
         name == read_log_page || name == list_site_ids || name == read_topology;
}

bool is_system_view(std::string_view call_name) {
  return std::ranges::count(get_system_views(), call_name, &SystemView::name) != 0;
}

}  // namespace interlock::kv
