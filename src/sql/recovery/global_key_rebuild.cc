#include "sql/recovery/global_key_rebuild.h"

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <string>

#include "sql/catalog/global_keys.h"
#include "sql/recovery/global_key_page.h"
#include "sql/recovery/recovery_start.h"

namespace interlock::sql {
namespace {

Error make_duplicates_error(const GlobalKey& key, const DuplicateKeys& duplicates) {
  Error error(error_code::unique_violation,
              fmt::format(R"(could not create unique index "{}")", key.index->name));
  error.detail = duplicates.descriptions.front() + ".";
  error.table_name = key.table->name;
  error.constraint_name = key.index->name;
  return error;
}

class GlobalKeyRebuild final : public Job {
 public:
  explicit GlobalKeyRebuild(LeaderJobContext& context) : context_(context) {}

  Task<> run(JobSteps& steps) override {
    try {
      co_await rebuild_entries(steps);
    } catch (const Error& error) {
      if (page_size_.record_failure(error)) throw JobFailure{error};
      // The driver would end the job after an error that a smaller page avoids.
      throw Error(error_code::serialization_failure, error.message);
    }
  }

 private:
  // No writer adds a value to an invalid key, so a page without duplicates stays so.
  Task<> rebuild_entries(JobSteps& steps) {
    const SiteRecoveryRows rows = co_await read_home_recovery_rows(context_);
    const Catalog catalog = co_await context_.read_home_catalog();
    const std::uint64_t id = decode_recovery_progress(steps).cursor().object_id();
    const std::optional<GlobalKey> key = find_next_global_key(catalog, id);
    // A statement has dropped the key, or replaced its entries.
    if (!key || get_entry_table_id(*key->index) != id)
      co_return co_await steps.commit_last_step(SiteOperations());
    for (;;) {
      RecoveryStep step(context_, steps, catalog);
      // A loss may have brought a duplicate back into the pages that are done.
      if (step.get_progress().epoch() != rows.epoch) step.get_cursor().clear_key();
      step.get_progress().set_epoch(rows.epoch);
      const DuplicateKeys duplicates =
          co_await rebuild_entry_page(step, *key, page_size_.start_page(step));
      if (duplicates.count != 0) {
        set_key_state(step, *key, IndexState::invalid);
        step.get_cursor().clear_key();
        co_await step.commit(0);
        throw JobFailure{make_duplicates_error(*key, duplicates)};
      }
      if (step.get_cursor().key().empty()) {
        set_key_state(step, *key, IndexState::ready);
        co_return co_await step.commit_as_last_step();
      }
      co_await step.commit(0);
      page_size_.record_success(context_);
    }
  }

  LeaderJobContext& context_;
  PageSize page_size_{PageSize::max_entry_page_factor};
};

}  // namespace

JobType make_global_key_rebuild_type(LeaderJobContext& context) {
  return {.kind = JobKind::global_key_rebuild, .create_job = [&context]() -> std::unique_ptr<Job> {
            return std::make_unique<GlobalKeyRebuild>(context);
          }};
}

}  // namespace interlock::sql
