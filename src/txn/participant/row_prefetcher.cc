#include "txn/participant/row_prefetcher.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "proto/operation.pb.h"

namespace interlock::txn {
namespace {

// A job reads its rows from disk one by one, so smaller jobs keep more reads in flight.
constexpr std::size_t max_job_round_count = 16;
// A larger part runs on a worker thread anyway.
constexpr std::size_t max_part_bytes = std::size_t{16} << 10;

}  // namespace

// Its strings are contiguous, because each thread finds them outside its processor's cache.
struct RowPrefetcher::Job {
  struct Round {
    TransactionId id;
    std::size_t offset;
    std::size_t size;
  };

  std::string_view get_part(const Round& round) const {
    return std::string_view(parts).substr(round.offset, round.size);
  }

  void collect_keys() {
    key_bytes.reserve(parts.size());  // So the views in `keys` stay valid.
    const auto add_key = [this](const std::string& key) {
      key_bytes += key;
      keys.push_back(std::string_view(key_bytes).substr(key_bytes.size() - key.size()));
    };
    thread_local proto::Part part;
    for (const Round& round : rounds) {
      if (!parse_message(get_part(round), part)) continue;
      for (const proto::Operation& operation : part.operations()) {
        if (operation.is_bulk()) continue;
        if (operation.has_reservation()) add_key(operation.reservation().key());
        for (const proto::Lock& lock : operation.locks()) {
          if (lock.end_key().empty()) add_key(lock.key());
        }
      }
    }
  }

  void load_rows(const kv::RowReader& store) const {
    store.read_rows(keys, [](std::string_view, std::optional<std::string_view>) { return true; });
  }

  std::vector<Round> rounds;
  std::string parts;
  std::string key_bytes;
  std::vector<std::string_view> keys;
};

RowPrefetcher::RowPrefetcher(LeaderContext& context, const kv::RowReader& store,
                             Callback on_prefetched)
    : context_(context), store_(store), on_prefetched_(std::move(on_prefetched)) {}

bool RowPrefetcher::add_round(TransactionId id, std::string_view encoded_part) {
  if (encoded_part.empty() || encoded_part.size() > max_part_bytes || !store_.needs_prefetch()) {
    return false;
  }
  if (!queued_job_) queued_job_ = std::make_shared<Job>();
  queued_job_->rounds.push_back({id, queued_job_->parts.size(), encoded_part.size()});
  queued_job_->parts += encoded_part;
  if (queued_job_->rounds.size() == max_job_round_count) start_job();
  return true;
}

void RowPrefetcher::start_job() {
  const std::shared_ptr<Job> job = std::move(queued_job_);
  if (!job) return;
  context_.run_in_background(
      WorkKind::prefetch,
      [job, &store = store_] {
        job->collect_keys();
        job->load_rows(store);
      },
      [this, job] {
        job->load_rows(store_);  // Into this processor's cache, with the misses overlapped.
        for (const Job::Round& round : job->rounds) on_prefetched_(round.id, job->get_part(round));
      });
}

}  // namespace interlock::txn
