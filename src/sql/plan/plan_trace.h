#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <vector>

#include "sql/execute/access_path.h"
#include "sql/execute/fragment.h"
#include "sql/execute/program.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

// Describes the rounds of an execution. In a dry run, every operation returns no rows.
class PlanTrace {
 public:
  // The operations of one operator in one round.
  struct Step {
    void add_spans(SiteId site, std::span<const KeySpan> spans);

    std::string action;
    std::string lock_mode;
    bool is_write = false;
    bool can_use_mirrors = false;
    const void* owner = nullptr;  // Identifies the operator.
    SiteId fixed_site{};          // Of its table.
    std::set<SiteId> sites;
    std::size_t key_count = 0;
    std::size_t range_count = 0;
    std::vector<std::size_t> operations;  // Their positions in the round.
  };

  // With `may_speculate`, mirrors can answer a round, and the commit then validates it.
  PlanTrace(SiteId home_site, bool is_dry_run, bool may_speculate)
      : home_site_(home_site), is_dry_run_(is_dry_run), may_speculate_(may_speculate) {}

  // Runs the current round, and records its round trips.
  Task<OperationResults> run_operations(StatementContext& context, SiteOperations operations,
                                        Continuation continuation);

  void add_step(Step step, std::size_t first_operation, std::size_t operation_count);
  void end_round(Continuation continuation, const OperationResults& results);
  // Records that the dry run ended with an error.
  void mark_incomplete() { is_incomplete_ = true; }
  // These record that the dry run took both branches of a condition, or cut a loop short.
  void mark_unknown_branch() { depends_on_data_ = true; }
  void mark_unknown_loop() { has_unknown_loop_ = true; }

  std::size_t get_round_count() const { return round_count_; }
  // `row_count` is that of the statement.
  std::vector<std::string> get_lines(std::uint64_t row_count) const;

 private:
  SiteId home_site_;
  bool is_dry_run_;
  bool may_speculate_;
  std::vector<std::string_view> causes_;  // One for each round trip of the current round.
  std::vector<Step> steps_;               // Of the current round.
  std::vector<std::string> lines_;
  std::size_t round_count_ = 0;
  std::size_t wan_round_count_ = 0;
  bool has_remote_commit_ = false;
  bool can_last_round_prepare_ = false;
  bool depends_on_data_ = false;
  bool is_incomplete_ = false;
  bool has_unknown_loop_ = false;
  Continuation last_continuation_ = Continuation::cannot_fail;
};

// These return a step with no operations.
PlanTrace::Step describe_program(const Program& program);
PlanTrace::Step describe_write_fragment(const Fragment& fragment);
// `path` is that of the first scan.
PlanTrace::Step describe_fragment(const Fragment& fragment, const AccessPath& path);

}  // namespace interlock::sql
