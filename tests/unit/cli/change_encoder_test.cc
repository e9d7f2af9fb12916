#include "cli/changes/change_encoder.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "kv/write_batch.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"

namespace interlock::cli {
namespace {

TEST(ChangeEncoder, RefusesOnlyTableChangesThatCouldNotBeRolledBack) {
  CommittedTransaction transaction{{}, {SiteChanges{1}}};
  std::string& writes = transaction.sites[0].writes;
  kv::append_write(writes, {kv::WriteKind::erase, sql::make_table_key(7), ""});
  ChangeEncoder encoder([](std::string_view) {}, sql::initial_database);
  encoder.require_history_through(0);
  EXPECT_NO_THROW(encoder.start_line(transaction));

  encoder.require_history_through(std::uint64_t{1} << 32);
  EXPECT_THROW(encoder.start_line(transaction), Error);
  kv::append_write(writes, {kv::WriteKind::put, sql::get_catalog_history_range().begin, ""});
  EXPECT_NO_THROW(encoder.start_line(transaction));
}

}  // namespace
}  // namespace interlock::cli
