#include "sql/jobs/job_context.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {

Task<proto::OperationResult> JobTransaction::run_operation(SiteId site,
                                                           proto::Operation operation) {
  SiteOperations operations;
  operations.push_back({site, std::move(operation)});
  OperationResults results =
      co_await run_operations(std::move(operations), Continuation::more_rounds);
  co_return std::move(results.front());
}

Task<OperationResults> JobContext::run_transaction(SiteOperations operations) {
  std::vector<SiteOperations> rounds;
  rounds.push_back(std::move(operations));
  RoundResults results = co_await run_transactions(std::move(rounds));
  if (!results.front().has_value()) throw results.front().error();
  co_return std::move(*results.front());
}

Task<Catalog> JobContext::read_home_catalog() {
  SiteOperations operations;
  operations.push_back({get_home_site(), make_catalog_read_operation()});
  const OperationResults results = co_await run_transaction(std::move(operations));
  co_return decode_catalog(results.front());
}

Task<SiteMap> JobContext::read_site_map() {
  SiteOperations operations;
  operations.push_back(
      {get_home_site(), make_unlocked_scan_operation(get_catalog_range(CatalogRowKind::topology))});
  const OperationResults results = co_await run_transaction(std::move(operations));
  co_return get_site_map(Catalog(decode_scanned_rows(results.front())));
}

Task<std::vector<std::vector<KeyValue>>> JobContext::scan_each_site(SiteSet sites,
                                                                    kv::KeyRange range) {
  const proto::Operation scan = make_unlocked_scan_operation(range);
  std::vector<SiteOperations> rounds;
  for (const SiteId site : sites) {
    rounds.emplace_back().push_back({site, scan});
  }
  const RoundResults results = co_await run_transactions(std::move(rounds));
  std::vector<std::vector<KeyValue>> rows;
  for (const Result<OperationResults>& result : results) {
    if (!result.has_value()) throw result.error();
    rows.push_back(decode_scanned_rows(result->front()));
  }
  co_return rows;
}

Task<std::shared_ptr<void>> LeaderJobContext::share_schema_lock() {
  const std::shared_ptr<JobTransaction> holder = begin_transaction();
  try {
    const SiteMap sites = co_await read_site_map();
    co_await holder->run_operation(sites.get_schema_lock_site(),
                                   make_shared_schema_lock_operation());
    co_return holder;
  } catch (const Error&) {
    co_return nullptr;
  }
}

bool is_transient_failure(const Error& error) {
  return error.is_retryable() || error.code == error_code::stale_catalog ||
         error.code == error_code::statement_completion_unknown;
}

Duration get_job_backoff(std::uint32_t failure_count) {
  return std::min<Duration>(1s, 25ms * failure_count);
}

Error make_stalled_job_error(const Error& last_failure) {
  Error error(error_code::serialization_failure, "the statement's job could not make progress");
  // The other errors can name a step's transaction id, which means nothing to the client.
  error.detail = last_failure.is_retryable() ? last_failure.message
                                             : "A leader changed, or a site is unavailable.";
  return error;
}

}  // namespace interlock::sql
