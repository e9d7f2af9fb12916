#include "cli/backup/open_intents.h"

#include <algorithm>

#include "txn/protocol.h"

namespace interlock::cli {

void OpenIntents::add_record(const proto::Record& record) {
  if (record.has_commit()) erase_intent(TransactionId{record.commit().transaction_id()});
  if (record.standby().has_intent()) add_intent(record.standby().intent());
}

void OpenIntents::add_intent(const proto::Intent& intent) {
  const TransactionId id{intent.transaction_id()};
  erase_intent(id);
  if (intent.min_timestamp() == 0) return;
  min_timestamps_[id] = intent.min_timestamp();
  sorted_timestamps_.insert(intent.min_timestamp());
}

void OpenIntents::erase_intent(TransactionId id) {
  const auto intent = min_timestamps_.extract(id);
  if (!intent.empty()) sorted_timestamps_.erase(sorted_timestamps_.find(intent.mapped()));
}

LogicalTime OpenIntents::get_resolved_timestamp(LogicalTime closed_timestamp) const {
  if (sorted_timestamps_.empty()) return closed_timestamp;
  return std::min(closed_timestamp, *sorted_timestamps_.begin() - 1);
}

// A site's transaction ids ascend by term.
bool OpenIntents::has_inherited_intent(Term term) const {
  return !min_timestamps_.empty() &&
         txn::get_takeover_epoch(get_home_term(min_timestamps_.begin()->first)) <
             txn::get_takeover_epoch(term);
}

}  // namespace interlock::cli
