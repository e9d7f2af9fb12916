#include "sql/execute/fragment_run.h"

#include <absl/container/flat_hash_set.h>

#include "kv/transaction_service.h"
#include "sql/catalog/keys.h"
#include "sql/execute/cutoff_plan.h"
#include "sql/execute/lock_recording_view.h"
#include "sql/logical/tree_summary.h"
#include "sql/operators/row_operators.h"

namespace interlock::sql {
namespace {

// Reads every table from the site's own rows.
class SiteCompiler final : public PlanCompiler {
 public:
  explicit SiteCompiler(const Fragment& fragment)
      : PlanCompiler(fragment.plan),
        fragment_(fragment),
        root_(fragment.get_paged_root()),
        first_scan_(fragment.find_first_scan()) {}

  OperatorPointer compile_root(ColumnId bound_column) {
    const ColumnIds& columns = fragment_.plan.result_columns;
    if (fragment_.write) {
      const logical::Modify modify{fragment_.write->target};
      return compile(root_, make_input_demand({modify}, {{columns.begin(), columns.end()}}));
    }
    const auto* group = root_.get_if<logical::Group>();
    if (group == nullptr) {
      const bool is_sort = root_.get_if<logical::Sort>() != nullptr;
      const Demand demand{{columns.begin(), columns.end()}, bound_column, is_sort};
      if (!fragment_.given_method || !is_sort || find_unclaimed_scan(root_) != nullptr)
        return compile(fragment_.plan.root, demand);
      // The gateway has found no index in this order.
      return make_sort(compile(root_.inputs[0], make_input_demand(root_, {demand.columns})),
                       {root_.get_if<logical::Sort>()->keys, columns, bound_column, true});
    }
    GroupPlan plan{.group = *group, .partial_outputs = fragment_.partial_columns};
    const Demand demand = make_input_demand(root_, {});
    if (!fragment_.given_method || first_scan_->lock_wait != LockWait::wait) {
      return make_grouping(compile(root_.inputs[0], demand), std::move(plan));
    }
    return make_grouping_scan(plan_scan(root_.inputs[0], demand), std::move(plan));
  }

  OperatorPointer compile(const LogicalNode& node, const Demand& demand) override {
    const ScopedValue current_node(current_node_, &node);
    OperatorPointer rows = compile_unfiltered(node, demand);
    if (cutoff_.joins.empty() || &node != cutoff_.joins.back()->inputs.data()) return rows;
    return make_cutoff_filter(std::move(rows), select_output_columns(node, demand.columns),
                              cutoff_.cutoff);
  }

 private:
  OperatorPointer compile_unfiltered(const LogicalNode& node, const Demand& demand) {
    const logical::Scan* scan = find_unclaimed_scan(node);
    if (scan != nullptr && claimed_scans_.insert(scan).second)
      return compile_claim(node, *scan, demand);
    const LogicalNode& source = node.get_if<logical::Filter>() != nullptr ? node.inputs[0] : node;
    if (source.get_if<logical::Scan>() == nullptr) return compile_node(node, demand);
    return make_table_scan(plan_scan(node, demand));
  }

  const logical::Scan* find_unclaimed_scan(const LogicalNode& node) const {
    return find_skipping_scan(
        node, [this](const logical::Scan& scan) { return claimed_scans_.contains(&scan); });
  }

  // The claim comes last, so that it locks only the rows that a limit above it takes.
  OperatorPointer compile_claim(const LogicalNode& node, const logical::Scan& scan, Demand demand) {
    for (ColumnId column = scan.first_column; scan.contains(column); ++column) {
      demand.columns.insert(column);
    }
    demand.row_bound.reset();
    const auto* sort = node.get_if<logical::Sort>();
    OperatorPointer input =
        sort != nullptr && fragment_.given_method
            ? make_sort(compile(node.inputs[0], make_input_demand(node, demand)),
                        {sort->keys, select_output_columns(node, demand.columns)})
            : compile(node, demand);
    claimed_scans_.erase(&scan);
    return make_row_claim(std::move(input), scan,
                          scan.is_for_update ? kv::Access::for_update : kv::Access::shared);
  }

