#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <vector>

#include "sql/execute/program.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

// Describes the rounds of a dry run, in which every operation returns no rows.
class PlanTrace {
 public:
  explicit PlanTrace(SiteId home_site) : home_site_(home_site) {}

  void add_operation(const Program& program, const Arguments& arguments,
                     const SiteOperation& operation);
  void end_round(Continuation continuation);
  // Records that the dry run ended with an error.
  void mark_incomplete() { is_incomplete_ = true; }

  std::size_t get_round_count() const { return round_count_; }
  std::vector<std::string> get_lines() const;

 private:
  // The runs of one program in one round.
  struct Step {
    const Program* program = nullptr;  // Identifies it only: it may no longer exist.
    std::string action;
    std::string lock_mode;
    std::set<SiteId> sites;
    std::size_t key_count = 0;
    std::size_t range_count = 0;
    bool is_write = false;
  };

  SiteId home_site_;
  std::vector<Step> steps_;  // Of the current round.
  std::vector<std::string> lines_;
  std::size_t round_count_ = 0;
  std::size_t wan_round_count_ = 0;
  bool has_remote_write_ = false;
  bool depends_on_data_ = false;
  bool is_incomplete_ = false;
  Continuation last_continuation_ = Continuation::cannot_fail;
};

}  // namespace interlock::sql
