#include "sql/plan/catalog_loader.h"

#include "sql/execute/raw_operations.h"

namespace interlock::sql {

Task<std::shared_ptr<const Catalog>> load_catalog(RoundRunner& runner, SiteId site) {
  SiteOperations operations;
  operations.push_back({site, make_catalog_read_operation()});
  const OperationResults results =
      co_await runner.run_operations(std::move(operations), Continuation::cannot_fail);
  co_return std::make_shared<const Catalog>(decode_catalog(results.front()));
}

}  // namespace interlock::sql
