#include "txn/gateway/write_predictor.h"

#include <algorithm>
#include <functional>
#include <string>

namespace interlock::txn {
namespace {

constexpr int initial_score = 8;
constexpr std::size_t max_entry_count = 16384;
constexpr std::size_t max_programs_per_transaction = 64;
constexpr std::hash<std::string> hash_bytes;

}  // namespace

void WritePredictor::Reads::add_round(const proto::Round& round) {
  for (const proto::Part& part : round.parts()) {
    for (const proto::Operation& operation : part.operations()) {
      const std::uint64_t program = hash_bytes(operation.program());
      if (programs.empty()) {
        first_read =
            program + (operation.locks().empty() ? 0 : hash_bytes(operation.locks(0).key()));
      }
      if (programs.size() < max_programs_per_transaction &&
          std::ranges::count(programs, program) == 0) {
        programs.push_back(program);
      }
    }
  }
}

bool WritePredictor::precedes_write(const proto::Round& round) const {
  return std::ranges::all_of(round.parts(), [this](const proto::Part& part) {
    return std::ranges::all_of(part.operations(), [this](const proto::Operation& operation) {
      return scores_.contains(hash_bytes(operation.program()));
    });
  });
}

void WritePredictor::record_write(const Reads& reads) {
  if (scores_.size() > max_entry_count) scores_.clear();
  for (const std::uint64_t program : reads.programs) scores_[program] = initial_score;
}

void WritePredictor::record_read_only_commit(const Reads& reads) {
  for (const std::uint64_t program : reads.programs) {
    const auto found = scores_.find(program);
    if (found != scores_.end() && --found->second == 0) scores_.erase(found);
  }
}

void WritePredictor::expect_retry(const Reads& reads) {
  if (retries_.size() > max_entry_count) retries_.clear();
  retries_.insert(reads.first_read);
}

}  // namespace interlock::txn
