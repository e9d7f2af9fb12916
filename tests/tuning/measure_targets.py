#!/usr/bin/python3
"""Measures the tuner in the simulation against static tables from an offline search.

Each tuned figure is printed once for each seed. All sections take about an hour of CPU time.
"""
import argparse
import itertools
import statistics
from collections.abc import Callable

from simulator import Run, add_simulator_options, run_scenarios

STATIC = "seconds=35 warmup=10 backoff_ms=50"
SMALL_HOT_SET = "customers=60 slots=170 wagons=170"
MIXED = "site.1-4.style=interactive"
# Not the seeds with which the tuner's constants were chosen.
SEEDS = (101, 102, 103)

Options = argparse.Namespace


def run_seeds(settings: str, options: Options) -> list[Run]:
    return run_scenarios([f"{settings} seed={seed}" for seed in SEEDS], options)


def print_runs(label: str, runs: list[Run], measure: Callable[[Run], float], digits: int) -> None:
    print(f"  {label}:", *(f"{measure(run):.{digits}f}" for run in runs), flush=True)


def get_rate(run: Run) -> float:
    return run.summary["commits/s"]


def search_best(settings: str, policies: list[str], options: Options) -> float:
    """Returns the rate of the best policy, measured again with other seeds."""
    runs = run_scenarios([f"{STATIC} {settings} {policy}" for policy in policies], options)
    policy = max(zip(runs, policies), key=lambda pair: get_rate(pair[0]))[1]
    runs = run_seeds(f"{STATIC} {settings} {policy}", options)
    rate = statistics.mean(map(get_rate, runs))
    print(f"{settings}: best is {policy}: {rate:.0f}/s, p99 {runs[0].summary['p99']:.0f} ms, "
          f"site 1 {statistics.mean(run.summary['site1'] for run in runs):.0f}/s")
    return rate


def search_best_table(settings: str, options: Options) -> float:
    tables = itertools.product((6, 12, 25, 50, 100, 200), (1.3, 1.6, 1.9, 2.3))
    return search_best(settings, [f"first_timeout_ms=1000 timeout_ms={level} growth={growth}"
                                  for level, growth in tables], options)


def measure_convergence(options: Options) -> None:
    for workload in ("workload=contended", "workload=interactive",
                     "workload=interactive common_pool=2000"):
        fixed = search_best(workload, [f"timeout_ms={ms}" for ms in (50, 75, 100, 150, 200, 300)],
                            options)
        best = search_best_table(workload, options)
        for start_ms in (5, 5000):
            runs = run_seeds(f"{workload} initial_timeout_ms={start_ms} seconds=300 warmup=200",
                             options)
            print(f" from {start_ms} ms")
            print_runs("seconds until 20 s average 90% of the best table", runs, lambda run: next(
                (end for end in range(20, 300) if run.get_commit_rate(end - 20, end) > 0.9 * best),
                300), 0)
            print_runs("steady state / best table", runs, lambda run: get_rate(run) / best, 3)
            print_runs("steady state / best fixed", runs, lambda run: get_rate(run) / fixed, 2)
            for name, digits in (("fairness", 2), ("p99", 0), ("max", 0)):
                print_runs(name, runs, lambda run: run.summary[name], digits)


def measure_shifts(options: Options) -> None:
    for before, after, time in (("clients=50", "clients=300", 120), ("", SMALL_HOT_SET, 120),
                                ("rate=50", "rate=0", 3600)):
        best = search_best_table(after, options)
        changes = " ".join(f"@{time}:{setting}" for setting in after.split())
        runs = run_seeds(f"{before} {changes} seconds={time + 60} warmup={time + 40}", options)
        print_runs(f"40 to 60 s after the shift from [{before}] / best table", runs,
                   lambda run: get_rate(run) / best, 3)


