#include "simulation/mirror_checker.h"

#include <optional>

#include "simulation/transaction_client.h"
#include "sql/catalog/keys.h"
#include "sql/execute/column_update.h"
#include "sql/execute/operation_executor.h"

namespace interlock::simulation {
namespace {

constexpr Duration sample_interval = 30ms;
constexpr Duration sample_retention = 3s;

// Returns nullopt if the timestamp is too old, or an undecided prepare writes to the key space.
std::optional<support::RowMap> read_key_space(const mvcc::VersionView& versions,
                                              LogicalTime timestamp, std::uint64_t key_space,
                                              const kv::OperationExecutor& executor) {
  const auto snapshot = versions.create_snapshot({timestamp, 0, ~std::uint64_t{0}}, executor);
  if (!snapshot) return std::nullopt;
  const kv::KeyRange range = kv::get_key_space_range(key_space);
  bool has_conflict = false;
  snapshot->visit_conflicts({range.begin, range.end},
                            [&](const mvcc::Version&, std::string_view) { has_conflict = true; });
  if (has_conflict) return std::nullopt;
  support::RowMap rows;
  snapshot->scan_rows(
      range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
        // Which stamps a snapshot has depends on its base.
        rows.emplace(key, sql::get_catalog_range().contains(key) ? row : sql::skip_stamps(row));
        return true;
      });
  return rows;
}

// A crash may keep the current rows with the durable checkpoint. So rows that it counts as copied
// must stay, unless the source erased them, which it never does with its whole catalog.
void check_durable_copy(const Node& node, SiteId source) {
  const auto disk = node.machine.disk.mirrors.find(source);
  if (!node.process || disk == node.machine.disk.mirrors.end()) return;
  const support::MemoryMirrorStore* store = node.process->find_mirror_store(source);
  const kv::KeyRange catalog = sql::get_catalog_range();
  const auto has_catalog = [&](const support::RowMap& rows) {
    return rows.lower_bound(catalog.begin) != rows.lower_bound(catalog.end);
  };
  if (store == nullptr || has_catalog(store->get_rows()) || !has_catalog(disk->second.rows)) return;
  proto::MirrorState state;
  state.ParseFromString(disk->second.checkpoint.state);
  for (const proto::MirrorState::Copy& copy : state.copies()) {
    if (copy.key_space() == kv::get_key_space(catalog.begin) && copy.next_key().empty()) {
      throw Violation(
          "wrong mirror: {} has erased rows of site {} that its checkpoint counts as copied",
          node.machine.address, source);
    }
  }
}

}  // namespace

MirrorChecker::MirrorChecker(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      executor_(sql::create_operation_executor()) {
  for (SiteId site = 1; scenario.has_mirrors && site <= scenario.get_site_count(); ++site) {
    clients_.emplace_back(context, cluster, site, fmt::format("mirror client {}", site));
  }
}

Task<> MirrorChecker::switch_mirrors(TimePoint end_time) {
  Random& random = context_.random;
  if (!scenario_.has_mirrors || random.draw_chance(0.4)) co_return;
  while (context_.get_time() < end_time) {
    const std::string statement =
        fmt::format("ALTER TABLE {} SET (mirrored = {})",
                    draw_choice<std::string_view>(random, {"lists", "counters", "buckets"}),
                    random.draw_chance(0.6));
    SqlClient& client = clients_[random.draw_below(clients_.size())];
    const Response response = co_await client.execute_query(statement);
    if (!response.is_success() && !is_retryable_abort(response) && !is_unknown_outcome(response)) {
      throw Violation("unexpected error: \"{}\" received {} {}", statement, response.error_code,
                      response.error_message);
    }
    if (response.is_success()) ++context_.statistics["mirrors switched"];
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 12));
  }
}

Task<> MirrorChecker::compare_snapshots(TimePoint end_time) {
  while (scenario_.has_mirrors && context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(sample_interval));
    const auto draw_site = [&] {
      return 1 + context_.random.draw_below(scenario_.get_site_count());
    };
    const std::vector<Node*> nodes = cluster_.get_site_nodes(draw_site());
    const SiteId source = draw_site();
    for (const Node* node : nodes) {
      check_durable_copy(*node, source);
      take_samples(*node, source);
    }
    std::erase_if(samples_, [this](const Sample& sample) {
      if (check_sample(sample)) return true;
      const bool is_expired = context_.get_time() > sample.expiry;
      if (is_expired) ++context_.statistics["mirror snapshots expired"];
      return is_expired;
    });
  }
}

void MirrorChecker::take_samples(const Node& node, SiteId source) {
  if (!node.process) return;
  const auto view = node.process->get_mirrors().peek_view(source);
  if (!view) return;
  const mirror::MirrorStatus& status = view->status;
  if (status.closed_timestamp == 0 || status.oldest_timestamp > status.closed_timestamp) return;
  const LogicalTime timestamp = draw_choice<LogicalTime>(
      context_.random,
      {status.oldest_timestamp, status.resolved_timestamp, status.closed_timestamp,
       status.oldest_timestamp +
           context_.random.draw_below(status.closed_timestamp - status.oldest_timestamp + 1)});
  for (const std::uint64_t key_space : *status.ready_key_spaces) {
    if (auto rows = read_key_space(*view->versions, timestamp, key_space, *executor_)) {
      samples_.push_back({node.machine.address, source, timestamp, key_space, std::move(*rows),
                          context_.get_time() + sample_retention});
    }
  }
}

bool MirrorChecker::check_sample(const Sample& sample) {
  const Node* leader = cluster_.find_leader(sample.source);
  if (leader == nullptr) return false;
  const mvcc::VersionStore& versions = leader->process->get_versions();
  if (versions.get_closed_timestamp() < sample.timestamp) return false;
  if (!versions.can_read(sample.timestamp)) return true;
  const auto expected =
      read_key_space(*versions.get_view(), sample.timestamp, sample.key_space, *executor_);
  if (!expected) return false;
  if (*expected != sample.rows) {
    throw Violation(
        "wrong mirror: {} has {} rows of site {} in key_space={:x} at timestamp={}, which differ "
        "from the site's {} rows",
        sample.reader, sample.rows.size(), sample.source, sample.key_space, sample.timestamp,
        expected->size());
  }
  ++context_.statistics["mirror snapshots compared"];
  return true;
}

bool MirrorChecker::have_mirrors_converged() {
  for (SiteId source = 1; scenario_.has_mirrors && source <= scenario_.get_site_count(); ++source) {
    const Node* leader = cluster_.find_leader(source);
    if (leader == nullptr) return false;
    kv::KeySpaceSet key_spaces;
    for (const auto& table : executor_->list_mirrored_tables(leader->process->get_row_store())) {
      key_spaces.insert(table.key_spaces.begin(), table.key_spaces.end());
    }
    support::RowMap expected = leader->process->get_rows();
    std::erase_if(expected,
                  [&](const auto& row) { return !kv::covers_keys(key_spaces, row.first); });

    for (auto& [address, node] : cluster_.get_nodes()) {
      if (address.site == source || cluster_.get_topology().is_removed(address) ||
          (!scenario_.has_mirrors_on_followers && &node != cluster_.find_leader(address.site))) {
        continue;
      }
      const mirror::MirrorStatus status = node.process->get_mirrors().get_status(source);
      if ((status.is_ready() ? *status.ready_key_spaces : kv::KeySpaceSet()) != key_spaces ||
          (status.is_ready() && status.is_lagging(node.machine.clock.get_time())) ||
          node.process->get_mirror_rows(source) != expected) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace interlock::simulation
