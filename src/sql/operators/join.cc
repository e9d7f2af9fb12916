#include "sql/operators/join.h"

#include <absl/hash/hash.h>

#include <vector>

#include "sql/operators/chunk_sizer.h"
#include "sql/operators/external_sorter.h"
#include "sql/operators/key_table.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

using logical::JoinKind;

constexpr std::size_t partition_count = 32;
// Partitioning cannot split the rows of one key.
constexpr int max_partition_depth = 2;
constexpr std::size_t max_chunk_bytes = std::size_t{4} << 20;
// Searching for one key costs about as much as scanning this many rows.
constexpr std::size_t rows_per_lookup = 16;

void set_null(Frame& frame, const ColumnIds& columns) {
  for (const ColumnId column : columns) frame.values[column] = Value();
}

// Handles one left row. `visit_matches` calls its argument with each matching right row.
template <typename Visit>
bool join_left_row(Frame& frame, const JoinPlan& plan, RowConsumer consumer, Visit visit_matches) {
  const bool returns_pairs = plan.kind < JoinKind::semi;
  bool has_match = false;
  const bool has_visited_all = visit_matches([&] {
    has_match = true;
    return returns_pairs && consumer();
  });
  if (!returns_pairs) return has_match != (plan.kind == JoinKind::semi) || consumer();
  if (has_match || plan.kind == JoinKind::inner) return has_visited_all;
  set_null(frame, plan.right_columns);
  return consumer();
}

Continuation classify_join(const JoinPlan& plan) {
  return std::min({Continuation::may_fail, classify_work(plan.conditions),
                   classify_work(plan.left_keys), classify_work(plan.right_keys)});
}

// Takes all right rows, and then joins left rows with them. When its memory is refused, it writes
// both inputs to disk in partitions by the hash of their keys, and finish() joins each pair.
class JoinTable {
 public:
  JoinTable(Frame& frame, const JoinPlan& plan, int depth = 0)
      : frame_(frame), plan_(plan), depth_(depth), grant_(frame) {}

  // Returns false if there are more than `max_row_count` rows, or if they neither fit nor may
  // spill. With no_row_limit it always succeeds.
  bool build(absl::FunctionRef<bool(RowConsumer)> produce_right_rows,
             std::uint64_t max_row_count = no_row_limit) {
    const bool may_spill =
        !plan_.keeps_left_order && !plan_.right_keys.empty() && depth_ <= max_partition_depth;
    std::uint64_t row_count = 0;
    return produce_right_rows([&] {
      if (++row_count > max_row_count) return false;
      if (!compute_key(plan_.right_keys) && plan_.kind != JoinKind::full) return true;
      if (!partitions_.empty()) {
        get_partition().right.add_row(plan_.right_columns);
        return true;
      }
      insert_row();
      const std::size_t byte_count =
          keys_.get_byte_count() + arena_.get_byte_count() + 2 * rows_.size() * sizeof(Entry);
      if (grant_.try_grow(byte_count)) return true;
      if (may_spill) {
        spill_rows();
      } else if (max_row_count == no_row_limit) {
        grant_.grow(byte_count);
      } else {
        return false;
      }
      return true;
    });
  }

  bool probe(RowConsumer consumer) {
    const bool has_key = compute_key(plan_.left_keys);
    if (has_key && !partitions_.empty()) {
      Spool& rows = get_partition().left;
      rows.add_row(plan_.left_columns);
      // Their joined rows come only after the scan, so they must end its page now.
      frame_.is_page_full |=
          frame_.page_bytes != 0 && rows.get_byte_count() * partition_count > frame_.page_bytes;
      return true;
    }
    const std::optional<std::uint32_t> number = has_key ? keys_.find_key(key_) : std::nullopt;
    return join_left_row(frame_, plan_, consumer, [&](auto on_match) {
      for (auto index = number ? chains_[*number].first : no_entry; index != no_entry;) {
        Entry& entry = rows_[index];
        index = entry.next;
        frame_.load_columns(plan_.right_columns, entry.record);
        if (!tester_.test_row(frame_.get_context())) continue;
        entry.is_matched = true;
        if (!on_match()) return false;
      }
      return true;
    });
  }

