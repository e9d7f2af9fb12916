"""The `framework` workload: a booking as an ORM sends it. docs/benchmark.md describes it."""
import argparse
import random
import re
from pathlib import Path

import workload_sql
from workload_ceiling import Footprint, draw_row_site, measure_round_trips, simulate_closed_loop
from workload_sql import run_sql

SCHEMA_PATH = Path(__file__).with_name("workloads") / "framework_schema.sql"
MIRRORED_TABLES: tuple[str, ...] = ("accounts", "departures", "cars", "orders", "order_legs")
# Of --rows-per-site. A row has ten times the bytes of one in the other workloads.
TABLE_SHARES = {"accounts": 0.015, "departures": 0.06, "cars": 0.025}
LOAD_CHUNK_ROWS = 5000
MAX_LEG_COUNT = 4
# 960 characters, which compress to about half.
LONG_TEXT = "(SELECT string_agg(md5(n || '-' || part), '') FROM generate_series(1, 30) AS part)"
ROW_EXPRESSIONS = {
    "accounts": f"n, {{site}}, n || '@example.com', 1000000000, 1000000000, {LONG_TEXT}",
    "departures": f"md5(n::text)::uuid, {{site}}, n::text, 1000000000, 1000000000, {LONG_TEXT}",
    "cars": f"n, {{site}}, 0, {LONG_TEXT}",
}


def compute_row_count(table: str, options: argparse.Namespace) -> int:
    return max(int(options.rows_per_site * TABLE_SHARES[table]), 1)


def load_site(site: int, options: argparse.Namespace) -> None:
    """Rows are numbered across the sites, so that a number determines its site."""
    statements = []
    for table, expressions in ROW_EXPRESSIONS.items():
        row_count = compute_row_count(table, options)
        for first in range((site - 1) * row_count + 1, site * row_count + 1, LOAD_CHUNK_ROWS):
            last = min(first + LOAD_CHUNK_ROWS - 1, site * row_count)
            statements.append(f"INSERT INTO {table} SELECT {expressions.format(site=site)} "
                              f"FROM generate_series({first}, {last}) AS n;")
    run_sql(options.endpoints[site - 1], "\n".join(statements))


def build_script(options: argparse.Namespace) -> str:
    """Returns the pgbench script. A read of a wrong row ends its client with a division by zero."""
    def draw_row(table: str, name: str, skew: float) -> str:
        row_count = compute_row_count(table, options)
        return (workload_sql.draw_site(name, options) + "\n" +
                rf"\set {name}_number (int(pow(random(0, 999999999) / 1000000000.0, {skew}) * "
                f"{row_count - 1}) * 2654435761 + :key_offset) % {row_count} + 1 + "
                f"(:{name}_site - 1) * {row_count}")

    def check_site(name: str) -> str:
        return rf"\set is_correct 1 / case when :found_site = :{name}_site then 1 else 0 end"

    legs = range(1, MAX_LEG_COUNT + 1)
    lines = [r"\set leg_count random(2, 4)", r"\set price random(100, 5000)",
             # Two pgbench processes can have the same seed.
             r"\set request random(1, 90000000000000000) * 100 + :home",
             draw_row("accounts", "account", options.skew),
             *(draw_row("departures", f"departure{leg}", options.skew) for leg in legs),
             *(draw_row("cars", f"car{leg}", 1) for leg in legs),
             "BEGIN;",
             "SELECT 1 AS a FROM orders WHERE orders.request_id = md5(':request')::uuid LIMIT 1;",
             "SELECT accounts.id, accounts.site AS found_site, accounts.email, accounts.profile "
             r"FROM accounts WHERE accounts.id = :account_number LIMIT 21 \gset",
             check_site("account"),
             "UPDATE accounts SET credit = accounts.credit - :price "
             "WHERE accounts.id = :account_number;",
             "INSERT INTO orders (site, request_id, account_id, price, leg_count, status, "
             "hold_time, note) VALUES (:home, md5(':request')::uuid, :account_number, :price, "
             ":leg_count, 'new', '0 days 900.000000 seconds'::interval, ':profile') "
             r"RETURNING orders.id AS order_id \gset"]
    for leg in legs:
        lines += [
            rf"\if :leg_count >= {leg}",
            "SELECT departures.id AS departure_id, departures.site AS found_site, "
            "departures.description FROM departures "
            rf"WHERE departures.code = ':departure{leg}_number' LIMIT 21 \gset",
            check_site(f"departure{leg}"),
            "UPDATE departures SET available = departures.available - 1 "
            "WHERE departures.id = ':departure_id'::uuid;",
            "SELECT cars.id, cars.site AS found_site, cars.trip_count, cars.description FROM cars "
            rf"WHERE cars.id = :car{leg}_number LIMIT 21 FOR UPDATE \gset",
            check_site(f"car{leg}"),
            r"\set trip_count :trip_count + 1",
            "UPDATE cars SET site = :found_site, trip_count = :trip_count, "
            f"description = ':description' WHERE cars.id = :car{leg}_number;",
            "INSERT INTO order_legs (site, order_id, departure_id, car_id) VALUES (:home, "
            f":order_id, ':departure_id'::uuid, :car{leg}_number) RETURNING order_legs.id;",
            r"\endif"]
    lines += ["UPDATE orders SET status = 'confirmed' WHERE orders.id = :order_id;", "COMMIT;"]
    script = "\n".join(lines) + "\n"
    return script if options.protocol == "simple" else re.sub(r"'(:\w+)'", r"\1", script)


def read_site_totals(site: int, options: argparse.Namespace) -> list[int]:
    """Returns the site's bookings, and then its shares of sums that must be 0 over all sites."""
    def select(expression: str, table: str) -> str:
        return f"(SELECT coalesce({expression}, 0) FROM {table} WHERE site = {site})"

    order_count = select("count(*)", "orders")
    leg_count = select("sum(leg_count)", "orders")
    totals = [
        order_count,
        f"{select('sum(price)', 'orders')} - {select('sum(credit_limit - credit)', 'accounts')}",
        f"{leg_count} - {select('count(*)', 'order_legs')}",
        f"{leg_count} - {select('sum(capacity - available)', 'departures')}",
        f"{leg_count} - {select('sum(trip_count)', 'cars')}",
        f"2 * {order_count} - {select('count(*)', 'order_events')}",
        select("sum((status <> 'confirmed' OR length(note) <> 960)::integer)", "orders"),
        *(select(f"sum((({is_changed}) = (updated_at IS NULL))::integer)", table)
          for table, is_changed in (("accounts", "credit < credit_limit"),
                                    ("departures", "available < capacity"),
                                    ("cars", "trip_count > 0"), ("orders", "true")))]
    query = "SELECT " + ", ".join(f"({total})::bigint" for total in totals)
    return list(map(int, run_sql(options.endpoints[site - 1], query).split("|")))


def compute_ceiling(options: argparse.Namespace) -> int:
    """A booking waits only for its farthest site."""
    def draw_footprint(generator: random.Random, home: int, _: int) -> Footprint:
        row_count = 1 + 2 * generator.randint(2, MAX_LEG_COUNT)
        row_sites = [draw_row_site(generator, home, options) for _ in range(row_count)]
        # A hash places the entries of the request's key, and of each departure's two keys.
        entry_sites = generator.choices(range(1, len(options.endpoints) + 1), k=row_count)
        return Footprint(row_sites + entry_sites, [])

    return simulate_closed_loop(measure_round_trips("cars", options),
                                workload_sql.list_client_counts(options), draw_footprint)
