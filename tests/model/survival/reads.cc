#include "model/survival/simulation.h"

namespace interlock::survival_model {

void Simulation::read_snapshot(Group& group, int key, Time timestamp, Time start_time,
                               Time uncertainty_limit, Group& client) {
  advance_clock(group, timestamp);
  wait_until(
      group, [=, &group] { return !group.state.has_pending_write(key, timestamp); },
      [=, this, &group, &client] {
        for (const Version& version : group.state.versions[key])
          if (version.timestamp > timestamp && version.vote <= uncertainty_limit)
            return read_snapshot(group, key, version.timestamp, start_time, uncertainty_limit,
                                 client);
        const SnapshotResult result = {group.site,
                                       {key, group.state.read_key(key, timestamp)},
                                       timestamp,
                                       start_time,
                                       uncertainty_limit != 0};
        if (&client != &group)
          return send_to_site(
              group, client.site, [=, this](Group&) { results_.push_back(result); }, false,
              defects[cancel_visible_at_proposal] ? get_commit_index(group, key)
                                                  : group.log_end->index);
        wait_until(
            group,
            [=, this, &group, index = get_mark_index(group, key, timestamp)] {
              return get_witnessed_index(group) >= index && may_reply(group) &&
                     get_witnessed_bound(group) >= timestamp;
            },
            [=, this] { results_.push_back(result); });
      });
}

// Returns the index of the last proposed entry that is no cancel, and may concern `key`.
long Simulation::get_commit_index(const Group& group, int key) {
  const Entry* entry = group.log_end;
  while (entry != group.committed &&
         (entry->record.type == RecordType::cancel || !entry->record.transaction ||
          !writes_key(*entry->record.transaction, group.site, key)))
    entry = entry->previous;
  return entry->index;
}

void Simulation::read_closed_state(int site, const Entry* position, int key) {
  const State state = build_state(site, position);
  const Time timestamp = position->closed_timestamp;
  if (!state.has_pending_write(key, timestamp, !defects[mirror_ignores_intent]))
    results_.push_back({site, {key, state.read_key(key, timestamp)}, timestamp, now_, false});
}

void Simulation::read_feed(Group& group, int key) {  // Rule 10.
  read_closed_state(group.site, defects[feed_ahead_of_witness] ? group.committed : group.witnessed,
                    key);
}

void Simulation::copy_page(Group& group, int key) {  // Rule 10.
  const SnapshotResult page = {
      group.site, {key, group.state.read_key(key, 1L << 60)}, 0, now_, false, true};
  const auto send_page = [=, this] { results_.push_back(page); };
  if (defects[copy_before_witness]) return wait_for_commit(group, group.log_end->index, send_page);
  wait_for_witness(group, group.log_end->index, send_page);
}

// Rule 16: a new leader continues from the logged limit.
void Simulation::take_sequence_value(Group& group) {
  if (group.next_sequence_value + sequence_block_size > group.state.sequence_limit)
    append_record(group, {.type = RecordType::sequence_limit,
                          .number = group.state.sequence_limit + sequence_block_size});
  const Entry* entry = defects[sequence_limit_not_witnessed] ? group.committed : group.witnessed;
  while (entry && entry->record.type != RecordType::sequence_limit) entry = entry->previous;
  if (!entry || group.next_sequence_value >= entry->record.number) return;
  has_repeated_value_ |= !sequence_values_.emplace(group.site, group.next_sequence_value++).second;
  ++counters["sequence_values"];
}

// Rule 2: the chunks of a large record wait for the standby.
void Simulation::append_chunks(Group& group, long chunk_count) {
  const Entry* acknowledged = group.log_end;
  while (acknowledged->previous && acknowledged->index > group.standby_index)
    acknowledged = acknowledged->previous;
  if (group.log_end->chunk_count - acknowledged->chunk_count < max_tail_chunk_count ||
      defects[bulk_ignores_standby])
    append_record(group, {.type = RecordType::chunk}), --chunk_count, ++counters["chunks"];
  if (chunk_count > 0)
    schedule_for(group, 60, [=, this, &group] { append_chunks(group, chunk_count); });
}

void Simulation::read_mirror(Group& group, int site, int key) {  // Rule 10.
  const Group& source = groups_[group.routes[site]];
  const Entry* position = build_state(group.site, group.committed).tails[site].position;
  if (defects[mirror_ahead_of_witness] && is_active(source) &&
      is_linked(source.region, group.region))
    position = source.log_end;
  read_closed_state(site, position, key);
}

void Simulation::run_client() {
  if (now_ < client_end_time) schedule(1 + draw(2 * client_interval_), [this] { run_client(); });
  Group* group = draw_primary(draw(site_count_));
  if (!group || !group->witnessed) return;
  const int key = draw(key_count_), site = draw(site_count_), kind = draw(23);
  if (kind == 20) return draw(40) == 0 ? append_chunks(*group, 20) : take_sequence_value(*group);
  if (kind == 21) return read_feed(*group, key);
  if (kind == 22) return copy_page(*group, key);
  if (kind < 11) return begin_transaction(*group);
  if (kind < 15)
    return read_snapshot(*group, key, read_clock(*group), now_, read_clock(*group), *group);
  if (kind < 17)
    return read_snapshot(*group, key, read_clock(*group) - draw(2000), now_, 0, *group);
  if (site == group->site) return;
  if (kind < 18) return read_mirror(*group, site, key);
  send_to_site(*group, site, [=, this, start_time = now_](Group& to) {
    read_snapshot(to, key, read_clock(to), start_time, read_clock(to), *group);
  });
}

}  // namespace interlock::survival_model
