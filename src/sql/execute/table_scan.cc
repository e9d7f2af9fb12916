#include "sql/execute/table_scan.h"

#include <array>

#include "sql/execute/row_codec.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_partition_count = 8;
// So that the groups of all partitions fit into one result.
constexpr std::size_t max_partition_bytes = std::size_t{8} << 20;

class TableScan final : public Operator {
 public:
  explicit TableScan(ScanPlan plan)
      : plan_(std::move(plan)), codec_(*plan_.columns.table, plan_.is_needed) {}

  const ScanPlan& get_plan() const { return plan_; }

  // Sets the row in `frame`, and returns whether it satisfies the conditions.
  bool load_row(Frame& frame, RowTester& tester, std::string_view key, std::string_view row) const {
    const auto columns = std::span(frame.values).subspan(plan_.columns.first_column);
    frame.charge_row();
    codec_.decode_row(key, row, columns);
    return tester.test_row({columns, frame.values, frame.get_context().environment, &frame});
  }

 private:
  Continuation start_inputs(Frame&) const override { return Continuation::may_fail; }

  bool produce_rows(Frame& base_frame, RowConsumer consumer) const override {
    auto& frame = static_cast<SiteFrame&>(base_frame);
    const SpansBySite computed = plan_.path ? compute_spans(frame) : SpansBySite();
    std::span<const KeySpan> spans;
    if (!plan_.path) spans = frame.given_spans;
    if (!computed.empty()) spans = computed.front().spans;

    if (plan_.refuses_waits) frame.view.refuse_waits();
    ScanMethod method = plan_.method;
    const bool has_limit = plan_.ends_at_result_limit && frame.missing_row_count != no_row_limit;
    method.locks_visited_keys_only |= has_limit;
    RowTester tester(plan_.conditions);
    std::uint64_t row_count = 0;
    const auto visit_row = [&](std::string_view key, std::string_view row) {
      ++row_count;
      return !load_row(frame, tester, key, row) || consumer();
    };
    // A scan that may end early reads, and so locks, few rows that it does not visit.
    const auto get_chunk_size = [&] {
      if (has_limit) return frame.missing_row_count;
      return method.locks_visited_keys_only && !plan_.lookup ? row_count + 1 : no_row_limit;
    };
    SpanReader reader(frame.view, *plan_.columns.table, method, visit_row, get_chunk_size,
                      plan_.is_first_scan && frame.page_bytes != 0 ? &frame.is_page_full : nullptr);
    const bool should_continue = reader.visit_rows(spans);
    if (plan_.is_first_scan) frame.resume_key = std::move(reader.get_pause_key());
    return should_continue;
  }

  SpansBySite compute_spans(SiteFrame& frame) const {
    SpanCollector collector(*plan_.path, frame.get_context(), nullptr, frame.site);
    if (plan_.lookup) {
      plan_.lookup->get_left_rows(frame)([&] { return collector.add_spans(); });
    } else {
      collector.add_spans();
    }
    SpansBySite sites = collector.take_spans();
    if (plan_.is_first_scan && !frame.start_key.empty() && !sites.empty()) {
      remove_visited_spans(sites.front().spans, frame.start_key, plan_.method.is_descending);
    }
    return sites;
  }

  ScanPlan plan_;
  RowCodec codec_;
};

class RowClaim final : public UnaryOperator {
 public:
  RowClaim(OperatorPointer input, TableColumns table, kv::Access access)
      : UnaryOperator(std::move(input), Continuation::may_fail),
        table_(std::move(table)),
        codec_(*table_.table, std::vector(table_.table->columns.size(), true)),
        access_(access) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const auto peeked_row =
        std::span(frame.values).subspan(table_.first_column, table_.table->columns.size());
    Row current_row(peeked_row.size());
    std::string key;
    std::string encoded_row;
    const auto is_equal = [](const Value& left, const Value& right) {
      return compare_values(left, right) == 0;
    };
    return input_->run(frame, [&] {
      encode_key(table_.table->get_primary_key(), peeked_row, key);
      if (!static_cast<SiteFrame&>(frame).view.claim_row(key, access_, encoded_row)) return true;
      codec_.decode_row(key, encoded_row, current_row);
      return !std::ranges::equal(peeked_row, current_row, is_equal) || consumer();
    });
  }

  TableColumns table_;
  RowCodec codec_;
  kv::Access access_;
};

