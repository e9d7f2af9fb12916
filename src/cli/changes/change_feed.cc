#include "cli/changes/change_feed.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <deque>
#include <map>
#include <set>
#include <system_error>

#include "base/big_endian.h"
#include "base/error.h"
#include "base/serialization.h"
#include "cli/changes/change_encoder.h"
#include "cli/changes/initial_scan.h"
#include "cli/changes/page_fetcher.h"
#include "cli/common/parallel.h"
#include "net/event_loop.h"
#include "site/log_page.h"
#include "site/replicated_state.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"

namespace interlock::cli {
namespace {

constexpr std::uint32_t cursor_format_version = 2;
// Without a newer cursor, a reader of a quiet cluster would fall behind the sites' logs.
constexpr Duration idle_cursor_interval = 10s;
// A consumer stores a cursor some time after it is printed, so the sites keep the log for the
// cursors of this long.
constexpr Duration consumer_delay = 1min;
constexpr int max_scan_count = 20;
constexpr Duration progress_interval = 250ms;
// Counting reports leaves out the time for which a slow consumer blocks the output.
constexpr std::int64_t consumer_report_count = consumer_delay / progress_interval;
constexpr Duration stall_report_interval = 30s;

// Thread-safe.
void write_stdout(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "stdout");
  }
}

SiteSet get_row_sites(const kv::Topology& topology) {
  return topology.get_sites(kv::SiteState::active, kv::SiteState::draining);
}

bool has_prepare(const proto::LogPage& page, TransactionId id) {
  return std::ranges::any_of(page.entries(), [id](const proto::LogPage::Entry& entry) {
    google::protobuf::Arena arena;
    return !entry.payload().empty() &&
           std::ranges::any_of(
               site::ReplicatedState::parse_entry(entry.payload(), arena)->records(),
               [id](const proto::Record& record) {
                 return record.prepare().transaction_id() == to_integer(id);
               });
  });
}

proto::ChangeCursor parse_cursor(const std::string& text, const kv::Topology& topology) {
  const SiteId site_count = topology.sites.size();
  proto::ChangeCursor cursor;
  if (std::string bytes;
      !absl::WebSafeBase64Unescape(text, &bytes) || !parse_message(bytes, cursor) ||
      cursor.positions().empty() || SiteId(cursor.positions_size()) > site_count ||
      (topology.has_founding_sites() && SiteId(cursor.positions_size()) != site_count)) {
    throw_error(error_code::invalid_parameter_value,
                "--cursor is \"{}\", expected a cursor of a cluster of {} sites", text, site_count);
  }
  if (cursor.format_version() > cursor_format_version) {
    throw_error(error_code::feature_not_supported,
                "--cursor has format_version={}, but this build reads only up to {}",
                cursor.format_version(), cursor_format_version);
  }
  // The version is the last field.
  if (cursor.format_version() == 0 && cursor.positions(0).history_id() != 0) {
    throw_error(error_code::invalid_parameter_value, "--cursor \"{}\" is truncated", text);
  }
  return cursor;
}

class ChangeFeed {
 public:
  explicit ChangeFeed(const std::vector<std::string>& connection_strings)
      : endpoints_(connection_strings),
        topology_(endpoints_.fetch_topology()),
        create_follower_([this](SiteId site, std::stop_token stop_token) {
          return LogFollower({endpoints_, site, std::move(stop_token)}, proto::LogReader::FEED,
                             reader_id_);
        }),
        sites_(max_site_count) {}

