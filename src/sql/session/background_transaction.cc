#include "sql/session/background_transaction.h"

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/future.h"
#include "sql/jobs/batch_sizer.h"
#include "sql/parse/nodes.h"
#include "sql/plan/deferred_checks.h"
#include "sql/session/merged_round.h"
#include "sql/session/statement_numbers.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {
namespace {

constexpr Duration min_limited_duration = 1s;  // See JobTransaction::limit_rounds().

[[noreturn]] void throw_session_required() {
  throw_unsupported("a statement that needs a client's session");
}

class BackgroundTransaction final : public JobTransaction {
 public:
  BackgroundTransaction(BackgroundJobContext& context, kv::TransactionService& transactions,
                        kv::QueryResources& resources, Environment& environment)
      : context_(context),
        transactions_(transactions),
        resources_(resources),
        environment_(environment),
        transaction_(transactions.begin_transaction(/*session_id=*/0)) {}

  Task<OperationResults> run_operations(SiteOperations operations, Continuation) override {
    if (++round_count_ > round_limit_ && get_elapsed_time() > min_limited_duration)
      throw make_round_limit_error();
    statement_numbers_.annotate_writes(operations, first_number_.get());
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
  void use_snapshot() override { uses_snapshot_ = true; }

  void limit_rounds(std::optional<std::size_t> round_count) override {
    round_limit_ = round_count.value_or(SIZE_MAX);
  }
  std::size_t get_round_count() const override { return round_count_; }

  // A round would report the deadline, but an endless routine sends none.
  Task<> run_on_worker(std::function<void()> slice) override {
    if (get_elapsed_time() > kv::transaction_timeout) throw kv::make_deadline_error();
    co_await context_.run_on_worker(std::move(slice));
  }

  std::uint64_t allocate_statement_number(bool is_cursor) override {
    const std::shared_ptr<const std::uint64_t> number =
        statement_numbers_.allocate_number(is_cursor);
    (first_number_ ? last_number_ : first_number_) = number;
    return *number;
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
  Task<> sleep_for(Duration duration) override { return context_.sleep_for(duration); }

 private:
  BackgroundJobContext& context_;
  kv::TransactionService& transactions_;
  kv::QueryResources& resources_;
  Environment& environment_;
  const std::unique_ptr<kv::Transaction> transaction_;
  DeferredChecks deferred_checks_;
  std::optional<SiteMap> site_map_;  // Of the last query.
  bool requests_priority_ = false;   // In the next round.
  bool uses_snapshot_ = false;
  const std::int64_t start_time_ = context_.read_clock();
  std::size_t round_count_ = 0;
  std::size_t round_limit_ = SIZE_MAX;
  StatementNumbers statement_numbers_;
  std::shared_ptr<const std::uint64_t> first_number_;
  std::shared_ptr<const std::uint64_t> last_number_;

  Duration get_elapsed_time() const { return Duration(context_.read_clock() - start_time_); }

  Task<proto::RoundResult> run_round(kv::Round round) {
    if (uses_snapshot_) round.read_options = {.is_whole_transaction = true, .is_read_only = true};
    if (std::exchange(requests_priority_, false)) round.is_schema_change = true;
    const Future<Result<proto::RoundResult>> finished;
    transaction_->run_round(std::move(round), finished.get_resolver());
    Result<proto::RoundResult> result = co_await finished;
    if (!result.has_value()) throw result.error();
    co_return std::move(*result);
  }
};

}  // namespace

Task<RoundResults> BackgroundJobContext::run_transactions(std::vector<SiteOperations> rounds) {
  struct Attempt {
    MergedRound merged;
    MergedRound::Range range;
    Future<Result<proto::RoundResult>> finished;
    std::unique_ptr<kv::Transaction> transaction;
  };
  std::deque<Attempt> attempts;
  for (SiteOperations& operations : rounds) {
    Attempt& attempt = attempts.emplace_back();
    attempt.range = attempt.merged.add_operations(operations);
    kv::Round round = attempt.merged.take_round();
    round.commit = true;
    attempt.transaction = transactions_.begin_transaction(/*session_id=*/0);
    send_round(*attempt.transaction, std::move(round), attempt.finished.get_resolver());
  }
  RoundResults results;
  for (Attempt& attempt : attempts) {
    Result<proto::RoundResult> result = co_await attempt.finished;
    results.push_back(result.has_value() ? attempt.merged.take_results(attempt.range, *result)
                                         : std::move(result.error()));
  }
  co_return results;
}

std::unique_ptr<JobTransaction> BackgroundJobContext::begin_transaction_in(
    Environment& environment) {
  return std::make_unique<BackgroundTransaction>(*this, transactions_, resources_, environment);
}

Task<proto::TextTable> BackgroundJobContext::call_site(proto::SiteCall call) {
  const Future<Result<proto::TextTable>> answered;
  transactions_.call_site(std::move(call), answered.get_resolver());
  Result<proto::TextTable> answer = co_await answered;
  if (!answer.has_value()) throw answer.error();
  co_return std::move(*answer);
}

}  // namespace interlock::sql
