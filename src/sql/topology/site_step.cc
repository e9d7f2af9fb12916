#include "sql/topology/site_step.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "sql/catalog/catalog_history.h"
#include "sql/catalog/change_validation.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr Duration site_poll_interval = 200ms;

// Returns the rows that every site with the catalog has, apart from those of replicated tables.
Task<CatalogChange> read_installed_rows(SiteStep& step, SiteId new_site) {
  const SiteId home_site = step.get_context().get_home_site();
  SiteOperations reads;
  reads.push_back({new_site, make_catalog_read_operation()});
  for (const kv::KeyRange& range :
       {get_catalog_range(), get_recovery_range(RecoveryRowKind::report_entry),
        get_recovery_range(RecoveryRowKind::sequence_skip),
        get_recovery_range(RecoveryRowKind::epoch)}) {
    reads.push_back({home_site, make_scan_operation(range)});
  }
  const OperationResults results = co_await step.run_operations(std::move(reads));
  if (!results.front().data().empty()) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "site {} already has data: cancel the change, and add a site with new data "
                "directories",
                new_site);
  }
  CatalogChange installation;
  for (const proto::OperationResult& result : results) {
    for (KeyValue& row : decode_scanned_rows(result))
      installation.writes[row.key] = std::move(row.value);
  }
  installation.writes.erase(make_catalog_version_key());
  co_return installation;
}

}  // namespace

SiteProgress SiteProgress::decode(std::string_view bytes) {
  if (bytes.empty()) return {};
  SiteProgress progress{std::string(consume_bytes(bytes)), std::string(consume_bytes(bytes))};
  while (!bytes.empty()) {
    std::string& resume_key = progress.resume_keys[std::string(consume_bytes(bytes))];
    resume_key = consume_bytes(bytes);
  }
  return progress;
}

std::string SiteProgress::encode() const {
  std::string bytes;
  append_bytes(bytes, status);
  append_bytes(bytes, scope);
  for (const auto& [name, resume_key] : resume_keys) {
    append_bytes(bytes, name);
    append_bytes(bytes, resume_key);
  }
  return bytes;
}

SiteStep::SiteStep(LeaderJobContext& context, JobSteps& steps, const CurrentTopology& current,
                   std::shared_ptr<const Catalog> catalog, std::string scope)
    : context_(context),
      steps_(steps),
      current_(current),
      catalog_(std::move(catalog)),
      sites_(current.topology),
      catalog_sites_(list_step_sites(current.topology, current.topology)),
      progress_(SiteProgress::decode(steps.get_progress())),
      transaction_(context.begin_transaction()) {
  if (progress_.scope != scope) progress_ = {.scope = std::move(scope)};
  // Without it, a busy row could make a batch lose every deadlock.
  transaction_->raise_priority();
}

Task<OperationResults> SiteStep::run_operations(SiteOperations operations) {
  return transaction_->run_operations(std::move(operations), Continuation::more_rounds);
}

void SiteStep::add_operation(SiteId site, proto::Operation operation) {
  final_operations_.push_back({site, std::move(operation)});
}

SiteOperations SiteStep::take_catalog_operations() {
  SiteOperations operations;
  if (change_.writes.empty()) return operations;
  if (change_.version == 0)
    change_.version = catalog_->make_next_version(context_.get_environment().draw_random_bits());
  validate_key_spaces(*catalog_, change_);
  add_history_row(*catalog_, change_);
  const proto::Operation operation =
      make_catalog_change_operation(catalog_->get_version(), std::exchange(change_, {}));
  for (const SiteId site : catalog_sites_) operations.push_back({site, operation});
  return operations;
}

Task<> SiteStep::commit(std::string status) {
  SiteOperations operations = take_catalog_operations();
  operations.insert(operations.begin(),
                    {context_.get_home_site(), make_check_operation(std::string(kv::topology_key),
                                                                    catalog_->get_topology_row())});
  std::ranges::move(final_operations_, std::back_inserter(operations));
  co_await run_operations(std::move(operations));
  progress_.status = std::move(status);
  JobCheckpoint checkpoint{progress_.encode()};
  Task<> step = steps_.commit_step(*transaction_, std::move(checkpoint));
  co_await step;
}

Task<> SiteStep::commit_topology(const kv::Topology& next) {
  const SiteId site = get_topology().find_changing_site();
  put_topology(change_, next, current_.origin);
  change_.version = catalog_->make_next_version(context_.get_environment().draw_random_bits());
  catalog_sites_ = list_step_sites(get_topology(), next);
  for (const SiteId new_site : catalog_sites_ - sites_.get_catalog_sites()) {
    CatalogChange installation = co_await read_installed_rows(*this, new_site);
    for (const auto& [key, row] : change_.writes) installation.writes[key] = row;
    installation.version = change_.version;
    add_operation(new_site, make_catalog_change_operation(0, installation));
    catalog_sites_.erase(new_site);
  }
  co_await commit({});
  context_.log_event(describe_topology_step(next, site));
}

Task<> SiteStep::wait_for(std::string reason) {
  if (reason != progress_.status) {
    progress_.status = std::move(reason);
    JobCheckpoint checkpoint{progress_.encode()};
    Task<OperationResults> step = steps_.commit_step(SiteOperations(), std::move(checkpoint));
    co_await step;
  }
  co_await context_.sleep_for(site_poll_interval);
}

bool has_unfinished_change(const Table& table) {
  return table.pending ||
         std::ranges::count(table.indexes, IndexState::building, &Index::state) != 0;
}

}  // namespace interlock::sql
