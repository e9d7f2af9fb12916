#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Reads all tables of integrity_statements.h in one transaction, and checks the invariants that
// hold in every committed state. The same transaction reads which constraints exist.
class IntegrityAudit {
 public:
  // The audit also looks up each value of `keys`, by each key and each column that may be indexed.
  explicit IntegrityAudit(std::vector<std::uint64_t> keys) : keys_(std::move(keys)) {}

  std::vector<Statement> list_statements() const;
  // `results` are those of list_statements(). Throws Violation.
  void check_results(std::span<const StatementResult> results) const;
  static std::int64_t get_move_count(std::span<const StatementResult> results,
                                     std::uint64_t wagon_id);

 private:
  const std::vector<std::uint64_t> keys_;
};

}  // namespace interlock::simulation
