#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "sql/operators/external_sorter.h"
#include "sql/operators/key_table.h"
#include "sql/operators/operator.h"

namespace interlock::sql {

// A partial row has the group's keys, and two values for each aggregate. Several may describe one
// group.
struct GroupPlan {
  logical::Group group;
  // If set, the input rows are partial, and these are their columns after those of `group.keys`.
  std::optional<ColumnIds> partial_inputs;
  // If set, it returns partial rows, with these columns in place of `group.results`.
  std::optional<ColumnIds> partial_outputs;
};

// True if the aggregates can be computed from partial rows.
bool has_partial_form(const logical::Group& group);

OperatorPointer make_grouping(OperatorPointer input, GroupPlan plan);

// The groups of one run, in a hash table. When its memory is refused, the table's partial rows move
// to a sorter, which brings the rows of each group together again in the end. The inputs of
// DISTINCT aggregates always take that way.
class GroupTable {
 public:
  // The arguments must outlive the table.
  GroupTable(Frame& frame, const GroupPlan& plan);

  // Adds the row that is in the frame.
  void add_row();
  // Returns the row that is in the frame as a partial row of its own. Requires `partial_outputs`.
  bool pass_row(RowConsumer consumer);
  // Adds the groups of `other`, which has not spilled.
  void merge_table(const GroupTable& other);
  // Call it once, after the last row. Returns false if `consumer` did.
  bool produce_groups(RowConsumer consumer);

  // True if nearly every row so far has been a new group, so that hashing gains nothing.
  bool is_ineffective() const;
  bool has_spilled() const { return !sorter_.is_empty(); }
  std::size_t get_byte_count() const {
    return keys_.get_byte_count() + arena_.get_byte_count() + value_bytes_ +
           key_rows_.size() * sizeof(std::string_view) + states_.size() * sizeof(AggregateState);
  }

 private:
  using States = std::deque<AggregateState>::iterator;

  States find_group(std::string_view key, absl::FunctionRef<std::string_view()> get_key_row);
  void compute_key();
  void add_inputs(States state);
  void spill_group(std::string_view key, std::string_view key_row, States states);
  void add_distinct_input(std::size_t aggregate_index, const Value& input);
  void begin_payload(std::string_view key, std::string_view key_row);
  void spill_groups();
  bool produce_sorted_groups(RowConsumer consumer);
  bool produce_group(std::string_view key_row, const States& states, RowConsumer consumer);
  bool produce_results(States states, RowConsumer consumer);

  Frame& frame_;
  const GroupPlan& plan_;
  const std::vector<Aggregate>& aggregates_;
  ColumnIds key_columns_;
  MemoryGrant grant_;
  KeyTable keys_;
  Arena arena_;
  // By group number. A key does not restore every value exactly, as for 1.50.
  std::vector<std::string_view> key_rows_;
  std::deque<AggregateState> states_;
  std::size_t value_bytes_ = 0;  // Of the strings that the states hold.
  ExternalSorter sorter_;
  std::size_t row_count_ = 0;              // Since the table was last empty.
  bool is_bypassed_ = false;               // Every row goes to the sorter.
  std::deque<AggregateState> row_states_;  // Of a group of one row.
  std::string key_;
  std::string key_row_;
  std::string payload_;
};

}  // namespace interlock::sql
