#include "sql/session/staging_context.h"

#include <utility>

#include "sql/ddl/staged_load.h"
#include "sql/session/gateway_job_context.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

[[noreturn]] void throw_not_stageable() {
  throw Error(error_code::internal_error, "the plan of a staged load needs its transaction");
}

class StagingContext final : public StatementContext {
 public:
  StagingContext(Session& session, StagedLoad* load)
      : session_(session),
        scheduler_(session.get_scheduler()),
        transactions_(session.get_engine().transactions),
        load_(load),
        background_(create_gateway_job_context(session.get_engine(), session.get_environment())) {}

  Task<OperationResults> run_operations(SiteOperations operations, Continuation) override {
    return wait_for(load_->read_sources(std::move(operations)));
  }

  Task<> stage_rows(const RowPage& rows) override { return wait_for(load_->add_chunk(rows)); }

  SiteMap get_site_map() const override {
    if (load_ == nullptr) return session_.get_transaction_catalog().get_site_map();
    return load_->get_site_map();
  }
  SiteId get_home_site() const override { return transactions_.get_home_site(); }
  ClusterVersion get_cluster_version() const override {
    return transactions_.get_cluster_version();
  }
  Environment& get_environment() override { return session_.get_environment(); }
  kv::QueryResources& get_query_resources() override {
    return session_.get_engine().environment.get_query_resources();
  }
  std::uint32_t get_job_step_row_count() const override { return load_->get_chunk_row_count(); }
  bool is_whole_transaction() const override { return false; }

  void add_notice(std::string message) override {
    session_.send_notice(NoticeLevel::notice,
                         Error(error_code::successful_completion, std::move(message)));
  }
  void add_warning(std::string message) override {
    session_.send_notice(NoticeLevel::warning, Error(error_code::warning, std::move(message)));
  }
  Task<> drain_notices() override {
    if (!session_.get_client().is_output_full()) co_return;
    const Future<bool> drained;
    session_.get_client().notify_when_drained(
        [resolve = drained.get_resolver()] { resolve(true); });
    co_await scheduler_.wait_for_event(drained);
  }

  Task<> run_on_worker(std::function<void()> slice) override {
    return wait_for(background_->run_on_worker(std::move(slice)));
  }
  Task<> sleep_for(Duration duration) override {
    return wait_for(background_->sleep_for(duration));
  }
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table& table, std::uint32_t column,
                                                           std::size_t count) override {
    return sql::allocate_identity_values(session_, table, column, count);
  }
  Task<Value> call_session_function(const SessionFunction& function, Row arguments) override {
    const auto& definition = static_cast<const SessionFunctionDefinition&>(function);
    Task<Value> call = definition.call(session_, std::move(arguments));
    if (definition.scope) call = session_.run_in_scope(*definition.scope, std::move(call));
    return call;
  }

  // The plan's routines write nothing that an EXCEPTION block would have to undo.
  Task<std::uint64_t> add_savepoint() override { co_return 0; }
  Task<> end_savepoint(std::uint64_t, bool) override { co_return; }
  bool can_recover_from(const Error& error) const override {
    return may_depend_on_catalog(error) && !load_->get_error();
  }

  std::uint64_t allocate_statement_number(bool) override { throw_not_stageable(); }
  DeferredChecks& get_deferred_checks() override { throw_not_stageable(); }
  Task<> send_rows(RowPage) override { throw_not_stageable(); }
  SessionScope get_session_scope() override { throw_not_stageable(); }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable&) override { throw_not_stageable(); }
  void set_transaction_catalog(std::shared_ptr<const Catalog>) override { throw_not_stageable(); }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations>) override {
    throw_not_stageable();
  }

 private:
  template <typename T>
  Task<T> wait_for(Task<T> task) {
    if (load_->get_insert().uses_session) return scheduler_.wait_for_task(std::move(task));
    return task;
  }

  Session& session_;
  Scheduler& scheduler_;
  kv::TransactionService& transactions_;
  StagedLoad* const load_;
  const std::unique_ptr<BackgroundJobContext> background_;
};

}  // namespace

std::unique_ptr<StatementContext> create_staging_context(Session& session, StagedLoad* load) {
  return std::make_unique<StagingContext>(session, load);
}

}  // namespace interlock::sql
