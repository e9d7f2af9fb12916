#include "sql/operators/grouping.h"

#include "base/big_endian.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

// Up to this many groups are returned in key order, which is easier to read.
constexpr std::size_t max_ordered_group_count = 10'000;
// A sorter record's key is the group's key, alone for a partial row. For the input of a DISTINCT
// aggregate, that aggregate's index and the value follow.
constexpr std::size_t aggregate_index_bytes = 4;

// If fewer than 1 in 20 of this many rows repeat a key, there are probably over 300,000 groups.
constexpr std::size_t min_sampled_row_count = 32'768;

Continuation classify_group(const GroupPlan& plan) {
  Continuation work = Continuation::may_fail;
  if (plan.partial_inputs) return work;
  for (const Aggregate& aggregate : plan.group.aggregates) {
    work = std::min(work, classify_work({&aggregate.argument, 1}));
  }
  return std::min(work, classify_work(plan.group.keys));
}

class Grouping final : public UnaryOperator {
 public:
  Grouping(OperatorPointer input, GroupPlan plan)
      : UnaryOperator(std::move(input), classify_group(plan)), plan_(std::move(plan)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    GroupTable table(frame, plan_);
    // A group takes several times as much memory in the table as in the result.
    const std::size_t max_bytes = plan_.partial_outputs ? 8 * frame.page_bytes : 0;
    const bool should_continue = input_->run(frame, [&] {
      if (max_bytes != 0 && table.is_ineffective()) return table.pass_row(consumer);
      table.add_row();
      frame.is_page_full |=
          max_bytes != 0 && (table.get_byte_count() > max_bytes || table.has_spilled());
      return true;
    });
    return should_continue && table.produce_groups(consumer);
  }

  GroupPlan plan_;
};

}  // namespace

bool has_partial_form(const logical::Group& group) {
  return std::ranges::none_of(group.aggregates, &Aggregate::is_distinct);
}

OperatorPointer make_grouping(OperatorPointer input, GroupPlan plan) {
  return std::make_unique<Grouping>(std::move(input), std::move(plan));
}

GroupTable::GroupTable(Frame& frame, const GroupPlan& plan)
    : frame_(frame),
      plan_(plan),
      aggregates_(plan.group.aggregates),
      grant_(frame),
      sorter_(frame),
      row_states_(aggregates_.size()) {
  for (const ComputedColumn& key : plan.group.keys) key_columns_.push_back(key.id);
  if (key_columns_.empty()) find_group("", [] { return std::string_view(); });
}

GroupTable::States GroupTable::find_group(std::string_view key,
                                          absl::FunctionRef<std::string_view()> get_key_row) {
  const auto [number, is_new] = keys_.insert_key(key);
  if (is_new) {
    key_rows_.push_back(arena_.copy_bytes(get_key_row()));
    states_.resize(states_.size() + aggregates_.size());
  }
  return states_.begin() + static_cast<std::ptrdiff_t>(number * aggregates_.size());
}

bool GroupTable::is_ineffective() const {
  return row_count_ >= min_sampled_row_count && 20 * keys_.size() > 19 * row_count_;
}

void GroupTable::compute_key() {
  if (!plan_.partial_inputs) {
    for (const auto& [id, value] : plan_.group.keys) frame_.values[id] = frame_.evaluate(value);
  }
  key_.clear();
  frame_.append_key(key_columns_, key_);
  frame_.charge_row(key_.size());
}

void GroupTable::add_row() {
  if (key_columns_.empty()) return add_inputs(states_.begin());
  if (!is_bypassed_ && !grant_.try_grow(get_byte_count())) {
    // A sorter record costs less than a cache miss in the table and most of a record later.
    is_bypassed_ = 3 * keys_.size() > 2 * row_count_;
    spill_groups();
  }
  compute_key();
  const auto get_key_row = [&]() -> std::string_view {
    key_row_.clear();
    frame_.save_columns(key_columns_, key_row_);
    return key_row_;
  };
  if (!is_bypassed_) {
    ++row_count_;
    return add_inputs(find_group(key_, get_key_row));
  }
  std::ranges::fill(row_states_, AggregateState());
  add_inputs(row_states_.begin());
  spill_group(key_, get_key_row(), row_states_.begin());
}

bool GroupTable::pass_row(RowConsumer consumer) {
  compute_key();
  std::ranges::fill(row_states_, AggregateState());
  const ScopedValue unchanged_bytes(value_bytes_, value_bytes_);
  add_inputs(row_states_.begin());
  return produce_results(row_states_.begin(), consumer);
}

void GroupTable::add_inputs(States state) {
  for (std::size_t index = 0; index < aggregates_.size(); ++index, ++state) {
    const Aggregate& aggregate = aggregates_[index];
    value_bytes_ -= state->get_value_bytes();
    if (plan_.partial_inputs) {
      const ColumnId* columns = &(*plan_.partial_inputs)[2 * index];
      state->merge_partial(aggregate, frame_.values[columns[0]], frame_.values[columns[1]]);
    } else if (const Operand input(aggregate.argument, frame_.get_context());
               aggregate.is_distinct) {
      add_distinct_input(index, *input);
    } else {
      state->add_input(aggregate, *input);
    }
    value_bytes_ += state->get_value_bytes();
  }
}

