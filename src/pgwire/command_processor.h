#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory_budget.h"
#include "base/task.h"
#include "pgwire/client_stream.h"
#include "pgwire/result_writer.h"
#include "pgwire/startup.h"
#include "pgwire/undoable_map.h"
#include "sql/parse/normalizer.h"
#include "sql/session/session.h"

namespace interlock::pgwire {

// Serves the simple, extended and COPY protocols of one authenticated client.
//
// A batch is a sequence of steps: messages, or the statements of a Query. The session delivers a
// statement's result after later steps have run, so those steps are speculative: their replies are
// deferred, and their changes to statements and portals are logged. Each delivered result advances
// a checkpoint. An error undoes the steps after the failed one, which PostgreSQL would have
// skipped. An old catalog undoes the steps after the checkpoint, and they run again.
class CommandProcessor final : private sql::SessionClient {
 public:
  CommandProcessor(ClientStream& stream, sql::Engine& engine, Login login,
                   std::uint32_t process_id);

  // Processes ClientStream::get_batch(). The task may be empty. Both throw ConnectionEnd.
  Task<> process_batch();
  void write_ready_for_query();
  sql::Session& get_session() { return session_; }
  // To the client, a batch is all that precedes a ReadyForQuery, even if Flush divides it.
  bool is_client_batch_open() const { return is_client_batch_open_; }
  bool has_batch_committed() const { return has_batch_committed_; }
  // True if ClientStream::get_batch() is more than a Sync, a Flush or the rest of a failed COPY.
  bool has_commands() const;
  // Makes the next batch, or the cancellation of the running one, end the connection instead.
  void terminate(const Error& fatal_error) {
    termination_error_ = std::make_unique<Error>(fatal_error);
  }

 private:
  // A larger message is processed in slices.
  static constexpr std::size_t max_unsliced_bytes = std::size_t{16} << 10;
  // The value of next_step_ once COPY FROM has taken over the rest of an extended batch.
  static constexpr std::size_t copy_data_step = SIZE_MAX;

  struct PreparedStatement;

  // An unnamed statement whose parse tree and plan were released, or have not been needed.
  struct StatementSource {
    std::string text;
    std::vector<sql::Type> declared_types;
    // In the second case: the statement with parameters for its literals, and the values of those.
    // They serve only the Bind that follows the Parse, which takes them.
    std::shared_ptr<PreparedStatement> normalized;
    sql::Row literals;
    std::shared_ptr<const sql::Statement> normalized_plan;  // The client may know its columns.
  };

  struct PreparedStatement {
    const sql::StatementDescription& get_description() const { return plan->get_description(); }

    std::shared_ptr<sql::CachedStatement> statement;  // Null while `source` replaces it.
    // Its parameter and column types are those of the first plan. Null from a Parse that could not
    // read the catalog until revalidate_statement().
    std::shared_ptr<const sql::Statement> plan;
    std::optional<MemoryReservation> memory;  // Toward the connection's limit on named objects.
    std::shared_ptr<MemoryReservation> script_memory;  // Likewise; see reserve_script().
    // Of its plan or `source`, and of its parse tree. Null for a small unnamed statement.
    std::shared_ptr<MemoryReservation> node_memory;
    std::shared_ptr<MemoryReservation> node_tree_memory;
    std::unique_ptr<StatementSource> source;
    // The zone of its literals, until `statement` has been replaced by one that fixes it.
    std::optional<sql::TimeZone> time_zone;
    std::string original_text;  // Empty unless it is a StatementSource::normalized.
  };

  using StepRunner = Task<> (CommandProcessor::*)();

  struct Portal {
    const sql::StatementDescription& get_description() const { return plan->get_description(); }
    bool is_plain_query() const {
      return get_description().command == "SELECT" && !get_description().changes_rows;
    }

    std::shared_ptr<PreparedStatement> prepared;
    // Its columns are those at Bind, for which `result_formats` is valid. Those of `prepared`
    // change with the cursor or the statement that a FETCH or an EXECUTE names.
    std::shared_ptr<const sql::Statement> plan;
    sql::Row parameters;
    Formats result_formats;
    std::uint64_t transaction_number = 0;  // The portal ends with it, unless it is holdable.
    std::uint64_t statement_number = 0;    // Of the first statement after its Bind, if it has one.
    std::size_t row_limit = 0;             // Of the latest Execute. 0 means none.
    bool was_executed = false;
    bool has_result = false;
    std::optional<MemoryReservation> memory;
    std::optional<MemoryReservation> node_memory;  // Of its parameters.
    std::shared_ptr<sql::Cursor> cursor;  // Null unless it was declared, or had a row limit.
  };