def measure_unequal_sites(options: Options) -> None:
    for settings in ("hub_share=0.4", "site.1-2.clients=50 site.3-4.clients=150 "
                                      "site.5-8.clients=300"):
        print(settings)
        print_runs("slowest site / mean, per client",
                   run_seeds(f"{settings} seconds=400 warmup=250", options),
                   lambda run: run.summary["fairness"], 2)
    best = search_best_table(MIXED, options)
    runs = run_seeds(f"{MIXED} seconds=400 warmup=250", options)
    print_runs("tuned / best shared table", runs, lambda run: get_rate(run) / best, 3)
    for site in (1, 8):
        print_runs(f"site {site} commits/s", runs,
                   lambda run: run.get_commit_rate(250, 400, range(site, site + 1)), 0)
        print_runs(f"site {site} timeout with 5 locks", runs,
                   lambda run: statistics.median(run.get_timeouts(site, 5)[250:]), 0)


def measure_cost(options: Options) -> None:
    for settings in ("workload=booking clients=50", "workload=booking clients=300",
                     "workload=booking clients=300 rate=1500", "retries=0", "retries=0 rate=250",
                     "workload=two_round", "workload=opposite_orders", "workload=upgrades",
                     "workload=think_time", "workload=hot_rows"):
        (fixed,) = run_scenarios([f"{settings} mode=off seconds=150 warmup=60"], options)
        print(f"{settings}: default table {get_rate(fixed):.0f}/s, p99 {fixed.summary['p99']:.0f}"
              f" ms, max {fixed.summary['max']:.0f} ms")
        runs = run_seeds(f"{settings} seconds=150 warmup=60", options)
        print_runs("tuned / default", runs, lambda run: get_rate(run) / get_rate(fixed), 3)
        for name in ("p99", "max"):
            print_runs(name, runs, lambda run: run.summary[name], 0)


def measure_faults(options: Options) -> None:
    restarts = " ".join(f"@{10 * count}:site.3.restarts={count}" for count in range(1, 12))
    for label, settings in (
            ("no fault", ""),
            ("site 3 cut off from 10 to 120 s", "@10:site.3.reachable=0 @120:site.3.reachable=1"),
            ("site 3 paused from 10 to 120 s", "@10:site.3.paused=1 @120:site.3.paused=0"),
            ("site 3 restarts every 10 s until 110 s", restarts),
            ("5% of tuner messages lost", "message_loss=0.05"),
            ("round trips of 160 to 240 ms", "rtt_scale=2"),
            ("32 sites", "sites=32")):
        runs = run_seeds(f"initial_timeout_ms=5000 {settings} seconds=150 warmup=125", options)
        print(label)
        print_runs("commits/s from 125 to 150 s", runs, get_rate, 0)
        print_runs("fairness", runs, lambda run: run.summary["fairness"], 2)


def measure_alternatives(options: Options) -> None:
    for workload in ("workload=booking clients=300 seconds=20", "workload=contended",
                     "workload=interactive"):
        for method in ("resolution=detection", "resolution=wound_wait grant_order=oldest"):
            search_best(f"{workload} {method} timeout_ms=1",
                        [f"backoff_ms={ms}" for ms in (30, 150, 300, 1000, 3000)], options)
    for workload, start_ms in itertools.product(("contended", "interactive"), (5, 200, 5000)):
        runs = run_seeds(f"workload={workload} entry_search_ms={start_ms} seconds=300 warmup=250",
                         options)
        print_runs(f"one-entry search, {workload} from {start_ms} ms", runs, get_rate, 0)


SECTIONS = {"convergence": measure_convergence, "shifts": measure_shifts,
            "unequal_sites": measure_unequal_sites, "cost": measure_cost, "faults": measure_faults,
            "alternatives": measure_alternatives}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_simulator_options(parser)
    parser.add_argument("--section", action="append", choices=SECTIONS, help="default: all")
    options = parser.parse_args()
    for name in options.section or SECTIONS:
        print(f"== {name}")
        SECTIONS[name](options)


if __name__ == "__main__":
    main()
