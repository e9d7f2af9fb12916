// A site's log, and the state that follows from it.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "model/survival/options.h"

namespace interlock::survival_model {

enum class Mode { read, exclusive, blind };
struct Access {
  int key;
  Mode mode;
};

using Observation = std::vector<int>;  // The writers of a key, in (timestamp, id) order.
struct Read {
  int key;
  Observation writers;
};

struct Transaction {
  int id, home;
  std::map<int, std::vector<Access>> parts;
  bool has_writes = false;
  bool has_failed_part = false;  // For the checker.
  int earlier_round_site = -1;  // It only reads, in a round before the last, so it logs no prepare.
  Time start_time = 0, fallback = 0, acknowledge_time = -1;
  long epoch = 0, term = 0;
  bool is_reported_committed = false, is_reported_aborted = false;
  std::map<int, std::vector<Read>> reads;  // What each part read, for the checker.
};

struct Entry;
enum class RecordType {
  empty,
  bound,
  prepare,
  decision,
  intent,
  commit,
  cancel,
  witness,
  promise,
  release,
  term,
  restart,
  takeover,
  chunk,
  sequence_limit
};

struct Record {
  RecordType type = RecordType::empty;
  const Transaction* transaction = nullptr;
  Time time = 0, vote = 0;  // `time` is a bound or a commit timestamp.
  bool flag = false;        // Eligible, for a prepare. Committed, for a decision.
  int site = 0, holder = 0;
  long number = 0;  // An epoch, a term or a sequence's limit.
  const Entry* position = nullptr;
  long base_index = 0, epoch = 0;
};

struct Entry {
  const Entry* previous;
  long index, epoch;
  unsigned witness_set;
  Time proposal_time, closed_timestamp;
  Record record;
  long chunk_count;  // In this entry and all earlier ones.
};

inline long get_index(const Entry* entry) { return entry ? entry->index : 0; }
inline bool contains_entry(const Entry* log_end, const Entry* entry) {
  while (get_index(log_end) > get_index(entry)) log_end = log_end->previous;
  return log_end == entry;
}

inline bool is_later(const Entry* a, const Entry* b) {
  return std::pair(a->epoch, a->index) > std::pair(b->epoch, b->index);
}

struct Version {
  Time timestamp;
  int id;
  Time vote;
};

struct Prepared {
  const Transaction* transaction;
  Time vote;
  bool is_eligible;
};

struct Intent {
  const Transaction* transaction;
  bool is_inherited;
};

struct Mark {
  long index;
  Time timestamp;
};  // A home outcome that wrote a key.
struct Tail {
  const Entry* position = nullptr;
  long base_index = 0;           // The entries after it are stored, if `holder` is this group.
  std::pair<long, long> leader;  // The highest epoch and term that has been heard.
  int holder = -1;
  std::set<long> promised_epochs = {0}, released_epochs = {};
};

inline bool writes_key(const Transaction& transaction, int site, int key) {
  return std::ranges::any_of(transaction.parts.at(site),
                             [&](Access a) { return a.key == key && a.mode != Mode::read; });
}

struct State {
  int site = 0;
  Time bound = 0;
  long outcome_count = 0, sequence_limit = 0;
  std::array<std::vector<Version>, keys_per_site> versions;
  std::array<std::vector<Mark>, keys_per_site> marks;
  std::map<int, Prepared> prepared;
  std::map<int, Intent> intents;
  std::map<int, Time> commits, applied;  // Timestamps of home commits, and of all commits here.
  std::array<Tail, max_site_count> tails;

  void apply_writes(const Transaction& transaction, Time timestamp, Time vote) {
    applied[transaction.id] = timestamp;
    for (Access access : transaction.parts.at(site))
      if (access.mode != Mode::read)
        versions[access.key].push_back({timestamp, transaction.id, vote});
  }
  void apply_entry(const Entry& entry) {
    const Record& record = entry.record;
    const Transaction* transaction = record.transaction;
    Tail& tail = tails[record.site];
    outcome_count += record.type == RecordType::decision || record.type == RecordType::commit ||
                     record.type == RecordType::cancel;
    switch (record.type) {
      case RecordType::empty:
      case RecordType::chunk:
        break;
      case RecordType::sequence_limit:
        sequence_limit = record.number;
        break;
      case RecordType::bound:
        bound = std::max(bound, record.time);
        break;
      case RecordType::prepare:
        prepared[transaction->id] = {transaction, record.vote, record.flag};
        break;
      case RecordType::decision:
        if (record.flag) apply_writes(*transaction, record.time, prepared.at(transaction->id).vote);
        prepared.erase(transaction->id);
        break;
      case RecordType::intent:
        intents[transaction->id] = {transaction, false};
        break;
      case RecordType::commit:
        commits[transaction->id] = record.time;
        apply_writes(*transaction, record.time, record.time);
        [[fallthrough]];
      case RecordType::cancel:
        for (Access access : transaction->parts.at(site))
          if (access.mode != Mode::read)
            marks[access.key].push_back(
                {entry.index, std::min(record.time, transaction->fallback)});
        intents.erase(transaction->id);
        break;
      case RecordType::witness:
        tail.position = record.position, tail.base_index = record.base_index,
        tail.holder = record.holder;
        break;
      case RecordType::promise:
        tail.promised_epochs.insert(record.number);
        break;
      case RecordType::release:
        tail.promised_epochs.erase(record.number), tail.released_epochs.insert(record.number);
        break;
      case RecordType::term:
        tail.leader = {record.epoch, record.number};
        break;
      case RecordType::restart:
      case RecordType::takeover:
        for (auto& [id, intent] : intents) intent.is_inherited = true;
        break;
    }
  }
  Observation read_key(int key, Time timestamp) const {
    std::vector<Version> sorted = versions[key];
    std::ranges::sort(sorted, {}, [](const Version& v) { return std::pair(v.timestamp, v.id); });
    Observation writers;
    for (const Version& version : sorted)
      if (version.timestamp <= timestamp) writers.push_back(version.id);
    return writers;
  }
  // True if an undecided transaction may write `key` with a timestamp up to `timestamp`.
  bool has_pending_write(int key, Time timestamp, bool includes_intents = true) const {
    for (const auto& [id, p] : prepared)
      if (p.vote <= timestamp && writes_key(*p.transaction, site, key)) return true;
    for (const auto& [id, intent] : intents)  // Rule 8.
      if (includes_intents && !defects[snapshot_ignores_intent] &&
          intent.transaction->fallback <= timestamp && writes_key(*intent.transaction, site, key))
        return true;
    return false;
  }
};

inline State build_state(int site, const Entry* log_end) {
  std::vector<const Entry*> entries;
  for (; log_end; log_end = log_end->previous) entries.push_back(log_end);
  State state;
  state.site = site;
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) state.apply_entry(**entry);
  return state;
}

}  // namespace interlock::survival_model
