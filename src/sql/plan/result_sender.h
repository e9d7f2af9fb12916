#pragma once

#include <cstddef>
#include <optional>

#include "sql/logical/logical_plan.h"
#include "sql/plan/execution.h"

namespace interlock::sql {

// Whether a plan can read a further site after its first result row.
enum class LateReads {
  none,
  unlikely,  // Only if an index replaces its final sort.
  possible,
};

LateReads predict_late_reads(const LogicalPlan& plan);

// Decides when a statement's rows start to stream.
//
// A statement's snapshot may prove too early at a site that it reaches late, and under load it
// nearly always does. The statement must then run again with every site's clock, which is
// impossible once the client has rows. So such a statement withholds its first rows, and if it has
// not finished by then, it starts over before it sends any. Small results never pay for the clocks.
class ResultSender {
 public:
  ResultSender(Execution& execution, LateReads late_reads)
      : execution_(execution), late_reads_(late_reads) {}

  // As Execution::send_full_page().
  void send_full_page() {
    late_reads_ == LateReads::none ? execution_.send_full_page() : check_withheld_rows();
  }

 private:
  void check_withheld_rows();

  Execution& execution_;
  LateReads late_reads_;
  std::optional<std::size_t> initial_round_count_;  // Set once rows are being withheld.
};

}  // namespace interlock::sql
