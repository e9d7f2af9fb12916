#pragma once

#include <string>

#include "kv/key_range.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {

// The rows that each site keeps for the recovery job (sql/recovery/recovery_job.h). Those with a
// capital letter are ranges.
enum class RecoveryRowKind : char {
  report_entry = 'P',   // Then the epoch's number and the entry's.
  sequence_skip = 'Q',  // Then the counter's key and site.
  stale_table = 'T',    // Then the version of the stale catalog, and the table's id.
  epoch = 'e',          // A number and random bits, of 8 bytes each.
  recorded_term = 'l',  // The last forced recovery for which the site has changed its epoch.
  completed_term = 'r',
  status = 's',  // Text for the operator.
};

inline std::string make_recovery_key(RecoveryRowKind kind) {
  return make_recovery_key() + static_cast<char>(kind);
}

// Returns the keys of the kinds from `first` to `last`.
inline kv::KeyRange get_recovery_range(RecoveryRowKind first, RecoveryRowKind last) {
  return {make_recovery_key(first),
          make_recovery_key() + static_cast<char>(static_cast<char>(last) + 1)};
}

inline kv::KeyRange get_recovery_range(RecoveryRowKind kind) {
  return get_recovery_range(kind, kind);
}

}  // namespace interlock::sql
