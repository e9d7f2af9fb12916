#pragma once

namespace interlock::txn {

// Each kind of background work has its own threads, so that long operations delay no prefetch.
enum class WorkKind {
  operation,
  snapshot,
  prefetch,
  serialization,  // Parsing, merging, encoding and freeing the data of large rounds.
};

}  // namespace interlock::txn
