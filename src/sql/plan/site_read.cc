#include "sql/plan/site_read.h"

#include <absl/container/inlined_vector.h>

#include "base/big_endian.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/transaction_service.h"
#include "sql/execute/operation_format.h"
#include "sql/operators/external_sorter.h"
#include "sql/operators/row_operators.h"
#include "sql/plan/execution.h"
#include "sql/plan/gateway_operators.h"

namespace interlock::sql {
namespace {

// The pages that the sites return in one round, together.
constexpr std::size_t max_round_bytes = std::size_t{16} << 20;
constexpr std::size_t max_page_bytes = std::size_t{4} << 20;
constexpr std::size_t min_page_bytes = std::size_t{64} << 10;
constexpr std::size_t probe_page_bytes = std::size_t{8} << 10;

// A bound such as `expires_at < clock_timestamp()` admits more keys by the time that the site has
// its locks. So the spans cover this much more time, and twice as much if that was too little.
constexpr std::int64_t first_clock_lead_us = 500'000;
// A bound that admits no more keys this much later needs no Operation.max_clock_time.
constexpr std::int64_t max_clock_lead_us = 2 * kv::transaction_timeout.count();

[[noreturn]] void throw_value_error(const proto::OperationResult& result) {
  proto::Error error;
  if (!parse_message(result.value_error(), error)) throw_malformed_encoding();
  throw kv::decode_error(error);
}

// True if a fragment whose first scan has `sites` needs no rows of other sites.
bool has_required_sites(const SpansBySite& sites, std::span<const Expression> required_sites,
                        const EvaluationContext& context) {
  return !sites.empty() && std::ranges::all_of(required_sites, [&](const Expression& expression) {
    const Value site = evaluate_expression(expression, context);
    return sites.size() == 1 && site.get_kind() == ValueKind::integer &&
           site.get_integer() == sites.front().site;
  });
}

// Reads the result of each site page by page. A site keeps no state between pages.
class SiteRead : public Operator {
 protected:
  // The remainder of one site's result.
  struct Stream {
    SiteSpans remainder;
    std::string start_key;
    std::uint64_t limit = no_row_limit;
    // The current page is request->results[result_index].
    RequestPointer request;
    std::size_t result_index = 0;
    std::string_view unread;
    std::string sort_key;  // Of the first unread row.
  };
  struct State {
    absl::InlinedVector<Stream, 1> streams;
    std::size_t page_bytes = 0;
    std::optional<MemoryReservation> memory;  // For the pages after the first.
  };

  SiteRead(SiteReadPlan plan, ColumnIds parameters)
      : plan_(std::move(plan)), parameters_(std::move(parameters)) {}

  virtual void build_operation(Execution& execution, const Stream& stream,
                               kv::Operation& operation) const = 0;
  virtual PlanTrace::Step describe_step() const = 0;
  // Updates `stream` for the page after `result`.
  virtual void advance_stream(Stream& stream, const proto::OperationResult& result) const = 0;
  virtual bool has_row_in_dry_run() const = 0;

  SpansBySite compute_spans(Execution& execution,
                            std::optional<std::int64_t> max_clock_time = std::nullopt) const {
    SpanCollector collector(plan_.path, execution.get_context(), &execution.sites,
                            execution.home_site);
    if (max_clock_time) collector.set_max_clock_time(*max_clock_time);
    if (plan_.lookup) {
      plan_.lookup->get_left_rows(execution)([&] { return collector.add_spans(); });
    } else {
      collector.add_spans();
    }
    return collector.take_spans();
  }

  Continuation start_inputs(Frame& frame) const override {
    Execution& execution = Execution::from(frame);
    start_streams(execution, compute_spans(execution));
    return Continuation::cannot_fail;
  }