  // `node` is a Scan, or a Filter directly above one.
  ScanPlan plan_scan(const LogicalNode& node, const Demand& demand) const {
    const auto& scan = *find_pipeline_source(node, false).get_if<logical::Scan>();
    ScanPlan plan{.columns = scan, .lookup = demand.lookup, .is_first_scan = &scan == first_scan_};
    const ColumnSet columns = make_input_demand(node, demand).columns;
    kv::ColumnMask read_columns;
    for (ColumnId column = scan.first_column; scan.contains(column); ++column) {
      plan.is_needed.push_back(columns.contains(column));
      if (plan.is_needed.back())
        read_columns |= kv::ColumnMask::from_column(column - scan.first_column);
    }
    const bool is_root_sorted = root_.get_if<logical::Sort>() != nullptr && demand.order.empty();
    plan.ends_at_result_limit =
        plan.is_first_scan && root_.get_if<logical::Group>() == nullptr && !is_root_sorted;

    AccessRequest request = make_access_request(scan, get_scan_conditions(node), demand);
    if (fragment_.given_method) {
      plan.method = *fragment_.given_method;
      plan.conditions = std::move(request.conditions);
    } else {
      AccessPath& path = plan.path.emplace(choose_access_path(std::move(request)));
      plan.method = {path.index_position, path.is_descending};
      if (path.filter) plan.conditions.push_back(std::move(*path.filter));
      // The gateway declares no lock for a later scan. A scan that needs its lock first would end
      // the run, once for each table.
      plan.method.locks_visited_keys_only =
          !plan.is_first_scan && (demand.may_stop_early || demand.lookup);
    }
    plan.method.access = get_scan_access(read_columns, scan.is_for_update, scan.is_for_share);
    plan.method.index_access = get_scan_access({}, scan.is_for_update, scan.is_for_share);
    plan.method.peeks = scan.lock_wait == LockWait::skip || scan.lock_wait == LockWait::peek;
    plan.refuses_waits = scan.lock_wait == LockWait::fail;
    return plan;
  }

  void configure_lookup(JoinPlan& join, bool may_stop_early) const override {
    // Below a sort, `may_stop_early` tells whether an index has its order.
    const bool may_have_limit =
        root_.get_if<logical::Group>() == nullptr && root_.get_if<logical::Sort>() == nullptr;
    join.first_chunk_size = may_stop_early || may_have_limit ? 1 : 256;
    if (std::ranges::count(cutoff_.joins, current_node_) != 0)
      join.first_chunk_bound = cutoff_.cutoff->bound_column;
    join.max_chunk_size = 1024;
    join.first_scan_attempt = has_skipping_scan(fragment_.plan, root_) ? SIZE_MAX : 4096;
  }
  SubqueryPlan::FunctionCall compile_function(const SessionFunction&) const override {
    throw_malformed_encoding();
  }
  OperatorPointer add_read_ahead(OperatorPointer input, const LogicalNode&, const Demand&,
                                 Probe) override {
    return input;
  }
  void configure_sort(const LogicalNode& sort, SortPlan& plan) override {
    if (&sort != &root_) return;
    plan.ends_pages = claimed_scans_.empty();
    if (!plan.bound_column) return;
    cutoff_ = plan_cutoff(fragment_.plan, sort, *plan.bound_column);
    plan.cutoff = cutoff_.cutoff;
  }

