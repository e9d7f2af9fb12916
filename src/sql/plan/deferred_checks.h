#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

class Statement;
struct Request;

// The foreign key checks that a transaction has postponed, and its SET CONSTRAINTS modes.
//
// A check tests the rows as they are when it runs: it fails if a child has its key and the parent
// does not. So it stays right whatever the transaction writes or rolls back meanwhile.
class DeferredChecks {
 public:
  struct Check {
    std::uint64_t foreign_key_id = 0;
    bool is_removal = false;                 // The parent has lost the keys.
    absl::btree_map<std::string, Row> keys;  // A KeySet.
    // A lookup in the parent that shared the write's round. The keys that it found are locked, and
    // need no check. So COMMIT usually takes no further round.
    std::vector<std::shared_ptr<Request>> lookup;
  };

  bool is_empty() const { return checks_.empty(); }
  bool is_deferred(const ForeignKey& key) const;
  void add_check(Check check) { checks_.push_back(std::move(check)); }

  // `foreign_key_id` is 0 for ALL.
  void set_mode(std::uint64_t foreign_key_id, bool is_deferred, std::uint64_t statement_number) {
    modes_.push_back({foreign_key_id, is_deferred, statement_number});
  }
  // Undoes the set_mode() calls of later statements.
  void restore_modes(std::uint64_t statement_number);

  // Returns a statement that runs the checks that are due: all if `is_commit`, otherwise those that
  // are no longer deferred. Returns null if there is none. No round may be pending.
  std::shared_ptr<const Statement> prepare_checks(const Catalog& catalog, bool is_commit);
  // As above, for the checks of the keys that satisfy `is_due`.
  std::shared_ptr<const Statement> prepare_checks(
      const Catalog& catalog, absl::FunctionRef<bool(const Table&, const ForeignKey&)> is_due);

  void clear() {
    checks_.clear();
    modes_.clear();
  }

 private:
  struct Mode {
    std::uint64_t foreign_key_id;
    bool is_deferred;
    std::uint64_t statement_number;
  };

  std::vector<Check> checks_;
  std::vector<Mode> modes_;
};

}  // namespace interlock::sql