  // As start_inputs(), for spans that depend on the clock.
  void start_clock_streams(Execution& execution, std::int64_t lead_us) const {
    std::int64_t max_clock_time = 0;
    const auto compute_clock_spans = [&](std::int64_t time) {
      const ScopedClockTime fixed_time(execution.get_context().environment, time);
      SpansBySite sites = compute_spans(execution, time + lead_us);
      const bool can_expire =
          lead_us != 0 && sites != compute_spans(execution, time + max_clock_lead_us);
      max_clock_time = can_expire ? time + lead_us : 0;
      return sites;
    };
    SpansBySite sites = compute_clock_spans(execution.get_memo_clock_time(this));
    start_streams(execution, std::move(sites), max_clock_time);
    while (max_clock_time != 0) {
      State& state = execution.get_state<State>(this);
      std::vector<Stream*> expired_streams;
      for (Stream& stream : state.streams) {
        if (execution.wait_for(*stream.request)[stream.result_index].has_expired())
          expired_streams.push_back(&stream);
      }
      if (expired_streams.empty()) return;
      if (execution.is_probing) throw ProbeInterruption();
      lead_us *= 2;
      sites = compute_clock_spans(execution.get_context().environment.read_clock());
      for (Stream* stream : expired_streams) {
        auto* site = std::ranges::find(sites, stream->remainder.site, &SiteSpans::site);
        stream->remainder.spans = site != sites.end() ? std::move(site->spans) : KeySpans();
        request_pages(execution, state, {stream, 1}, false, max_clock_time);
      }
    }
  }

  void start_streams(Execution& execution, SpansBySite sites,
                     std::int64_t max_clock_time = 0) const {
    State& state = execution.get_state<State>(this);
    // An empty result is right only if the table is unchanged, so its version is still checked.
    if (sites.empty()) sites.push_back({execution.home_site});
    state.streams.clear();
    const std::uint64_t limit = get_row_bound(execution, plan_.row_bound);
    for (SiteSpans& site : sites) state.streams.push_back({std::move(site), {}, limit});

    state.page_bytes = plan_.may_stop_early && !plan_.row_bound ? min_page_bytes : max_page_bytes;
    state.page_bytes = limit_page_bytes(execution, state);
    if (execution.is_probing) state.page_bytes = probe_page_bytes;
    if (!plan_.allows_paging || limit < BoundedQuery::min_paged_row_count) state.page_bytes = 0;
    request_pages(execution, state, state.streams, true, max_clock_time);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Execution& execution = Execution::from(frame);
    // The pages are freed as soon as this run ends.
    State state = std::move(execution.get_state<State>(this));
    if (execution.is_dry_run) return produce_dry_run_row(execution, state, consumer);
    if (!plan_.merge_keys.empty() && state.streams.size() > 1) {
      return merge_streams(execution, state, consumer);
    }
    while (true) {
      for (Stream& stream : state.streams) {
        const proto::OperationResult& page = wait_for_page(execution, stream);
        if (plan_.is_result && execution.returns_rows) {
          execution.send_full_page();
          execution.result.rows.add_encoded_rows(page.data(), page.row_count());
          execution.result.row_count += page.row_count();
          continue;
        }
        for (std::uint64_t count = page.row_count(); count > 0; --count) {
          consume_result_row(frame, plan_.columns, stream.unread);
          if (!consumer()) return false;
        }
      }
      const auto ended = std::ranges::remove_if(state.streams, [](const Stream& stream) {
        return stream.request->results[stream.result_index].resume_key().empty();
      });
      state.streams.erase(ended.begin(), ended.end());
      if (state.streams.empty()) return true;
      request_next_pages(execution, state, state.streams);
    }
  }

  const SiteReadPlan plan_;

 private:
  static const proto::OperationResult& wait_for_page(Execution& execution, Stream& stream) {
    const proto::OperationResult& page = execution.wait_for(*stream.request)[stream.result_index];
    if (!page.value_error().empty()) throw_value_error(page);
    stream.unread = page.data();
    return page;
  }

  // Pages shrink as the node's memory runs out. A suspended cursor keeps its pages, so those
  // also shrink with the number of cursors.
  static std::size_t limit_page_bytes(Execution& execution, const State& state) {
    const MemoryBudget& budget = execution.get_resources().get_memory();
    const std::size_t free_bytes =
        budget.get_limit() - std::min(budget.get_limit(), budget.get_used_bytes());
    const std::size_t cursor_count =
        execution.has_cursor ? execution.get_resources().get_suspended_cursor_count().load() : 0;
    const std::size_t round_bytes =
        std::min(max_round_bytes / (1 + cursor_count / 2), free_bytes / 32);
    return std::min(state.page_bytes, std::max(min_page_bytes, round_bytes / state.streams.size()));
  }

