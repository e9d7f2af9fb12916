#include "sql/plan/site_write.h"

#include <absl/container/btree_map.h>
#include <fmt/ranges.h>

#include "sql/execute/row_codec.h"
#include "sql/operators/key_table.h"
#include "sql/plan/execution.h"
#include "sql/plan/gateway_operators.h"
#include "sql/plan/site_read.h"
#include "sql/plan/site_write_operator.h"

namespace interlock::sql {
namespace {

using logical::WriteMode;

class FragmentWrite final : public SiteWrite {
 public:
  FragmentWrite(const Fragment& fragment, Expression site, ColumnIds columns)
      : SiteWrite(std::move(columns), {}),
        program_(fragment),
        description_(describe_write_fragment(fragment)),
        site_(std::move(site)) {}

 private:
  void submit_writes(Execution& execution, Submissions& submissions, RowCallback) const override {
    SiteOperations operations(1);
    auto& [site, operation, is_secondary] = operations.front();
    site = static_cast<SiteId>(execution.evaluate(site_).get_integer());
    program_.build_operation({.parameters = execution.values}, site, "",
                             execution.get_context().environment, operation);
    std::optional<PlanTrace::Step> step;
    if (execution.trace) {
      step = description_;
      step->owner = this;
      step->sites.insert(site);
    }
    submissions.push_back({execution.submit(std::move(operations), std::move(step))});
  }

  FragmentProgram program_;
  PlanTrace::Step description_;
  Expression site_;
};

class KeyedWrite final : public ProgramWrite {
 public:
  KeyedWrite(OperatorPointer input, const logical::Modify& modify, ColumnIds input_columns,
             Program program, ColumnIds columns)
      : ProgramWrite(std::move(program), std::move(columns), std::move(input_columns), modify.mode),
        input_(std::move(input)),
        first_column_(modify.first_column) {
    if (!modify.verifies_rows) return;
    changed_row_error_.emplace(
        error_code::triggered_data_change_violation,
        fmt::format(
            "tuple to be {} was already modified by an operation triggered by the current command",
            modify.assignments.empty() ? "deleted" : "updated"));
  }

 private:
  struct Target {
    SiteId site;
    KeySpan span;
    std::string input_row;
    bool is_repeated =
        false;  // It is written only if the earlier ones for its key fail the filter.
  };

  void visit_targets(Execution& execution, absl::FunctionRef<void(Target)> visitor) const {
    KeyTable keys;
    MemoryGrant grant(execution);
    std::size_t byte_count = 0;
    const auto row = std::span<const Value>(execution.values).subspan(first_column_);
    input_->start_and_run(execution, [&] {
      Target target;
      // The dry run of EXPLAIN reads rows of NULLs. A real key has one in a former site column.
      if (!encode_key(table_.get_primary_key(), row, target.span.begin) && execution.is_dry_run)
        return true;
      target.is_repeated = !keys.insert_key(target.span.begin).is_new;
      if (target.is_repeated && (mode_ != WriteMode::batch || !program_.get_definition().filter))
        return true;
      target.site = table_.fixed_site != 0
                        ? table_.get_only_site(execution.home_site)
                        : execution.sites.find_partition_site(
                              table_, row[get_site_column(table_)].get_integer());
      execution.save_columns(input_columns_, target.input_row);
      byte_count += 2 * sizeof(Target) + target.span.begin.size() + target.input_row.size();
      grant.grow(byte_count + keys.get_byte_count());
      visitor(std::move(target));
      return true;
    });
  }

