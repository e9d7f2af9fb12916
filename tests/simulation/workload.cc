#include "simulation/workload.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <set>

namespace interlock::simulation {
namespace {

using std::to_string;

constexpr std::size_t bits_per_mask = 62;
constexpr std::size_t mask_count = 2;
constexpr std::size_t rows_per_pool = 12;
// By ItemKind.
constexpr std::array<std::string_view, 4> table_names = {"lists", "counters", "buckets", "pools"};
constexpr std::array<std::string_view, 4> column_lists = {"site, id, writers",
                                                          "site, id, stock, low_mask, high_mask",
                                                          "site, id, writer", "site, id, token"};
constexpr std::string_view placement = "WITH (site_column = 'site')";

void check_row_count(int expected, const StatementResult& result) {
  if (!result.command_tag.ends_with(fmt::format(" {}", expected))) {
    throw Violation("wrong rows: a write of {} rows returned \"{}\"", expected, result.command_tag);
  }
}

void check_one_row_changed(const StatementResult& result) { check_row_count(1, result); }

}  // namespace

Workload::Workload(Context& context, const Scenario& scenario)
    : context_(context), scenario_(scenario) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    for (int id = 0; id <= scenario.rows_per_site; ++id) {  // The last is the audited row.
      history_.initial_stocks[{ItemKind::counter, site, id}] =
          draw_choice(context.random, {1, 4, 10, 30, 1000});
    }
  }
}

std::vector<std::string> Workload::get_setup_statements() const {
  std::vector<std::string> lists;
  std::vector<std::string> counters;
  std::vector<std::string> pools;
  for (const auto& [item, stock] : history_.initial_stocks) {
    lists.push_back(fmt::format("({}, {}, '')", item.site, item.id));
    counters.push_back(fmt::format("({}, {}, {}, 0, 0)", item.site, item.id, stock));
    if (item.id > 0) continue;
    for (std::size_t token = 0; token < rows_per_pool; ++token) {
      pools.push_back(fmt::format("({}, 0, {})", item.site, token));
    }
  }
  return {
      fmt::format("CREATE TABLE lists (site integer, id integer, writers text NOT NULL, "
                  "PRIMARY KEY (site, id)) {}",
                  placement),
      fmt::format("CREATE TABLE counters (site integer, id integer, stock integer NOT NULL "
                  "CHECK (stock >= 0), low_mask bigint NOT NULL, high_mask bigint NOT NULL, "
                  "PRIMARY KEY (site, id)) {}",
                  placement),
      fmt::format("CREATE TABLE buckets (site integer, id integer, writer integer, "
                  "id_copy integer NOT NULL, PRIMARY KEY (site, id, writer)) {}",
                  placement),
      fmt::format("CREATE TABLE pools (site integer, id integer, token integer, "
                  "PRIMARY KEY (site, id, token)) {}",
                  placement),
      fmt::format("CREATE TABLE probes (site integer, id integer, PRIMARY KEY (site, id)) {}",
                  placement),
      fmt::format("INSERT INTO lists VALUES {}", fmt::join(lists, ", ")),
      fmt::format("INSERT INTO pools VALUES {}", fmt::join(pools, ", ")),
      fmt::format("INSERT INTO counters VALUES {}", fmt::join(counters, ", ")),
  };
}

TransactionNumber Workload::add_transaction() {
  history_.transactions.emplace_back();
  return history_.transactions.size() - 1;
}

