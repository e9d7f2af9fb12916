#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kv/operation_executor.h"
#include "kv/transaction_service.h"
#include "support/map_view.h"

namespace interlock::pgwire {

// Runs rounds on in-memory sites with the real executor, and records them. It takes no locks, so
// transactions that write must not overlap.
class FakeTransactions final : public kv::TransactionService {
 public:
  FakeTransactions();

  std::unique_ptr<kv::Transaction> begin_transaction(std::uint32_t session_id) override;
  void call_site(proto::SiteCall call,
                 std::function<void(Result<proto::TextTable>)> on_result) override;
  Task<std::optional<std::uint64_t>> confirm_catalog_version(Duration timeout) override;
  SiteId get_home_site() const override { return 1; }
  SiteSet get_connected_sites() const override { return SiteSet::from_count(3); }
  SiteId get_founding_site_count() const override { return 3; }
  ClusterVersion get_cluster_version() const override { return cluster_version; }

  // Answers rounds until none is outstanding.
  void run_until_idle();

  std::function<void()> before_next_round;  // Runs once, before a round of a session.
  std::vector<kv::Round> catalog_rounds;
  std::vector<kv::Round> rounds;  // Of sessions, so without the reads of the catalog.
  int confirmation_count = 0;
  int open_transaction_count = 0;
  int commit_rate = 0;  // Of the cluster, per second.
  ClusterVersion cluster_version = latest_cluster_version;
  std::optional<Error> commit_error;  // Fails the next round that has commit=true.

 private:
  class Attempt;

  std::uint64_t read_catalog_version();

  std::unique_ptr<kv::OperationExecutor> executor_;
  std::map<SiteId, support::MapView> committed_;
  std::deque<std::function<void()>> events_;
};

}  // namespace interlock::pgwire