class GroupingScan final : public Operator {
 public:
  GroupingScan(ScanPlan scan, GroupPlan group)
      : scan_(new TableScan(std::move(scan))),
        group_(group),
        sequential_(make_grouping(OperatorPointer(scan_), std::move(group))) {}

 private:
  // Has no state that another partition writes.
  struct alignas(64) Partition {
    Partition(Frame& parent, const GroupingScan& owner, std::size_t number)
        : environment(parent.get_context().environment),
          frame(parent.values, environment, parent.get_resources()),
          tester(owner.scan_->get_plan().conditions),
          table(frame, owner.group_),
          meter(parent.get_resources().get_measured_memory(), *environment.work_meter) {
      environment.random_state[0] += number * 0x9e37'79b9'7f4a'7c15;
    }

    Environment environment;
    Frame frame;
    RowTester tester;
    GroupTable table;
    kv::QueryMeter meter;
  };
  // Each is allocated by the thread that uses it, so they share no cache lines.
  using Partitions = std::array<std::unique_ptr<Partition>, max_partition_count>;
  struct TooManyGroups {};

  Continuation start_inputs(Frame& frame) const override { return sequential_->start(frame); }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Partitions partitions;
    if (!group_partitions(static_cast<SiteFrame&>(frame), partitions)) {
      partitions = {};
      return sequential_->run(frame, consumer);
    }
    if (partitions[0] &&
        std::count(partitions.begin(), partitions.end(), nullptr) == max_partition_count - 1)
      return produce_groups(*partitions[0], frame, consumer);
    GroupTable total(frame, group_);
    for (std::unique_ptr<Partition>& partition : partitions) {
      if (partition) total.merge_table(std::exchange(partition, nullptr)->table);
    }
    return total.produce_groups(consumer);
  }

  // A short scan has one partition, whose groups need no merging.
  bool produce_groups(Partition& partition, Frame& frame, RowConsumer consumer) const {
    return partition.table.produce_groups([&] {
      Row& values = partition.frame.values;
      for (const ComputedColumn& key : group_.group.keys)
        frame.values[key.id] = std::move(values[key.id]);
      for (const ColumnId column :
           group_.partial_outputs ? *group_.partial_outputs : group_.group.results) {
        frame.values[column] = std::move(values[column]);
      }
      return consumer();
    });
  }

  // Returns false if only a sequential scan can do it, which can end a page at a key.
  bool group_partitions(SiteFrame& frame, Partitions& partitions) const {
    const ScanMethod& method = scan_->get_plan().method;
    if (method.index_position != 0 || !method.access.is_read_only() ||
        std::ranges::any_of(frame.given_spans, &KeySpan::is_point)) {
      return false;
    }
    const bool has_keys = !group_.group.keys.empty();
    const std::size_t max_bytes = frame.page_bytes == 0
                                      ? max_partition_bytes
                                      : std::min(max_partition_bytes, 2 * frame.page_bytes);
    const auto add_row = [&](std::size_t number, std::string_view key, std::string_view row) {
      std::unique_ptr<Partition>& partition = partitions[number];
      if (!partition) partition = std::make_unique<Partition>(frame, *this, number);
      const kv::QueryMeter::Scope scope(&partition->meter);
      if (!scan_->load_row(partition->frame, partition->tester, key, row)) return;
      GroupTable& table = partition->table;
      table.add_row();
      if (has_keys && (table.get_byte_count() > max_bytes || table.has_spilled() ||
                       (frame.page_bytes != 0 && table.is_ineffective()))) {
        throw TooManyGroups();
      }
    };
    try {
      for (const KeySpan& span : frame.given_spans) {
        frame.view.scan_partitions({span.begin, span.end}, method.access, partitions.size(),
                                   add_row);
      }
    } catch (const TooManyGroups&) {
      return false;
    }
    return true;
  }

  const TableScan* scan_;  // The input of sequential_, which owns it.
  GroupPlan group_;
  OperatorPointer sequential_;
};

}  // namespace

OperatorPointer make_table_scan(ScanPlan plan) {
  return std::make_unique<TableScan>(std::move(plan));
}

OperatorPointer make_row_claim(OperatorPointer input, TableColumns table, kv::Access access) {
  return std::make_unique<RowClaim>(std::move(input), std::move(table), access);
}

OperatorPointer make_grouping_scan(ScanPlan scan, GroupPlan group) {
  return std::make_unique<GroupingScan>(std::move(scan), std::move(group));
}

}  // namespace interlock::sql
