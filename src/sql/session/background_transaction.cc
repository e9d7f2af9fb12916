#include "sql/session/background_transaction.h"

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/future.h"
#include "sql/parse/nodes.h"
#include "sql/plan/deferred_checks.h"
#include "sql/session/merged_round.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {
namespace {

[[noreturn]] void throw_session_required() {
  throw_unsupported("a statement that needs a client's session");
}

class BackgroundTransaction final : public JobTransaction {
 public:
  BackgroundTransaction(kv::TransactionService& transactions, kv::QueryResources& resources,
                        Environment& environment)
      : transactions_(transactions),
        resources_(resources),
        environment_(environment),
        transaction_(transactions.begin_transaction(/*session_id=*/0)) {}

  Task<OperationResults> run_operations(SiteOperations operations, Continuation) override {
    MergedRound merged;
    const MergedRound::Range range = merged.add_operations(operations);
    Task<proto::RoundResult> round = run_round(merged.take_round());
    proto::RoundResult result = co_await round;
    Result<OperationResults> results = merged.take_results(range, result);
    if (!results.has_value()) throw results.error();
    co_return std::move(*results);
  }

  Task<StatementResult> run_query(std::string text,
                                  std::shared_ptr<const Catalog> catalog) override {
    set_transaction_catalog(catalog);
    PrepareEnvironment environment = make_prepare_environment(std::move(catalog));
    environment.is_nested = true;
    const std::shared_ptr<const Statement> statement =
        prepare_statement(parse_query(text).front(), environment, {});
    Task<StatementResult> execution = statement->execute(*this, {});
    co_return co_await execution;
  }

  Task<> commit_writes() override {
    kv::Round round;
    round.commit = true;
    Task<proto::RoundResult> commit = run_round(std::move(round));
    co_await commit;
  }

  void raise_priority() override { requests_priority_ = true; }

  Task<> run_on_worker(std::function<void()> slice) override {
    slice();
    co_return;
  }

  SiteId get_home_site() const override { return transactions_.get_home_site(); }
  SiteMap get_site_map() const override { return site_map_.value(); }
  ClusterVersion get_cluster_version() const override {
    return transactions_.get_cluster_version();
  }
  Environment& get_environment() override { return environment_; }
  DeferredChecks& get_deferred_checks() override { return deferred_checks_; }
  kv::QueryResources& get_query_resources() override { return resources_; }
  bool is_whole_transaction() const override { return false; }
  bool can_recover_from(const Error&) const override { return false; }
  void add_notice(std::string) override {}
  void add_warning(std::string) override {}

  Task<std::vector<std::int64_t>> allocate_identity_values(const Table&, std::uint32_t,
                                                           std::size_t) override {
    throw_session_required();
  }
  Task<std::uint64_t> add_savepoint() override { throw_session_required(); }
  Task<> end_savepoint(std::uint64_t, bool) override { throw_session_required(); }
  Task<> send_rows(RowPage) override { throw_session_required(); }
  SessionScope get_session_scope() override { throw_session_required(); }
  Task<Value> call_session_function(const SessionFunction&, Row) override {
    throw_session_required();
  }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable&) override {
    throw_session_required();
  }
  void set_transaction_catalog(std::shared_ptr<const Catalog> catalog) override {
    site_map_ = catalog->get_site_map(transactions_.get_founding_site_count());
  }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations>) override {
    throw_session_required();
  }
  Task<> sleep_for(Duration) override { throw_session_required(); }

 private:
  kv::TransactionService& transactions_;
  kv::QueryResources& resources_;
  Environment& environment_;
  const std::unique_ptr<kv::Transaction> transaction_;
  DeferredChecks deferred_checks_;
  std::optional<SiteMap> site_map_;  // Of the last query.
  bool requests_priority_ = false;   // In the next round.

  Task<proto::RoundResult> run_round(kv::Round round) {
    if (std::exchange(requests_priority_, false)) round.is_schema_change = true;
    const Future<Result<proto::RoundResult>> finished;
    transaction_->run_round(std::move(round), finished.get_resolver());
    Result<proto::RoundResult> result = co_await finished;
    if (!result.has_value()) throw result.error();
    co_return std::move(*result);
  }
};

}  // namespace

std::unique_ptr<JobTransaction> begin_background_transaction(kv::TransactionService& transactions,
                                                             kv::QueryResources& resources,
                                                             Environment& environment) {
  return std::make_unique<BackgroundTransaction>(transactions, resources, environment);
}

}  // namespace interlock::sql