void GroupTable::merge_table(const GroupTable& other) {
  const std::vector<std::string_view> keys = other.keys_.list_keys();
  for (std::size_t number = 0; number < keys.size(); ++number) {
    frame_.charge_row();
    const std::string_view key_row = other.key_rows_[number];
    auto state = find_group(keys[number], [&] { return key_row; });
    for (std::size_t index = 0; index < aggregates_.size(); ++index, ++state) {
      const AggregateState& source = other.states_[number * aggregates_.size() + index];
      state->merge_partial(aggregates_[index], source.get_count(), source.get_partial_value());
    }
  }
}

// A payload has the size of the group's key, the group's key row, and then its values.
void GroupTable::begin_payload(std::string_view key, std::string_view key_row) {
  payload_.clear();
  append_varint(payload_, key.size());
  append_bytes(payload_, key_row);
}

void GroupTable::add_distinct_input(std::size_t aggregate_index, const Value& input) {
  if (input.is_null()) return;
  const std::size_t key_size = key_.size();
  begin_payload(key_, "");
  append_value(payload_, input);
  append_big_endian(key_, aggregate_index, aggregate_index_bytes);
  append_key_value(key_, input);
  sorter_.add_record(key_, payload_);
  key_.resize(key_size);
}

void GroupTable::spill_group(std::string_view key, std::string_view key_row, States states) {
  begin_payload(key, key_row);
  for (std::size_t index = 0; index < aggregates_.size(); ++index, ++states) {
    append_value(payload_, states->get_count());
    append_value(payload_, states->get_partial_value());
  }
  sorter_.add_record(key, payload_);
}

void GroupTable::spill_groups() {
  // In the order of their numbers, the keys, rows and states are all read sequentially.
  const std::vector<std::string_view> keys = keys_.list_keys();
  auto states = states_.begin();
  for (std::size_t number = 0; number < keys.size(); ++number, states += std::ssize(aggregates_)) {
    spill_group(keys[number], key_rows_[number], states);
  }
  row_count_ = 0;
  keys_ = {};
  arena_ = {};
  key_rows_.clear();
  states_.clear();
  value_bytes_ = 0;
  grant_.release();
}

bool GroupTable::produce_groups(RowConsumer consumer) {
  if (has_spilled()) return produce_sorted_groups(consumer);
  const auto produce = [&](std::size_t number) {
    const auto offset = static_cast<std::ptrdiff_t>(number * aggregates_.size());
    return produce_group(key_rows_[number], states_.begin() + offset, consumer);
  };
  if (keys_.size() > 1 && keys_.size() <= max_ordered_group_count) {
    std::vector<std::pair<std::string_view, std::uint32_t>> entries;
    for (const std::string_view key : keys_.list_keys()) entries.emplace_back(key, entries.size());
    std::ranges::sort(entries);
    return std::ranges::all_of(entries, [&](const auto& entry) { return produce(entry.second); });
  }
  for (std::size_t number = 0; number < keys_.size(); ++number) {
    if (!produce(number)) return false;
  }
  return true;
}

bool GroupTable::produce_sorted_groups(RowConsumer consumer) {
  spill_groups();
  std::optional<std::string> group_key;
  std::string key_row;
  std::string previous_key;
  const auto add_record = [&](std::string_view key, std::string_view payload) {
    const std::string_view record_group_key = key.substr(0, consume_varint(payload));
    const std::string_view record_key_row = consume_bytes(payload);
    if (record_group_key != group_key) {
      if (group_key && !produce_group(key_row, states_.begin(), consumer)) return false;
      // Every group has a partial row, which precedes its other records.
      group_key = record_group_key;
      key_row = record_key_row;
      states_.clear();
      states_.resize(aggregates_.size());
    }
    if (key.size() == group_key->size()) {
      for (std::size_t index = 0; index < aggregates_.size(); ++index) {
        const Value count = consume_value(payload);
        states_[index].merge_partial(aggregates_[index], count, consume_value(payload));
      }
    } else if (key != previous_key) {
      previous_key = key;
      const auto index = load_big_endian(key.substr(group_key->size(), aggregate_index_bytes));
      states_[index].add_input(aggregates_[index], consume_value(payload));
    }
    frame_.charge_row();
    return true;
  };
  return sorter_.visit_sorted(add_record) && produce_group(key_row, states_.begin(), consumer);
}

bool GroupTable::produce_group(std::string_view key_row, const States& states,
                               RowConsumer consumer) {
  frame_.load_columns(key_columns_, key_row);
  return produce_results(states, consumer);
}

bool GroupTable::produce_results(States states, RowConsumer consumer) {
  for (std::size_t index = 0; index < aggregates_.size(); ++index, ++states) {
    if (plan_.partial_outputs) {
      frame_.values[(*plan_.partial_outputs)[2 * index]] = states->get_count();
      frame_.values[(*plan_.partial_outputs)[2 * index + 1]] = states->get_partial_value();
    } else {
      frame_.values[plan_.group.results[index]] = states->get_result(aggregates_[index]);
    }
  }
  return consumer();
}

}  // namespace interlock::sql
