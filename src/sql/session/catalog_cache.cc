#include "sql/session/catalog_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/big_endian.h"
#include "base/future.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "kv/write_batch.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

// A schema change is prepared for one round trip, unless the links to its site drop messages.
constexpr Duration prepared_change_timeout = 1s;

// A confirmation that takes longer has crossed the WAN, to a voter in another region.
constexpr Duration max_fast_confirmation = 20ms;
constexpr Duration lease_renewal_interval = catalog_lease_duration / 5;
constexpr Duration lease_renewal_duration = 3s;  // From the last use of the lease.

enum class CatalogReadMode { snapshot, leader };

Error make_catalog_timeout_error(Duration timeout) {
  return {error_code::serialization_failure,
          fmt::format("could not read the catalog at the home site within {} ms",
                      to_milliseconds(timeout))};
}

// Runs one round of `transaction` at the home site. Throws Error.
Task<proto::OperationResult> run_catalog_round(Engine& engine, kv::Transaction& transaction,
                                               kv::Round round, proto::Operation operation,
                                               std::optional<Duration> timeout = {}) {
  kv::Part& part = round.get_part(engine.transactions.get_home_site());
  part.operations.emplace_back(std::move(operation));
  const Future<Result<proto::RoundResult>> finished;
  transaction.run_round(std::move(round), finished.get_resolver());
  TimerQueue::Timer timer;
  if (timeout) {
    timer = engine.start_timer(*timeout, [resolve = finished.get_resolver()] {
      resolve(Error(error_code::serialization_failure,
                    "a schema change is in doubt: the home site has not learned its outcome"));
    });
  }
  Result<proto::RoundResult> result = co_await finished;
  if (!result.has_value()) {
    // The read wrote nothing, so an unknown outcome is as retryable as an abort.
    if (!result.error().is_retryable()) result.error().code = error_code::serialization_failure;
    throw Error(result.error());
  }
  if (result->parts(0).has_error()) throw kv::decode_error(result->parts(0).error());
  co_return std::move(*result->mutable_parts(0)->mutable_results(0));
}

Task<Catalog> run_catalog_read(Engine& engine, CatalogReadMode mode, proto::Operation operation,
                               std::optional<Duration> timeout = {}) {
  kv::Round round;
  round.commit = true;
  if (mode == CatalogReadMode::snapshot) round.read_options = {.is_read_only = true};
  const std::unique_ptr<kv::Transaction> transaction = engine.transactions.begin_transaction(0);
  Task<proto::OperationResult> read =
      run_catalog_round(engine, *transaction, std::move(round), std::move(operation), timeout);
  const proto::OperationResult rows = co_await read;
  co_return decode_catalog(rows);
}

// Releases before 0.3.1 had no max_catalog_bytes. The lock of the first page covers the later ones.
Task<Catalog> read_catalog_pages(Engine& engine) {
  const std::unique_ptr<kv::Transaction> transaction = engine.transactions.begin_transaction(0);
  proto::OperationResult rows;
  for (kv::KeyRange range = get_catalog_range();;) {
    const bool is_commit = range.begin.empty();
    proto::Operation operation =
        make_scan_operation({is_commit ? range.end : range.begin, range.end});
    operation.set_page_bytes(max_catalog_bytes);
    kv::Round round;
    round.commit = is_commit;
    round.lock_timeout_us = catalog_decision_timeout.count();
    Task<proto::OperationResult> read =
        run_catalog_round(engine, *transaction, std::move(round), std::move(operation));
    const proto::OperationResult page = co_await read;
    rows.mutable_data()->append(page.data());
    if (is_commit) co_return decode_catalog(rows);
    range.begin = page.resume_key();
  }
}

Task<Catalog> read_snapshot_catalog(Engine& engine) {
  try {
    Task<Catalog> read =
        run_catalog_read(engine, CatalogReadMode::snapshot, make_catalog_read_operation());
    co_return co_await read;
  } catch (const Error& error) {
    if (error.code != error_code::program_limit_exceeded) throw;
  }
  co_return co_await read_catalog_pages(engine);
}

