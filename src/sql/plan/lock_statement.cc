#include "sql/plan/lock_statement.h"

#include <memory>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/plan/statement.h"

namespace interlock::sql {
namespace {

// PostgreSQL's numbers.
constexpr int access_share_mode = 1;
constexpr int row_exclusive_mode = 3;
constexpr int share_mode = 5;

// Any one of them suffices.
Privileges get_lock_privileges(int mode) {
  if (mode == access_share_mode) return privilege::select;
  return privilege::update | privilege::delete_rows | privilege::truncate |
         (mode == row_exclusive_mode ? privilege::insert : 0);
}

class LockStatement final : public Statement {
 public:
  LockStatement(StatementDescription description, std::vector<std::shared_ptr<const Table>> tables,
                int mode, bool refuses_waits)
      : tables_(std::move(tables)), mode_(mode), refuses_waits_(refuses_waits) {
    description_ = std::move(description);
  }

  Task<StatementResult> execute(StatementContext& context, Row) const override {
    SiteOperations operations;
    for (const std::shared_ptr<const Table>& table : tables_) {
      proto::Operation operation =
          make_check_operation(make_table_version_key(table->id), encode_version(table->version));
      if (mode_ < share_mode) {
        Task<bool> acquisition = context.acquire_table_lease(table, refuses_waits_);
        const bool has_lease = co_await acquisition;
        if (!has_lease)
          operation.MergeFrom(make_definition_lock_operation(table->id, refuses_waits_));
        operations.push_back({context.get_home_site(), std::move(operation)});
        continue;
      }
      const kv::KeyRange range = get_key_range(table->get_primary_key().key_space);
      proto::Lock& lock = *operation.add_locks();
      lock.set_key(range.begin);
      lock.set_end_key(range.end);
      lock.set_is_exclusive(mode_ > share_mode);
      SiteReader sites(context.get_site_map());
      for (const SiteId site : sites.list_table_sites(*table))
        operations.push_back({site, operation});
      context.record_site_reads(sites.take_reads());
    }
    co_await context.run_operations(std::move(operations), Continuation::cannot_fail);
    co_return StatementResult{};
  }

 private:
  std::vector<std::shared_ptr<const Table>> tables_;
  int mode_;
  bool refuses_waits_;
};

}  // namespace

std::shared_ptr<const Statement> prepare_lock_statement(BindContext& context,
                                                        const PgQuery__LockStmt& node) {
  const bool locks_rows = node.mode >= share_mode;
  refuse_if(locks_rows && node.nowait != 0, "LOCK ... NOWAIT");
  std::vector<std::shared_ptr<const Table>> tables;
  for (const Node* relation : NodeList(node.relations, node.n_relations)) {
    context.require_columns(*tables.emplace_back(context.get_table(*relation->range_var)),
                            get_lock_privileges(node.mode), {&whole_object_column, 1});
  }
  StatementDescription description{
      .command = "LOCK TABLE",
      .effect = StatementEffect::write,
      .writes_only_in_routines = !locks_rows};  // A weak lock lets it keep reading a snapshot.
  description.privileges = context.shared->privileges.take_privileges(context.catalog);
  description.names = context.shared->names;
  return std::make_shared<LockStatement>(std::move(description), std::move(tables), node.mode,
                                         node.nowait != 0);
}

}  // namespace interlock::sql
