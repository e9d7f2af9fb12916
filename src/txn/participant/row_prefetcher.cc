#include "txn/participant/row_prefetcher.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/serialization.h"
#include "base/sort_unique.h"
#include "proto/operation.pb.h"

namespace interlock::txn {
namespace {

// A job reads its rows from disk one by one, so smaller jobs keep more reads in flight.
constexpr std::size_t max_job_round_count = 16;
// A larger part runs on a worker thread anyway.
constexpr std::size_t max_part_bytes = std::size_t{16} << 10;
// The rows that a job copies for its precomputed rounds.
constexpr std::size_t max_copied_bytes = std::size_t{256} << 10;

constexpr std::size_t prefetch_stride_bytes = 1024;  // The most that prefetch_bytes() loads.
constexpr std::size_t typical_part_bytes = 512;

// True if the running part is all that the transaction ever runs at this site.
bool is_only_part(const Branch& branch) {
  const RoundProgress& round = *branch.round;
  return branch.round_number == 1 && round.request.prepare() && round.parts.has_single_part();
}

}  // namespace

// Its strings are contiguous, because each thread finds them outside its processor's cache.
class RowPrefetcher::Job {
 public:
  struct Round {
    TransactionId id;
    std::size_t offset;
    std::size_t size;
    std::optional<PartQueue> parts;  // Set if it should be precomputed.
    PrecomputedRound* precomputed = nullptr;
  };

  Job() {
    rounds_.reserve(max_job_round_count);
    encoded_parts_.reserve(max_job_round_count * typical_part_bytes);
  }

  void add_round(TransactionId id, std::string_view encoded_part, std::optional<PartQueue> parts) {
    rounds_.push_back({id, encoded_parts_.size(), encoded_part.size(), std::move(parts)});
    encoded_parts_ += encoded_part;
  }
  const std::vector<Round>& get_rounds() const { return rounds_; }
  std::string_view get_part(const Round& round) const {
    return std::string_view(encoded_parts_).substr(round.offset, round.size);
  }

  // On a worker thread.
  void run(const kv::RowReader& store, kv::OperationExecutor& executor) {
    // Parsing into these reuses their allocations.
    thread_local std::array<std::shared_ptr<proto::Part>, max_job_round_count> parts;
    key_bytes_.reserve(encoded_parts_.size());  // So the views of the keys stay valid.
    std::size_t precomputed_count = 0;
    for (std::size_t index = 0; index < rounds_.size(); ++index) {
      Round& round = rounds_[index];
      if (!parts[index]) parts[index] = std::make_shared<proto::Part>();
      if (parse_message(get_part(round), *parts[index])) {
        collect_keys(*parts[index], round.parts.has_value());
      } else {
        round.parts.reset();
      }
      precomputed_count += round.parts ? 1 : 0;
    }
    if (precomputed_count == 0) {
      return store.read_rows(
          keys_, [](std::string_view, std::optional<std::string_view>) { return true; });
    }
    const std::vector<CopiedRow> rows = copy_rows(store);
    precomputed_ = std::vector<PrecomputedRound>(precomputed_count);
    PrecomputedRound* output = precomputed_.data();
    for (std::size_t index = 0; index < rounds_.size(); ++index) {
      Round& round = rounds_[index];
      if (!round.parts) continue;
      if (precompute_round(parts[index], std::move(*round.parts), rows, executor, *output)) {
        round.precomputed = output;
      }
      ++output;
    }
  }

  // Into this processor's cache, with the misses overlapped.
  void prefetch_memory(const BranchMap& branches, const lock::LockTable& lock_table,
                       const kv::RowReader& store) const {
    for (const std::string_view bytes :
         {std::string_view(key_bytes_), std::string_view(row_bytes_)}) {
      for (std::size_t offset = 0; offset < bytes.size(); offset += prefetch_stride_bytes)
        prefetch_bytes(bytes.substr(offset));
    }
    prefetch_by_depth(rounds_, 3, [&](const Round& round, int depth) {
      prefetch_branch(branches, round.id, depth);
      if (depth != 0) return;
      round.precomputed != nullptr ? prefetch_object(*round.precomputed)
                                   : prefetch_bytes(get_part(round));
    });
    store.prefetch_rows(keys_);
    for (const Round& round : rounds_) {
      if (round.precomputed == nullptr) continue;
      for (const LockStep& step : round.precomputed->steps)
        lock_table.prefetch_request(round.id, step.request);
    }
  }