// The read of a snapshot waits for a prepared change, and fails if that is in doubt.
Task<std::uint64_t> read_decided_version(Engine& engine, Duration timeout) {
  Task<Catalog> read = run_catalog_read(engine, CatalogReadMode::snapshot,
                                        make_get_operation(make_catalog_version_key()), timeout);
  const Catalog row = co_await read;
  co_return row.get_version();
}

// Returns the version of the last change that the leader knows to have committed, without a wait.
Task<std::uint64_t> read_leader_version(Engine& engine) {
  Task<Catalog> read = run_catalog_read(
      engine, CatalogReadMode::leader,
      make_unlocked_scan_operation(get_catalog_range(CatalogRowKind::catalog_version)));
  const Catalog row = co_await read;
  co_return row.get_version();
}

CatalogChange decode_prepared_change(std::string_view writes) {
  CatalogChange change;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.key == make_catalog_version_key()) {
      change.version = load_big_endian(write.value);
    } else {
      std::optional<std::string>& row = change.writes[std::string(write.key)];
      row =
          write.kind == kv::WriteKind::put ? std::optional(std::string(write.value)) : std::nullopt;
    }
  });
  return change;
}

bool changes_access(const Catalog& before, const Catalog& after, const CatalogChange& change) {
  const auto list_access_keys = [](const Catalog& source) {
    absl::flat_hash_set<std::string> keys;
    for (const DatabaseId database : source.list_database_ids()) {
      for (const OwnedObject& object : list_owned_objects(source.select_database(database)))
        keys.insert(make_stored_key(database, object.access_key));
    }
    return keys;
  };
  const auto earlier_keys = list_access_keys(before);
  const auto later_keys = list_access_keys(after);
  return std::ranges::any_of(change.writes, [&](const auto& write) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(write.first);
    return kind == CatalogRowKind::user ||
           (kind == CatalogRowKind::access &&
            earlier_keys.contains(write.first) == later_keys.contains(write.first));
  });
}

}  // namespace

void CatalogCache::update_selection(Selection& selection, DatabaseId database) const {
  const auto update = [database](std::shared_ptr<const Catalog>& selected,
                                 const std::shared_ptr<const Catalog>& source) {
    if (!source) {
      selected.reset();
    } else if (!selected || selected->get_version() != source->get_version() ||
               database == initial_database) {
      selected = select_database(source, database);
    }
  };
  update(selection.catalog, catalog_);
  update(selection.prepared_catalog, prepared_catalog_);
}

std::shared_ptr<const CatalogCache::Selection> CatalogCache::open_selection(DatabaseId database) {
  std::shared_ptr<Selection> selection = selections_[database].lock();
  if (!selection) {
    selections_[database] = selection = std::make_shared<Selection>();
    update_selection(*selection, database);
  }
  return selection;
}

void CatalogCache::request_load(LoadCallback on_loaded) {
  queued_callbacks_.push_back(std::move(on_loaded));
  if (task_ && !task_.is_done()) return;
  task_ = serve_requests();
  task_.start();
}

bool CatalogCache::use_lease() {
  if (engine_.transactions.get_cluster_version() < ClusterVersion::v5) return false;
  lease_use_time_ = engine_.environment.get_time();
  if (!renewal_timer_ && needs_renewal())
    renewal_timer_ = engine_.start_timer(0us, [this] { start_renewal(); });
  return !may_be_outdated_ && lease_use_time_ < lease_start_time_ + catalog_lease_duration &&
         engine_.environment.get_wall_time() < lease_start_wall_time_ + catalog_lease_duration;
}