  void request_next_pages(Execution& execution, State& state, std::span<Stream> streams) const {
    // A probe is for small results. The consumer reads the rest itself.
    if (execution.is_probing) throw Error(error_code::program_limit_exceeded, "large probe");
    for (Stream& stream : streams) {
      advance_stream(stream, stream.request->results[stream.result_index]);
      stream.request = nullptr;
    }
    state.page_bytes = std::clamp(8 * state.page_bytes, min_page_bytes, max_page_bytes);
    execution.wait_for_admission();
    state.memory = execution.make_reservation();
    state.page_bytes = limit_page_bytes(execution, state);
    // A page is copied on its way from the message to the client.
    state.memory->resize(2 * state.page_bytes * state.streams.size());
    request_pages(execution, state, streams, false);
  }

  void request_pages(Execution& execution, State& state, std::span<Stream> streams,
                     bool can_use_memo, std::int64_t max_clock_time = 0) const {
    const bool uses_memo = can_use_memo && !execution.read_memos.empty();
    const std::string memo_key = uses_memo ? make_memo_key(execution, streams) : "";
    RequestPointer request = uses_memo ? execution.find_read(memo_key) : nullptr;
    if (!request) {
      const std::uint64_t read_number =
          execution.numbered_statements.get_read_number(execution, plan_.statement_index);
      SiteOperations operations(streams.size());
      for (std::size_t index = 0; index < streams.size(); ++index) {
        auto& [site, operation, is_secondary] = operations[index];
        site = streams[index].remainder.site;
        build_operation(execution, streams[index], operation);
        operation.set_returns_value_error(may_defer_error(execution));
        operation.set_max_clock_time(max_clock_time);
        operation.set_read_statement_number(read_number);
        if (operation.get_summary().is_bulk || is_fragment()) {
          operation.page_bytes = state.page_bytes;
        }
      }
      execution.charge_row(2000 * operations.size());
      std::optional<PlanTrace::Step> step;
      if (execution.trace) step = describe_operations(streams, operations);
      request = execution.submit(std::move(operations), std::move(step));
      if (ReadMemo* memo = execution.is_probing ? execution.probe_memo : nullptr)
        (read_number != 0 ? memo->numbered_requests : memo->requests).emplace(memo_key, request);
    }
    for (std::size_t index = 0; index < streams.size(); ++index) {
      streams[index].request = request;
      streams[index].result_index = index;
    }
  }

  virtual bool is_fragment() const { return false; }
  virtual bool is_write() const { return false; }

  bool may_defer_error(const Execution& execution) const {
    return execution.is_running_in_advance && !is_write();
  }

  std::string make_memo_key(const Execution& execution, std::span<const Stream> streams) const {
    std::string key;
    append_varint(key, reinterpret_cast<std::uintptr_t>(this));
    execution.save_columns(parameters_, key);
    for (const Stream& stream : streams) {
      append_value(key, Value(stream.remainder.site));
      append_varint(key, stream.limit);
      append_varint(key, stream.remainder.spans.size());
      for (const KeySpan& span : stream.remainder.spans) {
        append_bytes(key, span.begin);
        append_bytes(key, span.end);
      }
    }
    return key;
  }

  PlanTrace::Step describe_operations(std::span<const Stream> streams,
                                      const SiteOperations& operations) const {
    PlanTrace::Step step = describe_step();
    step.owner = this;
    step.fixed_site = plan_.path.table->get_only_site(streams.front().remainder.site);
    for (const Stream& stream : streams)
      step.add_spans(stream.remainder.site, stream.remainder.spans);
    if (operations.front().operation.get_summary().has_reservation) step.lock_mode = "reservation";
    return step;
  }