 private:
  void collect_keys(const proto::Part& part, bool needs_versions) {
    const auto add_key = [this](const std::string& key, std::vector<std::string_view>& keys) {
      key_bytes_ += key;
      keys.push_back(std::string_view(key_bytes_).substr(key_bytes_.size() - key.size()));
    };
    for (const proto::Operation& operation : part.operations()) {
      if (operation.is_bulk()) continue;
      if (operation.has_reservation()) add_key(operation.reservation().key(), keys_);
      for (const proto::Lock& lock : operation.locks()) {
        if (lock.end_key().empty()) add_key(lock.key(), keys_);
      }
      for (const proto::VersionCheck& check : operation.version_checks()) {
        if (needs_versions && std::ranges::count(version_keys_, check.key()) == 0)
          add_key(check.key(), version_keys_);
      }
    }
  }

  // Returns the rows in key order. No lock protects them, so a table may change meanwhile. A
  // program must not decode rows of a later version than its own, so the versions are read last.
  std::vector<CopiedRow> copy_rows(const kv::RowReader& store) {
    struct Extent {
      std::size_t offset;
      std::size_t size;
    };
    std::vector<std::pair<std::string_view, std::optional<Extent>>> extents;
    extents.reserve(keys_.size() + version_keys_.size());
    sort_unique(keys_);
    for (const auto* keys : {&keys_, &version_keys_}) {
      auto key = keys->begin();
      store.read_rows(*keys, [&](std::string_view, std::optional<std::string_view> row) {
        if (!row) {
          extents.emplace_back(*key, std::nullopt);
        } else if (row_bytes_.size() + row->size() <= max_copied_bytes) {
          extents.emplace_back(*key, Extent{row_bytes_.size(), row->size()});
          row_bytes_ += *row;
        }
        ++key;
        return true;
      });
    }
    std::vector<CopiedRow> rows;
    rows.reserve(extents.size());
    for (const auto& [key, extent] : extents) {
      CopiedRow& copy = rows.emplace_back(CopiedRow{key});
      if (extent) copy.row = std::string_view(row_bytes_).substr(extent->offset, extent->size);
    }
    // A version that an operation also locks is there twice. The later copy comes first.
    std::ranges::reverse(rows);
    std::ranges::stable_sort(rows, {}, &CopiedRow::key);
    return rows;
  }

  std::vector<Round> rounds_;
  std::string encoded_parts_;
  std::string key_bytes_;
  std::vector<std::string_view> keys_;
  std::vector<std::string_view> version_keys_;
  std::string row_bytes_;
  std::vector<PrecomputedRound> precomputed_;
};

RowPrefetcher::RowPrefetcher(LeaderContext& context, const BranchMap& branches,
                             const lock::LockTable& lock_table, const kv::RowReader& store,
                             kv::OperationExecutor& executor, Callback on_prefetched)
    : context_(context),
      branches_(branches),
      lock_table_(lock_table),
      store_(store),
      executor_(executor),
      on_prefetched_(std::move(on_prefetched)) {}

bool RowPrefetcher::add_round(const Branch& branch, std::string_view encoded_part) {
  if (encoded_part.empty() || encoded_part.size() > max_part_bytes) return false;
  const bool is_precomputed =
      context_.precomputes_rounds && is_only_part(branch) && branch.workspace->locks_columns;
  // The hand-overs delay a transaction noticeably only if it has no round trip to wait for.
  const bool crosses_sites = !branch.round->get_other_participants(context_.site).empty();
  if (!(is_precomputed && crosses_sites) && !store_.needs_prefetch()) return false;
  if (!queued_job_) queued_job_ = std::make_shared<Job>();
  queued_job_->add_round(branch.id, encoded_part,
                         is_precomputed ? std::optional(branch.round->parts) : std::nullopt);
  if (queued_job_->get_rounds().size() == max_job_round_count) start_job();
  return true;
}

void RowPrefetcher::start_job() {
  const std::shared_ptr<Job> job = std::move(queued_job_);
  if (!job) return;
  context_.run_in_background(
      WorkKind::prefetch,
      [job, &store = store_, &executor = executor_] { job->run(store, executor); },
      [this, job] {
        job->prefetch_memory(branches_, lock_table_, store_);
        for (const Job::Round& round : job->get_rounds())
          on_prefetched_(round.id, job->get_part(round), round.precomputed);
      });
}

}  // namespace interlock::txn
