#!/usr/bin/python3
"""Measures the tuner in the simulation against static tables from an offline search.

Each tuned figure is printed once for each seed. At --scale 1 a section takes 1 to 20 hours of CPU.
"""
import argparse
import statistics
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from simulator import Run, add_simulator_options, run_scenarios
from static_search import search_static_tables

MIXED = "site.1-4.workload=interactive"
# Not the seeds with which the tuner's constants were chosen.
SEEDS = (101, 102, 103)

Options = argparse.Namespace


def run_cases(cases: list[str], options: Options) -> list[list[Run]]:
    """Returns the runs of each case, one for each seed."""
    runs = iter(run_scenarios([f"{case} seed={seed}" for case in cases for seed in SEEDS], options))
    return [[next(runs) for _ in SEEDS] for _ in cases]


def run_seeds(settings: str, options: Options) -> list[Run]:
    return run_cases([settings], options)[0]


def print_runs(label: str, runs: list[Run], measure: Callable[[Run], float], digits: int) -> None:
    print(f"  {label}:", *(f"{measure(run):.{digits}f}" for run in runs), flush=True)


def print_figures(runs: list[Run], *names: str) -> None:
    for name in names:
        print_runs(name, runs, lambda run: run.summary[name], 2 if name == "fairness" else 0)


def get_rate(run: Run) -> float:
    return run.summary["commits/s"]


def search_best_rate(settings: str, options: Options) -> float:
    rates = search_static_tables(settings, [f"seconds=50 seed={seed}" for seed in SEEDS], options)
    print(f"{settings}: default {rates.default:.0f}/s, {rates.flat_setting.split(',')[0]} "
          f"{rates.flat:.0f}/s, {rates.best_setting} {rates.best:.0f}/s")
    return rates.best


def measure_shapes(options: Options) -> None:
    """Prints the tuner's rate on each generated shape, from 60 to 120 s."""
    print("shape tuned default flat best tuned/max(default,flat) tuned/best slowest_s best_table")
    lower_ratios, best_ratios = [], []
    for shape in range(options.first_shape, options.first_shape + options.shape_count):
        settings, final_run = f"workload=shape:{shape}", f"seconds=120 warmup=60 seed={SEEDS[0]}"
        with ThreadPoolExecutor(1) as executor:
            search = executor.submit(search_static_tables, settings, [final_run], options)
            (run,) = run_scenarios([f"{settings} {final_run}"], options)
        rates = search.result()
        lower_ratios.append(get_rate(run) / max(rates.default, rates.flat))
        best_ratios.append(get_rate(run) / rates.best)
        print(f"{shape} {get_rate(run):.0f} {rates.default:.0f} {rates.flat:.0f} {rates.best:.0f} "
              f"{lower_ratios[-1]:.3f} {best_ratios[-1]:.3f} {run.summary['max'] / 1000:.1f} "
              f"{rates.best_setting}", flush=True)
    print(f"lowest tuned/max(default,flat): {min(lower_ratios):.3f}; "
          f"mean tuned/best: {statistics.mean(best_ratios):.3f}")


def measure_decay(options: Options) -> None:
    names = ("trains", "sale", "corridor")
    runs = run_scenarios([f"workload={name} seconds=1200 warmup=60" for name in names], options)
    for name, run in zip(names, runs):
        print(f"{name}: second minute {run.get_commit_rate(60, 120):.0f}/s, last minute "
              f"{run.get_commit_rate(1140, 1200):.0f}/s, slowest {run.summary['max']:.0f} ms")


def measure_convergence(options: Options) -> None:
    for workload in ("workload=contended", "workload=interactive", "workload=one_table"):
        best = search_best_rate(workload, options)
        cases = {start_ms: f"{workload} initial_timeout_ms={start_ms} seconds=120 warmup=70"
                 for start_ms in (5, 5000)}
        for start_ms, runs in zip(cases, run_cases(list(cases.values()), options)):
            print(f" from {start_ms} ms")
            print_runs("seconds until 20 s average 90% of the best table", runs, lambda run: next(
                (end for end in range(20, 120) if run.get_commit_rate(end - 20, end) > 0.9 * best),
                120), 0)
            print_runs("steady state / best table", runs, lambda run: get_rate(run) / best, 3)
            print_figures(runs, "fairness", "p99", "max")


def measure_shifts(options: Options) -> None:
    for before, after, time in (("clients=50", "clients=300", 120), ("", "pool_scale=0.2", 120),
                                ("rate=50", "rate=0", 600)):
        best = search_best_rate(after, options)
        runs = run_seeds(f"{before} @{time}:{after} seconds={time + 60} warmup={time + 40}",
                         options)
        print_runs(f"40 to 60 s after the shift from [{before}] / best table", runs,
                   lambda run: get_rate(run) / best, 3)


def measure_unequal_sites(options: Options) -> None:
    for settings in ("hub_share=0.4", "site.1-2.clients=50 site.3-4.clients=150 "
                                      "site.5-8.clients=300"):
        print(settings)
        print_figures(run_seeds(f"{settings} seconds=150 warmup=70", options), "fairness")
    best = search_best_rate(MIXED, options)
    runs = run_seeds(f"{MIXED} seconds=150 warmup=70", options)
    print_runs("tuned / best shared table", runs, lambda run: get_rate(run) / best, 3)
    for site in (1, 8):
        print_runs(f"site {site} commits/s", runs,
                   lambda run: run.get_commit_rate(70, 150, range(site, site + 1)), 0)
        print_runs(f"site {site} timeout with 5 locks", runs,
                   lambda run: statistics.median(run.get_timeouts(site, 5)[70:]), 0)


def measure_cost(options: Options) -> None:
    cases = ("workload=booking clients=50", "workload=booking clients=300",
             "workload=booking clients=300 rate=1500", "retries=0", "retries=0 rate=250",
             "workload=two_round", "workload=upgrade", "workload=hot_rows")
    runs = iter(run_scenarios([f"{settings} mode={mode} seconds=100 warmup=40" for settings in cases
                               for mode in ("off", "cooperative")], options))
    for settings in cases:
        print(f"{settings}: default table, then tuned")
        print_figures([next(runs), next(runs)], "commits/s", "p99", "max")


def measure_faults(options: Options) -> None:
    cases = {"no fault": "",
             "site 3 cut off from 10 to 70 s": "@10:site.3.isolation_s=60",
             "site 3 paused from 10 to 70 s": "@10:site.3.pause_s=60",
             "site 3 restarts every 10 s until 70 s":
                 " ".join(f"@{time}:site.3.restart=1" for time in range(10, 71, 10)),
             "round trips of 160 to 240 ms": "round_trip_ms=160",
             "32 sites": "sites=32"}
    scenarios = [f"{settings} initial_timeout_ms=5000 seconds=125 warmup=100"
                 for settings in cases.values()]
    for label, runs in zip(cases, run_cases(scenarios, options)):
        print(label)
        print_figures(runs, "commits/s", "fairness")


SECTIONS = {"shapes": measure_shapes, "decay": measure_decay, "convergence": measure_convergence,
            "shifts": measure_shifts, "unequal_sites": measure_unequal_sites, "cost": measure_cost,
            "faults": measure_faults}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_simulator_options(parser)
    parser.add_argument("--section", action="append", choices=SECTIONS, help="default: all")
    parser.add_argument("--first-shape", type=int, default=5001,
                        help="the tuner was developed on shapes below 5000")
    parser.add_argument("--shape-count", type=int, default=30)
    options = parser.parse_args()
    for name in options.section or SECTIONS:
        print(f"== {name}")
        SECTIONS[name](options)


if __name__ == "__main__":
    main()
