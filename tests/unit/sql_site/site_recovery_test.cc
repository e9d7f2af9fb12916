#include "sql/ddl/site_recovery.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "support/map_view.h"

namespace interlock::sql {
namespace {

// Two sites with one replicated table, on which every transaction meets a write that is in doubt.
class InDoubtContext : public RepairContext {
 public:
  InDoubtContext() {
    Table table{.id = 1, .version = 1, .name = "fares", .fixed_site = 1, .is_replicated = true};
    table.columns.push_back({"id", TypeId::integer, true});
    table.indexes.push_back({.name = "fares_pkey", .key_space = make_key_space(1), .columns = {0}});
    view_.rows[make_table_key(table.id)] = encode_table(table);
    view_.rows[make_catalog_version_key()] = encode_version(1);
  }

  SiteId get_home_site() const override { return 1; }
  SiteId get_site_count() const override { return 2; }
  ClusterVersion get_cluster_version() const override { return ClusterVersion::v4; }
  Environment& get_environment() override { return environment_; }
  Task<> sleep_for(Duration) override { co_return; }
  void log_event(std::string_view) override {}
  double estimate_row_count(const Table&) override { return 0; }

  Task<proto::TextTable> call_site(proto::SiteCall) override {
    proto::TextTable table;
    table.add_rows()->add_values("");  // An empty lineage.
    co_return table;
  }

  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override {
    RoundResults results;
    for (const SiteOperations& operations : rounds) {
      OperationResults round_results;
      for (const SiteOperation& entry : operations)
        round_results.push_back(run_raw_operation(entry.operation, view_));
      results.emplace_back(std::move(round_results));
    }
    co_return results;
  }

  std::unique_ptr<JobTransaction> begin_transaction() override {
    ++transaction_count;
    throw Error(error_code::serialization_failure, "a write is in doubt");
  }

  int transaction_count = 0;

 private:
  support::MapView view_;
  Environment environment_;
};

// A transaction that reaches site 2 while that site awaits its own repair.
class UnrepairedSourceTransaction final : public JobTransaction {
 public:
  Task<OperationResults> run_operations(SiteOperations operations, Continuation) override {
    const bool is_refused = std::ranges::any_of(operations, [](const SiteOperation& entry) {
      return entry.site == 2 && entry.operation.refuses_waits();
    });
    EXPECT_TRUE(is_refused) << "site 2 would answer from its old disk";
    throw Error(error_code::lock_not_available, "site 2 awaits its repair");
  }

  MOCK_METHOD(Task<StatementResult>, run_query, (std::string, std::shared_ptr<const Catalog>),
              (override));
  MOCK_METHOD(Task<>, commit_writes, (), (override));
  MOCK_METHOD(SiteId, get_home_site, (), (const, override));
  MOCK_METHOD(SiteId, get_site_count, (), (const, override));
  MOCK_METHOD(ClusterVersion, get_cluster_version, (), (const, override));
  MOCK_METHOD(Environment&, get_environment, (), (override));
  MOCK_METHOD(DeferredChecks&, get_deferred_checks, (), (override));
  MOCK_METHOD(void, add_notice, (std::string), (override));
  MOCK_METHOD(void, add_warning, (std::string), (override));
  MOCK_METHOD(Task<std::uint64_t>, add_savepoint, (), (override));
  MOCK_METHOD(Task<>, end_savepoint, (std::uint64_t, bool), (override));
  MOCK_METHOD(bool, can_recover_from, (const Error&), (const, override));
  MOCK_METHOD(Task<>, send_rows, (RowPage), (override));
  MOCK_METHOD(Task<>, run_on_worker, (std::function<void()>), (override));
  MOCK_METHOD(kv::QueryResources&, get_query_resources, (), (override));
  MOCK_METHOD(SessionScope, get_session_scope, (), (override));
  MOCK_METHOD(void, set_transaction_catalog, (std::shared_ptr<const Catalog>), (override));
  MOCK_METHOD(bool, is_whole_transaction, (), (const, override));
  MOCK_METHOD(Task<>, sleep_for, (Duration), (override));

  Task<Value> call_session_function(const SessionFunction&, Row) override { co_return {}; }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable&) override { co_return {}; }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations>) override {
    co_return {};
  }
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table&, std::uint32_t,
                                                           std::size_t) override {
    co_return {};
  }
};

// Site 2 is forced to recover each time after it was chosen as the source.
class ForcedSourceContext final : public InDoubtContext {
 public:
  std::unique_ptr<JobTransaction> begin_transaction() override {
    ++transaction_count;
    return std::make_unique<UnrepairedSourceTransaction>();
  }
};

void expect_unlimited_retries(InDoubtContext& context) {
  constexpr int attempt_count = 3 * RepairFailure::max_count;
  std::vector<std::string> messages;
  SiteRecovery recovery(context, /*term=*/2,
                        [&](std::string_view message) { messages.emplace_back(message); });
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    Task<> task = recovery.advance_recovery();
    task.start();
    ASSERT_TRUE(task.is_done());
  }
  EXPECT_EQ(context.transaction_count, attempt_count);
  EXPECT_EQ(messages, std::vector<std::string>());
  EXPECT_FALSE(recovery.is_finished());
}

TEST(SiteRecoveryTest, TransientFailuresNeverEndTheCopyOfAReplicatedTable) {
  InDoubtContext context;
  expect_unlimited_retries(context);
}

TEST(SiteRecoveryTest, CopiesNothingFromASourceThatWasForcedAfterItsSelection) {
  ForcedSourceContext context;
  expect_unlimited_retries(context);
}

}  // namespace
}  // namespace interlock::sql
