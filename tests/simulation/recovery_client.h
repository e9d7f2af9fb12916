#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

// The workload of --forced-recovery. Its tables:
//
//   fares   Replicated. Rows with a token are only inserted; the others are also updated and
//   deleted. wagons  Has the global key `code`, whose few values move between rows and sites. loads
//   Refers to that key. notes   Its rows have a token, and are never deleted. Its definition
//   changes all the time.
namespace interlock::simulation {

inline constexpr int wagon_code_count = 12;
// A token is a text of this prefix, a unique number and a semicolon.
inline constexpr std::string_view token_prefix = "token:";

// What the clients of one run share.
struct RecoveryHistory {
  struct Sequence {
    std::set<std::int64_t> values;  // Those that nextval() has returned.
    std::int64_t floor = 0;         // The largest acknowledged setval() or advance.
    std::int64_t jump_count = 0;
  };

  std::optional<SiteId> intact_site;  // Without one, any write may be lost.
  std::uint64_t last_id = 100;
  std::vector<std::uint64_t> durable_fare_ids;  // Acknowledged by the intact site.
  std::map<std::string, Sequence> sequences;
};

std::vector<std::string> list_recovery_setup_statements(const Scenario& scenario);

// Runs that workload at one site, and checks each answer. Its tasks throw Violation.
class RecoveryClient {
 public:
  RecoveryClient(Context& context, const Scenario& scenario, Cluster& cluster,
                 RecoveryHistory& history, SiteId site, std::string name)
      : context_(context),
        scenario_(scenario),
        history_(history),
        client_(context, cluster, site, std::move(name)) {}

  Task<> run_statements(TimePoint end_time);
  Task<> change_schema(TimePoint end_time);

 private:
  // Runs the statements of `text` as one transaction. Fails on an error that neither a fault nor
  // another client can cause.
  Task<Response> execute_query(std::string text);
  int draw_number(int count) { return 1 + static_cast<int>(context_.random.draw_below(count)); }
  int draw_site() { return draw_number(static_cast<int>(scenario_.get_site_count().get_value())); }
  std::string draw_write();
  std::string draw_schema_change();
  Task<> insert_fare();
  Task<> check_fare();
  Task<> check_key_lookup();
  Task<> use_sequence();

  Context& context_;
  const Scenario& scenario_;
  RecoveryHistory& history_;
  SqlClient client_;
};

}  // namespace interlock::simulation
