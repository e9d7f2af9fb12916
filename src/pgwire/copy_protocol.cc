// The methods of CommandProcessor that serve COPY.

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "pgwire/command_processor.h"
#include "pgwire/copy_format.h"
#include "pgwire/message_writer.h"
#include "sql/jobs/pacing.h"
#include "sql/parse/nodes.h"
#include "sql/session/schema_guard.h"
#include "sql/session/session_load.h"
#include "sql/session/system_catalog.h"

namespace interlock::pgwire {
namespace {

// Each chunk is one round.
constexpr std::size_t max_chunk_bytes = std::size_t{2} << 20;
constexpr std::size_t max_chunk_value_count = 200'000;
// A COPY with this many chunks, or with the rows of this many steps of a job, is a staged load.
constexpr std::size_t min_staged_chunk_count = 4;
constexpr std::size_t min_staged_step_count = 40;
// A load ends its turn after this many, because its workers wait for this thread after each chunk.
constexpr std::size_t max_turn_bytes = std::size_t{64} << 10;

// Applies the thread's CopyPacer to one statement, while the cluster is busy.
class CopyPace {
 public:
  explicit CopyPace(sql::Session& session) : session_(session), engine_(session.get_engine()) {
    engine_.commit_rate_cache.get_commit_rate(chunk_start_time_);  // The answer precedes the data.
  }

  // Returns null if the statement may parse `byte_count` bytes at once.
  Task<> wait_for_turn(std::size_t byte_count) {
    const TimePoint now = engine_.environment.get_time();
    byte_count_ += byte_count;
    is_paced_ = byte_count > 0 && byte_count_ > max_unpaced_bytes &&
                engine_.commit_rate_cache.get_commit_rate(now) >= sql::busy_commit_rate;
    if (!is_paced_ || !engine_.copy_pacer.must_wait(chunk_start_time_, now)) return {};
    sql::Scheduler& scheduler = session_.get_scheduler();
    const TimePoint deadline = scheduler.get_deadline() - min_remaining_time;
    if (now >= deadline) return {};
    return scheduler.wait_for_task(engine_.copy_pacer.wait_for_turn(chunk_start_time_, deadline));
  }

  void begin_work() {
    if (is_paced_) work_start_time_ = engine_.environment.get_time();
  }
  void end_work() {
    if (is_paced_) engine_.copy_pacer.record_work(work_start_time_, engine_.environment.get_time());
  }
  void begin_chunk() { chunk_start_time_ = engine_.environment.get_time(); }

 private:
  static constexpr std::size_t max_unpaced_bytes = std::size_t{32} << 10;
  // No wait ends closer to the transaction's deadline, so that pacing cannot fail a COPY of 64 MiB.
  static constexpr Duration min_remaining_time = 18s;

