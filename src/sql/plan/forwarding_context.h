#pragma once

#include "sql/plan/statement_context.h"

namespace interlock::sql {

// A base for contexts that change part of another one's behaviour.
class ForwardingContext : public StatementContext {
 public:
  explicit ForwardingContext(StatementContext& parent) : parent_(parent) {}

  Task<OperationResults> run_operations(SiteOperations operations,
                                        Continuation continuation) override {
    return parent_.run_operations(std::move(operations), continuation);
  }
  SiteId get_home_site() const override { return parent_.get_home_site(); }
  SiteId get_site_count() const override { return parent_.get_site_count(); }
  ClusterVersion get_cluster_version() const override { return parent_.get_cluster_version(); }
  Task<> sleep_for(Duration duration) override { return parent_.sleep_for(duration); }
  Environment& get_environment() override { return parent_.get_environment(); }
  void add_notice(std::string message) override { parent_.add_notice(std::move(message)); }
  Task<> send_rows(std::vector<Row> page) override { return parent_.send_rows(std::move(page)); }
  Task<> run_on_worker(std::function<void()> slice) override {
    return parent_.run_on_worker(std::move(slice));
  }
  kv::QueryResources& get_query_resources() override { return parent_.get_query_resources(); }
  Task<Value> call_session_function(const SessionFunction& function, Row arguments) override {
    return parent_.call_session_function(function, std::move(arguments));
  }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable& table) override {
    return parent_.read_virtual_table(table);
  }
  void set_transaction_catalog(std::shared_ptr<const Catalog> catalog) override {
    parent_.set_transaction_catalog(std::move(catalog));
  }
  bool is_whole_transaction() const override { return parent_.is_whole_transaction(); }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations> rounds,
                                                      std::uint32_t retry_count) override {
    return parent_.run_autonomous_transactions(std::move(rounds), retry_count);
  }
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table& table, std::uint32_t column,
                                                           std::size_t count) override {
    return parent_.allocate_identity_values(table, column, count);
  }
  PlanTrace* get_plan_trace() override { return parent_.get_plan_trace(); }

 private:
  StatementContext& parent_;
};

}  // namespace interlock::sql