bool CatalogCache::needs_renewal() const {
  const TimePoint now = engine_.environment.get_time();
  if (is_confirmation_slow_) return now <= lease_use_time_ + lease_renewal_duration;
  return lease_use_time_ > lease_start_time_ + catalog_lease_duration / 2 &&
         now < lease_start_time_ + catalog_lease_duration;
}

// Renewals overlap, because one may take most of a lease.
void CatalogCache::start_renewal() {
  renewal_timer_.reset();
  renewals_.remove_if([](const Task<>& renewal) { return renewal.is_done(); });
  if (!needs_renewal()) return;
  renewal_timer_ = engine_.start_timer(lease_renewal_interval, [this] { start_renewal(); });
  renewals_.emplace_back(run_renewal()).start();
}

Task<> CatalogCache::run_renewal() {
  const Stamp request = take_stamp();
  try {
    const std::optional<std::uint64_t> version = co_await confirm_version(catalog_lease_duration);
    if (version) renew_lease(*version, request);
  } catch (const Error&) {
    is_confirmation_slow_ = false;  // It is too slow for a lease, or there is no leader.
  }
}

Task<std::optional<std::uint64_t>> CatalogCache::confirm_version(Duration timeout) {
  const TimePoint start_time = engine_.environment.get_time();
  Task<std::optional<std::uint64_t>> confirmation =
      engine_.transactions.confirm_catalog_version(timeout);
  const std::optional<std::uint64_t> version = co_await confirmation;
  is_confirmation_slow_ = engine_.environment.get_time() - start_time > max_fast_confirmation;
  co_return version;
}

CatalogCache::Stamp CatalogCache::take_stamp() const {
  return {engine_.environment.get_time(), engine_.environment.get_wall_time(), expiry_count_};
}

void CatalogCache::renew_lease(std::uint64_t version, Stamp request) {
  if (version != catalog_->get_version() || prepared_catalog_ ||
      request.expiry_count != expiry_count_)
    return;
  if (request.time >= lease_start_time_) {
    lease_start_time_ = request.time;
    lease_start_wall_time_ = request.wall_time;
  }
  may_be_outdated_ = false;
}

void CatalogCache::expire_lease() {
  may_be_outdated_ = true;
  ++expiry_count_;
}

Task<> CatalogCache::serve_requests() {
  while (!queued_callbacks_.empty()) {
    const std::vector<LoadCallback> callbacks = std::exchange(queued_callbacks_, {});
    std::optional<Error> failure;
    try {
      co_await confirm_and_load();
    } catch (const Error& error) {
      failure = error;
    }
    for (const LoadCallback& callback : callbacks) callback(failure);
  }
}

Task<> CatalogCache::confirm_and_load() {
  const TimePoint deadline = engine_.environment.get_time() + catalog_load_timeout;
  for (Stamp request = take_stamp(); request.time < deadline; request = take_stamp()) {
    const std::optional<std::uint64_t> version = co_await confirm_version(deadline - request.time);
    if (!version) {
      co_await load_decided_catalog(/*may_be_prepared=*/true);
      co_return;
    }
    if (*version == catalog_->get_version()) {
      set_prepared_change(std::nullopt);
      co_return renew_lease(*version, request);
    }
    expire_lease();
    // Only the sessions that a prepared change concerns wait for its decision.
    const std::optional<CatalogChange> change = co_await read_prepared_change();
    bool has_base = change && change->version == get_site_version() && prepared_catalog_;
    if (change && !has_base) {
      const std::uint64_t committed_version = co_await read_leader_version(engine_);
      has_base = committed_version == catalog_->get_version();
    }
    if (has_base) {
      set_prepared_change(change);
    } else {
      co_await load_decided_catalog(/*may_be_prepared=*/change.has_value());
    }
    if (*version == get_site_version() ||
        !Catalog::is_later_version(*version, catalog_->get_version())) {
      co_return;
    }
  }
  throw make_catalog_timeout_error(catalog_load_timeout);
}

