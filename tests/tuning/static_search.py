"""An offline search for the best table that does not change."""
import argparse
import dataclasses
import statistics
from dataclasses import dataclass

from simulator import run_scenarios

FLAT_TIMEOUTS_MS = (5, 25, 75, 200, 500, 1500)
DEFAULT_TABLE = "mode=off"
SEARCH_RUN = "seconds=40 warmup=20"


@dataclass(frozen=True)
class Table:
    first_ms: float
    middle_ms: float  # Entry 3.
    growth: float  # From each later entry to the next.

    def format_setting(self) -> str:
        entries = [self.first_ms] + [self.middle_ms * self.growth ** (index - 3)
                                     for index in range(1, 10)]
        return "timeouts=" + ",".join(f"{min(max(entry, 1), 5000):.0f}" for entry in entries)

    def list_neighbours(self) -> list["Table"]:
        return [dataclasses.replace(self, first_ms=self.first_ms * factor) for factor in (0.15, 4)
                ] + [dataclasses.replace(self, middle_ms=self.middle_ms * factor)
                     for factor in (0.5, 2)]


@dataclass
class StaticRates:
    default: float
    flat: float
    best: float  # Of all tables, those two included.
    flat_setting: str
    best_setting: str


def search_static_tables(settings: str, final_runs: list[str],
                         options: argparse.Namespace) -> StaticRates:
    """Searches in short runs, and measures the winners again with each of `final_runs`, so that
    their rates owe nothing to the noise that selected them."""
    rates: dict[Table, float] = {}

    def find_best_table(tables: list[Table]) -> Table:
        new_tables = [table for table in tables if table not in rates]
        runs = run_scenarios([f"{settings} {SEARCH_RUN} {table.format_setting()}"
                              for table in new_tables], options)
        rates.update(zip(new_tables, (run.summary["commits/s"] for run in runs)))
        return max(tables, key=rates.__getitem__)

    flat_tables = [Table(timeout_ms, timeout_ms, 1) for timeout_ms in FLAT_TIMEOUTS_MS]
    best = find_best_table(flat_tables + [Table(1000, middle_ms, growth) for growth in (1.1, 1.8)
                                          for middle_ms in (15, 80, 400)])
    best = find_best_table([best, *best.list_neighbours()])
    flat = find_best_table(flat_tables)

    policies = [DEFAULT_TABLE, flat.format_setting(), best.format_setting()]
    runs = iter(run_scenarios([f"{settings} {final_run} {policy}"
                               for policy in policies for final_run in final_runs], options))
    final_rates = [statistics.mean(next(runs).summary["commits/s"] for _ in final_runs)
                   for _ in policies]
    best_rate, best_setting = max(zip(final_rates, policies))
    return StaticRates(final_rates[0], final_rates[1], best_rate, policies[1], best_setting)