  struct SimpleQuery {
    std::string_view text;
    std::vector<sql::NormalizedStatement> normalized;
    // One for each of `normalized`, or none if the query cannot be normalized.
    std::vector<std::shared_ptr<sql::CachedStatement>> cached;
    // Those that run in place of some of `cached`, with the literals that cannot be parameters.
    std::vector<std::shared_ptr<sql::CachedStatement>> specialized;
    std::vector<sql::CachedStatement> original;  // Parsed only when needed.
  };

  // The state after a step.
  struct Checkpoint {
    std::size_t next_step = 0;
    std::size_t deferred_size = 0;
    std::size_t statement_mark = 0;
    std::size_t portal_mark = 0;
  };

  // A result comes in one or more pages. Only the last has the row count.
  struct ResultPage {
    const sql::StatementDescription& description;
    sql::StatementResult result;
    bool is_first;
    bool is_last;
  };

  using ResultHandler = std::function<void(ResultPage&)>;

  struct PendingResult {
    Checkpoint checkpoint;
    ResultHandler write_result;
    sql::SessionActivity::Call call;
    bool has_started = false;
  };

  void deliver_result(const sql::StatementDescription& description,
                      sql::StatementResult result) override;
  void deliver_page(const sql::StatementDescription& description, sql::RowPage rows) override;
  bool is_output_full() const override { return stream_.is_output_full(); }
  void notify_when_drained(std::function<void()> callback) override {
    stream_.notify_when_drained(std::move(callback));
  }
  void prepare_commit() override { stream_.prepare_commit(); }
  void record_commit() override { has_batch_committed_ = true; }
  void send_notice(sql::NoticeLevel level, const Error& notice) override;
  void flush_notices() override;
  void send_notifications() override;
  void write_notifications(sql::Notifications& notifications);
  void discard_notices() override { deferred_notices_.clear(); }
  void deallocate_statement(std::string_view name) override;
  void close_portal(std::string_view name) override;
  void close_portals_after(std::uint64_t statement_number) override;
  bool has_unstarted_queries() const override { return !unstarted_queries_.empty(); }
  Task<> start_queries() override;

  // The tasks of these methods may be empty: steps that need not wait run without a coroutine.
  Task<> run_steps(StepRunner run_remaining_steps);  // Reports an error, and ends with end_steps().
  Task<> await_steps(StepRunner run_remaining_steps, Task<> first_attempt);
  void end_steps(bool have_failed);
  Task<> end_messages_after(Task<> steps);
  Task<> end_messages();
  Task<> answer_last_message(bool was_skipping, bool is_sync_ignored);
  Task<> answer_query();
  void end_batch();
  void begin_step();
  std::shared_ptr<const sql::Statement> describe_statement(sql::CachedStatement& statement);
  Task<> execute_statement(sql::CachedStatement& statement, sql::Row parameters, bool ends_batch,
                           ResultHandler write_result);
  void begin_call(sql::CachedStatement& statement, std::string_view original_text = {});
  void expect_result(ResultHandler write_result);
  void write_page(ResultPage page);
  Checkpoint take_checkpoint() const;
  void advance_checkpoint(const Checkpoint& checkpoint);
  void restore_checkpoint();
  Task<> flush_deferred_output();

  // Defined in statement_memory.cc. These throw Error (53200 or 54000) if the memory is short.
  MemoryReservation reserve_named_object(std::size_t byte_count);
  MemoryReservation reserve_node_memory(std::string_view subject, std::size_t byte_count,
                                        bool is_named) const;
  void reserve_statement(PreparedStatement& prepared, bool is_named);
  // A statement keeps the parse tree of its whole script. Counts `byte_count` toward the limit on
  // named objects, once for all statements of `tree`.
  std::shared_ptr<MemoryReservation> reserve_script(const void* tree, std::size_t byte_count);
  void reserve_portal(Portal& portal, bool is_named);
  // Runs `work`, and reserves what it leaves allocated until the batch ends.
  void run_with_batch_memory(absl::FunctionRef<void()> work);
  void release_batch_memory();