// Only the read of the version has a short timeout, because a large catalog takes long to read.
Task<> CatalogCache::load_decided_catalog(bool may_be_prepared) {
  try {
    std::optional<std::uint64_t> version;
    if (may_be_prepared) version = co_await read_decided_version(engine_, prepared_change_timeout);
    if (version != catalog_->get_version()) {
      Catalog catalog = co_await read_snapshot_catalog(engine_);
      if (catalog.get_version() != catalog_->get_version())
        catalog_ = std::make_shared<Catalog>(std::move(catalog));
    }
    co_return set_prepared_change(std::nullopt);
  } catch (const Error& error) {
    if (!error.is_retryable()) throw;
  }
  co_await load_undecided_catalog();
}

// A change that is decided between the reads is in the second one.
Task<> CatalogCache::load_undecided_catalog() {
  const std::optional<CatalogChange> change = co_await read_prepared_change();
  const std::uint64_t version = co_await read_leader_version(engine_);
  if (version != catalog_->get_version()) {
    Task<Catalog> read =
        run_catalog_read(engine_, CatalogReadMode::leader, make_unlocked_catalog_read_operation());
    Catalog catalog = co_await read;
    catalog_ = std::make_shared<Catalog>(std::move(catalog));
  }
  set_prepared_change(change);
}

Task<std::optional<CatalogChange>> CatalogCache::read_prepared_change() {
  proto::SiteCall call;
  call.set_site(engine_.transactions.get_home_site());
  call.set_name(std::string(kv::site_call::read_prepared_writes));
  call.add_arguments(get_catalog_range().begin);
  call.add_arguments(get_catalog_range().end);
  const Future<Result<proto::TextTable>> answered;
  engine_.transactions.call_site(std::move(call), answered.get_resolver());
  const Result<proto::TextTable> answer = co_await answered;
  if (!answer.has_value()) throw Error(answer.error());
  CatalogChange change = decode_prepared_change(answer->rows(0).values(0));
  if (change.version == 0) co_return std::nullopt;
  co_return change;
}

// The cached version was read after `change`. So it is the one that the change starts from, unless
// the change has been decided.
void CatalogCache::set_prepared_change(const std::optional<CatalogChange>& change) {
  if (!change || !Catalog::is_later_version(change->version, catalog_->get_version())) {
    prepared_catalog_.reset();
    has_prepared_access_change_ = false;
  } else if (!prepared_catalog_ || prepared_catalog_->get_version() != change->version) {
    prepared_catalog_ = std::make_shared<Catalog>(catalog_->apply_change(*change));
    has_prepared_access_change_ = changes_access(*catalog_, *prepared_catalog_, *change);
    expire_lease();
  }
  std::erase_if(selections_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [database, selection] : selections_)
    update_selection(*selection.lock(), database);
}

Task<> load_catalog(Engine& engine, Duration timeout) {
  const Future<std::optional<Error>> loaded;
  engine.catalog_cache.request_load(loaded.get_resolver());
  const auto timer = engine.start_timer(timeout, [timeout, resolve = loaded.get_resolver()] {
    resolve(make_catalog_timeout_error(timeout));
  });
  std::optional<Error> error = co_await loaded;
  if (error) throw std::move(*error);
}

Task<std::optional<Error>> wait_for_catalog_decision(Engine& engine, Duration timeout) {
  try {
    co_await read_decided_version(engine, timeout);
    co_return std::nullopt;
  } catch (const Error& error) {
    co_return error;
  }
}

Task<std::optional<Error>> reload_catalog(Engine& engine, Duration decision_timeout) {
  co_await load_catalog(engine);
  if (!engine.catalog_cache.get_prepared_catalog()) co_return std::nullopt;
  std::optional<Error> error = co_await wait_for_catalog_decision(engine, decision_timeout);
  if (!error) co_await load_catalog(engine);
  co_return error;
}

}  // namespace interlock::sql