  void resume_at_cursor(const std::string& text) {
    const proto::ChangeCursor cursor = parse_cursor(text, topology_);
    if (cursor.database_oid() != 0 && cursor.database_oid() != database_oid_) {
      throw_error(site::invalid_position,
                  "--cursor is of the database with oid={}, but the connection's has oid={}",
                  cursor.database_oid(), database_oid_);
    }
    if (cursor.reader_id() != 0) reader_id_ = cursor.reader_id();
    closed_report_count_ = cursor.closed_report_count();
    seek_cursor(cursor);
    sql::RowsByKey rows = fetch_rows(sql::get_catalog_range(), 0);
    const std::uint64_t current_version = load_big_endian(rows[sql::make_catalog_version_key()]);
    // A cursor of cluster version 2 precedes the whole history.
    const std::uint64_t version = cursor.format_version() != 0
                                      ? cursor.catalog_version()
                                      : sql::get_early_version(current_version);
    if (sql::Catalog::is_later_version(version, current_version)) {
      throw_error(site::invalid_position,
                  "--cursor has catalog_version={}, which is later than the cluster's, {}", version,
                  current_version);
    }
    sql::CatalogRollback rollback(version, current_version);
    const sql::RowsByKey history_rows = fetch_rows(sql::get_catalog_history_range(), 0);
    rollback.add_stored_rows(history_rows);
    if (!rollback.is_complete()) read_logged_history(cursor, rollback);
    rollback.restore_rows(rows);
    apply_catalog_rows(kv::WriteKind::put, rows);
    encoder_.check_database();
    encoder_.require_history_through(current_version);
    if (!sql::has_complete_history(history_rows, version, current_version)) {
      check_missed_changes(current_version);
      seek_cursor(cursor);
    }
  }

  // Starts at a new timestamp, and prints the tables as of it if `has_initial_scan`.
  void start_now(bool has_initial_scan) {
    for (int scan_count = 1;; ++scan_count) {
      std::optional<sql::RowsByKey> rows;
      while (!rows) rows = try_start();
      const nlohmann::ordered_json schema = apply_catalog_rows(kv::WriteKind::put, *rows);
      encoder_.check_database();
      if (!has_initial_scan) break;
      print_scan_schema(schema);
      try {
        print_scan_rows();
        break;
      } catch (const Error& error) {
        if (error.code != site::snapshot_too_old || scan_count == max_scan_count) throw;
        fmt::print(stderr, "Starting again: {}\n", error.message);
        failed_table_names_.insert(error.table_name);
      }
      print_scan_schema(apply_catalog_rows(kv::WriteKind::erase, *rows));
    }
    held_timestamp_ = 0;
  }

  [[noreturn]] void print_transactions() {
    // An earlier process may have finished with such a site, and not told it.
    for (const SiteId site :
         topology_.get_sites(kv::SiteState::closed, kv::SiteState::closed) - merger_->get_sites()) {
      if (site > merger_->get_max_site()) continue;
      release_countdowns_[site] =
          std::max<std::int64_t>(consumer_report_count - closed_report_count_, 1);
    }
    print_cursor();
    for (TimePoint print_time = net::read_clock();; read_needed_page()) {
      const TimePoint now = net::read_clock();
      while (const std::optional<CommittedTransaction> transaction = merger_->take_transaction()) {
        const bool has_line = encoder_.start_line(*transaction);
        // An earlier cursor needs the log of a site that is about to retire.
        if (!follow_sites(*transaction) && !has_line) continue;
        print_cursor();
        print_time = now;
      }
      if (now - print_time >= idle_cursor_interval) {
        print_cursor();
        print_time = now;
      }
      encoder_.flush_output();
      if (now - progress_time_ >= progress_interval) report_progress();
    }
  }

 private:
  struct Site {
    // The closed timestamps that are not resolved at all sites, with this site's Unix times.
    std::deque<std::pair<LogicalTime, std::int64_t>> closed_times;
    std::int64_t processed_time_us = 0;
    std::deque<LogIndex> resume_indexes;  // At each report_progress() of the last consumer_delay.
  };

  void seek_cursor(const proto::ChangeCursor& cursor) {
    merger_.emplace(cursor);
    std::ranges::fill(sites_, Site());
    release_countdowns_.clear();
    for (const SiteId site : merger_->get_sites() - topology_.get_data_sites()) {
      throw_error(site::invalid_position, "--cursor needs the log of site {}, which is retired",
                  site);
    }
    start_fetching();
    // Nothing is printed until every site has accepted its position.
    for (const SiteId site : merger_->get_sites()) {
      while (!read_page([&](SiteId other) { return other == site; })) continue;
    }
  }

  // Returns a site of the cursor that still has the current catalog.
  SiteId find_catalog_site() const {
    const SiteId site = (merger_->get_sites() & get_row_sites(topology_)).get_min();
    if (site != 0) return site;
    throw Error(site::invalid_position, "every site of --cursor has been removed since");
  }

