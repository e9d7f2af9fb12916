#pragma once

#include <filesystem>

#include "kv/row_store.h"
#include "kv/topology.h"

// A restored cluster has the sites of its backup, in the same states, and nodes of its own.
// Failures are thrown as Error.
namespace interlock::cli {

// The sites of `layout` have the nodes for source.get_data_sites(), in order.
kv::Topology make_restored_topology(const kv::Topology& source, kv::Topology layout);

// Throws unless `configured`, from a cluster file, has the sites of the backup.
void check_backup_sites(const std::filesystem::path& backup_directory,
                        const kv::Topology& configured);
// Throws if the replay of an archive has given `rows` other sites than `configured` has.
void check_replayed_sites(const kv::RowReader& rows, const kv::Topology& configured);

}  // namespace interlock::cli
