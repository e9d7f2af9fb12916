#include "site/backup_source.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <optional>
#include <utility>

#include "base/serialization.h"
#include "txn/errors.h"

namespace interlock::site {
namespace {

constexpr Duration session_timeout = 3min;
constexpr std::size_t target_page_bytes = std::size_t{2} << 20;

}  // namespace

BackupSource::BackupSource(const txn::LeaderContext& context, LeaderLog& log,
                           const ReplicatedState& state, kv::RowStore& row_store)
    : context_(context),
      log_(log),
      state_(state),
      row_store_(row_store),
      marked_id_(state.get_backup_id()) {}

void BackupSource::mark_log(std::uint64_t backup_id) {
  if (backup_id <= marked_id_) return;
  marked_id_ = backup_id;
  session_ = std::make_unique<Session>(Session{context_.now + session_timeout});
  proto::Record record;
  record.set_backup_id(backup_id);
  log_.append_record(std::move(record), [this, backup_id] {
    if (!session_ || backup_id != marked_id_) return;
    // A restore would abort such a transaction, although it may have been acknowledged.
    if (std::ranges::any_of(state_.get_standby().get_intents(), [this](const auto& intent) {
          return txn::get_takeover_epoch(get_home_term(intent.first)) <
                 txn::get_takeover_epoch(context_.term);
        })) {
      if (session_->on_page) session_->on_page(txn::make_leader_change_error(context_.site));
      return session_.reset();
    }
    session_->reader = row_store_.create_snapshot(
        {log_.get_applied_index(), context_.term, {}, state_.capture_state()});
    fill_next_page();
  });
  log_.propose_records();
}

void BackupSource::read_page(std::uint64_t backup_id, std::uint64_t page_index,
                             std::function<void(Result<std::string>)> on_page) {
  mark_log(backup_id);
  const bool is_current = session_ && backup_id == marked_id_;
  const bool is_next_page =
      is_current && !session_->pages.empty() && page_index == session_->page_index + 1;
  if (!is_next_page && !(is_current && page_index == session_->page_index)) {
    return on_page(Error(error_code::object_not_in_prerequisite_state,
                         fmt::format("site {} no longer has page {} of backup {}: its leader "
                                     "changed, or another backup started",
                                     context_.site, page_index, backup_id)));
  }
  session_->expiry = context_.now + session_timeout;
  session_->on_page = std::move(on_page);
  if (is_next_page) {
    session_->page_index = page_index;
    session_->pages.pop_front();
    if (!session_->is_filling) fill_next_page();
  }
  send_page();
}

void BackupSource::fill_next_page() {
  session_->is_filling = session_->pages.size() < 2;
  if (!session_->is_filling) return;
  if (!session_->has_read_all && session_->next_page.ByteSizeLong() < target_page_bytes) {
    return session_->reader->read_chunk([this](std::optional<std::string> chunk) {
      session_->has_read_all = !chunk;
      if (chunk) session_->next_page.add_chunks(std::move(*chunk));
      fill_next_page();
    });
  }
  const auto text = std::make_shared<std::string>();
  context_.run_in_background(
      txn::WorkKind::serialization,
      [text, page = std::exchange(session_->next_page, {})] {
        *text = absl::Base64Escape(serialize_message(page));
      },
      [this, text, backup_id = marked_id_] {
        if (!session_ || backup_id != marked_id_) return;
        session_->pages.push_back(std::move(*text));
        send_page();
        fill_next_page();
      });
}

void BackupSource::send_page() {
  if (session_->pages.empty() || !session_->on_page) return;
  std::exchange(session_->on_page, nullptr)(session_->pages.front());
}

void BackupSource::sweep_timeouts() {
  if (session_ && session_->has_read_all) session_->reader.reset();
  if (session_ && context_.now >= session_->expiry) session_.reset();
}

}  // namespace interlock::site