  // Call it for each transaction that is taken. Returns true if that has changed the sites.
  bool follow_sites(const CommittedTransaction& transaction) {
    const SiteSet previous = merger_->get_sites();
    const auto topology = find_written_topology(transaction.sites.front().writes);
    const SiteSet sites = topology ? get_row_sites(*topology) : previous;
    for (const SiteId site : sites - previous) {
      const proto::LogPosition position = find_prepare_position(site, transaction.stamp.id);
      merger_->add_site(site, position);
      fetcher_->add_site(site, position);
    }
    for (const SiteId site : previous - sites) {
      merger_->remove_site(site);
      fetcher_->pause_site(site);
      release_countdowns_[site] = consumer_report_count;
      closed_report_count_ = 0;
    }
    encoder_.set_copy_site(sites.get_min());
    return sites != previous;
  }

  // Returns a position shortly before the transaction that gives `site` its first rows.
  proto::LogPosition find_prepare_position(SiteId site, TransactionId id) const {
    LogFollower follower = create_follower_(site, {});
    proto::LogPage page = follower.find_start(true);
    do {
      const proto::LogPosition position = make_end_position(page);
      page = follower.read_entries(position, {position.index()});
      if (has_prepare(page, id)) return page.start();
    } while (page.has_more());
    throw_error(
        site::invalid_position,
        "the reader fell too far behind: the added site {} no longer has the start of its log",
        site);
  }

  // Throws Error if a change between the cursor and `current_version` could not be rolled back. The
  // rows before such a change would have its names, so it must be found before any is printed.
  void check_missed_changes(std::uint64_t current_version) {
    ChangeEncoder encoder = encoder_;
    // The catalog was read at this site, so its log has all the changes by now.
    const SiteId catalog_site = find_catalog_site();
    const LogIndex end_index{create_follower_(catalog_site, {}).find_start(false).start().index()};
    std::optional<LogicalTime> end_timestamp;
    for (;; read_needed_page()) {
      const SiteCommits& commits = merger_->get_site(catalog_site);
      if (!end_timestamp && commits.get_read_position().index() >= end_index &&
          !commits.is_searching())
        end_timestamp = commits.get_max_timestamp();
      while (const std::optional<CommittedTransaction> transaction = merger_->take_transaction()) {
        encoder.skip_transaction(*transaction);
        follow_sites(*transaction);
        if (encoder.get_catalog_version() == current_version ||
            !merger_->get_sites().contains(catalog_site))
          return;
      }
      if (end_timestamp && merger_->get_resolved_timestamp() >= *end_timestamp) return;
    }
  }

  // Returns the catalog at the new held_timestamp_, or nullopt if that became too old meanwhile.
  std::optional<sql::RowsByKey> try_start() {
    std::vector<proto::LogPage> start_pages(topology_.sites.size());
    run_at_sites(get_row_sites(topology_), [&](SiteId site, const std::stop_token& stop_token) {
      start_pages[site - 1] = create_follower_(site, stop_token).find_start(false);
    });
    merger_.emplace(start_pages);
    start_fetching();
    while (!merger_->can_start()) read_needed_page();
    held_timestamp_ = merger_->start_now();
    report_progress();
    // Afterwards no read at that timestamp can meet a prepare, and no new transaction precedes it.
    while (merger_->get_resolved_timestamp() < held_timestamp_) read_needed_page();
    try {
      sql::RowsByKey rows = fetch_rows(sql::get_catalog_range(), held_timestamp_);
      const auto row = rows.find(std::string(kv::topology_key));
      if (row == rows.end() || get_row_sites(kv::decode_topology(
                                   kv::parse_topology(row->second))) == merger_->get_sites())
        return rows;
      topology_ = endpoints_.fetch_topology();
    } catch (const Error& error) {
      if (error.code != site::snapshot_too_old) throw;
    }
    return std::nullopt;
  }

  void print_scan_schema(const nlohmann::ordered_json& schema) const {
    if (schema.is_null()) return;
    nlohmann::ordered_json line = {{"timestamp", std::to_string(held_timestamp_)},
                                   {"initial_scan", true}};
    line.update(schema);
    write_stdout(line.dump() + '\n');
  }

