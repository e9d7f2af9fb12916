#include "simulation/workload.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <memory>
#include <set>

namespace interlock::simulation {
namespace {

using std::to_string;

constexpr std::size_t bits_per_mask = 62;
constexpr std::size_t mask_count = 2;
constexpr std::string_view placement = "WITH (site_column = 'site')";

void check_one_row_changed(const StatementResult& result) {
  if (!result.command_tag.ends_with(" 1")) {
    throw Violation("wrong row count: a write of one row returned \"{}\"", result.command_tag);
  }
}

}  // namespace

Workload::Workload(Context& context, const Scenario& scenario)
    : context_(context), scenario_(scenario) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    for (int id = 0; id < scenario.rows_per_site; ++id) {
      history_.initial_stocks[{ItemKind::counter, site, id}] =
          draw_choice(context.random, {1, 4, 10, 30, 1000});
    }
  }
}

std::vector<std::string> Workload::get_setup_statements() const {
  std::vector<std::string> lists;
  std::vector<std::string> counters;
  for (const auto& [item, stock] : history_.initial_stocks) {
    lists.push_back(fmt::format("({}, {}, '')", item.site, item.id));
    counters.push_back(fmt::format("({}, {}, {}, 0, 0)", item.site, item.id, stock));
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
      fmt::format("CREATE TABLE probes (site integer, id integer, PRIMARY KEY (site, id)) {}",
                  placement),
      fmt::format("INSERT INTO lists VALUES {}", fmt::join(lists, ", ")),
      fmt::format("INSERT INTO counters VALUES {}", fmt::join(counters, ", ")),
  };
}

TransactionNumber Workload::add_transaction() {
  history_.transactions.emplace_back();
  return history_.transactions.size() - 1;
}

std::vector<Step> Workload::draw_steps(TransactionNumber number, SiteId home_site) {
  Random& random = context_.random;
  const bool is_read_only = random.draw_chance(scenario_.read_probability / 2);
  std::vector<Step> steps;
  std::set<Item> written_items;
  for (auto count = 1 + random.draw_below(scenario_.max_statement_count); count > 0; --count) {
    const Item item = draw_item(home_site);
    const bool is_mask_full =
        item.kind == ItemKind::counter && mask_owners_[item].size() == mask_count * bits_per_mask;
    if (is_read_only || is_mask_full || random.draw_chance(scenario_.read_probability / 2) ||
        !written_items.insert(item).second) {
      Selection selection{item.kind, item.site, item.id, random.draw_chance(0.2),
                          random.draw_chance(0.5)};
      if (random.draw_chance(scenario_.scan_probability)) {
        selection.id.reset();
        if (random.draw_chance(0.5)) selection.site.reset();
      }
      steps.push_back(make_read(number, selection));
    } else if (item.kind == ItemKind::list) {
      add_list_write(number, item, steps);
    } else {
      steps.push_back(item.kind == ItemKind::counter ? make_counter_write(number, item)
                                                     : make_bucket_write(number, item));
    }
  }
  return steps;
}

std::vector<Step> Workload::make_final_steps(TransactionNumber number) {
  std::vector<Step> steps;
  for (const ItemKind kind : {ItemKind::list, ItemKind::counter, ItemKind::bucket}) {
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
    item.kind = random.draw_chance(0.7) ? ItemKind::list : ItemKind::bucket;
  }
  if (random.draw_chance(scenario_.remote_probability)) {
    item.site = 1 + random.draw_below(scenario_.get_site_count());
  }
  return item;
}

Step Workload::make_read(TransactionNumber number, const Selection& selection) {
  constexpr std::array<std::string_view, 3> sources = {
      "writers FROM lists", "stock, low_mask, high_mask FROM counters", "writer FROM buckets"};
  Statement statement{
      fmt::format("SELECT site, id, {}", sources.at(static_cast<std::size_t>(selection.kind)))};
  const auto add_condition = [&](std::string_view column, std::int64_t value) {
    statement.parameters.push_back(to_string(value));
    statement.text +=
        fmt::format(" {} {} = ${}", statement.parameters.size() == 1 ? "WHERE" : "AND", column,
                    statement.parameters.size());
  };
  const bool uses_copy = selection.kind == ItemKind::bucket && selection.uses_secondary_column;
  if (selection.site) add_condition("site", *selection.site);
  if (selection.id) add_condition(uses_copy ? "id_copy" : "id", *selection.id);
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
  const bool returns_row = context_.random.draw_chance(0.5);
  const auto position = std::make_shared<ReadPosition>();
  steps.push_back({.start =
                       [=, this] {
                         Statement statement = make_update(
                             "UPDATE lists SET writers = writers || $3 WHERE site = $1 AND id = $2",
                             suffix);
                         if (returns_row) statement.text += " RETURNING site, id, writers";
                         *position = get_read_position(number);
                         return statement;
                       },
                   .on_result =
                       [=, this](const StatementResult& result) {
                         check_one_row_changed(result);
                         if (returns_row) record_rows(number, selection, *position, result.rows);
                       }});
}

Step Workload::make_counter_write(TransactionNumber number, Item item) {
  Random& random = context_.random;
  const std::size_t bit = mask_owners_[item].size();
  mask_owners_[item].push_back(number);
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
  return step;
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
  Transaction& transaction = history_.transactions[number];
  std::map<Item, Read> reads;
  for (const auto& [counter, stock] : history_.initial_stocks) {
    const Item item{selection.kind, counter.site, counter.id};
    if (selection.site.value_or(item.site) != item.site ||
        selection.id.value_or(item.id) != item.id) {
      continue;
    }
    const Write* write = find_write(number, item);
    reads[item] = {.item = item,
                   .send_time = position.send_time,
                   .follows_own_write = write != nullptr &&
                                        write < transaction.writes.data() + position.write_count &&
                                        write->state == Write::State::applied};
  }
  if (selection.kind != ItemKind::bucket && rows.size() != reads.size()) {
    throw Violation("wrong rows: T{} received {} rows, expected {}", number, rows.size(),
                    reads.size());
  }
  for (const Row& row : rows) {
    const auto read = reads.find(
        {selection.kind, static_cast<SiteId>(std::stoul(row.at(0))), std::stoi(row.at(1))});
    if (read == reads.end()) throw Violation("wrong rows: T{} received an unselected row", number);
    decode_row(row, read->second);
  }
  for (auto& [item, read] : reads) transaction.reads.push_back(std::move(read));
}

void Workload::decode_row(const Row& row, Read& read) {
  if (read.item.kind != ItemKind::counter) {
    for (const auto word : absl::StrSplit(row.at(2), ' ', absl::SkipEmpty())) {
      read.writers.push_back(std::stoul(std::string(word)));
    }
    return;
  }
  read.stock = std::stoll(row.at(2));
  const std::vector<TransactionNumber>& owners = mask_owners_[read.item];
  const std::array<std::int64_t, mask_count> masks = {std::stoll(row.at(3)), std::stoll(row.at(4))};
  for (std::size_t bit = 0; bit < mask_count * bits_per_mask; ++bit) {
    if ((masks.at(bit / bits_per_mask) >> bit % bits_per_mask & 1) == 0) continue;
    read.writers.push_back(bit < owners.size() ? owners[bit] : SIZE_MAX);
  }
}

}  // namespace interlock::simulation
