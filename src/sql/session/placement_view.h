#pragma once

#include <string>
#include <vector>

#include "proto/activity.pb.h"
#include "sql/session/system_catalog.h"

// Which tables cost round trips before COMMIT, and the statement that avoids them.
namespace interlock::sql {

struct Engine;

// Appends one gateway thread's share to `report.tables`.
void append_table_round_trips(Engine& engine, proto::SessionReport& report);

struct PlacementAdvice {
  std::string table_name;
  std::string placement;
  std::uint64_t round_trip_count = 0;
  std::string causes;          // A JSON object.
  std::string recommendation;  // Empty if no statement helps.
};

// Returns an entry for each table of `report`, those with the most round trips first.
std::vector<PlacementAdvice> list_placement_advice(const proto::SessionReport& report);

// interlock_placement.
std::vector<VirtualTableDefinition> define_placement_views();

}  // namespace interlock::sql