  // A table that is truncated often can be read only soon after the timestamp, so it goes first.
  void print_scan_rows() const {
    std::vector<const TableEncoder*> tables;
    for (const auto& [id, encoder] : encoder_.get_tables()) tables.push_back(encoder.get());
    std::ranges::stable_partition(tables, [this](const TableEncoder* encoder) {
      return failed_table_names_.contains(encoder->get_table().name);
    });
    scan_tables(create_follower_, merger_->get_sites(), tables, held_timestamp_, write_stdout);
  }

  void start_fetching() {
    fetcher_.emplace(create_follower_);
    for (const SiteId site : merger_->get_sites())
      fetcher_->add_site(site, merger_->get_site(site).get_resume_position());
    encoder_.set_copy_site(merger_->get_sites().get_min());
  }

  // The log after `cursor` has every history row that the ring has replaced since. This reports no
  // progress, so the sites keep that log for the second reading.
  void read_logged_history(const proto::ChangeCursor& cursor, sql::CatalogRollback& rollback) {
    while (!rollback.is_complete()) {
      if (const std::optional<CommittedTransaction> transaction = merger_->take_transaction()) {
        rollback.add_logged_writes(transaction->sites.front().writes);
        follow_sites(*transaction);
      } else {
        read_needed_page();
      }
    }
    seek_cursor(cursor);
  }

  // `range` is a whole key space that every site has.
  sql::RowsByKey fetch_rows(const kv::KeyRange& range, LogicalTime timestamp) const {
    LogFollower follower = create_follower_(find_catalog_site(), {});
    sql::RowsByKey rows;
    for (std::string key = range.begin; !key.empty();) {
      const proto::LogPage page = follower.copy_rows(key, timestamp);
      kv::visit_writes(page.copy().rows(),
                       [&](const kv::Write& put) { rows.emplace(put.key, put.value); });
      key = page.copy().next_key();
    }
    return rows;
  }

  nlohmann::ordered_json apply_catalog_rows(kv::WriteKind kind, const sql::RowsByKey& rows) {
    std::string batch;
    for (const auto& [key, row] : rows) kv::append_write(batch, {kind, key, row});
    return encoder_.apply_catalog_writes(batch);
  }

  // Searches the home site's whole log, because the commit may precede the cursor's position there.
  LogicalTime fetch_commit_timestamp(TransactionId id) const {
    LogFollower follower = create_follower_(get_home_site(id), {});
    proto::LogPage page = follower.find_start(true);
    const ReaderProgress progress{page.start().index(), 0, held_timestamp_};
    do {
      page = follower.read_entries(make_end_position(page), progress);
      if (const LogicalTime timestamp = find_commit_timestamp(page, id); timestamp != 0)
        return timestamp;
    } while (page.has_more());
    throw_error(site::invalid_position,
                "a forced recovery lost the timestamp of transaction {}, and the log of site {} "
                "does not have its commit",
                to_integer(id), get_home_site(id));
  }

  // A call to a removed site fails with invalid_parameter_value.
  auto take_page(absl::FunctionRef<bool(SiteId)> is_needed) {
    try {
      return fetcher_->take_page(is_needed, progress_interval);
    } catch (const Error& error) {
      if (error.code != error_code::invalid_parameter_value) throw;
      const SiteId site =
          (merger_->get_sites() - endpoints_.fetch_topology().get_sites()).get_min();
      if (site == 0) throw;
      throw_error(site::invalid_position, "site {} was removed before the feed had read its log",
                  site);
    }
  }

  // Returns false if no page arrives soon.
  bool read_page(absl::FunctionRef<bool(SiteId)> is_needed) {
    const auto fetched = take_page(is_needed);
    if (!fetched) return false;
    const auto& [site, page] = *fetched;
    const SiteCommits& commits = merger_->get_site(site);
    const LogicalTime closed_timestamp = commits.get_closed_timestamp();
    merger_->add_page(site, page, [this](TransactionId id) { return fetch_commit_timestamp(id); });
    fetcher_->seek_position(site, commits.get_read_position());
    if (commits.get_closed_timestamp() > closed_timestamp) {
      sites_[site - 1].closed_times.emplace_back(commits.get_closed_timestamp(),
                                                 find_end_time_us(page));
    }
    return true;
  }

