#include "sql/ddl/site_recovery.h"

#include <gtest/gtest.h>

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
class InDoubtContext final : public RepairContext {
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

TEST(SiteRecoveryTest, TransientFailuresNeverEndTheCopyOfAReplicatedTable) {
  constexpr int attempt_count = 3 * RepairFailure::max_count;
  InDoubtContext context;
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

}  // namespace
}  // namespace interlock::sql
