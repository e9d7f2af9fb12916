#include "mirror/batch_relay.h"

#include <algorithm>
#include <utility>

#include "kv/compression.h"
#include "mirror/entry_format.h"
#include "mirror/standby_batches.h"

namespace interlock::mirror {

void BatchRelay::relay_batch(proto::ChangeBatch& batch) {
  Recipients active;
  Recipients standby;
  for (proto::ChangeBatch::Recipient& recipient : *batch.mutable_recipients())
    (recipient.is_standby() ? standby : active).Add(std::move(recipient));
  batch.clear_recipients();
  if (!continues_held_batches(standby)) send_held_batches();
  if (!active.empty()) {
    batch.set_source_bytes(std::max<std::size_t>(batch.entry().size(), batch.uncompressed_bytes()));
    send_batch(batch, active);
  }
  kv::decompress_bytes(*batch.mutable_entry(), batch.uncompressed_bytes());
  batch.clear_uncompressed_bytes();
  if (!standby.empty()) hold_batch(batch, std::move(standby));
}

// The batch after the due time normally sends them, and has the newest closed timestamp.
void BatchRelay::run_timers() {
  if (environment_.get_time() >= due_time_ + standby_interval) send_held_batches();
}

bool BatchRelay::continues_held_batches(const Recipients& recipients) const {
  return std::ranges::equal(held_recipients_, recipients, [](const auto& held, const auto& next) {
    return held.stream_id() == next.stream_id() && held.sequence() + 1 == next.sequence();
  });
}

// Concatenated entries are one entry.
void BatchRelay::hold_batch(proto::ChangeBatch& batch, Recipients recipients) {
  ++held_count_;
  held_entries_ += batch.entry();
  held_log_bytes_ += batch.log_bytes();
  std::string entry = std::exchange(*batch.mutable_entry(), {});
  held_header_ = batch;
  batch.set_entry(std::move(entry));
  held_recipients_ = std::move(recipients);
  // After such a pause of the source, the next batch is a whole interval away too.
  const TimePoint now = environment_.get_time();
  const bool follows_pause = held_count_ == 1 && now - sent_time_ >= standby_interval / 2 &&
                             now + standby_interval / 2 >= due_time_;
  if (now >= due_time_ || follows_pause || held_entries_.size() >= max_batch_bytes)
    send_held_batches();
}

void BatchRelay::send_held_batches() {
  if (held_count_ == 0) return;
  const TimePoint now = environment_.get_time();
  proto::ChangeBatch batch = std::exchange(held_header_, {});
  batch.set_earlier_count(std::exchange(held_count_, 0) - 1);
  batch.set_source_bytes(held_entries_.size());
  batch.set_log_bytes(std::exchange(held_log_bytes_, 0));
  // The log of a witness grows even without transactions of its own.
  batch.set_lacks_versions(should_omit_versions(batch.log_bytes(),
                                                now - std::exchange(sent_time_, now),
                                                options_.min_unversioned_bytes_per_second) &&
                           has_records(held_entries_));
  due_time_ =
      find_next_multiple(now, batch.lacks_versions() ? unversioned_interval : standby_interval);
  const std::string entries = std::exchange(held_entries_, {});
  held_entries_.reserve(std::min(entries.size() / 4 * 5, max_batch_bytes));
  batch.set_entry(batch.lacks_versions() ? merge_transactions(entries) : entries);
  batch.set_uncompressed_bytes(kv::compress_bytes(*batch.mutable_entry()));
  send_batch(std::move(batch), std::exchange(held_recipients_, {}));
}

void BatchRelay::send_batch(proto::ChangeBatch batch, const Recipients& recipients) {
  batch.set_source_site(source_);
  for (const proto::ChangeBatch::Recipient& recipient : recipients) {
    batch.set_subscription_id(recipient.subscription_id());
    batch.set_stream_id(recipient.stream_id());
    batch.set_sequence(recipient.sequence());
    batch.set_echoed_time_us(recipient.echoed_time_us());
    environment_.relay_batch(recipient.node(), batch);
  }
}

}  // namespace interlock::mirror
