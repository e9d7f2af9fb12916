#include "txn/speculation/speculation.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"

namespace interlock::txn {
namespace {

using Cause = kv::RoundTripCause;
using Kind = LocalAnswer::Kind;

constexpr kv::Work max_inline_work = std::chrono::milliseconds(1);
// The site repeats the work, so more than this would cost more than the round trip that it saves.
constexpr kv::Work max_worker_work = std::chrono::milliseconds(100);

// True if an INSERT, UPDATE or DELETE of `round` has changed no row.
bool has_empty_write(const kv::Round& round, const proto::RoundResult& result) {
  absl::InlinedVector<std::optional<std::uint64_t>, 8> row_counts;  // By statement number.
  for (int part_index = 0; part_index < std::ssize(round.parts); ++part_index) {
    const auto& numbers = round.parts[part_index].write_statement_numbers;
    for (int index = 0; index < std::ssize(numbers); ++index) {
      if (numbers[index] == 0) continue;
      if (row_counts.size() <= numbers[index]) row_counts.resize(numbers[index] + 1);
      std::optional<std::uint64_t>& row_count = row_counts[numbers[index]];
      row_count = row_count.value_or(0) + result.parts(part_index).results(index).row_count();
    }
  }
  return std::ranges::count(row_counts, std::optional<std::uint64_t>(0)) != 0;
}

}  // namespace

// One call of answer_round().
class Speculation::Search {
 public:
  Search(Speculation& owner, kv::Round& round, LocalCopies& copies, kv::OperationExecutor& executor,
         bool is_on_worker, proto::RoundResult& result)
      : owner_(owner),
        round_(round),
        result_(result),
        copies_(copies),
        is_on_worker_(is_on_worker),
        context_{executor, is_on_worker ? max_worker_work : max_inline_work,
                 owner.late_locking_key_spaces_.get()} {}

  // The last timestamp needs no replay. That of the locks makes their results true. The newest
  // closed one turns the commits that were pending into plain rows.
  LocalAnswer find_answer() {
    const LogicalTime last = owner_.timestamp_;
    const LogicalTime locked = owner_.locked_timestamp_;
    if (try_timestamp(last) || (locked != last && try_timestamp(locked))) return std::move(answer_);
    const LogicalTime newest = find_newest_closed_timestamp();
    if (newest != last && newest != locked && try_timestamp(newest)) return std::move(answer_);
    return std::move(wait_ && is_wait_useful() ? *wait_ : answer_);
  }

 private:
  // A part that has run, and may yet be discarded.
  struct PartRun {
    ListReplay* replay;
    LogicalTime lock_timestamp;  // 0 if it read a snapshot.
  };

  LogicalTime find_newest_closed_timestamp() {
    std::optional<LogicalTime> newest;
    for (const auto& list : owner_.lists_) {
      const LocalCopy& copy = copies_.get_copy(list->get_site());
      if (copy.is_current) newest = std::min(newest.value_or(UINT64_MAX), copy.closed_timestamp);
    }
    return newest.value_or(0);
  }

  // Returns true if the search is over.
  bool try_timestamp(LogicalTime timestamp) {
    if (timestamp == 0) return false;
    candidate_ = {timestamp, owner_.locked_timestamp_};
    if (prove_results() && run_parts()) {
      keep_parts();
      return true;
    }
    for (const PartRun& run : std::exchange(runs_, {})) run.replay->discard_part();
    if (context_.budget < kv::Work{}) {
      answer_ = {is_on_worker_ ? Kind::refused : Kind::needs_worker, Cause::too_large};
      return true;
    }
    return answer_.kind != Kind::refused;
  }

  bool prove_results() {
    absl::InlinedVector<OperationList*, 8> unproven;
    for (const auto& list : owner_.lists_) {
      if (list->is_proven(candidate_)) continue;
      if (!list->is_provable(candidate_)) return false;
      unproven.push_back(list.get());
    }
    // Nothing runs unless every copy is ready, which keeps waiting cheap.
    return std::ranges::all_of(unproven, [this](auto* list) { return is_ready(*list, false); }) &&
           std::ranges::all_of(unproven,
                               [this](auto* list) { return replay_on_copy(*list).replay; });
  }

  // A result must not depend on a provisional commit, so those stay pending changes.
  LogicalTime get_base_timestamp(const mirror::SiteView& view) const {
    return std::min(candidate_.timestamp, view.versions->get_max_final_timestamp());
  }

  // Tells whether the site's copy can be read at the candidate, and notes if it soon could.
  bool is_ready(const OperationList& list, bool must_be_fresh) {
    const LocalCopy& copy = copies_.get_copy(list.get_site());
    if (!copy.is_current) return false;
    if (copy.closed_timestamp >= candidate_.timestamp && (copy.is_fresh || !must_be_fresh)) {
      return get_base_timestamp(*copy.view) >= copy.view->versions->get_oldest_timestamp();
    }
    if (!wait_) {
      wait_ = {.kind = Kind::must_wait, .site = copy.site, .seen_view = copy.view};
    }
    return false;
  }

  // A round that was refused has another outcome later only if the transaction's own locks waited
  // for the pending change. The home site answers sooner than the mirrors would.
  bool is_wait_useful() const {
    const auto has_remote_locks = [this](const kv::Part& part) {
      return part.site != copies_.get_home_site() && owner_.find_list(part.site)->has_locks();
    };
    return !has_run_round_ || (answer_.cause == Cause::pending_change &&
                               std::ranges::any_of(round_.parts, has_remote_locks));
  }

