#include "sql/execute/fragment_run.h"

#include "kv/transaction_service.h"
#include "sql/execute/table_scan.h"
#include "sql/operators/row_operators.h"

namespace interlock::sql {
namespace {

// Reads every table from the site's own rows.
class SiteCompiler final : public PlanCompiler {
 public:
  explicit SiteCompiler(const Fragment& fragment)
      : PlanCompiler(fragment.plan),
        fragment_(fragment),
        root_(fragment.plan.root),
        first_scan_(&fragment.get_first_scan()) {}

  OperatorPointer compile_root(ColumnId bound_column) {
    const ColumnIds& columns = fragment_.plan.result_columns;
    const auto* group = root_.get_if<logical::Group>();
    if (group == nullptr) {
      const bool is_sort = root_.get_if<logical::Sort>() != nullptr;
      const Demand demand{{columns.begin(), columns.end()}, bound_column, is_sort};
      if (!fragment_.given_method || !is_sort) return compile(root_, demand);
      // The gateway has found no index in this order.
      return make_sort(compile(root_.inputs[0], make_input_demand(root_, {demand.columns})),
                       {root_.get_if<logical::Sort>()->keys, columns, bound_column, true});
    }
    GroupPlan plan{.group = *group, .partial_outputs = fragment_.partial_columns};
    const Demand demand = make_input_demand(root_, {});
    if (!fragment_.given_method) {
      return make_grouping(compile(root_.inputs[0], demand), std::move(plan));
    }
    return make_grouping_scan(plan_scan(root_.inputs[0], demand), std::move(plan));
  }

  OperatorPointer compile(const LogicalNode& node, const Demand& demand) override {
    const LogicalNode& source = node.get_if<logical::Filter>() != nullptr ? node.inputs[0] : node;
    if (source.get_if<logical::Scan>() == nullptr) return compile_node(node, demand);
    return make_table_scan(plan_scan(node, demand));
  }

 private:
  // `node` is a Scan, or a Filter directly above one.
  ScanPlan plan_scan(const LogicalNode& node, const Demand& demand) const {
    const auto& scan = *find_pipeline_source(node, false).get_if<logical::Scan>();
    ScanPlan plan{.columns = scan, .lookup = demand.lookup, .is_first_scan = &scan == first_scan_};
    const ColumnSet columns = make_input_demand(node, demand).columns;
    for (ColumnId column = scan.first_column; scan.contains(column); ++column) {
      plan.is_needed.push_back(columns.contains(column));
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
    plan.method.access = scan.is_for_update ? kv::Access::exclusive : kv::Access::shared;
    return plan;
  }

  void configure_lookup(JoinPlan& join, bool may_stop_early) const override {
    const bool may_have_limit = root_.get_if<logical::Group>() == nullptr;
    join.first_chunk_size = may_stop_early || may_have_limit ? 1 : 256;
    join.max_chunk_size = 1024;
    join.first_scan_attempt = 4096;
  }
  SubqueryPlan::FunctionCall compile_function(const SessionFunction&) const override {
    throw_malformed_encoding();
  }
  OperatorPointer add_read_ahead(OperatorPointer input, const LogicalNode&, const Demand&,
                                 Probe) override {
    return input;
  }
  bool ends_pages(const LogicalNode& sort) const override { return &sort == &root_; }

  const Fragment& fragment_;
  const LogicalNode& root_;
  const logical::Scan* first_scan_;
};

}  // namespace

CompiledFragment::CompiledFragment(const Fragment& fragment)
    : parameters_(fragment.parameters),
      result_columns_(fragment.plan.result_columns),
      has_given_spans_(fragment.given_method.has_value()),
      is_grouped_(fragment.plan.root.get_if<logical::Group>() != nullptr) {
  SiteCompiler compiler(fragment);
  bound_column_ = compiler.allocate_column();
  plan_ = compiler.finish_plan(compiler.compile_root(bound_column_));
}

proto::OperationResult CompiledFragment::run(const proto::Operation& operation,
                                             kv::TransactionView& view,
                                             kv::QueryResources& resources) const {
  std::string_view input = operation.arguments();
  const std::uint64_t site = has_given_spans_ ? 0 : consume_varint(input);
  const std::string_view start_key = has_given_spans_ ? "" : consume_bytes(input);
  DecodedArguments arguments = decode_arguments(input, parameters_, plan_.frame_size);
  arguments.environment.work_meter = &view;
  const std::uint64_t limit = is_grouped_ ? no_row_limit : arguments.limit;

  SiteFrame frame(std::move(arguments.parameters), arguments.environment, resources,
                  plan_.subqueries, view);
  frame.site = static_cast<std::int64_t>(site);
  frame.given_spans = arguments.spans;
  frame.start_key = start_key;
  frame.page_bytes = operation.page_bytes();
  frame.missing_row_count = limit;
  if (std::in_range<std::int64_t>(limit)) frame.values[bound_column_] = Value(limit);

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
  if (!frame.resume_key.empty()) result.set_resume_key(std::move(frame.resume_key));
  return result;
}

}  // namespace interlock::sql
