"""The rate that a workload's round trips and exclusive locks allow, with no other cost."""
import argparse
import heapq
import random
import re
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from workload_sql import get_remote_probability, map_sites, run_sql

SIMULATED_TRANSACTION_COUNT = 200_000


@dataclass(frozen=True)
class Footprint:
    """What one transaction needs."""
    sites: list[int]
    exclusive_keys: list[Hashable]


# The arguments are a generator, the client's site, and its index at that site.
DrawFootprint = Callable[[random.Random, int, int], Footprint]


def draw_row_site(generator: random.Random, home: int, options: argparse.Namespace) -> int:
    """As workload_sql.draw_site()."""
    site_count = len(options.endpoints)
    if generator.random() >= get_remote_probability(options):
        return home
    return (home + generator.randrange(site_count - 1)) % site_count + 1


def measure_round_trips(table: str, options: argparse.Namespace) -> list[list[float]]:
    """Returns the shortest time of a read of `table`, in seconds, by origin and destination."""
    sites = range(1, len(options.endpoints) + 1)

    def measure_from_site(site: int, _: argparse.Namespace) -> list[float]:
        output = run_sql(options.endpoints[site - 1], "\\timing on\n" + "".join(
            f"SELECT FROM {table} WHERE site = {other} AND id = 0;\n" * 3 for other in sites))
        times = [float(text) / 1000 for text in re.findall(r"Time: ([\d.]+) ms", output)]
        return [min(times[3 * index:3 * index + 3]) for index in range(len(sites))]

    return map_sites(measure_from_site, options)


def simulate_closed_loop(round_trips: list[list[float]], client_counts: list[int],
                         draw_footprint: DrawFootprint) -> int:
    """Returns the commits per second if no transaction aborts.

    Each takes all of its locks at once, in arrival order, and holds them for the round trip to its
    farthest site.
    """
    generator = random.Random(1)
    clients = [(0.0, home, index) for home, count in enumerate(client_counts, 1)
               for index in range(count)]
    release_times: dict[Hashable, float] = {}
    for _ in range(SIMULATED_TRANSACTION_COUNT):
        arrival_time, home, index = clients[0]
        footprint = draw_footprint(generator, home, index)
        start_time = max([arrival_time,
                          *(release_times.get(key, 0) for key in footprint.exclusive_keys)])
        end_time = start_time + max(round_trips[home - 1][site - 1]
                                    for site in [home, *footprint.sites])
        release_times.update(dict.fromkeys(footprint.exclusive_keys, end_time))
        heapq.heapreplace(clients, (end_time, home, index))
    return round((SIMULATED_TRANSACTION_COUNT - len(clients)) / clients[0][0])
