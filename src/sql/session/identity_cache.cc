#include "sql/session/identity_cache.h"

#include <algorithm>

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

constexpr std::size_t min_block_size = 256;

}  // namespace

Task<std::vector<std::int64_t>> IdentityCache::take_values(Session& session, const Table& table,
                                                           std::uint32_t column,
                                                           std::size_t count) {
  // A partitioned table has a counter at each site, so that allocation never crosses the WAN. Site
  // s of n uses the values that are congruent to s modulo n.
  const kv::TransactionService& context = session.get_engine().transactions;
  const bool is_partitioned = table.fixed_site == 0;
  const SiteId site = is_partitioned ? context.get_home_site() : table.fixed_site;
  const std::int64_t stride = is_partitioned ? context.get_site_count() : SiteId{1};
  const std::int64_t first_value = is_partitioned ? site : SiteId{1};
  const std::pair key(table.id, column);

  std::vector<std::int64_t> values;
  values.reserve(count);
  while (values.size() < count) {
    if (blocks_[key].empty()) {
      const auto size = static_cast<std::int64_t>(std::max(count - values.size(), min_block_size));
      std::vector<SiteOperations> rounds(1);
      rounds.front().push_back(
          {site, make_increment_operation(make_sequence_key(table.id, column), size)});
      const AutonomousResults results =
          co_await session.get_scheduler().run_autonomous_transactions(std::move(rounds));
      if (!results.front().has_value()) {
        throw_error(error_code::serialization_failure, "could not allocate an identity value");
      }
      const auto end = static_cast<std::int64_t>(results.front()->front().row_count());
      blocks_[key].push_back({end - size, end});
    }
    std::vector<Block>& blocks = blocks_[key];
    Block& block = blocks.front();
    while (block.next < block.end && values.size() < count) {
      values.push_back(first_value + stride * block.next++);
    }
    if (block.next == block.end) blocks.erase(blocks.begin());
  }
  co_return values;
}

}  // namespace interlock::sql
