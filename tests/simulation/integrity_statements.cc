#include "simulation/integrity_statements.h"

#include <absl/strings/str_replace.h>

#include <string_view>
#include <utility>

namespace interlock::simulation {
namespace {

std::string draw_key_actions(Random& random) {
  const auto draw_action = [&] {
    return draw_choice(random, {"NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"});
  };
  const std::string_view delete_action = draw_action();
  const std::string_view update_action = draw_action();
  return fmt::format("ON DELETE {} ON UPDATE {}{}", delete_action, update_action,
                     random.draw_chance(0.3) ? " DEFERRABLE INITIALLY DEFERRED" : "");
}

struct OrderConstraint {
  std::string name;
  std::string definition;
  std::string repair_statement;  // Makes the existing rows satisfy the constraint.
};

OrderConstraint draw_order_constraint(Random& random, std::uint64_t index) {
  switch (index) {
    case 0:
      return {
          "order_request", "UNIQUE (request_id)",
          "DELETE FROM orders WHERE id NOT IN (SELECT min(id) FROM orders GROUP BY request_id)"};
    case 1:
      return {"order_tariff",
              "FOREIGN KEY (tariff_id) REFERENCES tariffs " + draw_key_actions(random),
              "UPDATE orders SET tariff_id = NULL WHERE tariff_id NOT IN (SELECT id FROM tariffs)"};
    case 2:
      return {"order_owner_id",
              "FOREIGN KEY (owner_id) REFERENCES owners (id) " + draw_key_actions(random),
              "UPDATE orders SET owner_id = NULL WHERE owner_id NOT IN (SELECT id FROM owners)"};
    default:
      return {"order_owner_site",
              "FOREIGN KEY (owner_site, owner_id) REFERENCES owners " + draw_key_actions(random),
              "UPDATE orders SET owner_site = (SELECT site FROM owners WHERE id = owner_id)"};
  }
}

std::string format_trigger_function(std::string_view name, std::string_view body) {
  return fmt::format(
      "CREATE OR REPLACE FUNCTION {}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {} RETURN NEW; "
      "END'",
      name, body);
}

// For each table, the sum of `delta` of a row's events is 1 if the row exists, and otherwise 0.
std::string format_event_function(std::string_view table, std::string_view column) {
  return format_trigger_function(
      fmt::format("record_{}", table),
      fmt::format("IF TG_OP <> ''INSERT'' THEN INSERT INTO row_events VALUES "
                  "(1, ''{0}'', OLD.id, OLD.{1}, -1); END IF; "
                  "IF TG_OP <> ''DELETE'' THEN INSERT INTO row_events VALUES "
                  "({2}, ''{0}'', NEW.id, NEW.{1}, 1); END IF;",
                  table, column, column == "site" ? "NEW.site" : "1"));
}

// `timing` is "before" or "after". It is the name of the trigger's row in `settings`.
std::string format_wagon_trigger(std::string_view timing) {
  return fmt::format(
      "CREATE TRIGGER count_{0} {0} UPDATE ON wagons FOR EACH ROW EXECUTE FUNCTION count_{0}()",
      timing);
}

// Replaces the placeholders of `pattern` by random values, as literals or as parameters.
Statement fill_placeholders(Random& random, SiteId site_count, std::string pattern,
                            bool uses_parameters) {
  Statement statement{std::move(pattern)};
  for (const std::string_view name : {"{site}", "{owner_site}", "{owner}", "{other_owner}",
                                      "{order}", "{request}", "{tariff}", "{code}"}) {
    if (statement.text.find(name) == std::string::npos) continue;
    const bool is_small = name.ends_with("owner}") || name == "{tariff}";
    std::string value = std::to_string(name.ends_with("site}")
                                           ? 1 + random.draw_below(site_count)
                                           : random.draw_below(is_small ? 3 : integrity_key_count));
    if (uses_parameters) {
      statement.parameters.push_back(std::move(value));
      value = fmt::format("${}::integer", statement.parameters.size());
    }
    statement.text = absl::StrReplaceAll(statement.text, {{std::string(name), value}});
  }
  return statement;
}

IntegritySchemaChange draw_constraint_change(Random& random) {
  const OrderConstraint constraint = draw_order_constraint(random, random.draw_below(4));
  const Statement drop{"ALTER TABLE orders DROP CONSTRAINT IF EXISTS " + constraint.name};
  if (random.draw_chance(0.3)) return {"constraints dropped", {drop}};
  Statement add{fmt::format("ALTER TABLE orders ADD CONSTRAINT {} {}", constraint.name,
                            constraint.definition)};
  if (random.draw_chance(0.3)) return {"constraints added", {add}};
  std::vector<Statement> statements = {drop};
  if (random.draw_chance(0.7)) statements.push_back({constraint.repair_statement});
  statements.push_back(add);
  if (constraint.name != "order_request" && random.draw_chance(0.3)) {
    statements.back().text += " NOT VALID";
    statements.push_back({"ALTER TABLE orders VALIDATE CONSTRAINT " + constraint.name});
  }
  return {"constraints added", std::move(statements)};
}

// Each call of the function counts `weight` moves.
std::string format_wagon_function(std::string_view timing, int weight) {
  return format_trigger_function(
      fmt::format("count_{}", timing),
      timing == "before"
          ? fmt::format("NEW.before_count = OLD.before_count + {};", weight)
          : fmt::format(
                "INSERT INTO wagon_events SELECT OLD.site, NEW.id FROM generate_series(1, {});",
                weight));
}

std::string format_wagon_update(int move_count, std::string_view condition) {
  const auto format_expected_count = [](std::string_view timing) {
    return fmt::format(
        "expected_{0}_count = expected_{0}_count + (SELECT value FROM settings WHERE name = '{0}') "
        "* (SELECT value FROM settings WHERE name = '{0}_weight')",
        timing);
  };
  return fmt::format(
      "UPDATE wagons SET site = {{site}}, move_count = move_count + {}, {}, {} WHERE {}",
      move_count, format_expected_count("before"), format_expected_count("after"), condition);
}

// The trigger changes the parents of the rows that its statement inserts.
std::vector<Statement> draw_item_trigger(Random& random) {
  const std::string_view body = draw_choice(
      random, {"UPDATE orders SET site = NEW.site WHERE id = NEW.order_id;",
               "UPDATE owners SET site = NEW.site WHERE id = NEW.owner_id;",
               "DELETE FROM orders WHERE id = NEW.order_id - 1;",
               "INSERT INTO owners SELECT NEW.site, NEW.owner_id WHERE NEW.owner_id IS NOT NULL "
               "ON CONFLICT DO NOTHING;"});
  return {{format_trigger_function("change_parents", body)},
          {fmt::format("CREATE OR REPLACE TRIGGER change_parents {} INSERT ON items FOR EACH ROW "
                       "EXECUTE FUNCTION change_parents()",
                       draw_choice(random, {"BEFORE", "AFTER"}))}};
}

IntegritySchemaChange draw_trigger_change(Random& random) {
  if (random.draw_chance(0.2)) return {"triggers changed", draw_item_trigger(random)};
  const std::string_view timing = draw_choice(random, {"before", "after"});
  if (random.draw_chance(0.4)) {
    const int weight = draw_choice(random, {1, 2, 3});
    return {
        "triggers changed",
        {{format_wagon_function(timing, weight)},
         {fmt::format("UPDATE settings SET value = {} WHERE name = '{}_weight'", weight, timing)}}};
  }
  const bool is_created = random.draw_chance(0.6);
  std::vector<Statement> statements = {
      {fmt::format("DROP TRIGGER IF EXISTS count_{} ON wagons", timing)},
      {fmt::format("UPDATE settings SET value = {:d} WHERE name = '{}'", is_created, timing)}};
  if (is_created) statements.push_back({format_wagon_trigger(timing)});
  return {"triggers changed", std::move(statements)};
}

IntegritySchemaChange draw_index_change(Random& random) {
  const auto [table, column] =
      draw_choice<std::pair<std::string_view, std::string_view>>(random, {{"orders", "owner_id"},
                                                                          {"orders", "tariff_id"},
                                                                          {"items", "order_id"},
                                                                          {"items", "owner_id"},
                                                                          {"seats", "wagon_id"},
                                                                          {"owners", "tariff_id"}});
  return {"indexes changed",
          {{random.draw_chance(0.7)
                ? fmt::format("CREATE INDEX IF NOT EXISTS {0}_{1} ON {0} ({1})", table, column)
                : fmt::format("DROP INDEX IF EXISTS {}_{}", table, column)}}};
}

IntegritySchemaChange draw_rewrite(Random& random) {
  if (random.draw_chance(0.1))
    return {"tables truncated",
            {{draw_choice(random, {"TRUNCATE items", "TRUNCATE orders CASCADE"})}}};
  if (random.draw_chance(0.25)) {
    return {"tables rewritten",
            {{draw_choice(random, {"ALTER TABLE orders RESET (site_column)",
                                   "ALTER TABLE orders SET (site_column = 'site')"})}}};
  }
  const auto [table, column] =
      draw_choice<std::pair<std::string_view, std::string_view>>(random, {{"orders", "id"},
                                                                          {"orders", "request_id"},
                                                                          {"orders", "owner_id"},
                                                                          {"owners", "id"},
                                                                          {"tariffs", "code"},
                                                                          {"tariffs", "id"},
                                                                          {"items", "order_id"},
                                                                          {"wagons", "move_count"},
                                                                          {"seats", "id"}});
  return {"tables rewritten",
          {{fmt::format("ALTER TABLE {0} ALTER COLUMN {1} TYPE {2} USING {1} + 0", table, column,
                        draw_choice(random, {"integer", "bigint"}))}}};
}

}  // namespace

std::vector<std::string> draw_integrity_schema(Random& random) {
  const std::string partitioned = " WITH (site_column = 'site')";
  const std::string replicated = " WITH (replicated = true)";
  const std::string order_parent_actions = draw_key_actions(random);
  const std::string item_order_actions = draw_key_actions(random);
  const std::string item_owner_actions = draw_key_actions(random);
  const std::string item_placement = random.draw_chance(0.3) ? replicated : partitioned;
  const std::string owner_tariff_timing = random.draw_chance(0.3) ? "INITIALLY DEFERRED" : "";
  std::vector<std::string> statements = {
      "CREATE TABLE settings (name text PRIMARY KEY, value integer)" + replicated,
      "CREATE TABLE tariffs (id integer PRIMARY KEY, code integer UNIQUE)" + replicated,
      "CREATE TABLE owners (site integer, id integer UNIQUE, tariff_id integer REFERENCES "
      "tariffs " +
          owner_tariff_timing + ", PRIMARY KEY (site, id))" + partitioned,
      "CREATE TABLE orders (id integer PRIMARY KEY, site integer NOT NULL, request_id integer, "
      "owner_site integer, owner_id integer, tariff_id integer, parent_id integer REFERENCES "
      "orders " +
          order_parent_actions + ")" + partitioned,
      fmt::format("CREATE TABLE items (site integer NOT NULL, order_id integer REFERENCES orders "
                  "{}, owner_id integer REFERENCES owners (id) {}){}",
                  item_order_actions, item_owner_actions, item_placement),
      "CREATE TABLE row_events (site integer NOT NULL, table_name text, id integer, value integer, "
      "delta integer)" +
          partitioned,
      "CREATE TABLE wagons (site integer, id integer UNIQUE, move_count integer, before_count "
      "integer, expected_before_count integer, expected_after_count integer, PRIMARY KEY (site, "
      "id))" +
          partitioned,
      "CREATE TABLE seats (site integer NOT NULL, id integer PRIMARY KEY, wagon_id integer, "
      "FOREIGN KEY (site, wagon_id) REFERENCES wagons ON UPDATE CASCADE)" +
          partitioned,
      "CREATE TABLE wagon_events (site integer NOT NULL, wagon_id integer REFERENCES wagons (id))" +
          partitioned,
      format_event_function("tariffs", "code"),
      format_event_function("owners", "site"),
      format_wagon_function("before", 1),
      format_wagon_function("after", 1),
      format_trigger_function("count_moves",
                              "UPDATE settings SET value = value + 1 WHERE name = ''moves'';"),
      format_wagon_trigger("before"),
      format_wagon_trigger("after"),
      std::string("CREATE TRIGGER count_moves AFTER UPDATE ON wagons FOR EACH ROW "
                  "WHEN (NEW.id = 0) EXECUTE FUNCTION count_moves()"),
  };
  for (const std::string_view table : {"tariffs", "owners"}) {
    statements.push_back(
        fmt::format("CREATE TRIGGER record AFTER INSERT OR UPDATE OR DELETE ON {0} FOR EACH ROW "
                    "EXECUTE FUNCTION record_{0}()",
                    table));
  }
  for (std::uint64_t index = 0; index < 4; ++index) {
    if (random.draw_chance(0.25)) continue;
    const OrderConstraint constraint = draw_order_constraint(random, index);
    statements.push_back(fmt::format("ALTER TABLE orders ADD CONSTRAINT {} {}", constraint.name,
                                     constraint.definition));
  }
  statements.insert(
      statements.end(),
      {"INSERT INTO settings VALUES ('before', 1), ('after', 1), ('moves', 0)",
       "INSERT INTO settings VALUES ('before_weight', 1), ('after_weight', 1)",
       "INSERT INTO tariffs VALUES (0, 0), (1, 1)", "INSERT INTO owners VALUES (1, 0), (1, 1)",
       "INSERT INTO orders VALUES (0, 1, 0, 1, 0, 0), (1, 1, 1, 1, 1, 1)",
       "INSERT INTO items VALUES (1, 0, 0), (1, 1, 0)",
       fmt::format("INSERT INTO wagons SELECT 1, id, 0, 0, 0, 0 FROM generate_series(0, {}) id",
                   integrity_wagon_count - 1),
       fmt::format("INSERT INTO seats SELECT 1, id, id / {} FROM generate_series(0, {}) id",
                   seats_per_wagon, integrity_wagon_count * seats_per_wagon - 1)});
  if (random.draw_chance(0.4)) {
    for (Statement& statement : draw_item_trigger(random))
      statements.push_back(std::move(statement.text));
  }
  return statements;
}

Statement draw_integrity_write(Random& random, SiteId site_count) {
  const std::string order_insert =
      "INSERT INTO orders VALUES ({order}, {site}, {request}, " +
      draw_choice<std::string>(
          random,
          {"{owner_site}, {owner}, {tariff})", "NULL, {owner}, NULL)", "NULL, NULL, {tariff})",
           "(SELECT site FROM owners WHERE id = {owner}), {owner}, NULL)"});
  auto pattern = draw_choice<std::string>(
      random,
      {order_insert,
       order_insert,
       order_insert,
       order_insert + " ON CONFLICT DO NOTHING",
       order_insert + " ON CONFLICT (id) DO UPDATE SET site = excluded.site, request_id = "
                      "excluded.request_id, owner_id = excluded.owner_id",
       "DELETE FROM orders WHERE id = {order}",
       "DELETE FROM orders WHERE owner_id = {owner}",
       "UPDATE orders SET site = {site} WHERE id = {order}",
       "UPDATE orders SET site = {site} WHERE owner_id = {owner}",
       "UPDATE orders SET request_id = {request} WHERE id = {order}",
       "UPDATE orders SET id = {order}, site = {site} WHERE request_id = {request}",
       "UPDATE orders SET tariff_id = {tariff} WHERE request_id = {request}",
       "UPDATE orders SET owner_site = {owner_site}, owner_id = {owner} WHERE id = {order}",
       "UPDATE orders SET parent_id = {order} WHERE owner_id = {owner} OR request_id = {request}",
       "UPDATE orders SET parent_id = {order}, site = {site} WHERE id = {request}",
       "INSERT INTO items VALUES ({site}, {order}, {owner})",
       "INSERT INTO items SELECT {site}, id, owner_id FROM orders WHERE id <= {order}",
       "UPDATE items SET site = {site}, owner_id = {owner} WHERE order_id = {order}",
       "DELETE FROM items WHERE order_id = {order} OR order_id IS NULL",
       "INSERT INTO owners VALUES ({owner_site}, {owner}, {tariff})",
       "INSERT INTO owners VALUES ({owner_site}, {owner}) ON CONFLICT DO NOTHING",
       "INSERT INTO owners VALUES ({owner_site}, {owner})",
       "DELETE FROM owners WHERE id = {owner}",
       "DELETE FROM owners WHERE site = {owner_site} AND id = {owner}",
       "UPDATE owners SET site = {owner_site} WHERE id = {owner}",
       "UPDATE owners SET site = {owner_site}, tariff_id = {tariff}",
       "UPDATE owners SET id = {other_owner} WHERE id = {owner}",
       std::string("WITH removed AS (DELETE FROM owners WHERE id = {owner} RETURNING id) "
                   "INSERT INTO items SELECT {site}, NULL, {other_owner} FROM removed"),
       "INSERT INTO tariffs VALUES ({tariff}, {code})",
       "INSERT INTO tariffs VALUES ({tariff}, {code}) ON CONFLICT DO NOTHING",
       "UPDATE tariffs SET id = {tariff} WHERE code = {code}",
       "UPDATE tariffs SET code = {code} WHERE id = {tariff}",
       "DELETE FROM tariffs WHERE id = {tariff}"});
  // These moves may be rolled back to a savepoint, so they are not counted.
  if (random.draw_chance(0.08))
    pattern = format_wagon_update(0, draw_choice(random, {"id = 1", "id = 2", "id > 0"}));
  if (random.draw_chance(0.85))
    return fill_placeholders(random, site_count, std::move(pattern), random.draw_chance(0.6));
  // The transaction continues after a write that has failed partway.
  return fill_placeholders(random, site_count,
                           fmt::format("DO $$BEGIN {}; EXCEPTION WHEN unique_violation OR "
                                       "foreign_key_violation THEN NULL; END$$",
                                       pattern),
                           /*uses_parameters=*/false);
}

Statement draw_wagon_move(Random& random, SiteId site_count, std::uint64_t id) {
  return fill_placeholders(random, site_count, format_wagon_update(1, fmt::format("id = {}", id)),
                           random.draw_chance(0.6));
}

IntegritySchemaChange draw_integrity_schema_change(Random& random, const Scenario& scenario) {
  switch (random.draw_below(scenario.has_mirrors ? 7 : 6)) {
    case 0:
    case 1:
      return draw_constraint_change(random);
    case 2:
      return draw_trigger_change(random);
    case 3:
      return draw_index_change(random);
    case 4:
    case 5:
      return draw_rewrite(random);
    default:
      const std::string_view table = draw_choice(random, {"owners", "orders", "wagons", "seats"});
      return {
          "mirrors switched",
          {{fmt::format("ALTER TABLE {} SET (mirrored = {})", table, random.draw_chance(0.6))}}};
  }
}

}  // namespace interlock::simulation