  bool merge_streams(Execution& execution, State& state, RowConsumer consumer) const {
    // Returns false at the end of the stream.
    const auto load_sort_key = [&](Stream& stream) {
      while (stream.unread.empty()) {
        if (stream.request->results[stream.result_index].resume_key().empty()) return false;
        request_next_pages(execution, state, {&stream, 1});
        wait_for_page(execution, stream);
      }
      std::string_view row = stream.unread;
      consume_result_row(execution, plan_.columns, row);
      stream.sort_key.clear();
      append_sort_key(plan_.merge_keys, execution.values, stream.sort_key);
      return true;
    };
    std::vector<Stream*> open_streams;
    for (Stream& stream : state.streams) {
      wait_for_page(execution, stream);
      if (load_sort_key(stream)) open_streams.push_back(&stream);
    }
    while (!open_streams.empty()) {
      const auto first = std::ranges::min_element(open_streams, {}, &Stream::sort_key);
      consume_result_row(execution, plan_.columns, (*first)->unread);
      if (!consumer()) return false;
      if (!load_sort_key(**first)) open_streams.erase(first);
    }
    return true;
  }

  // One row of NULLs makes the operators above show the rounds that rows would cause.
  bool produce_dry_run_row(Execution& execution, State& state, RowConsumer consumer) const {
    wait_for_page(execution, state.streams.front());
    for (const ColumnId column : plan_.columns) execution.values[column] = Value();
    return !has_row_in_dry_run() || consumer();
  }

  const ColumnIds parameters_;
};

class ProgramRead final : public SiteRead, public SingleRoundOperator {
 public:
  ProgramRead(SiteReadPlan plan, Program program)
      : SiteRead(std::move(plan), program.get_used_parameters()), program_(std::move(program)) {}

  void discard_rows(Frame& frame) const override {
    if (!is_write()) Operator::discard_rows(frame);
  }

  void build_operations(const EvaluationContext& context, SiteId home_site,
                        const SiteReader& site_reader, SiteOperations& operations) const override {
    if (!is_write() && !has_one_key_) return;
    SpanCollector collector(plan_.path, context, &site_reader, home_site);
    collector.add_spans();
    SpansBySite sites = collector.take_spans();
    if (sites.empty()) sites.push_back({home_site});
    for (const auto& [site, spans] : sites) {
      program_.build_operation(
          {.parameters = context.parameters, .spans = spans, .allows_reservation = true},
          context.environment, operations.emplace_back(site).operation);
    }
  }

  const ColumnIds* get_row_columns() const override {
    return has_one_key_ ? &plan_.columns : nullptr;
  }

 private:
  bool is_write() const override { return program_.get_definition().kind != ProgramKind::select; }

  Continuation start_inputs(Frame& frame) const override {
    if (is_write()) Execution::from(frame).forget_reads();
    if (!has_clock_in_spans_) return SiteRead::start_inputs(frame);
    // SKIP LOCKED may omit any row.
    const LockWait lock_wait = program_.get_definition().lock_wait;
    const bool skips_rows = lock_wait == LockWait::skip || lock_wait == LockWait::peek;
    start_clock_streams(Execution::from(frame), skips_rows ? 0 : first_clock_lead_us);
    return Continuation::cannot_fail;
  }

  void build_operation(Execution& execution, const Stream& stream,
                       kv::Operation& operation) const override {
    program_.build_operation({.parameters = execution.values,
                              .spans = stream.remainder.spans,
                              .limit = stream.limit,
                              .allows_reservation = true},
                             execution.get_context().environment, operation);
  }

  void advance_stream(Stream& stream, const proto::OperationResult& result) const override {
    const ProgramDefinition& definition = program_.get_definition();
    remove_visited_spans(stream.remainder.spans, result.resume_key(), definition.is_descending);
    if (ends_at_limit(definition, stream.limit)) stream.limit -= result.row_count();
  }

  PlanTrace::Step describe_step() const override { return describe_program(program_); }
  bool has_row_in_dry_run() const override { return !program_.get_definition().is_aggregate; }

