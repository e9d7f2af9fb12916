#pragma once

#include <coroutine>
#include <string>
#include <vector>

#include "base/check.h"
#include "sql/catalog/access.h"
#include "sql/ddl/schema_statement.h"
#include "sql/plan/deferred_checks.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

// A session at site 1 of 3, in which every operation suspends and then returns no rows.
class RecordingContext final : public StatementContext, public SystemObjects {
 public:
  struct Round {
    bool operator==(const Round&) const = default;

    std::vector<SiteId> sites;
    Continuation continuation;
  };

  std::shared_ptr<const Statement> prepare(std::string_view text) const {
    const ParsedStatement parsed = parse_query(text).front();
    const auto schema_change = prepare_schema_statement(
        parsed, {.catalog = catalog_, .system_objects = this, .role = std::string(bootstrap_role)});
    return schema_change ? schema_change : prepare_statement(parsed, {catalog_, this}, {});
  }

  // Executes `text` and returns its rounds.
  std::vector<Round> record_rounds(std::string_view text) {
    const std::shared_ptr<const Statement> statement = prepare(text);
    rounds_.clear();
    Task<StatementResult> task = statement->execute(*this, {});
    task.start();
    while (!task.is_done()) std::exchange(suspended_, nullptr).resume();
    task.take_result();
    return rounds_;
  }

  Task<OperationResults> run_operations(SiteOperations operations,
                                        Continuation continuation) override {
    check_may_continue();
    rounds_.push_back({{}, continuation});
    for (const SiteOperation& operation : operations)
      rounds_.back().sites.push_back(operation.site);
    co_await suspension_;
    co_return OperationResults(operations.size());
  }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations> rounds) override {
    check_may_continue();
    co_await suspension_;
    co_return AutonomousResults(rounds.size(), OperationResults(rounds.front().size()));
  }
  Task<> send_rows(RowPage) override { co_return; }
  Task<> run_on_worker(std::function<void()> slice) override { co_return slice(); }
  kv::QueryResources& get_query_resources() override { return kv::get_unlimited_resources(); }
  SessionScope get_session_scope() override { return {}; }
  Task<Value> call_session_function(const SessionFunction&, Row) override { co_return Value(); }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable&) override {
    co_return std::vector<Row>();
  }

  SiteId get_home_site() const override { return 1; }
  SiteMap get_site_map() const override { return SiteMap(3); }
  std::uint64_t allocate_statement_number(bool) override { return 1; }
  ClusterVersion get_cluster_version() const override { return cluster_version_; }
  void set_cluster_version(ClusterVersion version) { cluster_version_ = version; }
  const Catalog& get_catalog() const { return *catalog_; }
  Task<> sleep_for(Duration) override { co_return; }
  DeferredChecks& get_deferred_checks() override { return deferred_checks_; }
  Environment& get_environment() override { return environment_; }
  void add_notice(std::string) override {}
  void add_warning(std::string) override {}
  Task<std::uint64_t> add_savepoint() override { co_return 1; }
  Task<> end_savepoint(std::uint64_t, bool) override { co_return; }
  bool can_recover_from(const Error&) const override { return false; }
  void set_transaction_catalog(std::shared_ptr<const Catalog> catalog) override {
    catalog_ = std::move(catalog);
  }
  bool is_whole_transaction() const override { return false; }
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table&, std::uint32_t,
                                                           std::size_t count) override {
    co_return std::vector<std::int64_t>(count, 1);
  }
  const SessionFunction* find_function(std::string_view, std::size_t) const override {
    return nullptr;
  }
  const VirtualTable* find_table(std::string_view, std::string_view) const override {
    return nullptr;
  }

 private:
  ClusterVersion cluster_version_ = latest_cluster_version;
  DeferredChecks deferred_checks_;
  struct Suspension : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { suspended = handle; }
    std::coroutine_handle<>& suspended;
  };

  void check_may_continue() const {
    CHECK(rounds_.empty() || rounds_.back().continuation == Continuation::more_rounds);
  }

  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  Environment environment_;
  std::vector<Round> rounds_;
  std::coroutine_handle<> suspended_;
  Suspension suspension_{{}, suspended_};
};

}  // namespace interlock::sql
