#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <atomic>
#include <cstdio>
#include <deque>
#include <system_error>
#include <thread>

#include "base/error.h"
#include "base/serialization.h"
#include "cli/changes/change_decoder.h"
#include "cli/commands.h"
#include "cli/common/log_follower.h"
#include "cli/common/parallel.h"
#include "cli/connection_options.h"
#include "net/event_loop.h"
#include "sql/catalog/keys.h"

namespace interlock::cli {
namespace {

constexpr Duration poll_interval = 50ms;
// Without a newer cursor, a reader of a quiet cluster would fall behind the sites' logs.
constexpr Duration idle_cursor_interval = 10s;

struct ChangesArguments {
  ConnectionOptions connection;
  std::optional<std::string> cursor;
};

class ChangePrinter {
 public:
  explicit ChangePrinter(const ChangesArguments& arguments) {
    const std::vector<std::string> connection_strings =
        arguments.connection.list_connection_strings();
    const SiteId site_count = fetch_site_count(connection_strings.front());
    for (SiteId site = 1; site <= site_count; ++site) {
      followers_.emplace_back(connection_strings, site, [this] { return has_failed_.load(); });
    }
    if (arguments.cursor) {
      merger_.emplace(parse_cursor(*arguments.cursor));
    } else {
      merger_.emplace(
          fetch_pages([this](SiteId site) { return followers_[site - 1].find_start(false); }));
    }
  }

  [[noreturn]] void print_changes() {
    while (!merger_->has_started()) read_logs();
    // Read after the start, so that the stream has every later change of the catalog.
    for (std::string key = sql::get_catalog_range(sql::CatalogRowKind::table).begin;
         !key.empty();) {
      const proto::CopyReply reply = followers_.front().copy_rows(key);
      decoder_.add_tables(reply.rows());
      key = reply.next_key();
    }
    print_line({}, merger_->get_cursor());
    while (true) {
      if (std::fflush(stdout) != 0)
        throw std::system_error(errno, std::generic_category(), "stdout");
      read_logs();
      while (const std::optional<CommittedTransaction> transaction = merger_->take_transaction()) {
        nlohmann::ordered_json changes = decoder_.decode_changes(*transaction);
        if (changes.empty()) continue;
        print_line({{"timestamp", std::to_string(transaction->timestamp)},
                    {"transaction_id", std::to_string(to_integer(transaction->id))},
                    {"changes", std::move(changes)}},
                   transaction->cursor);
      }
      if (net::read_clock() - print_time_ >= idle_cursor_interval)
        print_line({}, merger_->get_cursor());
    }
  }

 private:
  proto::ChangeCursor parse_cursor(const std::string& text) const {
    proto::ChangeCursor cursor;
    if (std::string bytes; !absl::WebSafeBase64Unescape(text, &bytes) ||
                           !parse_message(bytes, cursor) ||
                           std::cmp_not_equal(cursor.positions_size(), followers_.size())) {
      throw_error(error_code::invalid_parameter_value,
                  "--cursor is \"{}\", expected a cursor of a cluster of {} sites", text,
                  followers_.size());
    }
    return cursor;
  }

  std::vector<proto::LogPage> fetch_pages(const std::function<proto::LogPage(SiteId)>& fetch_page) {
    std::vector<proto::LogPage> pages(followers_.size());
    run_in_parallel(pages.size(), [&](std::size_t index) {
      try {
        pages[index] = fetch_page(index + 1);
      } catch (const Error&) {
        if (!has_failed_.exchange(true)) throw;
      }
    });
    return pages;
  }

  void read_logs() {
    const proto::ChangeCursor cursor = merger_->get_cursor();
    const std::vector<proto::LogPage> pages = fetch_pages([&](SiteId site) {
      if (!merger_->needs_page(site)) return proto::LogPage();
      return followers_[site - 1].read_entries(
          merger_->get_position(site), cursor.positions(static_cast<int>(site - 1)).index());
    });
    for (SiteId site = 1; site <= pages.size(); ++site) merger_->add_page(site, pages[site - 1]);
    if (std::ranges::none_of(pages, &proto::LogPage::has_more))
      std::this_thread::sleep_for(poll_interval);
  }

  void print_line(nlohmann::ordered_json line, const proto::ChangeCursor& cursor) {
    line["cursor"] = absl::WebSafeBase64Escape(serialize_message(cursor));
    fmt::print("{}\n", line.dump());
    print_time_ = net::read_clock();
  }

  std::atomic<bool> has_failed_ = false;
  std::deque<LogFollower> followers_;
  std::optional<TransactionMerger> merger_;
  ChangeDecoder decoder_;
  TimePoint print_time_;
};

}  // namespace

void add_changes_command(CLI::App& application) {
  const auto arguments = std::make_shared<ChangesArguments>();
  CLI::App* command = application.add_subcommand(
      "changes", "Print committed transactions as JSON lines, in timestamp order");
  arguments->connection.add_options(*command);
  command->add_option("--cursor", arguments->cursor,
                      "Resume after the line with this cursor, instead of starting now");
  command->callback([arguments] { ChangePrinter(*arguments).print_changes(); });
}

}  // namespace interlock::cli
