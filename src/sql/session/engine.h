#pragma once

#include <functional>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/task.h"
#include "base/time.h"
#include "kv/query_resources.h"
#include "kv/session_survey.h"
#include "kv/transaction_service.h"
#include "sql/catalog/search_path.h"
#include "sql/plan/statement_context.h"
#include "sql/session/catalog_cache.h"
#include "sql/session/commit_rate_cache.h"
#include "sql/session/copy_pacer.h"
#include "sql/session/row_count_cache.h"
#include "sql/session/schema_starvation_tracker.h"
#include "sql/session/sequence_client.h"
#include "sql/session/statement_cache.h"
#include "sql/session/statement_statistics.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

class NotificationHub;

// What sessions need from the process.
class EngineEnvironment {
 public:
  virtual ~EngineEnvironment() = default;
  virtual TimePoint get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  virtual void fill_secure_random(std::span<char> bytes) = 0;
  // Returns the verifier to store for the PASSWORD option of CREATE USER or ALTER USER.
  virtual std::string create_password_verifier(std::string_view password) = 0;
  virtual kv::QueryResources& get_query_resources() = 0;
  // Runs `work` on another thread, and then `on_done` on this one, possibly inside this call.
  virtual void run_on_worker(std::function<void()> work, std::function<void()> on_done) = 0;
  // `on_survey` runs on this thread within 2 s, possibly inside this call.
  virtual void survey_sessions(const proto::SessionRequest& request,
                               kv::SessionSurvey::Callback on_survey) = 0;
  virtual void log_event(std::string_view message) = 0;
};

// The state that the sessions of one gateway thread share. Not thread-safe.
struct Engine {
  Engine(kv::TransactionService& service, EngineEnvironment& engine_environment)
      : transactions(service),
        environment(engine_environment),
        catalog_cache(*this),
        row_count_cache(service),
        commit_rate_cache(service),
        sequence_client(service, engine_environment) {}

  [[nodiscard]] TimerQueue::Timer start_timer(Duration delay, std::function<void()> callback) {
    return timers.start_timer(environment.get_time() + delay, std::move(callback));
  }

  kv::TransactionService& transactions;
  EngineEnvironment& environment;
  std::string database_name;       // Of initial_database.
  std::string administrator_name;  // The bootstrap administrator, who is not in the catalog.
  TimerQueue timers;
  CatalogCache catalog_cache;
  RowCountCache row_count_cache;
  CommitRateCache commit_rate_cache;
  CopyPacer copy_pacer{timers};
  SequenceClient sequence_client;
  StatementCache statement_cache;
  SearchPathCache search_path_cache;
  SchemaStarvationTracker schema_starvation;     // By first statement.
  SchemaStarvationTracker statement_starvation;  // By user and the later statement that failed.
  std::shared_ptr<NotificationHub> notification_hub;  // See NotificationHub::get_hub().
  std::list<Task<>> background_tasks;  // They outlive the sessions that started them.

  TimePoint next_orphan_search_time = TimePoint::min();  // See TemporarySchema.

  StatementStatistics statement_statistics;
  SiteOperations scratch_operations;  // Empty between uses, which share its memory.
};

}  // namespace interlock::sql
