#pragma once

#include <memory>

#include "base/ids.h"
#include "base/task.h"
#include "sql/catalog/catalog.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

// Reads the catalog at `site` in one round of `runner`, with Continuation::cannot_fail.
Task<std::shared_ptr<const Catalog>> load_catalog(RoundRunner& runner, SiteId site);

}  // namespace interlock::sql