  // Defined in extended_query.cc and portal_execution.cc.
  Task<> run_messages();
  Task<> await_messages(Task<> step);
  Task<> run_inline_messages(bool& is_last_step);
  Task<> start_message_after_flush();
  Task<> start_message();
  Task<> run_message_after(Task<> preparation, Message message);
  Task<> run_message(const Message& message, const Error* catalog_error);
  Task<> drain_output_after(Task<> execution);
  Task<> prepare_catalog(const Message& message);
  bool can_defer_planning(const Error& error);
  bool is_lone_parse() const;
  // Returns the statement of the current Parse, with parameters for its literals, if the next
  // message binds it. Otherwise returns null. Sets `normalized` to one element.
  std::shared_ptr<sql::CachedStatement> find_normalized_statement(
      std::string_view text, std::vector<sql::NormalizedStatement>& normalized);
  bool try_normalized_parse(std::string_view text);
  void parse_statement(MessageReader reader, const Error* catalog_error);
  void check_new_statement(std::string_view name) const;
  void add_statement(std::string_view name, std::shared_ptr<sql::CachedStatement> statement,
                     std::shared_ptr<const sql::Statement> plan);
  void check_new_portal(std::string_view name) const;
  std::shared_ptr<Portal> make_unnamed_portal();
  void bind_portal(MessageReader reader);
  void describe_object(MessageReader reader);
  void close_object(MessageReader reader);
  Task<> execute_portal(MessageReader reader);
  Task<> continue_portal(Portal& portal, std::string_view name, std::size_t row_limit);
  Task<> start_portal(Portal& portal, std::size_t row_limit);
  Task<> start_portal_after(Task<> planning, Portal& portal, std::size_t row_limit);
  Task<> start_planned_portal(Portal& portal, std::size_t row_limit);
  Task<> open_portal_cursor(Portal& portal, std::string_view name,
                            std::uint64_t first_fetch_count = 0);
  void write_portal_page(Portal& portal, ResultPage& page);
  void write_portal_rows(const Portal& portal, sql::RowPage rows);
  void end_portal_execution(const Portal& portal, const sql::StatementDescription& description,
                            std::uint64_t row_count);
  bool is_open(const Portal& portal) const;
  void revalidate_statement(PreparedStatement& prepared);
  void revalidate_portal(Portal& portal);
  const std::shared_ptr<PreparedStatement>& get_statement(std::string_view name) const;
  Portal* find_portal(std::string_view name) const;
  Portal& get_portal(std::string_view name) const;

  // Defined in client_commands.cc.
  std::shared_ptr<const sql::Statement> describe_client_command(sql::CachedStatement& statement);
  Task<> execute_client_command(sql::CachedStatement& statement, sql::Row parameters,
                                bool ends_batch, ResultHandler write_result);
  void execute_prepare(const sql::ParsedStatement& parsed);
  Task<> execute_prepared(const PgQuery__ExecuteStmt& execute, bool ends_batch,
                          ResultHandler write_result);
  Task<> declare_cursor(sql::CachedStatement& statement, sql::Row parameters, bool ends_batch);
  Task<> fetch_rows(const PgQuery__FetchStmt& fetch, ResultHandler write_result);
  Formats get_simple_query_formats(const sql::CachedStatement& statement) const;

  // Defined in simple_query.cc.
  Task<> run_query();
  void split_query();
  void parse_original_query();
  std::size_t get_statement_bytes(std::size_t index) const;
  sql::CachedStatement& bind_query_statement(std::size_t index, sql::Row& parameters);

  // Defined in copy_protocol.cc. `unread` are the messages after COPY in the current batch.
  Task<> execute_copy(const sql::ParsedStatement& parsed, std::span<const Message> unread);
  Task<std::shared_ptr<const sql::Statement>> plan_copy(
      const sql::ParsedStatement& parsed, std::shared_ptr<const sql::Catalog> catalog);
  Task<> copy_from_client(const sql::ParsedStatement& parsed, std::span<const Message> unread);
  Task<> write_copied_rows(std::shared_ptr<const sql::Statement> plan, sql::Row values);
  Task<> copy_to_client(const sql::ParsedStatement& parsed);

  ClientStream& stream_;
  MemoryBudget named_object_memory_{std::size_t{1} << 30};
  // By parse tree. Each reservation erases its entry.
  absl::flat_hash_map<const void*, std::weak_ptr<MemoryReservation>> script_reservations_;
  std::size_t batch_byte_count_ = 0;  // Of run_with_batch_memory().
  MemoryReservation batch_memory_;    // Those bytes, unless they are few.
  UndoableMap<PreparedStatement> statements_;
  UndoableMap<Portal> portals_;
  absl::btree_set<std::string> unstarted_queries_;  // Names of portals. Some may have been closed.
  SimpleQuery query_;
  std::uint64_t copied_row_count_ = 0;

  std::size_t next_step_ = 0;
  Checkpoint checkpoint_;
  std::string deferred_output_;   // Sent up to checkpoint_.deferred_size.
  std::string deferred_notices_;  // They precede the next result or error.
  std::deque<PendingResult> pending_results_;
  sql::SessionActivity::Call call_;  // Of the current step, until it expects its result.
  std::unique_ptr<Error> termination_error_;
  bool have_steps_failed_ = false;
  bool can_repeat_steps_ = true;  // False once a step has an effect that cannot be undone.
  bool is_skipping_until_sync_ = false;
  bool is_client_batch_open_ = false;
  bool has_batch_committed_ = false;

  sql::Session session_;
};

}  // namespace interlock::pgwire