  // The source of the result is valid until the next call.
  OperationList::Replayed replay_on_copy(OperationList& list) {
    const mirror::SiteView& view = *copies_.get_copy(list.get_site()).view;
    const mvcc::ReadPoint point{get_base_timestamp(view), UINT64_MAX};
    std::optional<mvcc::Snapshot::Sources> sources = view.versions->find_sources(point);
    CHECK(sources.has_value());
    snapshot_.emplace(point, std::move(*sources), context_.executor);
    if (!is_on_worker_ && snapshot_->has_slow_reads()) {
      answer_.kind = Kind::needs_worker;
      return {};
    }
    const RowSource source{&*snapshot_, view.status.ready_key_spaces.get(),
                           list.get_site() == copies_.get_home_site()};
    const OperationList::Replayed replayed = list.replay_on_snapshot(candidate_, source, context_);
    // The validation would fail a round trip later. Under a lock, the result is the newer one.
    const ListedOperation* differing = replayed.differing_operation;
    if (differing != nullptr && differing->lock_timestamp == 0 &&
        candidate_.timestamp > owner_.timestamp_) {
      answer_ = {.kind = Kind::outdated,
                 .site = list.get_site(),
                 .outdated_operation = &differing->operation};
    }
    return replayed;
  }

  bool run_parts() {
    result_.Clear();
    for (const kv::Part& part : round_.parts) {
      if (!run_part(part, *result_.add_parts())) return false;
    }
    const bool is_speculative =
        std::ranges::count(runs_, LogicalTime{}, &PartRun::lock_timestamp) != 0;
    result_.set_is_speculative(is_speculative);
    // As after an error, the client may roll back, so no commit would validate it.
    if (!is_speculative || !has_empty_write(round_, result_)) return true;
    answer_.cause = Cause::error_or_no_write;
    has_run_round_ = true;
    return false;
  }

  bool run_part(const kv::Part& part, proto::PartResult& result) {
    OperationList& list = *owner_.find_list(part.site);
    const auto run_on = [&](const OperationList::Replayed& replayed, LogicalTime lock_timestamp) {
      const auto refusal = replayed.replay->run_part(part, replayed.source, context_, result);
      refusal ? replayed.replay->discard_part()
              : runs_.push_back({replayed.replay, lock_timestamp});
      return refusal;
    };
    // The home site reports no rows.
    if (part.site != copies_.get_home_site()) {
      const auto locked = list.replay_on_locked_rows(candidate_, part.rollback_savepoint, context_);
      if (locked.replay != nullptr && !run_on(locked, list.get_report_timestamp())) return true;
    }
    if (!round_.may_speculate) return false;
    const auto replayed = is_ready(list, true) ? replay_on_copy(list) : OperationList::Replayed();
    if (replayed.replay == nullptr) {
      if (!has_run_round_) answer_.cause = Cause::mirror_behind;
      return false;
    }
    const std::optional<Cause> refusal = run_on(replayed, 0);
    if (!refusal) return true;
    answer_.cause = *refusal;
    has_run_round_ = true;
    return false;
  }

  void keep_parts() {
    for (int index = 0; index < std::ssize(round_.parts); ++index) {
      kv::Part& part = round_.parts[index];
      const auto [replay, lock_timestamp] = runs_[index];
      // On locked rows, the operations will do at their site exactly what they did here.
      const bool may_write = replay->keep_part(part) || (round_.may_write && lock_timestamp == 0);
      owner_.find_list(part.site)->append_part(
          part, result_.parts(index), {.lock_timestamp = lock_timestamp, .may_write = may_write});
    }
    for (const auto& list : owner_.lists_) list->mark_proven(candidate_.timestamp);
    owner_.timestamp_ = candidate_.timestamp;
    answer_.kind = Kind::answered;
  }

  Speculation& owner_;
  kv::Round& round_;
  proto::RoundResult& result_;
  LocalCopies& copies_;
  const bool is_on_worker_;
  RunContext context_;

  LocalAnswer answer_;
  std::optional<LocalAnswer> wait_;
  bool has_run_round_ = false;  // And it was refused, at some candidate.

  Candidate candidate_;
  std::optional<mvcc::Snapshot> snapshot_;  // Of a view that `copies_` keeps.
  absl::InlinedVector<PartRun, 4> runs_;
};

OperationList* Speculation::find_list(SiteId site) const {
  const auto* const found = std::ranges::find(lists_, site, &OperationList::get_site);
  return found == lists_.end() ? nullptr : found->get();
}

OperationList& Speculation::get_list(SiteId site) {
  OperationList* list = find_list(site);
  return list != nullptr ? *list : *lists_.emplace_back(std::make_unique<OperationList>(site));
}

std::size_t Speculation::get_byte_count() const {
  std::size_t byte_count = 0;
  for (const auto& list : lists_) byte_count += list->get_byte_count();
  return byte_count;
}

SiteMask Speculation::find_sites(bool (OperationList::*predicate)() const) const {
  SiteMask sites = 0;
  for (const auto& list : lists_) {
    if (((*list).*predicate)()) sites |= get_site_bit(list->get_site());
  }
  return sites;
}

void Speculation::release_locks(LogicalTime timestamp) {
  for (const auto& list : lists_) list->mark_unsent(timestamp);
  timestamp_ = timestamp;
  locked_timestamp_ = 0;
}

LocalAnswer Speculation::answer_round(kv::Round& round, LocalCopies& copies,
                                      kv::OperationExecutor& executor, bool is_on_worker,
                                      proto::RoundResult& result) {
  for (const kv::Part& part : round.parts) get_list(part.site);
  return Search(*this, round, copies, executor, is_on_worker, result).find_answer();
}

}  // namespace interlock::txn