  void read_needed_page() {
    const LogicalTime resolved_timestamp = merger_->get_resolved_timestamp();
    const TimePoint start_time = net::read_clock();
    read_page([this](SiteId site) { return merger_->needs_page(site); });
    stall_duration_ = merger_->get_resolved_timestamp() > resolved_timestamp
                          ? Duration::zero()
                          : stall_duration_ + (net::read_clock() - start_time);
    if (stall_duration_ < stall_report_interval) return;
    stall_duration_ = {};
    // A site that does not answer has been reported by its SiteClient.
    for (const SiteId site : merger_->get_sites()) {
      const SiteCommits& commits = merger_->get_site(site);
      if (commits.get_resolved_timestamp() == resolved_timestamp &&
          commits.get_closed_timestamp() > resolved_timestamp) {
        fmt::print(stderr, "Waiting for a transaction that is in doubt at site {}.\n", site);
      }
    }
  }

  void report_progress() {
    progress_time_ = net::read_clock();
    if (!release_countdowns_.empty() && closed_report_count_ < consumer_report_count)
      ++closed_report_count_;
    for (auto& [site, report_count] : release_countdowns_) {
      if (--report_count == 0) fetcher_->release_site(site);
    }
    for (const SiteId site_id : merger_->get_sites()) {
      Site& site = sites_[site_id - 1];
      for (; !site.closed_times.empty() &&
             site.closed_times.front().first <= merger_->get_resolved_timestamp();
           site.closed_times.pop_front()) {
        site.processed_time_us = site.closed_times.front().second;
      }
      site.resume_indexes.emplace_back(merger_->get_site(site_id).get_resume_position().index());
      if (std::ssize(site.resume_indexes) > consumer_report_count) {
        site.resume_indexes.pop_front();
      }
      fetcher_->set_progress(
          site_id, {site.resume_indexes.front(), site.processed_time_us, held_timestamp_});
    }
  }

  void print_cursor() {
    merger_->update_cursor(cursor_);
    cursor_.set_reader_id(reader_id_);
    cursor_.set_catalog_version(encoder_.get_catalog_version());
    cursor_.set_database_oid(database_oid_);
    cursor_.set_closed_report_count(closed_report_count_);
    cursor_.set_format_version(cursor_format_version);
    encoder_.finish_line(absl::WebSafeBase64Escape(serialize_message(cursor_)));
  }

  const ClusterEndpoints endpoints_;
  kv::Topology topology_;  // At the start.
  std::uint32_t reader_id_ = generate_reader_id();
  const FollowerFactory create_follower_;
  std::vector<Site> sites_;
  // For each closed site: the progress reports until no recent cursor needs its log.
  std::map<SiteId, std::int64_t> release_countdowns_;
  std::uint32_t closed_report_count_ = 0;  // As in the cursor, so that short runs add up.
  std::optional<TransactionMerger> merger_;
  const std::uint32_t database_oid_ = endpoints_.fetch_database_oid();
  ChangeEncoder encoder_{write_stdout, sql::get_database_id(database_oid_)};
  proto::ChangeCursor cursor_;  // Reused for each line.
  LogicalTime held_timestamp_;  // That of the start, until the tables have been read at it.
  std::set<std::string> failed_table_names_;  // Those at which an initial scan has failed.
  TimePoint progress_time_;
  Duration stall_duration_{};
  std::optional<PageFetcher> fetcher_;
};

}  // namespace

void print_changes(const std::vector<std::string>& connection_strings, const FeedOptions& options) {
  try {
    ChangeFeed feed(connection_strings);
    options.cursor ? feed.resume_at_cursor(*options.cursor)
                   : feed.start_now(options.has_initial_scan);
    feed.print_transactions();
  } catch (Error& error) {
    if (error.code == site::invalid_position) {
      error.hint = "Empty the copy, and start again with --initial-scan and without --cursor.";
    }
    throw;
  }
}

}  // namespace interlock::cli
