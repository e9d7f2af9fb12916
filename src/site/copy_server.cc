#include "site/copy_server.h"

#include <algorithm>
#include <utility>

#include "kv/compression.h"
#include "kv/key_space_set.h"
#include "kv/write_batch.h"

namespace interlock::site {
namespace {

constexpr std::size_t max_copy_bytes = std::size_t{16} << 20;
constexpr std::size_t max_running_read_count = 2;
constexpr std::size_t max_kept_page_bytes = std::size_t{64} << 20;
constexpr Duration page_retention = 10s;
// While the log grows faster than this, copies leave the processors to transactions.
constexpr std::uint64_t min_busy_entries_per_second = 100;
constexpr std::int64_t busy_copy_bytes_per_second = 48 << 20;

}  // namespace

bool CopyServer::Page::matches(const proto::CopyRequest& other) const {
  const int begin_count =
      reply ? static_cast<int>(reply->later_begin_count()) : request.later_begins_size();
  return min_index >= other.min_index() && request.begin() == other.begin() &&
         request.max_bytes() <= other.max_bytes() &&
         request.accepts_compression() == other.accepts_compression() &&
         begin_count <= other.later_begins_size() &&
         std::equal(request.later_begins().begin(), request.later_begins().begin() + begin_count,
                    other.later_begins().begin());
}

void CopyServer::receive_request(NodeAddress reader, proto::CopyRequest request) {
  // A deposed leader may have older rows than the reader needs.
  if (request.min_index() > resources_.get_applied_index()) return;
  std::erase_if(requests_, [&](const Request& queued) { return queued.reader == reader; });
  requests_.push_back({reader, std::move(request)});
  serve_requests();
}

void CopyServer::run_timers() {
  measure_load();
  serve_requests();
}

void CopyServer::measure_load() {
  const Duration elapsed = resources_.context.now - load_sample_time_;
  if (elapsed < 1s) return;
  const LogIndex index = resources_.get_applied_index();
  is_site_busy_ =
      index - std::exchange(load_sample_index_, index) > min_busy_entries_per_second * elapsed / 1s;
  load_sample_time_ = resources_.context.now;
}

const CopyServer::Page* CopyServer::find_page(const proto::CopyRequest& request) const {
  const auto page = std::ranges::find_if(
      pages_, [&](const Page& candidate) { return candidate.matches(request); });
  return page == pages_.end() ? nullptr : &*page;
}

// Rows change their sizes, so a page that is read again would end at another key.
std::string CopyServer::find_stop_key(const proto::CopyRequest& request) const {
  std::string_view stop_key;
  for (const Page& page : pages_) {
    const std::string& begin = page.request.begin();
    if (page.min_index >= request.min_index() && begin > request.begin() &&
        (stop_key.empty() || begin < stop_key)) {
      stop_key = begin;
    }
  }
  return std::string(stop_key);
}

void CopyServer::serve_requests() {
  const TimePoint now = resources_.context.now;
  std::erase_if(requests_, [this](const Request& request) {
    const Page* page = find_page(request.body);
    if (page == nullptr || !page->reply) return false;
    resources_.send_page(request.reader, request.body.request_id(), page->reply);
    return true;
  });
  std::erase_if(pages_, [&](const Page& page) {
    if (!page.reply ||
        (page_bytes_ <= max_kept_page_bytes && now - page.start_time < page_retention)) {
      return false;
    }
    page_bytes_ -= page.reply->rows().size();
    return true;
  });
  // Standby readers come last, and share one worker.
  for (const bool is_standby : {false, true}) {
    for (const Request& request : requests_) {
      if (now < next_read_time_ || running_read_count_ >= (is_standby ? 1 : max_running_read_count))
        return;
      if (resources_.is_standby(request.reader) == is_standby && find_page(request.body) == nullptr)
        read_page(request.body);
    }
  }
}

// It pins nothing. The reader keeps the stream's writes above the page.
void CopyServer::read_page(const proto::CopyRequest& request) {
  ++running_read_count_;
  Page& page = pages_.emplace_back(request, resources_.get_applied_index(), resources_.context.now);
  const auto reply = std::make_shared<proto::CopyReply>();
  resources_.context.run_in_background(
      txn::WorkKind::snapshot,
      [&rows = resources_.rows, request, stop_key = find_stop_key(request), reply] {
        copy_rows(rows, request, stop_key, *reply);
        if (request.accepts_compression())
          reply->set_uncompressed_bytes(kv::compress_bytes(*reply->mutable_rows()));
      },
      [this, &page, reply] {
        if (is_site_busy_) {
          const auto byte_count =
              std::max<std::int64_t>(std::ssize(reply->rows()), reply->uncompressed_bytes());
          next_read_time_ = std::max(next_read_time_, page.start_time) +
                            Duration(1s) * byte_count / busy_copy_bytes_per_second;
        }
        reply->set_max_index(resources_.get_applied_index());
        page.reply = reply;
        page_bytes_ += reply->rows().size();
        --running_read_count_;
        serve_requests();
      });
}

void copy_rows(const kv::RowReader& rows, const proto::CopyRequest& request,
               std::string_view stop_key, proto::CopyReply& reply) {
  const std::size_t max_bytes = std::min<std::size_t>(request.max_bytes(), max_copy_bytes);
  std::string& batch = *reply.mutable_rows();
  const auto append_row = [&](std::string_view key, std::string_view row) {
    if (batch.size() > max_bytes) {
      reply.set_next_key(std::string(key));
      return false;
    }
    kv::append_write(batch, {kv::WriteKind::put, key, row});
    return true;
  };
  for (int count = 0; count <= request.later_begins_size() && reply.next_key().empty(); ++count) {
    const std::string& begin = count == 0 ? request.begin() : request.later_begins(count - 1);
    reply.set_later_begin_count(count);
    kv::KeyRange range{begin, kv::get_key_space_range(kv::get_key_space(begin)).end};
    const bool has_stop_key = range.contains(stop_key);
    if (has_stop_key) range.end = stop_key;
    rows.scan_rows(range, kv::ScanOrder::ascending, append_row);
    if (has_stop_key && reply.next_key().empty()) reply.set_next_key(range.end);
  }
}

}  // namespace interlock::site