  Program program_;
  bool has_clock_in_spans_ = plan_.path.has_clock_in_spans();
  // Its one operation is never paged.
  bool has_one_key_ = plan_.path.selects_one_key() && !plan_.lookup;
};

class FragmentRead final : public SiteRead {
 public:
  FragmentRead(SiteReadPlan plan, const Fragment& fragment, bool knows_spans,
               std::vector<Expression> required_sites)
      : SiteRead(std::move(plan), fragment.parameters),
        program_(fragment),
        description_(describe_fragment(fragment, plan_.path)),
        required_sites_(std::move(required_sites)),
        knows_spans_(knows_spans),
        is_grouped_(fragment.plan.root.get_if<logical::Group>() != nullptr) {}

  // Returns false if the fragment needs rows of other sites. Otherwise start() follows.
  bool choose_sites(Execution& execution) const {
    SpansBySite& sites = execution.get_state<SpansBySite>(&required_sites_);
    sites = compute_spans(execution);
    return has_required_sites(sites, required_sites_, execution.get_context());
  }

 private:
  Continuation start_inputs(Frame& frame) const override {
    start_streams(Execution::from(frame),
                  std::move(frame.get_state<SpansBySite>(&required_sites_)));
    return Continuation::cannot_fail;
  }

  void build_operation(Execution& execution, const Stream& stream,
                       kv::Operation& operation) const override {
    Arguments arguments{.parameters = execution.values, .limit = stream.limit};
    if (knows_spans_) arguments.spans = stream.remainder.spans;
    program_.build_operation(arguments, stream.remainder.site, stream.start_key,
                             execution.get_context().environment, operation);
  }

  void advance_stream(Stream& stream, const proto::OperationResult& result) const override {
    stream.start_key = result.resume_key();
  }

  PlanTrace::Step describe_step() const override { return description_; }
  bool has_row_in_dry_run() const override { return !is_grouped_; }
  bool is_fragment() const override { return true; }

  FragmentProgram program_;
  PlanTrace::Step description_;
  std::vector<Expression> required_sites_;
  bool knows_spans_;
  bool is_grouped_;
};

}  // namespace

void BoundedQuery::build_operations(const EvaluationContext& context, std::uint64_t limit,
                                    SiteId home_site, const SiteReader& site_reader,
                                    SiteOperations& operations) const {
  if (limit >= min_paged_row_count) return;
  SpanCollector collector(path_, context, &site_reader, home_site);
  collector.add_spans();
  const SpansBySite sites = collector.take_spans();
  if (sites.size() != 1 || !has_required_sites(sites, required_sites_, context)) return;
  const SiteId site = sites.front().site;
  program_.build_operation({.parameters = context.parameters, .limit = limit}, site, {},
                           context.environment, operations.emplace_back(site).operation);
}

void consume_result_row(Frame& frame, const ColumnIds& columns, std::string_view& data) {
  // A write without RETURNING has a row count but no data.
  if (!data.empty() && consume_varint(data) != columns.size()) throw_malformed_encoding();
  const std::size_t size = data.size();
  for (const ColumnId column : columns) consume_value(data, frame.values[column]);
  frame.charge_row(size - data.size());
}

OperatorPointer make_program_read(SiteReadPlan plan, ProgramDefinition definition) {
  definition.index_position = plan.path.index_position;
  definition.is_descending = plan.path.is_descending;
  definition.filter = std::move(plan.path.filter);
  Program program(plan.path.table, std::move(definition));
  return std::make_unique<ProgramRead>(std::move(plan), std::move(program));
}

OperatorPointer make_fragment_read(
    SiteReadPlan plan, const Fragment& fragment, bool knows_spans,
    std::vector<Expression> required_sites,
    absl::FunctionRef<OperatorPointer(OperatorPointer)> add_last_step,
    OperatorPointer alternative) {
  auto read = std::make_unique<FragmentRead>(std::move(plan), fragment, knows_spans,
                                             std::move(required_sites));
  const FragmentRead& reference = *read;
  return make_choice(
      [&reference](Frame& frame) { return reference.choose_sites(Execution::from(frame)); },
      add_last_step(std::move(read)), std::move(alternative));
}

}  // namespace interlock::sql
