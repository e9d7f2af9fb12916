#pragma once

#include <array>
#include <cstdint>

namespace interlock::txn {

// Learns which first rounds many different transactions share, such as the read of a tariff, and
// whether their clients retry on the aborted session. Each `hash` is that of a first round's keys.
// Not thread-safe.
class CommonFirstRounds {
 public:
  // For a first attempt that had further rounds.
  void record_first_attempt(std::uint64_t hash);
  // For a retry that has reached its second round.
  void record_retry(std::uint64_t hash, bool has_same_session);

  // True if the round does not identify a retry. A common one does so only on the aborted session,
  // and not even there if a pool passes that session to the next transaction.
  bool is_ambiguous(std::uint64_t hash, bool has_same_session) const;

 private:
  // Holds the most frequent of the hashes that select it.
  struct Entry {
    std::uint64_t hash = 0;
    int count = 0;
    int pool_score = 0;
  };

  std::array<Entry, 256> entries_;
};

}  // namespace interlock::txn
