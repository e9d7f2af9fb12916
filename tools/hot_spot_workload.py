"""The `hot_spot` workload: unequal sites around a moving hot spot. See docs/benchmark.md."""
import argparse
import random

from workload_ceiling import Footprint, draw_row_site, measure_round_trips, simulate_closed_loop
from workload_sql import draw_site, list_client_counts

LOAD_RATIO = 20  # Of the first site's clients to the last site's.
HOT_PERCENT = 20
HOT_WAGON_COUNT = 400
MOVE_INTERVAL_SECONDS = 5
LEG_COUNT = 2


def scale_client_counts(options: argparse.Namespace) -> list[int]:
    """Returns a geometric series with about the same sum as --clients."""
    site_count = len(options.endpoints)
    weights = [LOAD_RATIO ** (-index / max(site_count - 1, 1)) for index in range(site_count)]
    total_count = sum(list_client_counts(options))
    return [max(round(total_count * weight / sum(weights)), 1) for weight in weights]


def build_script(options: argparse.Namespace) -> str:
    """Returns the pgbench script. The first leg of a hot booking is at the hot spot."""
    lines = [
        f"SELECT floor(extract(epoch FROM now()) / {MOVE_INTERVAL_SECONDS})::bigint AS period "
        r"\gset",
        r"\set price random(100, 5000)",
        r"\set booking_id random(1, 90000000000000000) * 100 + :home",
        r"\set customer_id random(1, :customer_count)",
        draw_site("customer", options)]
    updates = []
    for leg in range(1, LEG_COUNT + 1):
        lines += [draw_site(f"leg{leg}", options), rf"\set slot{leg} random(1, :slot_count)",
                  rf"\set wagon{leg} random(1, :wagon_count)"]
        updates += [
            f"SELECT route FROM slots WHERE site = :leg{leg}_site AND id = :slot{leg};",
            f"UPDATE slots SET available = available - 1 WHERE site = :leg{leg}_site "
            f"AND id = :slot{leg};",
            "UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = :booking_id "
            f"WHERE site = :leg{leg}_site AND id = :wagon{leg} "
            "AND last_booking_id IS DISTINCT FROM 0;"]
    return "\n".join([
        *lines,
        rf"\if random(1, 100) <= {HOT_PERCENT}",
        r"\set leg1_site :period % :site_count + 1",
        r"\set slot1 (:period * 7919 + random(0, 9)) % :slot_count + 1",
        rf"\set wagon1 (:period * 7919 + random(1, {HOT_WAGON_COUNT})) % :wagon_count + 1",
        r"\endif",
        "BEGIN;",
        "UPDATE customers SET credit = credit - :price WHERE site = :customer_site "
        "AND id = :customer_id;",
        *updates,
        "INSERT INTO bookings (site, id, customer_site, customer_id, leg_count, price) "
        f"VALUES (:home, :booking_id, :customer_site, :customer_id, {LEG_COUNT}, :price);",
        "COMMIT;", ""])


def compute_ceiling(options: argparse.Namespace) -> int:
    """A hot booking locks one of the hot wagons. Other conflicts are not counted."""
    def draw_footprint(generator: random.Random, home: int, _: int) -> Footprint:
        sites = [draw_row_site(generator, home, options) for _ in range(1 + LEG_COUNT)]
        if generator.randint(1, 100) > HOT_PERCENT:
            return Footprint(sites, [])
        return Footprint([generator.randint(1, len(options.endpoints)), *sites[1:]],
                         [generator.randrange(HOT_WAGON_COUNT)])

    return simulate_closed_loop(measure_round_trips("wagons", options),
                                scale_client_counts(options), draw_footprint)
