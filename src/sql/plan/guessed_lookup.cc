#include "sql/plan/guessed_lookup.h"

#include <optional>
#include <string>
#include <utility>

#include "sql/execute/row_codec.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

std::vector<bool> select_last_column(const Table& table) {
  std::vector<bool> is_needed(table.columns.size());
  is_needed.back() = true;
  return is_needed;
}

Task<std::optional<std::string>> peek_entry(StatementContext& context, const SiteSpans& entry) {
  co_return context.peek_mirrored_row(entry.site, entry.spans.front().begin);
}

class GuessedLookup final : public Operator {
 public:
  explicit GuessedLookup(GuessedLookupPlan plan)
      : plan_(std::move(plan)),
        entry_codec_(*plan_.entry_path.table, select_last_column(*plan_.entry_path.table)) {}

 private:
  // The values of `plan_.columns`, if the guess was right.
  std::optional<Row>& get_found_row(Frame& frame) const {
    return frame.get_state<std::optional<Row>>(this);
  }

  std::optional<SiteSpans> find_remote_entry(Execution& execution) const {
    try {
      SpanCollector collector(plan_.entry_path, execution.get_context(), &execution.sites,
                              execution.home_site);
      collector.add_spans();
      SpansBySite sites = collector.take_spans();
      if (sites.size() != 1 || sites[0].site == execution.home_site || sites[0].spans.size() != 1)
        return std::nullopt;
      return std::move(sites[0]);
    } catch (const Error& error) {
      if (!execution.can_defer_error(error)) throw;
      return std::nullopt;  // The routed read decides whether the key's error counts.
    }
  }

  // Returns NULL unless a mirror has `entry`.
  Value peek_row_site(Execution& execution, const SiteSpans& entry) const {
    const auto encoded = execution.get_from_context<std::optional<std::string>>(
        [&](StatementContext& context) { return peek_entry(context, entry); });
    if (!encoded) return {};
    Row values(plan_.entry_path.table->columns.size());
    entry_codec_.decode_row(entry.spans.front().begin, *encoded, values);
    return values.back();
  }

  std::optional<Row> read_guessed_site(Execution& execution) const {
    // Read-ahead shares the rounds of many lookups, and an early read must not raise its errors.
    if (!execution.read_memos.empty() || execution.is_probing || execution.is_running_in_advance)
      return std::nullopt;
    const std::optional<SiteSpans> entry = find_remote_entry(execution);
    if (!entry) return std::nullopt;
    const Value site = peek_row_site(execution, *entry);
    execution.values[plan_.site_column] = site.is_null() ? Value(execution.home_site) : site;
    std::optional<Row> row;
    plan_.guessed_read->start_and_run(execution, [&] {
      row.emplace().reserve(plan_.columns.size());
      for (const ColumnId column : plan_.columns) row->push_back(execution.values[column]);
      return true;
    });
    // EXPLAIN shows the rounds that follow a blind guess too.
    return execution.is_dry_run && site.is_null() ? std::nullopt : std::move(row);
  }

  Continuation start_inputs(Frame& frame) const override {
    std::optional<Row> row = read_guessed_site(Execution::from(frame));
    const bool is_found = row.has_value();
    get_found_row(frame) = std::move(row);
    return is_found ? Continuation::cannot_fail : plan_.routed_read->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    std::optional<Row> row = std::exchange(get_found_row(frame), std::nullopt);
    if (!row) return plan_.routed_read->run(frame, consumer);
    for (std::size_t index = 0; index < row->size(); ++index)
      frame.values[plan_.columns[index]] = std::move((*row)[index]);
    return consumer();
  }

  const GuessedLookupPlan plan_;
  const RowCodec entry_codec_;
};

}  // namespace

OperatorPointer make_guessed_lookup(GuessedLookupPlan plan) {
  return std::make_unique<GuessedLookup>(std::move(plan));
}

}  // namespace interlock::sql
