#include "txn/router/current_rounds.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/future.h"
#include "kv/error_conversion.h"
#include "txn/errors.h"
#include "txn/router/round_encoding.h"

namespace interlock::txn {
namespace {

using Cause = kv::RoundTripCause;
using Kind = LocalAnswer::Kind;

// Bounds the memory of one transaction's lists.
constexpr std::size_t max_listed_bytes = std::size_t{16} << 20;
constexpr std::size_t max_locker_count = 64;

bool has_error_code(const proto::RoundResult& result, std::string_view code) {
  return std::ranges::any_of(result.parts(),
                             [code](const auto& part) { return part.error().code() == code; });
}

bool is_deferrable(const kv::Round& round) {
  return std::ranges::all_of(round.parts, [](const kv::Part& part) {
    return std::ranges::all_of(part.operations, &kv::Operation::Summary::is_deferrable,
                               &kv::Operation::get_summary);
  });
}

bool locks_catalog(const kv::Round& round) {
  return std::ranges::any_of(round.parts, [](const kv::Part& part) {
    return std::ranges::any_of(part.operations, [](const kv::Operation& operation) {
      return operation.get_summary().has_precedence;
    });
  });
}

// `is_commit` and `catalog_version` are those of the round. A logged commit has passed the
// coordinator's check, unless that runs release 0.3.1.
proto::RoundResult decode_reply(const proto::RoundReply& reply, int part_count, bool is_commit,
                                std::uint64_t catalog_version) {
  proto::RoundResult result = decode_results(reply.results(), part_count);
  if (reply.has_catalog_version() ? reply.catalog_version() == catalog_version : is_commit)
    result.set_catalog_status(proto::CATALOG_CONFIRMED);
  return result;
}

void log_round_trip(const kv::Round& round, Cause cause, Router& router) {
  kv::KeySpaceSet key_spaces;
  for (const kv::Part& part : round.parts) {
    if (part.site == router.home_site) continue;
    for (const kv::Operation& operation : part.operations)
      RoundTripLog::add_key_spaces(operation.make_view(), key_spaces);
  }
  router.round_trip_log.record_round_trip(key_spaces, *router.mirrors.get_mirrored_key_spaces(),
                                          cause);
}

proto::RoundResult make_result_without_rows() {
  proto::RoundResult result;
  result.set_catalog_status(proto::CATALOG_SPECULATED);
  return result;
}

proto::RoundResult defer_round(kv::Round& round, Speculation& speculation) {
  proto::RoundResult result = make_result_without_rows();
  for (kv::Part& part : round.parts) {
    proto::PartResult& part_result = *result.add_parts();
    while (part_result.results_size() < std::ssize(part.operations)) part_result.add_results();
    speculation.get_list(part.site).append_part(
        part, part_result, {.may_write = true, .is_replayable = false, .depends_on_rows = false});
  }
  return result;
}

}  // namespace

bool has_part_error(const proto::RoundResult& result) {
  return std::ranges::any_of(result.parts(), &proto::PartResult::has_error);
}

proto::RoundResult make_part_errors(const kv::Round& round, const Error& error) {
  proto::RoundResult result;
  for (int index = 0; index < std::ssize(round.parts); ++index) {
    *result.add_parts()->mutable_error() = kv::encode_error(error);
  }
  return result;
}

Speculation& CurrentRounds::get_speculation() {
  if (!speculation_) speculation_ = std::make_shared<Speculation>();
  return *speculation_;
}

bool CurrentRounds::start_only_round(const kv::Round& round,
                                     std::function<void(Result<proto::RoundResult>)>& on_result) {
  signature_.add_round(list_fingerprints(round), true);
  lock_timeout_us_ = round.lock_timeout_us;
  proto::RoundRequest request;
  try {
    request = make_request(round, 0, Cause::commit);
  } catch (const Error&) {
    return false;
  }
  attempt_->run_round(
      std::move(request), !round.parts.empty(),
      [part_count = std::ssize(round.parts), catalog_version = round.catalog_version.value_or(0),
       on_result = std::move(on_result)](const auto& reply) {
        if (reply.has_error()) return on_result(kv::decode_error(reply.error()));
        on_result(decode_reply(reply, part_count, true, catalog_version));
      });
  return true;
}

Task<proto::RoundResult> CurrentRounds::run_round(kv::Round& round,
                                                  std::span<const Fingerprint> fingerprints) {
  lock_timeout_us_ = round.lock_timeout_us;
  has_changed_schema_ = has_changed_schema_ || round.is_schema_change;
  if (round.commit) {
    co_return co_await run_under_locks(round, find_sites(&OperationList::needs_request),
                                       Cause::commit);
  }
  proto::RoundResult result;
  LocalAnswer answer{.cause = Cause::error_or_no_write};
  if (!round.parts.empty()) answer = co_await try_locally(round, fingerprints, result);
  if (answer.kind == Kind::answered) co_return result;

  // Earlier results that must be validated anyway share the round. The others stay unlocked, so
  // their rows are not held for a round trip longer.
  SiteMask other_sites = answer.cause == Cause::error_or_no_write ? round.speculative_sites : 0;
  if (!round.parts.empty() && (std::exchange(has_snapshot_reads_, false) ||
                               get_speculation().get_byte_count() > max_listed_bytes)) {
    other_sites = ~SiteMask{0};
  }
  result = co_await run_under_locks(round, other_sites, answer.cause);
  record_locked_results(round, result, answer.cause);
  if (!round.parts.empty()) co_await prove_earlier_results(round, result);
  co_return result;
}

proto::RoundResult* CurrentRounds::answer_inline(kv::Round& round,
                                                 std::span<const Fingerprint> fingerprints,
                                                 TimePoint now) {
  if (speculation_->get_byte_count() > max_listed_bytes ||
      find_obstacle(round, fingerprints, now)) {
    return nullptr;
  }
  lock_timeout_us_ = round.lock_timeout_us;
  if (!speculation_->has_late_locking_key_spaces())
    speculation_->set_late_locking_key_spaces(router_.mirrors.get_mirrored_key_spaces());
  LocalCopies copies(router_.mirrors, router_.home_site, now, first_position_,
                     router_.get_position());
  proto::RoundResult& result = router_.inline_result;
  if (speculation_->answer_round(round, copies, router_.executor, false, result).kind !=
      Kind::answered)
    return nullptr;
  result.set_catalog_status(get_local_catalog_status(round, result, /*is_position_new=*/false));
  return &result;
}

Task<std::optional<proto::RoundResult>> CurrentRounds::run_small_read(
    kv::Round& round, std::span<const Fingerprint> fingerprints, bool may_lock) {
  lock_timeout_us_ = round.lock_timeout_us;
  proto::RoundResult result;
  const LocalAnswer answer = co_await try_locally(round, fingerprints, result);
  if (answer.kind == Kind::answered) co_return result;
  if (!may_lock) co_return std::nullopt;
  kv::Round declinable = round;
  declinable.commit = false;
  declinable.has_savepoint = true;  // So that the earlier locks outlast a site's refusal.
  for (kv::Part& part : declinable.parts) part.may_decline = true;
  const Cause cause = round.may_speculate ? answer.cause : Cause::read;
  result = co_await run_under_locks(declinable, 0, cause);
  if (has_error_code(result, declined_read_code)) co_return std::nullopt;
  record_locked_results(round, result, cause);
  co_await prove_earlier_results(round, result);
  co_return result;
}

// Returns why `round` may not use this node's copies, if there is a reason.
std::optional<Cause> CurrentRounds::find_obstacle(const kv::Round& round,
                                                  std::span<const Fingerprint> fingerprints,
                                                  TimePoint now) {
  if (!first_position_ && router_.mirrors.get_mirrored_key_spaces()->empty()) {
    return Cause::not_mirrored;
  }
  if (has_changed_schema_) return Cause::not_mirrored;
  if (!round.may_speculate) return Cause::speculation_off;
  if (std::ranges::any_of(fingerprints,
                          std::bind_front(&ValidationFailures::forbids_speculation, &failures_))) {
    return Cause::failed_validation;
  }
  if (const auto cause = router_.history.predict_failure(fingerprints, now)) return cause;
  if (!first_position_ && router_.get_initial_timestamp() == 0) return Cause::mirror_behind;
  return std::nullopt;
}

Task<LocalAnswer> CurrentRounds::try_locally(kv::Round& round,
                                             std::span<const Fingerprint> fingerprints,
                                             proto::RoundResult& result) {
  if (round.is_schema_change && locks_catalog(round)) {
    round.may_speculate = false;
    if (is_deferrable(round) && get_speculation().get_byte_count() <= max_listed_bytes) {
      result = defer_round(round, get_speculation());
      co_return LocalAnswer{Kind::answered};
    }
    co_return LocalAnswer{.cause = Cause::not_mirrored};
  }
  Speculation& speculation = get_speculation();
  if (speculation.get_byte_count() > max_listed_bytes) {
    co_return LocalAnswer{.cause = Cause::too_large};
  }
  std::optional<Cause> obstacle =
      find_obstacle(round, fingerprints, router_.environment.get_time());
  const bool is_position_new = !obstacle && !first_position_;
  if (is_position_new) {
    first_program_hash_ = fingerprints.empty() ? 0 : fingerprints.front().program_hash;
    first_position_ = co_await router_.confirm_first_position(first_program_hash_);
    if (!first_position_) obstacle = Cause::mirror_behind;
    if (speculation.get_timestamp() == 0)
      speculation.set_timestamp(router_.get_initial_timestamp());
  }
  round.may_speculate = !obstacle;
  const bool locks_at_once = obstacle == Cause::not_mirrored || obstacle == Cause::speculation_off;
  speculation.set_late_locking_key_spaces(
      locks_at_once ? nullptr : router_.mirrors.get_mirrored_key_spaces());
  const bool has_locked_rows = std::ranges::all_of(round.parts, [&](const kv::Part& part) {
    const OperationList* list = speculation.find_list(part.site);
    return part.site != router_.home_site && list != nullptr && list->has_locks();
  });
  LocalAnswer answer;
  if (!obstacle || has_locked_rows) answer = co_await search_timestamp(round, result);
  answer.cause = obstacle.value_or(answer.cause);
  if (answer.kind == Kind::answered)
    result.set_catalog_status(get_local_catalog_status(round, result, is_position_new));
  co_return answer;
}

proto::CatalogStatus CurrentRounds::get_local_catalog_status(const kv::Round& round,
                                                             const proto::RoundResult& result,
                                                             bool is_position_new) const {
  // Locked rows came with the reply to an earlier round.
  if (!result.is_speculative()) return proto::CATALOG_SPECULATED;
  const proto::ReadPosition& position = *router_.get_position();
  if (!has_catalog_of(position, round) ||
      speculation_->get_timestamp() > position.catalog_timestamp())
    return proto::CATALOG_UNKNOWN;
  return is_position_new ? proto::CATALOG_CONFIRMED : proto::CATALOG_SPECULATED;
}

// Returns an answer or a refusal.
Task<LocalAnswer> CurrentRounds::search_timestamp(kv::Round& round, proto::RoundResult& result) {
  TimePoint now = router_.environment.get_time();
  const TimePoint deadline = now + Router::max_local_wait;
  for (; now < deadline; now = router_.environment.get_time()) {
    LocalCopies copies(router_.mirrors, router_.home_site, now, first_position_,
                       router_.get_position());
    LocalAnswer answer = speculation_->answer_round(round, copies, router_.executor, false, result);
    if (answer.kind == Kind::needs_worker)
      answer = co_await search_on_worker(round, copies, result);
    if (answer.kind == Kind::outdated) {
      record_failed_validation(answer.site, *answer.outdated_operation);
      throw make_validation_error(answer.site);
    }
    if (answer.kind != Kind::must_wait) co_return answer;
    // Only a new position tells this node that its idle site has closed a later timestamp.
    const bool needs_position =
        answer.site == router_.home_site && copies.get_copy(answer.site).is_fresh;
    co_await router_.wait_for_view(answer.site, answer.seen_view, needs_position, deadline);
  }
  co_return LocalAnswer{.cause = Cause::mirror_behind};
}

// The worker owns what it uses, because the transaction may end meanwhile.
Task<LocalAnswer> CurrentRounds::search_on_worker(kv::Round& round, LocalCopies copies,
                                                  proto::RoundResult& result) {
  struct Job {
    std::shared_ptr<Speculation> speculation;
    kv::Round round;
    LocalCopies copies;
    LocalAnswer answer;
    proto::RoundResult result;
  };
  const auto job = std::make_shared<Job>(speculation_, round, std::move(copies));
  const Future<bool> finished;
  router_.environment.run_in_background(
      [job, &executor = router_.executor] {
        job->answer =
            job->speculation->answer_round(job->round, job->copies, executor, true, job->result);
      },
      [resolve = finished.get_resolver()] { resolve(true); });
  co_await finished;
  result = std::move(job->result);
  co_return std::move(job->answer);
}

proto::RoundRequest CurrentRounds::make_request(const kv::Round& round, SiteMask other_sites,
                                                Cause cause) {
  proto::RoundRequest request;
  request.set_commit(round.commit);
  encode_parts(round, speculation_.get(), other_sites, request);
  request.set_min_timestamp(round.checks_locks && router_.get_position()
                                ? router_.get_position()->catalog_timestamp()
                                : round.min_timestamp);
  request.set_is_schema_change(round.is_schema_change);
  request.set_min_age_us(round.min_age_us);
  request.set_record_outcome(round.record_outcome);
  if (round.catalog_version.has_value()) request.set_catalog_version(*round.catalog_version);
  // The locks must outlast an error until the earlier results are proven.
  request.set_has_savepoint(round.has_savepoint || (!round.commit && has_unlocked_results()));
  request.set_lock_timeout_us(lock_timeout_us_);
  signature_.fill_request(request);

  const bool is_remote = std::ranges::any_of(
      request.parts(), [this](const auto& part) { return part.site() != router_.home_site; });
  if (is_remote || (round.commit && has_remote_writes_)) ++round_trips_[cause];
  if (is_remote && !round.commit && !round.is_schema_change) log_round_trip(round, cause, router_);
  if (round.commit && first_position_)
    router_.record_commit(first_program_hash_, is_remote || has_remote_writes_);
  if (!attempt_) attempt_ = router_.environment.begin_attempt(session_id_, start_time_);
  has_sent_commit_ = has_sent_commit_ || round.commit;
  if (round.commit) attempt_->set_catalog_listener(catalog_listener_);
  return request;
}

Task<proto::RoundResult> CurrentRounds::run_under_locks(const kv::Round& round,
                                                        SiteMask other_sites, Cause cause) {
  other_sites &= find_sites(&OperationList::has_unsent_operations);
  if (round.parts.empty() && other_sites == 0 && !round.record_outcome &&
      !((round.commit || round.checks_locks) && attempt_)) {
    co_return make_result_without_rows();
  }
  proto::RoundRequest request = make_request(round, other_sites, cause);
  absl::InlinedVector<SiteId, 8> sites;
  for (const proto::EncodedPart& part : request.parts()) sites.push_back(part.site());
  record_lockers(round, sites);
  const Future<proto::RoundReply> received;
  attempt_->run_round(std::move(request), !round.parts.empty(), received.get_resolver());
  is_round_outstanding_ = true;
  is_interruptible_ = !round.parts.empty();
  if (is_interrupted_) interrupt_round();
  const proto::RoundReply reply = co_await received;
  is_round_outstanding_ = false;

  if (const OperationList* list =
          speculation_ ? speculation_->find_list(reply.differing_site()) : nullptr) {
    record_failed_validation(list->get_site(),
                             list->get_unsent_operation(reply.differing_result_number()));
  }
  if (reply.has_error()) throw kv::decode_error(reply.error());
  if (!round.commit) {
    has_remote_writes_ = reply.has_remote_writes();
    // A timestamp of 0 would mean that the transaction has taken no locks.
    const LogicalTime timestamp = std::max<std::uint64_t>(reply.timestamp(), 1);
    get_speculation().set_locked_timestamp(timestamp);
    for (const SiteId site : sites) speculation_->get_list(site).mark_sent(timestamp);
    // A retry's remembered locks may be at sites without a part.
    for (SiteId site = 0; const std::string& report : reply.lock_reports()) {
      if (!report.empty()) speculation_->get_list(site).set_report(timestamp, report);
      ++site;
    }
  }
  co_return decode_reply(reply, std::ssize(round.parts), round.commit,
                         round.catalog_version.value_or(0));
}

void CurrentRounds::record_lockers(const kv::Round& round, std::span<const SiteId> sites) {
  const auto record_operation = [this](SiteId site, const kv::Operation& operation,
                                       bool may_write) {
    const kv::Operation::Summary& summary = operation.get_summary();
    const bool is_exclusive = summary.has_locking_clause || (may_write && !summary.has_reservation);
    if (!is_exclusive || lockers_.size() == max_locker_count) return;
    auto locker = router_.history.record_locker({site, operation}, router_.environment.get_time());
    if (locker) lockers_.push_back(std::move(locker));
  };
  for (const kv::Part& part : round.parts) {
    for (const kv::Operation& operation : part.operations)
      record_operation(part.site, operation, round.may_write);
  }
  for (const SiteId site : sites) {
    for (const ListedOperation& listed : get_speculation().get_list(site).get_unsent_operations()) {
      record_operation(site, listed.operation, listed.may_write);
    }
  }
}

void CurrentRounds::record_locked_results(kv::Round& round, const proto::RoundResult& result,
                                          Cause cause) {
  // A reader may have to validate its results after a snapshot, and speculation may replay them.
  const bool is_needed =
      round.read_options.has_value()
          ? !round.get_read_options().is_read_only
          : !has_changed_schema_ && !router_.mirrors.get_mirrored_key_spaces()->empty();
  for (int index = 0; index < std::ssize(round.parts); ++index) {
    speculation_->get_list(round.parts[index].site)
        .append_sent_part(
            round.parts[index], result.parts(index),
            {.may_write = round.may_write, .is_replayable = cause != Cause::too_large}, is_needed);
  }
  if (speculation_ && speculation_->get_byte_count() > max_listed_bytes) {
    has_discarded_reads_ = true;
    for (const auto& list : speculation_->get_lists()) list->drop_sent_operations();
  }
}

Task<> CurrentRounds::validate_sites(SiteMask sites, Cause cause) {
  const kv::Round empty_round;
  co_await run_under_locks(empty_round, sites & find_sites(&OperationList::has_unlocked_results),
                           cause);
}

// A result under locks is of the present, so before the client sees it, the earlier ones must be
// shown to be true together with it: on this node's copies if possible, and otherwise under locks.
Task<> CurrentRounds::prove_earlier_results(const kv::Round& round,
                                            const proto::RoundResult& result) {
  if (has_part_error(result)) {
    co_await validate_sites(round.speculative_sites, Cause::error_or_no_write);
  }
  if (!has_unlocked_results()) co_return;
  kv::Round empty_round;
  proto::RoundResult empty_result;
  const LocalAnswer answer = co_await search_timestamp(empty_round, empty_result);
  if (answer.kind != Kind::answered) co_await validate_sites(~SiteMask{0}, Cause::earlier_result);
}

void CurrentRounds::record_failed_validation(SiteId site, const kv::Operation& operation) {
  has_failed_validation_ = true;
  failures_.add_failure({site, operation});
  router_.history.record_failed_validation({site, operation}, has_used_snapshot_, start_time_,
                                           router_.environment.get_time());
}

Task<> CurrentRounds::lock_all_results() { return validate_sites(~SiteMask{0}, Cause::read); }

Task<> CurrentRounds::release_locks(LogicalTime timestamp) {
  CHECK(!has_unlocked_results());
  kv::Round release;
  release.commit = true;
  release.min_timestamp = timestamp;
  try {
    co_await run_under_locks(release, 0, Cause::read);
  } catch (const Error& error) {
    // The release writes nothing, so an unknown outcome is as retryable as an abort.
    if (error.is_retryable()) throw;
    throw Error(error_code::serialization_failure, "the transaction could not release its locks");
  }
  attempt_.reset();
  has_snapshot_reads_ = has_used_snapshot_ = true;
  get_speculation().release_locks(timestamp);
}

void CurrentRounds::record_snapshot_reads(kv::Round& round, const proto::RoundResult& result,
                                          LogicalTime timestamp) {
  has_snapshot_reads_ = has_used_snapshot_ = true;
  read_byte_count_ += result.ByteSizeLong();
  // No site would repeat more in one round.
  if (has_discarded_reads_ || read_byte_count_ > kv::max_transaction_bytes ||
      get_speculation().get_byte_count() > max_listed_bytes) {
    return discard_reads();
  }
  for (int index = 0; index < std::ssize(round.parts); ++index) {
    OperationList& list = speculation_->get_list(round.parts[index].site);
    list.append_part(round.parts[index], result.parts(index), {});
    list.mark_proven(timestamp);
  }
  speculation_->set_timestamp(timestamp);
}

void CurrentRounds::discard_reads() {
  has_discarded_reads_ = true;
  if (has_snapshot_reads_) speculation_.reset();
}

void CurrentRounds::check_reads_can_be_validated() const {
  if (!has_discarded_reads_ && find_sites(&OperationList::has_unsent_error) == 0) return;
  Error error(error_code::serialization_failure,
              "could not serialize access: rows that the transaction read may have changed");
  error.hint = "Retry the transaction, or read the rows with FOR UPDATE.";
  throw std::move(error);
}

void CurrentRounds::cancel_round(bool expects_retry) {
  if (!attempt_) return;
  if (expects_retry) attempt_->expect_retry();
  attempt_->cancel();
}

void CurrentRounds::interrupt_round() {
  is_interrupted_ = true;
  if (is_round_outstanding_ && is_interruptible_) attempt_->interrupt();
}

void CurrentRounds::abort_attempt(bool expects_retry) {
  if (attempt_ && expects_retry) attempt_->expect_retry();
  attempt_.reset();
  lockers_.clear();
  speculation_.reset();
  is_round_outstanding_ = false;
}

}  // namespace interlock::txn
