#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// The schema and the random statements of IntegrityClients.
//
//   tariffs   Replicated, with a unique key. A trigger records its changes in `row_events`.
//   owners    Has a global key, the same trigger, and a foreign key to `tariffs`.
//   orders    Has global keys, and refers to itself. Its other foreign keys are added and dropped.
//   items     A child of `orders` and `owners`, so two actions can reach one row. May be
//   replicated. wagons    Its rows only move. Triggers count the moves, in `wagon_events` and
//   `settings` too. seats     Has a global key. Its rows move with their wagon, by ON UPDATE
//   CASCADE. settings  Replicated. Describes the triggers of `wagons`, and counts the moves of
//   wagon 0.

// Each key has the values from 0 to integrity_key_count - 1.
inline constexpr std::uint64_t integrity_key_count = 5;
inline constexpr std::uint64_t integrity_wagon_count = 3;
inline constexpr std::uint64_t seats_per_wagon = 2;

std::vector<std::string> draw_integrity_schema(Random& random);

// Returns a write that changes no `move_count`, and may violate a constraint.
Statement draw_integrity_write(Random& random, SiteId site_count);

// Returns an UPDATE that moves the wagon `id`, and adds to its expected trigger counts.
Statement draw_wagon_move(Random& random, SiteId site_count, std::uint64_t id);

struct IntegritySchemaChange {
  std::string kind;  // For the statistics.
  std::vector<Statement> statements;
};

IntegritySchemaChange draw_integrity_schema_change(Random& random, const Scenario& scenario);

}  // namespace interlock::simulation