  void submit_writes(Execution& execution, Submissions& submissions,
                     RowCallback end_row) const override {
    const auto submit = [&](SiteId site, std::span<const KeySpan> spans, std::string input_row) {
      SiteOperations operations;
      add_operation(execution.get_context(), site, {.spans = spans}, operations);
      if (changed_row_error_) operations.back().operation.set_no_row_error(*changed_row_error_);
      execution.charge_row(2000);
      std::optional<PlanTrace::Step> step = begin_step(execution);
      if (step) step->add_spans(site, spans);
      submissions.push_back(
          {execution.submit(std::move(operations), std::move(step)), {}, std::move(input_row)});
    };
    std::vector<Target> targets;
    visit_targets(execution, [&](Target target) {
      if (mode_ == WriteMode::batch) return targets.push_back(std::move(target));
      WrittenKeys& keys = get_written_keys(execution);
      // An incremental WITH query may have written the row since the input selected it.
      if (keys.has_new_key(target.span.begin) || keys.has_old_key(target.span.begin)) return;
      if (changed_row_error_) {
        if (keys.has_logged_key(target.span.begin)) {
          execution.wait_for_queue();  // An earlier row's error takes precedence.
          throw Error(*changed_row_error_);
        }
        keys.add_old_key(target.span.begin);
      }
      submit(target.site, {&target.span, 1}, std::move(target.input_row));
      complete_rows(execution);
      end_row();
    });
    absl::btree_map<SiteId, std::vector<KeySpan>> spans_by_site;
    absl::btree_map<std::string, RequestPointer> last_requests;  // By key, if there is a filter.
    for (Target& target : targets) {
      if (target.is_repeated &&
          (input_columns_.empty() ||
           execution.wait_for(*last_requests.at(target.span.begin)).front().row_count() > 0)) {
        continue;
      }
      execution.load_columns(input_columns_, target.input_row);
      if (input_columns_.empty()) {
        spans_by_site[target.site].push_back(std::move(target.span));
      } else {
        submit(target.site, {&target.span, 1}, std::move(target.input_row));
        if (program_.get_definition().filter)
          last_requests[target.span.begin] = submissions.back().request;
      }
    }
    for (auto& [site, spans] : spans_by_site) {
      std::ranges::sort(spans);
      submit(site, spans, "");
    }
    if (!execution.is_dry_run) return;
    std::string null_row;
    execution.save_columns(input_columns_, null_row);
    submit(execution.home_site, {}, std::move(null_row));
  }

  OperatorPointer input_;
  ColumnId first_column_;
  std::optional<Error> changed_row_error_;
};

}  // namespace

OperatorPointer make_keyed_write(OperatorPointer input, const logical::Modify& modify,
                                 ColumnIds input_columns, Program program, ColumnIds columns) {
  return std::make_unique<KeyedWrite>(std::move(input), modify, std::move(input_columns),
                                      std::move(program), std::move(columns));
}

OperatorPointer make_fragment_write(const Fragment& fragment, std::vector<Expression> sites,
                                    ColumnIds columns, OperatorPointer alternative) {
  auto write = std::make_unique<FragmentWrite>(fragment, sites.front(), std::move(columns));
  const auto is_one_site = [sites = std::move(sites)](Frame& frame) {
    const Value first = frame.evaluate(sites.front());
    return first.get_kind() == ValueKind::integer &&
           Execution::from(frame).sites.has_site(SiteRole::inserts, first.get_integer()) &&
           std::ranges::all_of(sites, [&](const Expression& expression) {
             const Value site = frame.evaluate(expression);
             return site.get_kind() == ValueKind::integer &&
                    site.get_integer() == first.get_integer();
           });
  };
  return make_choice(is_one_site, std::move(write), std::move(alternative));
}

SiteId get_row_site(const Table& table, const Value& value, SiteId home_site,
                    const SiteReader& site_reader) {
  if (table.fixed_site != 0) return table.get_only_site(home_site);
  // The site reports the NOT NULL violation.
  if (value.is_null()) return home_site;
  if (table.is_internal() || site_reader.has_site(SiteRole::inserts, value.get_integer())) {
    if (const SiteId site = site_reader.find_partition_site(table, value.get_integer()); site != 0)
      return site;
  }
  const SiteSet sites = site_reader.list_sites(SiteRole::inserts);
  const std::string expected = sites == SiteSet::from_count(sites.get_max())
                                   ? fmt::format("from 1 to {}", sites.get_max())
                                   : fmt::format("one of {}", fmt::join(sites, ", "));
  const std::string& column_name = table.columns[get_site_column(table)].name;
  Error error(error_code::check_violation,
              fmt::format("site column \"{}\" of relation \"{}\" is {}, but must be {}",
                          column_name, table.name, value.get_integer(), expected));
  error.table_name = table.name;
  error.column_name = column_name;
  throw std::move(error);
}

}  // namespace interlock::sql