  const Fragment& fragment_;
  const LogicalNode& root_;
  const logical::Scan* first_scan_;
  const LogicalNode* current_node_ = nullptr;  // The innermost that is being compiled.
  CutoffPlan cutoff_;
  absl::flat_hash_set<const logical::Scan*> claimed_scans_;  // By a node that is being compiled.
};

// A site would escalate the locks of this many rows to their range anyway, but only after it has
// computed all writes in vain. Returns false if the run lacks that lock, and will be repeated.
bool lock_targets(ProgramRun& run, const std::vector<KeyValue>& targets) {
  constexpr std::size_t min_escalated_row_count = 10'000;
  if (targets.size() <= min_escalated_row_count || run.view.has_claimed_rows()) return true;
  const auto [first, last] = std::ranges::minmax_element(targets, {}, &KeyValue::key);
  bool has_row = false;
  run.view.scan_rows({first->key, last->key + '\0'}, run.update_plan->get_bulk_access(),
                     kv::ScanOrder::ascending, [&](std::string_view, std::string_view) {
                       has_row = true;
                       return false;
                     });
  return has_row;
}

}  // namespace

CompiledFragment::CompiledFragment(const Fragment& fragment)
    : parameters_(fragment.parameters),
      result_columns_(fragment.plan.result_columns),
      has_given_spans_(fragment.given_method.has_value()),
      is_grouped_(fragment.plan.root.get_if<logical::Group>() != nullptr) {
  if (fragment.write) {
    write_.emplace(fragment.write->target.table, fragment.write->definition);
    first_written_column_ = fragment.write->target.first_column;
  }
  for (const logical::Scan* scan : summarize_tree(fragment.plan, fragment.plan.root).scans) {
    if (!scan->table->is_replicated) continue;
    for (const Index& index : scan->table->indexes)
      replicated_key_prefixes_.push_back(make_key_prefix(index.key_space));
  }
  SiteCompiler compiler(fragment);
  bound_column_ = compiler.allocate_column();
  plan_ = compiler.finish_plan(compiler.compile_root(bound_column_));
}

// Returns the primary key of each row to write, with its result columns. All reads come first,
// because they must not see the statement's own writes.
std::vector<KeyValue> CompiledFragment::collect_targets(SiteFrame& frame) const {
  std::vector<KeyValue> targets;
  KeyTable keys;
  std::size_t byte_count = 0;
  plan_.root->start_and_run(frame, [&] {
    KeyValue target;
    encode_key(write_->table->get_primary_key(),
               std::span(frame.values).subspan(first_written_column_), target.key);
    // With a filter, a later row for the same key may be the first to pass it.
    if (!write_->definition.filter && !keys.insert_key(target.key).is_new) return true;
    frame.save_columns(result_columns_, target.value);
    byte_count += target.key.size() + target.value.size();
    check_byte_count(byte_count, "the set of rows to modify");
    targets.push_back(std::move(target));
    return true;
  });
  return targets;
}

proto::OperationResult CompiledFragment::write_targets(std::vector<KeyValue> targets,
                                                       DecodedArguments& arguments,
                                                       kv::TransactionView& view,
                                                       SiteId storing_site) const {
  ProgramRun run{
      *write_->table, write_->definition, write_->codec, write_->update_plan.get(), arguments,
      view,           storing_site};
  run.is_bulk_update = run.update_plan != nullptr && targets.size() > max_column_locked_row_count;
  if (run.is_bulk_update && !lock_targets(run, targets)) return {};
  absl::flat_hash_set<std::string> written_keys;
  for (KeyValue& target : targets) {
    if (written_keys.contains(target.key)) continue;
    const std::uint64_t row_count = run.result.row_count();
    std::string_view values = target.value;
    for (const ColumnId column : result_columns_)
      consume_value(values, arguments.parameters[column]);
    arguments.spans.assign(1, {std::move(target.key), {}});
    run.definition.kind == ProgramKind::update ? run_update(run) : run_erase(run);
    if (run.definition.filter && run.result.row_count() > row_count)
      written_keys.insert(arguments.spans[0].begin);
  }
  record_clock_time(arguments.environment, run.result);
  return std::move(run.result);
}

proto::OperationResult CompiledFragment::run(const kv::OperationView& operation,
                                             kv::TransactionView& view,
                                             kv::QueryResources& resources, SiteId storing_site,
                                             const Clock* clock) const {
  if (!operation.has_replicated_locks)
    return run_plan(operation, view, resources, storing_site, clock);
  LockRecordingView recording_view(view, replicated_key_prefixes_);
  proto::OperationResult result =
      run_plan(operation, recording_view, resources, storing_site, clock);
  result.set_replicated_locks(recording_view.encode_locks());
  return result;
}

proto::OperationResult CompiledFragment::run_plan(const kv::OperationView& operation,
                                                  kv::TransactionView& view,
                                                  kv::QueryResources& resources,
                                                  SiteId storing_site, const Clock* clock) const {
  std::string_view input = operation.arguments;
  const std::uint64_t site = has_given_spans_ ? 0 : consume_varint(input);
  const std::string_view start_key = has_given_spans_ ? "" : consume_bytes(input);
  DecodedArguments arguments = decode_arguments(input, parameters_, clock, plan_.frame_size);
  arguments.environment.work_meter = &view;
  const std::uint64_t limit = is_grouped_ ? no_row_limit : arguments.limit;

  SiteFrame frame(std::move(arguments.parameters), arguments.environment, resources,
                  plan_.subqueries, view);
  frame.site = static_cast<std::int64_t>(site);
  frame.given_spans = arguments.spans;
  frame.start_key = start_key;
  frame.page_bytes = operation.page_bytes;
  frame.missing_row_count = limit;
  if (std::in_range<std::int64_t>(limit)) frame.values[bound_column_] = Value(limit);

  if (write_) {
    std::vector<KeyValue> targets = collect_targets(frame);
    arguments.parameters = std::move(frame.values);
    return write_targets(std::move(targets), arguments, view, storing_site);
  }
  proto::OperationResult result;
  if (limit == 0) return result;
  std::string& data = *result.mutable_data();
  std::uint64_t row_count = 0;
  plan_.root->start_and_run(frame, [&] {
    append_varint(data, result_columns_.size());
    frame.save_columns(result_columns_, data);
    if (data.size() >= (frame.page_bytes != 0 ? frame.page_bytes : kv::max_transaction_bytes)) {
      check_byte_count(data.size(), "the statement's result");
      frame.is_page_full = true;
    }
    ++row_count;
    return limit == no_row_limit || --frame.missing_row_count != 0;
  });
  result.set_row_count(row_count);
  record_clock_time(arguments.environment, result);
  if (!frame.resume_key.empty()) result.set_resume_key(std::move(frame.resume_key));
  return result;
}

}  // namespace interlock::sql
