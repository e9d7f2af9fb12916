#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/random.h"

// Ordinary application SQL on three sites. In every text, "@" stands for a prefix of the names, so
// the same statements run on two copies of the schema.
namespace interlock::simulation {

inline constexpr SiteId generated_site_count = 3;

struct GeneratedStatement {
  std::string text;
  bool uses_other_site = false;
  // Even on an idle cluster, no mirror can give its result: it uses a table that is not mirrored,
  // depends on who holds locks, or handles an error itself.
  bool needs_its_site = false;
};

// Without `is_placed`, all rows are at site 1 and nothing is mirrored.
std::vector<std::string> list_schema_statements(bool is_placed);

// Returns the statements between BEGIN and COMMIT. At least one writes. Those that may fail mostly
// have a savepoint, and are then followed by ROLLBACK TO. Unless `is_alone`, none depends on locks.
std::vector<GeneratedStatement> generate_transaction(Random& random, SiteId home_site,
                                                     bool is_alone);

}  // namespace interlock::simulation
