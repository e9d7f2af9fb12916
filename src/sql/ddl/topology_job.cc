#include "sql/ddl/topology_job.h"

#include <optional>
#include <set>
#include <utility>

#include "kv/topology_change.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/site_change.h"
#include "sql/ddl/site_copy.h"
#include "sql/ddl/topology_step.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

constexpr Duration poll_interval = 250ms;

// Takes the change from one epoch to the next.
class StepDriver {
 public:
  StepDriver(TopologyContext& context, Catalog catalog, std::uint64_t chunk_row_count,
             const std::function<void(std::string_view)>& log_event)
      : context_(context),
        chunk_row_count_(chunk_row_count),
        log_event_(log_event),
        catalog_(std::move(catalog)),
        topology_(catalog_.get_topology()),
        next_(kv::advance_change(topology_)),
        site_(topology_.find_changing_site()) {}

  // Returns once the catalog has a later epoch, whoever committed it.
  Task<> finish_epoch() {
    std::uint64_t stale_version = 0;
    while (catalog_.get_topology().epoch == topology_.epoch) {
      std::optional<Error> failure;
      try {
        co_await prepare_step();
        co_await commit_step();
        co_return;
      } catch (const Error& error) {
        failure = error;
      }
      // A concurrent change is routine, but the same failure on one catalog means that sites
      // differ.
      const bool is_routine =
          failure->code == error_code::stale_catalog &&
          std::exchange(stale_version, catalog_.get_version()) != catalog_.get_version();
      if (!is_routine)
        co_await report_status(fmt::format("a retry: {}", failure->message), failure->detail);
      co_await context_.sleep_for(std::exchange(retry_delay_, poll_interval));
    }
    // The step's outcome was unknown.
    if (catalog_.get_topology() == next_ && may_have_committed_) log_step();
  }

 private:
  // Returns once the step is allowed, with a current `catalog_`.
  Task<> prepare_step() {
    co_await reload_catalog();
    co_await wait_for_site();
    const kv::SiteState state = topology_.get_site(site_).state;
    if (state == kv::SiteState::copying) co_await copy_rows();
    if (state == kv::SiteState::draining) co_await drain_site();
  }

  Task<> commit_step() {
    try {
      co_await commit_topology(context_, catalog_, next_);
    } catch (const Error& error) {
      if (error.code == error_code::statement_completion_unknown) may_have_committed_ = true;
      if (error.code != error_code::stale_catalog)
        retry_delay_ = get_step_backoff(++failure_count_);
      throw;
    }
    log_step();
  }

  // Throws Error (stale_catalog) if the epoch has ended.
  Task<> reload_catalog() {
    catalog_ = co_await context_.read_home_catalog();
    if (catalog_.get_topology().epoch != topology_.epoch)
      throw Error(error_code::stale_catalog, "the topology changed concurrently");
  }

  // Returns once every site answers, and the changing one has done its part of this epoch.
  Task<> wait_for_site() {
    while (true) {
      const std::map<SiteId, MemberStatus> statuses =
          co_await probe_sites(context_, topology_.get_connected_sites());
      co_await reload_catalog();
      const MemberStatus& status = statuses.at(site_);
      // A joining site has no catalog, and so no epoch.
      const bool is_joining = topology_.get_site(site_).state == kv::SiteState::joining;
      const std::string reason = is_joining || status.epoch == topology_.epoch
                                     ? status.waiting_for
                                     : fmt::format("epoch {} to be applied", topology_.epoch);
      if (reason.empty()) co_return;
      co_await report_status(reason);
      co_await context_.sleep_for(poll_interval);
    }
  }

