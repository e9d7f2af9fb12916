#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "kv/key_space_set.h"
#include "kv/row_store.h"
#include "mvcc/version_batch.h"
#include "proto/changes.pb.h"
#include "proto/records.pb.h"

// Reduces log records and rows to what a reader of the change stream needs. Thread-safe.
namespace interlock::site {

// Merges the encoded log entries `payloads` into one, with only the writes and reservations of
// `key_spaces`. It keeps every decision, because it cannot tell which prepares the reader has.
proto::EntryPayload filter_entries(std::span<const std::shared_ptr<const std::string>> payloads,
                                   const kv::KeySpaceSet& key_spaces);

// Replaces the commits of the filtered `entry`, and the prepares that it also decides, by a few
// commit records that have only their writes. Applying those is much cheaper, and leaves the same
// rows.
void merge_transactions(proto::EntryPayload& entry);

// Returns an entry with the records of those `prepares` that write to `key_spaces`.
proto::EntryPayload filter_prepares(std::span<const std::shared_ptr<const mvcc::WriteSet>> prepares,
                                    const kv::KeySpaceSet& key_spaces);

// Sets the rows of `reply`, and the position after them.
void copy_rows(const kv::RowReader& rows, const proto::CopyRequest& request,
               proto::CopyReply& reply);

}  // namespace interlock::site