  // Returns the rows that remain after the last left row.
  bool finish(RowConsumer consumer) {
    for (Partition& stored : partitions_) {
      const Partition partition = std::move(stored);  // It is freed before the next is joined.
      JoinTable table(frame_, plan_, depth_ + 1);
      table.build([&](RowConsumer add_row) {
        return partition.right.replay_rows(plan_.right_columns, add_row);
      });
      const auto probe_row = [&] { return table.probe(consumer); };
      if (!partition.left.replay_rows(plan_.left_columns, probe_row)) return false;
      if (!table.finish(consumer)) return false;
    }
    if (plan_.kind != JoinKind::full) return true;
    set_null(frame_, plan_.left_columns);
    return std::ranges::all_of(rows_, [&](const Entry& entry) {
      if (entry.is_matched) return true;
      frame_.load_columns(plan_.right_columns, entry.record);
      return consumer();
    });
  }

 private:
  static constexpr std::uint32_t no_entry = ~std::uint32_t{0};
  static constexpr std::size_t first_row_capacity = 16;

  struct Entry {
    std::string_view record;
    std::uint32_t next = no_entry;  // With the same key.
    bool is_matched = false;
  };
  struct Chain {
    std::uint32_t first;
    std::uint32_t last;
  };
  struct Partition {
    explicit Partition(Frame& frame)
        : left(frame, Spool::Location::disk), right(frame, Spool::Location::disk) {}

    Spool left;
    Spool right;
  };

  // Returns false if a value is NULL, which equals nothing.
  bool compute_key(std::span<const Expression> expressions) {
    key_.clear();
    bool has_null = false;
    for (const Expression& expression : expressions) {
      const Operand value(expression, frame_.get_context());
      append_key_value(key_, *value);
      has_null |= value->is_null();
    }
    frame_.charge_row(key_.size());
    return !has_null;
  }

  void insert_row() {
    if (rows_.empty()) {
      rows_.reserve(first_row_capacity);
      chains_.reserve(first_row_capacity);
    }
    record_.clear();
    frame_.save_columns(plan_.right_columns, record_);
    const auto index = static_cast<std::uint32_t>(rows_.size());
    rows_.push_back({arena_.copy_bytes(record_)});
    const auto [number, is_new] = keys_.insert_key(key_);
    if (is_new) return chains_.push_back({index, index});
    rows_[std::exchange(chains_[number].last, index)].next = index;
  }

  Partition& get_partition() { return get_partition(key_); }
  Partition& get_partition(std::string_view key) {
    // std::hash is the same in every process, so the order of the result is too.
    const std::size_t hash = std::hash<std::string_view>()(key) >> (8 * depth_);
    return partitions_[hash % partition_count];
  }

  void spill_rows() {
    partitions_.reserve(partition_count);
    while (partitions_.size() < partition_count) partitions_.emplace_back(frame_);
    const std::vector<std::string_view> keys = keys_.list_keys();
    for (std::size_t number = 0; number < keys.size(); ++number) {
      Spool& spool = get_partition(keys[number]).right;
      for (auto index = chains_[number].first; index != no_entry; index = rows_[index].next) {
        frame_.charge_row();
        spool.add_record(rows_[index].record);
      }
    }
    keys_ = {};
    arena_ = {};
    rows_ = std::vector<Entry>();
    chains_ = std::vector<Chain>();
    grant_.release();
  }

  Frame& frame_;
  const JoinPlan& plan_;
  int depth_;
  MemoryGrant grant_;
  RowTester tester_{plan_.conditions};
  KeyTable keys_;
  Arena arena_;
  std::vector<Entry> rows_;
  std::vector<Chain> chains_;  // By key number.
  std::vector<Partition> partitions_;
  std::string key_;
  std::string record_;
};

class HashJoin final : public Operator {
 public:
  explicit HashJoin(JoinPlan plan) : Operator(classify_join(plan)), plan_(std::move(plan)) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    const Continuation left_work = plan_.left->start(frame);
    const Continuation right_work =
        plan_.defers_right ? Continuation::more_rounds : plan_.right->start(frame);
    frame.get_state<Continuation>(this) = right_work;
    return std::min(left_work, right_work);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const auto scope = add_later_work(frame, frame.get_state<Continuation>(this));
    JoinTable table(frame, plan_);
    bool is_built = false;
    const auto build_table = [&] {
      if (std::exchange(is_built, true)) return;
      if (plan_.defers_right) plan_.right->start(frame);
      table.build([&](RowConsumer add_row) { return plan_.right->run(frame, add_row); });
    };
    const bool should_continue = plan_.left->run(frame, [&] {
      build_table();
      return table.probe(consumer);
    });
    if (!should_continue) return false;
    if (plan_.kind == JoinKind::full) build_table();
    return table.finish(consumer);
  }

  JoinPlan plan_;
};

