"""Runs build/simulate_tuning, several scenarios at a time, and parses what it prints."""
import argparse
import csv
import re
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass
class Run:
    summary: dict[str, float]  # commits/s, p99, max, fairness and so on, after the warm-up.
    samples: list[dict[str, str]]  # One for each second and site.

    def get_series(self, column: str, sites: range = range(1, 64)) -> list[float]:
        """Returns the sum of `column` over `sites`, for each second."""
        series = [0.0] * (int(self.samples[-1]["second"]) + 1)
        for sample in self.samples:
            if int(sample["site"]) in sites:
                series[int(sample["second"])] += float(sample[column])
        return series

    def get_commit_rate(self, begin_s: int, end_s: int, sites: range = range(1, 64)) -> float:
        return statistics.mean(self.get_series("commits", sites)[begin_s:end_s])

    def get_timeouts(self, site: int, lock_count: int) -> list[float]:
        """Returns one entry of the site's active table, for each second."""
        return [float(sample["timeouts"].split()[lock_count])
                for sample in self.samples if int(sample["site"]) == site]


def add_simulator_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/simulate_tuning")
    parser.add_argument("--jobs", type=int, default=8, help="scenarios to run at once")
    parser.add_argument("--scale", type=float, default=1,
                        help="multiplies clients and rows; a smaller run is cheaper and noisier")


def run_scenarios(scenarios: list[str], options: argparse.Namespace) -> list[Run]:
    def run_scenario(settings: str) -> Run:
        *rows, summary = subprocess.run(
            [options.program, "--series", f"scale={options.scale}", *settings.split()],
            check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
        figures = re.findall(r"([\w/]+)=([\d.]+)", summary)
        return Run({name: float(value) for name, value in figures}, list(csv.DictReader(rows)))

    with ThreadPoolExecutor(options.jobs) as executor:
        return list(executor.map(run_scenario, scenarios))