  // The step commits only on the catalog in which this found nothing to copy.
  Task<> copy_rows() {
    SiteCopy copy(context_, topology_);
    co_await copy.load_progress();
    while (true) {
      if (!copy.find_remainder(catalog_)) co_await wait_for_site();
      const std::optional<SiteCopy::Remainder> remainder = copy.find_remainder(catalog_);
      if (!remainder) co_return;
      if (remainder->is_building) {
        co_await report_status(fmt::format("the build of {}", remainder->description));
        co_await context_.sleep_for(poll_interval);
        co_await reload_catalog();
        continue;
      }
      co_await report_status(fmt::format("the copy of {}", remainder->description),
                             fmt::format("{} rows and index entries so far", copied_row_count_));
      copied_row_count_ += co_await copy.copy_chunk(*remainder, chunk_row_count_);
    }
  }

  Task<> drain_site() {
    co_await report_status(fmt::format("the move of its counters and global key entries to site {}",
                                       topology_.get_site(site_).successor));
    for (bool is_drained = false; !is_drained;) is_drained = co_await drain_.run_step(catalog_);
    co_await wait_for_site();
  }

  // Publishes what the change waits for. Logs each `reason` once in an epoch.
  Task<> report_status(std::string reason, std::string detail = {}) {
    const std::string status = detail.empty() ? reason : fmt::format("{} ({})", reason, detail);
    if (logged_reasons_.insert(reason).second)
      log_event_(fmt::format("the change of site {} is waiting for {}", site_, status));
    if (status == published_status_) co_return;
    SiteOperations operations;
    operations.push_back({context_.get_home_site(), make_topology_check_operation(topology_)});
    operations.push_back(
        {context_.get_home_site(), make_put_operation({{make_topology_status_key(), status}})});
    try {
      co_await context_.run_transaction(std::move(operations));
      published_status_ = status;
    } catch (const Error&) {
      published_status_.clear();  // No step depends on the status, and the next report repeats it.
    }
  }

  void log_step() const { log_event_(describe_step(next_, site_)); }

  TopologyContext& context_;
  const std::uint64_t chunk_row_count_;
  const std::function<void(std::string_view)>& log_event_;
  Catalog catalog_;
  const kv::Topology topology_;
  const kv::Topology next_;
  const SiteId site_;
  SiteDrain drain_{context_, chunk_row_count_};
  std::uint64_t copied_row_count_ = 0;
  std::uint32_t failure_count_ = 0;  // Of commit_step().
  bool may_have_committed_ = false;
  Duration retry_delay_ = poll_interval;
  std::set<std::string> logged_reasons_;
  std::string published_status_;
};

}  // namespace

SiteId find_driver_site(const kv::Topology& topology) {
  return topology.find_changing_site() == 0 ? SiteId() : topology.get_active_sites().get_min();
}

Task<> drive_topology_change(TopologyContext& context, std::uint64_t chunk_row_count,
                             std::function<void(std::string_view)> log_event) {
  while (true) {
    std::optional<Catalog> catalog;
    try {
      catalog = co_await context.read_home_catalog();
    } catch (const Error& error) {
      if (!is_transient_failure(error))
        log_event(fmt::format("could not read the topology: {}", error.message));
    }
    if (!catalog) {
      co_await context.sleep_for(poll_interval);
      continue;
    }
    if (find_driver_site(catalog->get_topology()) != context.get_home_site()) co_return;
    StepDriver driver(context, std::move(*catalog), chunk_row_count, log_event);
    co_await driver.finish_epoch();
  }
}

Task<std::string> read_topology_status(JobContext& context, const kv::Topology& topology) {
  const SiteId driver_site = find_driver_site(topology);
  SiteOperations operations;
  operations.push_back({driver_site, make_get_operation(make_topology_status_key())});
  try {
    const OperationResults results = co_await context.run_transaction(std::move(operations));
    const std::vector<KeyValue> rows = decode_scanned_rows(results.front());
    co_return rows.empty() ? "its next step" : rows.front().value;
  } catch (const Error& error) {
    if (!is_transient_failure(error)) throw;
    co_return fmt::format("site {}, which drives it: {}", driver_site, error.message);
  }
}

}  // namespace interlock::sql