std::vector<Step> Workload::draw_steps(TransactionNumber number, SiteId home_site) {
  Random& random = context_.random;
  const bool is_multisite = random.draw_chance(scenario_.multisite_probability);
  const bool is_read_only = random.draw_chance(is_multisite ? 0.5 : scenario_.read_probability / 2);
  const double read_probability = is_read_only ? 1 : is_multisite ? 0 : scenario_.read_probability;
  std::vector<Step> steps;
  std::set<Item> written_items;
  for (const Item item : draw_items(home_site, is_multisite)) {
    const std::size_t token_count =
        item.kind == ItemKind::pool ? rows_per_pool : mask_count * bits_per_mask;
    if (token_owners_[item].size() == token_count || random.draw_chance(read_probability) ||
        !written_items.insert(item).second) {
      Selection selection{item.kind,
                          item.site,
                          item.id,
                          random.draw_chance(0.2),
                          random.draw_chance(0.2),
                          random.draw_chance(0.5)};
      if (random.draw_chance(scenario_.scan_probability)) {
        selection.id.reset();
        if (random.draw_chance(0.5)) selection.site.reset();
      }
      steps.push_back(make_read(number, selection));
    } else if (item.kind == ItemKind::counter) {
      steps.push_back(make_counter_write(number, item));
    } else if (item.kind == ItemKind::bucket) {
      steps.push_back(make_bucket_write(number, item));
    } else if (item.kind == ItemKind::pool) {
      steps.push_back(make_pool_write(number, item));
    } else if (written_items.size() == 1 && random.draw_chance(scenario_.scan_probability)) {
      for (int id = 0; id < scenario_.rows_per_site; ++id) {
        written_items.insert({item.kind, item.site, id});
      }
      steps.push_back(make_range_write(number, item.site));
    } else {
      add_list_write(number, item, steps);
    }
  }
  return steps;
}

// The undone writes carry the number of an aborted transaction, so no read may see them.
void Workload::add_savepoints(SiteId home_site, std::vector<Step>& steps) {
  Random& random = context_.random;
  const TransactionNumber number = add_transaction();
  history_.transactions[number].outcome = Outcome::aborted;
  std::vector<Step> block;
  const auto add_step = [&](Statement statement) {
    block.push_back({.start = [statement = std::move(statement)] { return statement; },
                     .on_check_violation = [] {}});
  };
  add_step({"SAVEPOINT undone"});
  for (std::size_t count = 1 + random.draw_below(3); count > 0; --count) {
    if (random.draw_chance(0.2)) add_step({"SAVEPOINT nested"});
    add_step(draw_undone_write(number, home_site));
  }
  for (std::size_t index = 1; index < block.size(); ++index) {
    block[index].rollback_distance = block.size() - index;
  }
  add_step({"ROLLBACK TO undone"});
  block.back().needs_earlier_results = random.draw_chance(0.8);
  block.back().on_result = [this](const StatementResult&) {
    ++context_.statistics["rollbacks to a savepoint"];
  };
  if (random.draw_chance(0.5)) add_step({"RELEASE undone"});
  const auto offset = static_cast<std::ptrdiff_t>(random.draw_below(steps.size() + 1));
  steps.insert(steps.begin() + offset, block.begin(), block.end());
}

Statement Workload::draw_undone_write(TransactionNumber number, SiteId home_site) {
  const Item item = draw_item(home_site);
  const std::string key = fmt::format("site = {} AND id = {}", item.site, item.id);
  switch (item.kind) {
    case ItemKind::list:
      return {fmt::format("UPDATE lists SET writers = writers || ' {}' WHERE {}", number, key)};
    case ItemKind::counter:
      return {fmt::format("UPDATE counters SET stock = stock + {} WHERE {}",
                          draw_choice(context_.random, {-5000, -3, -1, 2}), key)};
    case ItemKind::bucket:
      return {
          fmt::format("INSERT INTO buckets (site, id, writer, id_copy) VALUES ({0}, {1}, {2}, {1}) "
                      "ON CONFLICT DO NOTHING",
                      item.site, item.id, number)};
    default:
      return {"DELETE FROM pools WHERE " + key};
  }
}

std::vector<Step> Workload::make_audit_steps(TransactionNumber number, bool is_writer) {
  std::vector<Step> steps;
  for (SiteId site = 1; site <= scenario_.audited_site_count; ++site) {
    const Item item{ItemKind::list, site, scenario_.rows_per_site};
    if (is_writer) {
      add_list_write(number, item, steps);
    } else {
      steps.push_back(make_read(number, {item.kind, item.site, item.id}));
      if (site == 1) continue;
      steps.back().needs_earlier_results = true;
      steps.back().idle_time = context_.draw_duration(700ms, 1800ms);
    }
  }
  return steps;
}

std::vector<Step> Workload::make_probe_steps(TransactionNumber number, TransactionNumber writer) {
  Random& random = context_.random;
  const std::vector<Write>& writes = history_.transactions[writer].writes;
  std::vector<Step> steps;
  for (const std::size_t first = random.draw_below(writes.size());
       steps.size() < writes.size() && (steps.empty() || random.draw_chance(0.7));) {
    const Item item = writes[(first + steps.size()) % writes.size()].item;
    Selection selection{item.kind, item.site, item.id, false, false, random.draw_chance(0.5)};
    if (random.draw_chance(0.3)) selection.site.reset();
    steps.push_back(make_read(number, selection));
  }
  return steps;
}

