#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/task.h"
#include "sql/ddl/load_publication.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

class Session;

// True if a statement has failed for the size of its writes, so a load may succeed.
bool is_size_limit_error(const Error& error);

// A session's side of a staged load (docs/loads.md). Its transaction owns it, and the job rolls
// back unless that commits. The tasks throw Error.
class SessionLoad {
 public:
  // True if the running statement, a COPY into `table`, could replace the transaction's attempt
  // with a load. `ends_query` is false if another statement of its message follows.
  static bool may_stage_copy(Session& session, const Table& table, bool ends_query);

  // Starts the load of the running statement, which is a COPY FROM, an INSERT or a CREATE TABLE AS,
  // and has written nothing. Returns null if it must use its transaction instead.
  static Task<SessionLoad*> start_load(Session& session, ParsedStatement parsed,
                                       std::shared_ptr<const Catalog> catalog,
                                       std::vector<Type> parameter_types = {});

  SessionLoad(Session& session, ParsedStatement parsed, std::shared_ptr<const Catalog> catalog);
  SessionLoad(const SessionLoad&) = delete;
  SessionLoad& operator=(const SessionLoad&) = delete;
  ~SessionLoad();

  // Runs the statement's plan. For COPY, `parameters` are the next rows. The plan may continue
  // while the caller parses further rows, and the next task then reports its error.
  Task<> stage_rows(Row parameters);
  // Publishes the rows in the session's transaction. The statement's result is then pending.
  Task<> publish_rows();
  // The transaction has failed with `error`.
  void end_load(const Error& error);

 private:
  class Publication;

  // Leaves `plan_` null if the statement cannot be staged.
  void plan_statement(std::span<const Type> parameter_types);
  Task<bool> start_job();
  // Throws Error unless the plan is also that of the catalog of `context`.
  void validate_plan(SchemaContext& context) const;
  Task<> run_plan(Row parameters);
  Task<> finish_plan();
  Task<> confirm_error(Error error);

  Session& session_;
  const ParsedStatement parsed_;
  LoadMode mode_ = LoadMode::insert;
  const std::shared_ptr<const Catalog> catalog_;  // That of `plan_`.
  std::shared_ptr<const Statement> plan_;
  StagedInsert insert_;
  std::vector<std::string> exempt_tables_;  // See SchemaContext::run_query().
  std::shared_ptr<StagedLoad> load_;
  Task<> running_plan_;  // Empty, or started.
};

}  // namespace interlock::sql