// Reads the right rows for a chunk of left rows at a time. There are no statistics, so it learns
// from the left rows whether a scan is cheaper: each time that their number has grown fourfold, it
// tries to hash the whole right input, and gives up if that is much larger.
class LookupJoin final : public Operator {
 public:
  explicit LookupJoin(JoinPlan plan) : Operator(classify_join(plan)), plan_(std::move(plan)) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    plan_.left->start(frame);
    return Continuation::more_rounds;
  }

  bool produce_rows(Frame& frame, RowConsumer output_consumer) const override {
    std::uint64_t output_row_count = 0;
    const auto consumer = [&] {
      ++output_row_count;
      return output_consumer();
    };
    ChunkSizer sizer(get_row_bound(frame, plan_.row_bound));
    Spool chunk(frame);
    std::size_t chunk_size =
        std::min(plan_.first_chunk_size, get_row_bound(frame, plan_.first_chunk_bound));
    std::size_t left_row_count = 0;
    std::size_t next_scan_attempt = plan_.first_scan_attempt;
    std::optional<JoinTable> whole_table;
    std::string last_row;
    const auto add_left_row = [&] {
      if (whole_table) return whole_table->probe(consumer);
      chunk.add_row(plan_.left_columns);
      if (chunk.get_record_count() < chunk_size && chunk.get_byte_count() < max_chunk_bytes &&
          (!plan_.is_bounded_by_fetch ||
           chunk.get_record_count() < frame.get_awaited_row_count())) {
        return true;
      }
      last_row.clear();
      frame.save_columns(plan_.left_columns, last_row);
      left_row_count += chunk.get_record_count();
      if (left_row_count >= next_scan_attempt) {
        next_scan_attempt = 4 * left_row_count;
        const bool is_built =
            whole_table.emplace(frame, plan_)
                .build(
                    [&](RowConsumer add_row) { return plan_.right->start_and_run(frame, add_row); },
                    rows_per_lookup * left_row_count);
        if (!is_built) whole_table.reset();
      }
      const auto probe_row = [&] { return whole_table->probe(consumer); };
      if (!(whole_table ? chunk.replay_rows(plan_.left_columns, probe_row)
                        : join_chunk(frame, chunk, consumer))) {
        return false;
      }
      chunk.clear();
      chunk_size = std::min(plan_.max_chunk_size,
                            plan_.uses_chunk_sizer
                                ? sizer.compute_next_size(left_row_count, output_row_count)
                                : 4 * chunk_size);
      frame.load_columns(plan_.left_columns, last_row);
      return true;
    };
    {
      const auto scope = add_later_work(frame, Continuation::more_rounds);
      if (!plan_.left->run(frame, add_left_row)) return false;
    }
    if (whole_table) return whole_table->finish(consumer);
    return chunk.get_record_count() == 0 || join_chunk(frame, chunk, consumer);
  }

  bool join_chunk(Frame& frame, const Spool& chunk, RowConsumer consumer) const {
    const auto replay_chunk = [&](RowConsumer visitor) {
      return chunk.replay_rows(plan_.left_columns, visitor);
    };
    const KeyLookup::RowReplay replay = replay_chunk;
    frame.get_state<const KeyLookup::RowReplay*>(plan_.lookup.get()) = &replay;
    JoinTable table(frame, plan_);
    table.build(
        [&](RowConsumer add_row) { return plan_.right_by_key->start_and_run(frame, add_row); });
    return replay([&] { return table.probe(consumer); }) && table.finish(consumer);
  }

  JoinPlan plan_;
};

class LateralJoin final : public Operator {
 public:
  explicit LateralJoin(JoinPlan plan)
      : Operator(Continuation::more_rounds), plan_(std::move(plan)) {}

 private:
  Continuation start_inputs(Frame& frame) const override { return plan_.left->start(frame); }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    RowTester tester(plan_.conditions);
    return plan_.left->run(frame, [&] {
      return join_left_row(frame, plan_, consumer, [&](auto on_match) {
        return plan_.right->start_and_run(
            frame, [&] { return !tester.test_row(frame.get_context()) || on_match(); });
      });
    });
  }

  JoinPlan plan_;
};

}  // namespace

OperatorPointer make_hash_join(JoinPlan plan) {
  if (plan.right_by_key) return std::make_unique<LookupJoin>(std::move(plan));
  return std::make_unique<HashJoin>(std::move(plan));
}

OperatorPointer make_lateral_join(JoinPlan plan) {
  return std::make_unique<LateralJoin>(std::move(plan));
}

}  // namespace interlock::sql