Step Workload::make_chained_write(TransactionNumber number, SiteId home_site) {
  Item list = draw_item(home_site);
  list.kind = ItemKind::list;
  // Rarely, the plan's prediction that the second write is at home is wrong.
  const Item bucket{ItemKind::bucket, context_.random.draw_chance(0.03) ? list.site : home_site,
                    list.id};
  return {.start =
              [=, this] {
                record_write(number, {list});
                record_write(number, {bucket});
                return Statement{
                    "WITH appended AS (UPDATE lists SET writers = writers || $3 "
                    "WHERE site = $1 AND id = $2 RETURNING id) "
                    "INSERT INTO buckets (site, id, writer, id_copy) SELECT $4, id, $5, id FROM "
                    "appended",
                    {to_string(list.site), to_string(list.id), fmt::format(" {}", number),
                     to_string(bucket.site), to_string(number)}};
              },
          .on_result = check_one_row_changed};
}

std::vector<Step> Workload::make_final_steps(TransactionNumber number) {
  std::vector<Step> steps;
  for (const ItemKind kind :
       {ItemKind::list, ItemKind::counter, ItemKind::bucket, ItemKind::pool}) {
    steps.push_back(make_read(number, {.kind = kind, .is_for_update = true}));
  }
  for (int id = 0; id < scenario_.rows_per_site; ++id) {
    steps.push_back(
        make_read(number, {.kind = ItemKind::bucket, .id = id, .uses_secondary_column = true}));
  }
  return steps;
}

Item Workload::draw_item(SiteId home_site) {
  Random& random = context_.random;
  Item item{ItemKind::counter, home_site,
            static_cast<int>(random.draw_below(scenario_.rows_per_site))};
  if (!random.draw_chance(scenario_.counter_probability)) {
    item.kind = random.draw_chance(0.6) ? ItemKind::list : ItemKind::bucket;
    if (random.draw_chance(0.1)) item = {ItemKind::pool, home_site, 0};
  }
  if (random.draw_chance(scenario_.remote_probability)) {
    item.site = 1 + random.draw_below(scenario_.get_site_count());
  }
  return item;
}

std::vector<Item> Workload::draw_items(SiteId home_site, bool is_multisite) {
  Random& random = context_.random;
  std::vector<Item> items = {draw_item(home_site)};
  const std::size_t count = is_multisite ? 2 + random.draw_below(2)
                                         : 1 + random.draw_below(scenario_.max_statement_count);
  while (items.size() < count) {
    Item item = is_multisite ? items.back() : draw_item(home_site);
    if (is_multisite) {
      item.site = 1 + (item.site + random.draw_below(2)) % scenario_.get_site_count();
    }
    items.push_back(item);
  }
  return items;
}

Step Workload::make_read(TransactionNumber number, const Selection& selection) {
  const auto kind = static_cast<std::size_t>(selection.kind);
  Statement statement{
      fmt::format("SELECT {} FROM {}", column_lists.at(kind), table_names.at(kind))};
  const auto add_condition = [&](std::string_view column, std::int64_t value) {
    statement.parameters.push_back(to_string(value));
    statement.text +=
        fmt::format(" {} {} = ${}", statement.parameters.size() == 1 ? "WHERE" : "AND", column,
                    statement.parameters.size());
  };
  const bool uses_copy = selection.kind == ItemKind::bucket && selection.uses_secondary_column;
  if (selection.site) add_condition("site", *selection.site);
  if (selection.id) add_condition(uses_copy ? "id_copy" : "id", *selection.id);
  if (selection.is_descending) statement.text += " ORDER BY 1 DESC, 2 DESC, 3 DESC";
  if (selection.is_for_update) statement.text += " FOR UPDATE";

  const auto position = std::make_shared<ReadPosition>();
  return {.start =
              [=, this] {
                *position = get_read_position(number);
                return statement;
              },
          .on_result =
              [=, this](const StatementResult& result) {
                record_rows(number, selection, *position, result.rows);
              }};
}

