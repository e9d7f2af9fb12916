#include "site/log_exporter.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/ascii.h"
#include "base/serialization.h"
#include "site/copy_server.h"
#include "site/log_page.h"
#include "site/standby/log_segment.h"
#include "txn/errors.h"

namespace interlock::site {
namespace {

constexpr std::size_t default_page_bytes = std::size_t{2} << 20;
constexpr Duration export_session_timeout = 30s;

std::size_t get_max_bytes(const proto::LogPageRequest& request) {
  return request.max_bytes() == 0 ? default_page_bytes
                                  : std::min<std::size_t>(request.max_bytes(), max_log_page_bytes);
}

Error make_history_error(SiteId site, const proto::LogPosition& position) {
  return {invalid_position,
          fmt::format("the reader's position (index={} term={}) is of another history of site {}: "
                      "this is another cluster, or it has been restored or has lost commits since",
                      position.index(), position.term(), site)};
}

bool is_entry_of_position(std::string_view payload, const proto::LogPageRequest& request) {
  const proto::LogPosition& position = request.position();
  if (position.checksum() != 0) return position.checksum() == compute_entry_checksum(payload);
  if (position.history_id() != 0 || payload.empty()) return true;
  // Cluster version 2 stored this position, so the entry must be one that it could read. An entry
  // starts with its format_version.
  proto::EntryPayload header;
  return parse_message(payload.substr(0, 2), header) &&
         header.format_version() <= to_integer(ClusterVersion::v2);
}

}  // namespace

LogExporter::LogExporter(Resources resources)
    : resources_(std::move(resources)),
      context_(resources_.context),
      registry_(resources_.state.get_log_readers()) {}

std::uint32_t LogExporter::get_history_id() const {
  return to_history_id(resources_.state.get_lineage());
}

void LogExporter::read_page(std::string_view argument, Callback on_page) {
  proto::LogPageRequest request;
  if (std::string bytes;
      !absl::Base64Unescape(to_absl(argument), &bytes) || !parse_message(bytes, request)) {
    return on_page(Error(error_code::invalid_parameter_value, "the page request is malformed"));
  }
  const kv::Topology& topology = *resources_.topology.get_known();
  if (!request.follows_sites() &&
      topology.get_sites(kv::SiteState::active, kv::SiteState::draining) !=
          SiteSet::from_count(topology.get_founding_site_count())) {
    return on_page(Error(error_code::feature_not_supported,
                         "the cluster's sites have changed, and this interlock program is too old "
                         "to follow that: upgrade it, and start it again"));
  }
  if (request.is_heartbeat() && request.needed_index() == released_index) {
    drop_reader(request.reader().id());
    return on_page(std::string());
  }
  if (get_history_id() == 0) {
    return on_page(Error(error_code::serialization_failure,
                         fmt::format("site {} has not logged its history id yet", context_.site)));
  }
  // A feed reads the catalog and the rows of its start. During a recovery, that catalog can name
  // key spaces that the other sites have erased, and the recovery logs only this site's rows.
  const bool starts_feed =
      !request.has_position() && !request.has_copy() && !request.starts_at_oldest();
  if (starts_feed && context_.is_recovering())
    return on_page(txn::make_recovering_site_error(context_.site, context_.get_recovery_status()));
  const proto::LogPosition& position = request.position();
  if (position.history_id() != 0 && position.history_id() != get_history_id()) {
    return on_page(make_history_error(context_.site, position));
  }
  if (position.term() > context_.term) {
    // Unless this leader is deposed, in which case the call times out, no such term exists.
    return context_.log.confirm_leadership(
        [on_page, error = make_history_error(context_.site, position)] { on_page(error); });
  }

  // A barrier's entry holds the timestamp on every replica, and closes it. It also shows that this
  // leader has the current rows.
  if (request.read_timestamp() != 0) context_.log.append_held_timestamp(request.read_timestamp());
  if (request.has_copy()) {
    return context_.log.append_barrier([this, request, on_page] { send_rows(request, on_page); });
  }
  if (request.read_timestamp() != 0) context_.log.append_barrier(nullptr);
  if (!request.has_position()) return send_start(request, std::move(on_page));
  Session& session = record_progress(request, request.needed_index());
  if (request.is_heartbeat()) return on_page(std::string());
  session.read = {std::move(request), std::move(on_page)};
  has_waiting_reads_ = true;
  advance_reads();
}

LogExporter::Session& LogExporter::record_progress(const proto::LogPageRequest& request,
                                                   LogIndex needed_index) {
  proto::LogReader reader = request.reader();
  if (!request.has_reader()) reader.set_id(static_cast<std::uint32_t>(request.session_id()));
  std::unique_ptr<Session>& session = sessions_[request.session_id()];
  if (!session) session = std::make_unique<Session>(raft::LogCursor(resources_.raft_log.get_log()));
  session->expiry = context_.now + export_session_timeout;
  session->reader_id = reader.id();
  session->needed_index = needed_index;
  // Processes that resumed from the same feed's cursors share its id.
  for (const auto& [session_id, other] : sessions_) {
    if (other->reader_id == reader.id()) needed_index = std::min(needed_index, other->needed_index);
  }
  reader.set_needed_index(needed_index);
  registry_.update_reader(std::move(reader), resources_.environment.get_wall_time());
  return *session;
}

void LogExporter::send_start(const proto::LogPageRequest& request, Callback on_page) {
  const raft::Log& log = resources_.raft_log.get_log();
  const mvcc::VersionStore& versions = resources_.state.get_versions();
  const LogIndex index = request.starts_at_oldest()
                             ? log.get_base_index()
                             : resources_.raft_log.get_status().applied_index;
  proto::LogPage start_page;
  start_page.mutable_start()->set_term(log.get_term(index));
  start_page.mutable_start()->set_index(index);
  start_page.mutable_start()->set_history_id(get_history_id());
  start_page.set_max_timestamp(versions.get_max_timestamp());
  for (const auto& [id, writes] : versions.get_prepares()) {
    start_page.add_prepared_ids(to_integer(id));
  }
  record_progress(request, index);
  // The other nodes keep the log only for readers that they have applied.
  sweep_timeouts();
  context_.log.append_barrier([this, request, start_page, on_page = std::move(on_page)] {
    send_page(request, [start_page](proto::LogPage& page) { page = start_page; }, on_page);
  });
}

void LogExporter::send_rows(const proto::LogPageRequest& request, Callback on_page) {
  const mvcc::VersionStore& versions = resources_.state.get_versions();
  const LogicalTime timestamp = request.read_timestamp();
  if (timestamp > versions.get_resolved_timestamp()) {
    return on_page(
        Error(error_code::serialization_failure,
              fmt::format("site {} has not resolved timestamp {} yet", context_.site, timestamp)));
  }
  std::shared_ptr<const kv::RowReader> snapshot;
  if (timestamp != 0) {
    snapshot = versions.create_snapshot({.timestamp = timestamp}, resources_.executor);
    if (!snapshot) {
      return on_page(Error(
          snapshot_too_old,
          fmt::format("site {} no longer has the rows of timestamp {}", context_.site, timestamp)));
    }
  }
  const auto fill_page = [request, snapshot, &rows = resources_.rows](proto::LogPage& page) {
    page.set_read_timestamp(request.read_timestamp());
    copy_rows(snapshot ? *snapshot : rows, request.copy(), {}, *page.mutable_copy());
  };
  send_page(request, fill_page, std::move(on_page));
}

void LogExporter::advance_reads() {
  if (!std::exchange(has_waiting_reads_, false)) return;
  for (const auto& [session_id, session] : sessions_) {
    if (!session->read) continue;
    try {
      if (!collect_entries(session->cursor, *session->read)) {
        has_waiting_reads_ = true;
        continue;
      }
      send_entries(std::move(*session->read));
    } catch (const Error& error) {
      session->read->on_page(error);
    }
    session->read.reset();
  }
}

bool LogExporter::collect_entries(raft::LogCursor& cursor, Read& read) const {
  const raft::Log& log = resources_.raft_log.get_log();
  const proto::LogPosition& position = read.request.position();
  if (position.index() < log.get_base_index()) {
    throw_error(invalid_position,
                "the reader fell too far behind: it is at index {} of site {}, which keeps indexes "
                "{} to {}. raft.reader_log_mib sets how much log is kept",
                position.index(), context_.site, log.get_base_index(), log.get_last_index());
  }
  // The base has no entry to compare. In a restored site, it may be where the other history forks.
  const bool may_be_fork = position.history_id() == 0 && position.index() == log.get_base_index() &&
                           resources_.state.get_lineage().backup_fingerprint() != 0;
  if (may_be_fork || !log.contains({position.term(), position.index()})) {
    throw make_history_error(context_.site, position);
  }
  if (!read.is_position_verified && position.index() > log.get_base_index()) {
    const raft::LogEntry* entry = cursor.fetch_entry(position.index());
    if (entry == nullptr) return false;
    if (!is_entry_of_position(strip_witnessed_entries(*entry->payload), read.request)) {
      throw make_history_error(context_.site, position);
    }
  }
  read.is_position_verified = true;

  const LogIndex applied_index = resources_.raft_log.get_status().applied_index;
  const std::size_t max_bytes = get_max_bytes(read.request);
  // The rest of an entry is a page of its own.
  while (position.index() + read.entries.size() < applied_index && read.byte_count < max_bytes &&
         (read.entries.empty() || read.request.offset() == 0)) {
    const raft::LogEntry* entry = cursor.fetch_entry(position.index() + read.entries.size() + 1);
    if (entry == nullptr) return false;
    raft::LogEntry exported = *entry;
    if (const std::string_view own = strip_witnessed_entries(*entry->payload);
        own.size() != entry->payload->size())
      exported.payload = std::make_shared<const std::string>(own);
    read.byte_count += raft::get_entry_size(exported);
    if (read.byte_count <= max_bytes || read.entries.empty())
      read.entries.push_back(std::move(exported));
  }
  return true;
}

void LogExporter::send_entries(Read read) {
  const proto::LogPageRequest& request = read.request;
  const std::size_t max_bytes = get_max_bytes(request);
  proto::LogPage header;
  *header.mutable_start() = request.position();
  header.mutable_start()->set_history_id(get_history_id());
  header.set_is_partial(read.entries.size() == 1 &&
                        read.entries[0].payload->size() > request.offset() + max_bytes);
  header.set_has_more(header.is_partial() || request.position().index() + read.entries.size() <
                                                 resources_.raft_log.get_status().applied_index);
  if (!header.has_more()) header.set_closed_timestamp(resources_.close_timestamp());
  if (header.closed_timestamp() != 0) {
    header.set_closed_time_us(resources_.environment.get_wall_time().time_since_epoch().count());
  }
  auto fill_page = [header, entries = std::move(read.entries), offset = request.offset(),
                    max_bytes](proto::LogPage& page) {
    page = header;
    for (const raft::LogEntry& entry : entries) {
      proto::LogPage::Entry& added = *page.add_entries();
      added.mutable_position()->set_term(entry.term);
      added.mutable_position()->set_index(page.start().index() + page.entries_size());
      const std::string& payload = *entry.payload;
      added.set_payload(payload.substr(std::min<std::size_t>(offset, payload.size()), max_bytes));
    }
  };
  auto send = [this, request, fill_page = std::move(fill_page),
               on_page = std::move(read.on_page)]() mutable {
    send_page(request, std::move(fill_page), std::move(on_page));
  };
  // closed_time_us says that the site had committed nothing more at that time, which a deposed
  // leader cannot know.
  header.closed_timestamp() != 0 ? context_.log.confirm_leadership(std::move(send)) : send();
}

void LogExporter::send_page(const proto::LogPageRequest& request,
                            std::function<void(proto::LogPage&)> fill_page,
                            Callback on_page) const {
  const auto result = std::make_shared<Result<std::string>>(std::string());
  context_.run_in_background(
      // Reports may occupy the threads of snapshots for long, and must not delay the log.
      request.has_copy() ? txn::WorkKind::snapshot : txn::WorkKind::serialization,
      [result, fill_page = std::move(fill_page), is_compressed = request.max_bytes() != 0] {
        try {
          proto::LogPage page;
          fill_page(page);
          if (is_compressed) page = compress_page(page);
          *result = absl::Base64Escape(serialize_message(page));
        } catch (const Error& error) {
          *result = error;
        }
      },
      [result, on_page = std::move(on_page)] { on_page(std::move(*result)); });
}

void LogExporter::sweep_timeouts() {
  absl::erase_if(sessions_, [&](const auto& entry) { return entry.second->expiry < context_.now; });
  std::optional<proto::LogReaders> readers =
      registry_.take_record(resources_.environment.get_wall_time());
  if (!readers) return;
  proto::Record record;
  *record.mutable_log_readers() = std::move(*readers);
  context_.log.append_record(std::move(record), nullptr);
}

void LogExporter::add_readers(const proto::LogReaders& readers) {
  for (proto::LogReader reader : readers.readers()) {
    if (!reader.retains_log() ||
        std::ranges::count(get_readers().readers(), reader.id(), &proto::LogReader::id) != 0)
      continue;
    reader.set_needed_index(resources_.raft_log.get_status().applied_index);
    registry_.update_reader(std::move(reader), resources_.environment.get_wall_time());
  }
  sweep_timeouts();
}

void LogExporter::record_backup(Duration age) {
  const WallTime now = resources_.environment.get_wall_time();
  proto::LogReader backup;
  backup.set_kind(proto::LogReader::BACKUP);
  backup.set_processed_time_us((now - age).time_since_epoch().count());
  registry_.update_reader(std::move(backup), now);
}

proto::TextTable LogExporter::get_reader_rows() const {
  return registry_.get_reader_rows(context_.site, resources_.raft_log.get_status().applied_index,
                                   resources_.environment.get_wall_time());
}

}  // namespace interlock::site