  sql::Session& session_;
  sql::Engine& engine_;
  TimePoint chunk_start_time_ = engine_.environment.get_time();
  TimePoint work_start_time_;
  std::size_t byte_count_ = 0;
  bool is_paced_ = false;
};

void write_copy_response(std::string& output, Backend type, const CopyOptions& options,
                         std::size_t column_count) {
  const char format_code = options.format == CopyFormat::binary ? 1 : 0;
  MessageWriter writer(output, type);
  writer.write_byte(format_code).write_int16(static_cast<std::int64_t>(column_count));
  for (std::size_t index = 0; index < column_count; ++index) writer.write_int16(format_code);
}

void write_copy_complete(std::string& output, std::uint64_t row_count) {
  MessageWriter(output, Backend::command_complete).write_string(fmt::format("COPY {}", row_count));
}

// True if the end of a chunk, which completes its write, could tell that later rows are missing.
bool needs_single_chunk(const sql::Table& table) {
  return std::ranges::any_of(table.triggers, &sql::Trigger::needs_all_inserted_rows) ||
         std::ranges::count(table.foreign_keys, table.id, &sql::ForeignKey::parent_id) != 0;
}

void reserve_row_memory(MemoryReservation& memory, std::span<const sql::Value> row) {
  if (memory.try_resize(memory.get_size() + sql::estimate_row_bytes(row))) return;
  Error error(error_code::out_of_memory,
              fmt::format("out of memory: COPY into a table with an AFTER INSERT or statement "
                          "trigger or a reference to "
                          "itself holds all its rows, which need more than {} MiB",
                          memory.get_size() >> 20));
  error.hint = "Copy fewer rows at a time, or raise node.query_memory_mib.";
  throw std::move(error);
}

void reserve_buffer_memory(MemoryReservation& memory, const MemoryBudget& budget,
                           std::size_t size) {
  if (size > memory.get_size() &&
      !can_take_memory(budget, memory.get_size(), size - memory.get_size()))
    throw make_connection_memory_error(budget, "the data of COPY", size);
  memory.resize(size);
}

// Returns false after CopyDone.
bool pass_message_to_reader(const Message& message, CopyReader& reader) {
  switch (message.type) {
    case frontend::copy_data:
      reader.append_input(message.body);
      return true;
    case frontend::copy_done:
      reader.end_input();
      return false;
    case frontend::copy_fail:
      throw_error(error_code::query_canceled, "COPY from stdin failed: {}",
                  MessageReader(message.body).read_string());
    case frontend::sync:  // The client sent these before it knew that the statement was COPY.
    case frontend::flush:
      return true;
    default:
      throw_fatal_error(error_code::protocol_violation,
                        fmt::format("unexpected message type {} during COPY from stdin",
                                    static_cast<unsigned char>(message.type)));
  }
}

}  // namespace

Task<> CommandProcessor::execute_copy(const sql::ParsedStatement& parsed,
                                      std::span<const Message> unread) {
  return parsed.node->copy_stmt->is_from ? copy_from_client(parsed, unread)
                                         : copy_to_client(parsed);
}

Task<std::shared_ptr<const sql::Statement>> CommandProcessor::plan_copy(
    const sql::ParsedStatement& parsed, std::shared_ptr<const sql::Catalog> catalog) {
  const PgQuery__CopyStmt& copy = *parsed.node->copy_stmt;
  const auto prepare = [&] {
    const sql::PrepareEnvironment environment = sql::make_query_environment(catalog);
    try {
      return (copy.is_from ? sql::prepare_copy_from : sql::prepare_copy_to)(copy, parsed,
                                                                            environment);
    } catch (const Error&) {
      session_.get_transaction_catalog().set_failed_names(environment.names);
      throw;
    }
  };
  std::shared_ptr<const sql::Statement> plan;
  const auto step = [&] { run_with_batch_memory([&] { plan = session_.make_plan(prepare); }); };
  if (Task<> planning = session_.run_planning_step(step)) co_await planning;
  co_return plan;
}

Task<> CommandProcessor::copy_from_client(const sql::ParsedStatement& parsed,
                                          std::span<const Message> unread) {
  const CopyOptions options = parse_copy_options(*parsed.node->copy_stmt);
  co_await session_.flush_results();
  session_.begin_statement();
  // The plan must stay current while the data arrives, so a starving COPY locks before it plans.
  if (sql::SchemaGuard& guard = session_.get_transaction().get_schema_guard();
      guard.begin_statement(session_)) {
    co_await guard.acquire_lock(session_);
  }
  co_await session_.prepare_catalog();
  const std::shared_ptr<const sql::Catalog> catalog = session_.get_settings().is_read_only()
                                                          ? session_.get_planning_catalog()
                                                          : session_.get_unrecorded_catalog();
  Task<std::shared_ptr<const sql::Statement>> planning = plan_copy(parsed, catalog);
  const std::shared_ptr<const sql::Statement> plan = co_await planning;
  co_await session_.flush_results();
  const sql::StatementDescription& description = plan->get_description();
  session_.check_writable(description);
  session_.get_authorization().check_plan(description);
  can_repeat_steps_ = false;
  advance_checkpoint(take_checkpoint());
  write_copy_response(stream_.get_output(), Backend::copy_in_response, options,
                      description.columns.size());

  const std::shared_ptr<const sql::Table> table = catalog->find_table(catalog->resolve_name(
      sql::NameKind::relation, sql::get_qualified_name(*parsed.node->copy_stmt->relation)));
  const bool ends_query = next_step_ >= std::max(query_.cached.size(), query_.original.size());
  // While this is true, the rows stay in `values`, until they are enough for a staged load.
  bool may_stage = sql::SessionLoad::may_stage_copy(session_, *table, ends_query);
  const std::size_t row_value_count = std::max<std::size_t>(description.columns.size(), 1);
  const std::size_t min_staged_value_count = std::min(
      min_staged_chunk_count * max_chunk_value_count,
      min_staged_step_count * session_.get_settings().get_job_step_row_count() * row_value_count);
  sql::SessionLoad* load = nullptr;
  const bool has_row_dependencies = needs_single_chunk(*table);

  CopyReader reader(options, description.columns);
  sql::Row values;
  MemoryReservation memory(
      session_.get_engine().environment.get_query_resources().get_cursor_memory());
  MemoryReservation buffer_memory(stream_.get_memory_budget());
  std::size_t chunk_bytes = 0;
  std::size_t turn_bytes = 0;
  copied_row_count_ = 0;
  CopyPace pace(session_);
  for (bool has_more_data = true; has_more_data; unread = unread.subspan(1)) {
    if (unread.empty()) {
      const absl::Cleanup end_read = [this] { stream_.abandon_read(); };
      Task<> read = session_.get_scheduler().wait_for_task(stream_.read_batch());
      co_await read;
      unread = stream_.get_batch();
    }
    stream_.check_message(unread.front());
    if (Task<> turn = pace.wait_for_turn(unread.front().body.size())) co_await turn;
    pace.begin_work();
    has_more_data = pass_message_to_reader(unread.front(), reader);
    chunk_bytes += unread.front().body.size();
    const auto is_single_chunk = [&] { return has_row_dependencies && load == nullptr; };
    reserve_buffer_memory(
        buffer_memory, stream_.get_memory_budget(),
        reader.get_buffer_bytes() +
            (is_single_chunk() ? 0 : chunk_bytes + values.capacity() * sizeof(sql::Value)));
    while (reader.read_row(values, session_.get_environment())) {
      if (is_single_chunk())
        reserve_row_memory(memory, std::span(values).last(description.columns.size()));
      if (may_stage) {
        if (chunk_bytes < min_staged_chunk_count * max_chunk_bytes &&
            values.size() < min_staged_value_count) {
          continue;
        }
        may_stage = false;
        pace.end_work();
        Task<sql::SessionLoad*> start = sql::SessionLoad::start_load(session_, parsed, catalog);
        load = co_await start;
        pace.begin_work();
      } else if (chunk_bytes < max_chunk_bytes && values.size() < max_chunk_value_count) {
        continue;
      }
      if (is_single_chunk()) continue;
      pace.end_work();
      const std::size_t value_count = std::min(values.size(), max_chunk_value_count);
      Task<> write = load != nullptr ? load->stage_rows(std::exchange(values, {}))
                                     : write_copied_rows(plan, std::exchange(values, {}));
      co_await write;
      values.reserve(value_count + row_value_count);
      memory.resize(0);
      chunk_bytes = 0;
      pace.begin_chunk();
      pace.begin_work();
    }
    pace.end_work();
    turn_bytes += unread.front().body.size();
    if (load != nullptr && turn_bytes >= max_turn_bytes) {
      turn_bytes = 0;
      co_await session_.get_scheduler().sleep_for(0s);
    }
  }
  if (load != nullptr) co_await load->stage_rows(std::exchange(values, {}));
  // The last chunk, even if empty, stays pending so that it can share a round with the commit.
  expect_result([this](const ResultPage& page) {
    write_copy_complete(stream_.get_output(), copied_row_count_ + page.result.row_count);
  });
  Task<> execution =
      load != nullptr ? load->publish_rows() : session_.execute_part(plan, std::move(values));
  co_await execution;
}

Task<> CommandProcessor::write_copied_rows(std::shared_ptr<const sql::Statement> plan,
                                           sql::Row values) {
  expect_result([this](const ResultPage& page) {
    copied_row_count_ += page.result.row_count;
    sql::SessionActivity::add_result(call_, page.result);
  });
  call_ = std::move(pending_results_.back().call);  // It ends with the last chunk.
  Task<> execution = session_.execute_part(std::move(plan), std::move(values));
  co_await execution;
  co_await session_.flush_results();
}

Task<> CommandProcessor::copy_to_client(const sql::ParsedStatement& parsed) {
  CopyOptions options = parse_copy_options(*parsed.node->copy_stmt);
  Task<std::shared_ptr<const sql::Statement>> planning =
      plan_copy(parsed, session_.get_planning_catalog());
  std::shared_ptr<const sql::Statement> plan = co_await planning;
  expect_result([this, options = std::move(options)](ResultPage& page) {
    std::string& output = stream_.get_output();
    const std::vector<sql::ResultColumn>& columns = page.description.columns;
    if (page.is_first)
      write_copy_response(output, Backend::copy_out_response, options, columns.size());
    stream_rows(stream_, std::move(page.result.rows),
                [options, columns, is_first = page.is_first, is_last = page.is_last,
                 time_zone = session_.get_settings().get_time_zone(),
                 has_iso_intervals = session_.get_settings().has_iso_intervals()](
                    std::string& slice_output, RowSlice slice) {
                  write_copy_rows(slice_output, options, columns,
                                  {slice.unread, slice.is_first && is_first}, is_last, time_zone,
                                  has_iso_intervals);
                });
    if (!page.is_last) return;
    write_empty_message(output, Backend::copy_done);
    write_copy_complete(output, page.result.row_count);
  });
  Task<> execution = session_.execute_plan(std::move(plan), {});
  co_await execution;
}

}  // namespace interlock::pgwire