void Workload::add_list_write(TransactionNumber number, Item item, std::vector<Step>& steps) {
  const std::string suffix = fmt::format(" {}", number);
  const Selection selection{item.kind, item.site, item.id, context_.random.draw_chance(0.5)};
  const auto make_update = [=, this](std::string text, std::string value) {
    record_write(number, {item});
    return Statement{std::move(text), {to_string(item.site), to_string(item.id), std::move(value)}};
  };

  if (context_.random.draw_chance(0.3)) {
    // The client computes the new value, so a lost lock shows as a lost update.
    const auto value = std::make_shared<std::string>();
    Step read = make_read(number, selection);
    read.on_result = [value, record = read.on_result](const StatementResult& result) {
      record(result);
      *value = result.rows.at(0).at(2);
    };
    steps.push_back(std::move(read));
    steps.push_back({.start =
                         [=] {
                           return make_update(
                               "UPDATE lists SET writers = $3 WHERE site = $1 AND id = $2",
                               *value + suffix);
                         },
                     .on_result = check_one_row_changed,
                     .needs_earlier_results = true});
    return;
  }
  Step update{.start = std::bind_front(
                  make_update,
                  "UPDATE lists SET writers = writers || $3 WHERE site = $1 AND id = $2", suffix),
              .on_result = check_one_row_changed};
  steps.push_back(context_.random.draw_chance(0.5) ? add_returning_clause(number, item, update)
                                                   : update);
}

Step Workload::make_range_write(TransactionNumber number, SiteId site) {
  const int row_count = scenario_.rows_per_site;
  return {.start =
              [=, this] {
                for (int id = 0; id < row_count; ++id)
                  record_write(number, {{ItemKind::list, site, id}});
                return Statement{
                    "UPDATE lists SET writers = writers || $3 WHERE site = $1 AND id < $2",
                    {to_string(site), to_string(row_count), fmt::format(" {}", number)}};
              },
          .on_result = std::bind_front(check_row_count, row_count)};
}

Step Workload::add_returning_clause(TransactionNumber number, Item item, Step update) {
  const auto position = std::make_shared<ReadPosition>();
  update.start = [=, this, start = update.start] {
    Statement statement = start();
    statement.text +=
        fmt::format(" RETURNING {}", column_lists.at(static_cast<std::size_t>(item.kind)));
    *position = get_read_position(number);
    return statement;
  };
  update.on_result = [=, this, on_result = update.on_result](const StatementResult& result) {
    on_result(result);
    if (find_write(number, item)->state == Write::State::refused) return;
    record_rows(number, {item.kind, item.site, item.id}, *position, result.rows);
  };
  return update;
}

Step Workload::make_counter_write(TransactionNumber number, Item item) {
  Random& random = context_.random;
  const std::size_t bit = token_owners_[item].size();
  token_owners_[item].push_back(number);
  const auto amount = static_cast<std::int64_t>(1 + random.draw_below(3));
  const bool is_return = random.draw_chance(item.id % 2 == 0 ? 0.3 : 0.0);
  const bool has_guard = !is_return && random.draw_chance(0.5);

  Statement statement{
      fmt::format("UPDATE counters SET stock = stock {0} $3, {1} = {1} + $4 "
                  "WHERE site = $1 AND id = $2{2}",
                  is_return ? '+' : '-', bit < bits_per_mask ? "low_mask" : "high_mask",
                  has_guard ? " AND stock >= $3" : ""),
      {to_string(item.site), to_string(item.id), to_string(amount),
       to_string(std::int64_t{1} << bit % bits_per_mask)}};
  const auto record_answer = [=, this](Write::State state) {
    ++context_.statistics[state == Write::State::refused ? "sales refused" : "counter writes"];
    Write& write = *find_write(number, item);
    write.state = state;
    write.answer_time = context_.get_time();
  };
  Step step{.start =
                [=, this] {
                  record_write(number,
                               {item, has_guard ? Write::State::unanswered : Write::State::applied,
                                is_return ? amount : -amount});
                  return statement;
                },
            .on_result =
                [=](const StatementResult& result) {
                  const bool is_refused = has_guard && result.command_tag == "UPDATE 0";
                  if (!is_refused) check_one_row_changed(result);
                  record_answer(is_refused ? Write::State::refused : Write::State::applied);
                }};
  if (!is_return && !has_guard) {
    step.on_check_violation = [=] { record_answer(Write::State::refused); };
  }
  // Returning the row turns the reservation into an exclusive lock.
  return random.draw_chance(0.1) ? add_returning_clause(number, item, step) : step;
}

