#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "sql/bind/plpgsql_variables.h"
#include "sql/logical/procedure.h"

// A record or cursor has the fields of the query that was last assigned to it: its *layout*.
// Statements are bound before they run, so the binder tracks the layouts that can reach each
// statement. A statement that reads a record with several is bound once for each, and the record's
// layout number selects the *variant* at run time.
namespace interlock::sql {

using Steps = std::vector<procedure::Step>;

class RecordTracker;

// What all aliases of a record or cursor share.
struct TrackedRecord {
  RecordTracker* tracker = nullptr;
  std::size_t id = 0;
  Expression layout_number;  // A parameter: the index in `layouts` at run time.
  // The first has no fields, and stands for an unassigned record.
  std::deque<std::vector<Variable>> layouts{1};
};

class RecordTracker {
 public:
  // A record's id, and a layout number. The number -N stands for the layouts that the record has at
  // the start of an iteration of the enclosing loop at depth N.
  using RecordLayout = std::pair<std::size_t, int>;
  using Layouts = absl::btree_set<RecordLayout>;

  // The start of statements that control can leave at any point.
  struct Region {
    Layouts layouts;
    std::size_t assignment_count = 0;
  };

  // Returns the same record each time that `declaration` is bound.
  TrackedRecord& declare_record(const plpgsql::Statement& declaration, Expression layout_number);
  void assign_fields(TrackedRecord& record, std::vector<Variable> fields);
  // Follows assign_fields(), and returns the step that stores the layout number.
  procedure::Step make_layout_assignment(const TrackedRecord& record) const;
  void allow_unassigned(const TrackedRecord& record);
  bool may_be_unassigned(const TrackedRecord& record) const;
  // Follows assign_fields(), and returns its fields.
  const std::vector<Variable>& get_assigned_fields(const TrackedRecord& record) const;
  // Returns the fields in the variant that is being bound; none if no path assigns `record`.
  // Layouts that differ only in modifiers and domains share a variant, so those are arbitrary.
  std::vector<Variable>& read_fields(TrackedRecord& record) { return select_layout(record, false); }
  // As read_fields(), with the right modifiers and domains.
  std::vector<Variable>& read_declared_fields(TrackedRecord& record) {
    return select_layout(record, true);
  }
  // True if the current statement has read a layout that it may never see at run time.
  bool is_layout_uncertain() const { return is_layout_uncertain_; }
  // True if the reads so far give the current statement several variants.
  bool has_variants() const { return !selections_.empty(); }

  // Calls `bind` for each variant of a statement, which must read a record before it assigns it or
  // binds a nested statement that does. `label` is an unused Step::label.
  void bind_variants(Steps& steps, std::uint32_t label, absl::FunctionRef<void(Steps&)> bind);
  // Calls `bind` until the steps of a loop's body cover the layouts of all iterations.
  Steps bind_iterations(absl::FunctionRef<void(Steps&)> bind);
  // Calls `bind`, adds the layouts after it to `results`, and restores those before it.
  void bind_branch(Layouts& results, absl::FunctionRef<void()> bind);
  const Layouts& get_layouts() const { return layouts_; }
  void set_layouts(Layouts layouts) { layouts_ = std::move(layouts); }
  void add_layouts(const Layouts& layouts) { layouts_.insert(layouts.begin(), layouts.end()); }
  Region begin_region() const { return {layouts_, assignments_.size()}; }
  // Makes each layout possible that a record had at any point since the start of `region`.
  void merge_region(const Region& region);

 private:
  struct Selection {
    const TrackedRecord* record = nullptr;
    std::vector<std::vector<int>> candidates;  // The layout numbers of each variant.
    std::size_t index = 0;                     // In `candidates`.
  };

  static Expression make_condition(const Selection& selection);
  std::vector<Variable>& select_layout(TrackedRecord& record, bool needs_declarations);
  std::vector<int> list_layouts(const TrackedRecord& record) const;
  void apply_selection(const Selection& selection);

  absl::node_hash_map<const plpgsql::Statement*, TrackedRecord> records_;
  Layouts layouts_;                        // Those that can reach the current statement.
  Layouts read_layouts_;                   // The negative ones that a statement has read.
  std::vector<RecordLayout> assignments_;  // In the order of binding.
  std::vector<Selection> selections_;      // Of the variant that is being bound.
  bool is_layout_uncertain_ = false;
  int loop_depth_ = 0;
  std::size_t bound_statement_count_ = 0;
};

}  // namespace interlock::sql