Step Workload::make_bucket_write(TransactionNumber number, Item item) {
  return {.start =
              [=, this] {
                record_write(number, {item});
                return Statement{
                    "INSERT INTO buckets (site, id, writer, id_copy) VALUES ($1, $2, $3, $2)",
                    {to_string(item.site), to_string(item.id), to_string(number)}};
              },
          .on_result = check_one_row_changed};
}

Step Workload::make_pool_write(TransactionNumber number, Item item) {
  const std::size_t token = token_owners_[item].size();
  token_owners_[item].push_back(number);
  return {.start =
              [=, this] {
                record_write(number, {item});
                return Statement{"DELETE FROM pools WHERE site = $1 AND id = $2 AND token = $3",
                                 {to_string(item.site), to_string(item.id), to_string(token)}};
              },
          .on_result = check_one_row_changed};
}

void Workload::record_write(TransactionNumber number, Write write) {
  write.send_time = context_.get_time();
  history_.transactions[number].writes.push_back(write);
}

Write* Workload::find_write(TransactionNumber number, Item item) {
  std::vector<Write>& writes = history_.transactions[number].writes;
  const auto write = std::ranges::find(writes, item, &Write::item);
  return write == writes.end() ? nullptr : &*write;
}

Workload::ReadPosition Workload::get_read_position(TransactionNumber number) const {
  return {context_.get_time(), history_.transactions[number].writes.size()};
}

void Workload::record_rows(TransactionNumber number, const Selection& selection,
                           ReadPosition position, const std::vector<Row>& rows) {
  std::map<Item, std::vector<const Row*>> item_rows;
  for (const Row& row : rows) {
    const auto site = static_cast<SiteId>(std::stoul(row.at(0)));
    item_rows[{selection.kind, site, std::stoi(row.at(1))}].push_back(&row);
  }
  Transaction& transaction = history_.transactions[number];
  for (const auto& [counter, stock] : history_.initial_stocks) {
    const Item item{selection.kind, counter.site, counter.id};
    if (selection.site.value_or(item.site) != item.site ||
        selection.id.value_or(item.id) != item.id || (item.kind == ItemKind::pool && item.id > 0)) {
      continue;
    }
    const Write* write = find_write(number, item);
    Read read{.item = item,
              .send_time = position.send_time,
              .follows_own_write = write != nullptr && write->state == Write::State::applied &&
                                   write < transaction.writes.data() + position.write_count};
    const bool is_one_row = item.kind == ItemKind::list || item.kind == ItemKind::counter;
    if (is_one_row && item_rows[item].size() != 1) {
      throw Violation("wrong rows: T{} received {} rows for one key", number,
                      item_rows[item].size());
    }
    decode_rows(item_rows[item], read);
    item_rows.erase(item);
    transaction.reads.push_back(std::move(read));
  }
  if (!item_rows.empty()) throw Violation("wrong rows: T{} received an unselected row", number);
}

void Workload::decode_rows(const std::vector<const Row*>& rows, Read& read) {
  const auto add_token = [&, &owners = token_owners_[read.item]](std::size_t token) {
    read.writers.push_back(token < owners.size() ? owners[token] : SIZE_MAX);
  };
  if (read.item.kind == ItemKind::counter) {
    const Row& row = *rows.front();
    read.stock = std::stoll(row.at(2));
    for (std::size_t mask = 0; mask < mask_count; ++mask) {
      for (std::uint64_t bits = std::stoull(row.at(3 + mask)); bits != 0; bits &= bits - 1) {
        add_token(mask * bits_per_mask + std::countr_zero(bits));
      }
    }
  } else if (read.item.kind == ItemKind::pool) {
    std::array<bool, rows_per_pool> is_present{};
    for (const Row* row : rows) is_present.at(std::stoul(row->at(2))) = true;
    for (std::size_t token = 0; token < rows_per_pool; ++token) {
      if (!is_present.at(token)) add_token(token);
    }
  } else {
    for (const Row* row : rows) {
      for (const auto word : absl::StrSplit(row->at(2), ' ', absl::SkipEmpty())) {
        read.writers.push_back(std::stoul(std::string(word)));
      }
    }
  }
}

}  // namespace interlock::simulation
