#!/usr/bin/python3
"""Simulates the three ways in which lock timeouts fail, and the tuner's response to each.

Prints the figures and draws throughput, aborts and timeouts over time.
"""
import argparse
import statistics
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from simulator import REPOSITORY, Run, add_simulator_options, run_scenarios

SHORT = "workload=interactive initial_timeout_ms=1 seconds=120"
LONG = "workload=contended initial_timeout_ms=5000 seconds=120"
SOLO = "workload=contended initial_timeout_ms=100 seconds=200 warmup=120"
STORM = "mode=off retry_backoff=0 seconds=30 warmup=10"
WOUND_WAIT = "wound_wait=1 seconds=60 warmup=20"
# By column: the title, and the label, colour and settings of each line.
FAILURES = {
    "Too short: interactive, from 1 ms": [
        # Clients that retry without backoff make this run slow to simulate, so it ends early.
        ("fixed, no backoff", "tab:red", f"{SHORT} {STORM}"),
        ("the same, no priority", "tab:orange", f"{SHORT} {STORM} priority=0 remembered_locks=0"),
        ("tuned", "tab:blue", f"{SHORT} warmup=80"),
        ("wound-wait", "tab:gray", f"workload=interactive {WOUND_WAIT}"),
    ],
    "Too long: contended, from 5 s": [
        ("fixed", "tab:red", f"{LONG} mode=off warmup=80"),
        ("tuned", "tab:blue", f"{LONG} warmup=80"),
        ("wound-wait", "tab:gray", f"workload=contended {WOUND_WAIT}"),
    ],
    "Selfish: contended, from 100 ms": [
        ("all selfish", "tab:red", f"{SOLO} mode=selfish"),
        ("site 1 selfish", "tab:orange", f"{SOLO} site.1.mode=selfish"),
        ("bias, no joint trials", "tab:green", f"{SOLO} joint_trials=0"),
        ("tuned", "tab:blue", SOLO),
    ],
}
SHOWN_LOCK_COUNT = 7


def smooth_series(series: list[float]) -> list[float]:
    return [statistics.mean(series[max(index - 3, 0):index + 4]) for index in range(len(series))]


def print_figures(label: str, run: Run) -> None:
    total, first = run.summary["commits/s"], run.summary["site1"]
    waiters = statistics.mean(run.get_series("waiters")[-30:])
    print(f"  {label:22} {total:9.0f} {first:6.0f} {(total - first) / 7:10.0f} "
          f"{run.summary['aborts/commit']:13.1f} {run.summary['p99']:7.0f} {waiters:7.0f}")


def draw_run(column: list[Axes], label: str, colour: str, run: Run) -> None:
    curves = [run.get_series("commits"), run.get_series("aborts"), run.get_series("waiters"),
              run.get_timeouts(1, SHOWN_LOCK_COUNT)]
    # Wound-wait has no timeouts.
    for axes, curve in zip(column, curves[:3] if label == "wound-wait" else curves):
        axes.plot(smooth_series(curve), color=colour, label=label, linewidth=1.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_simulator_options(parser)
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/three_failures.png")
    options = parser.parse_args()
    scenarios = [settings for lines in FAILURES.values() for _, _, settings in lines]
    runs = dict(zip(scenarios, run_scenarios(scenarios, options)))

    figure = Figure(figsize=(13, 9), layout="constrained")
    grid = figure.subplots(4, len(FAILURES), sharex="col")
    print(f"  {'':22} commits/s site 1 each other aborts/commit  p99 ms waiters")
    for column, (title, lines) in zip(grid.T, FAILURES.items()):
        print(title)
        for label, colour, settings in lines:
            print_figures(label, runs[settings])
            draw_run(column, label, colour, runs[settings])
        column[0].set(title=title, ylim=(0, None))
        column[0].legend(loc="best", fontsize="small")
        column[1].set_yscale("log")
        column[2].set_ylim(0, None)
        column[3].set(yscale="log", ylim=(0.7, 8000), xlabel="seconds")
    labels = ["commits/s", "aborts/s", "waiters",
              f"site 1, entry {SHOWN_LOCK_COUNT} (ms)"]
    for axes, label in zip(grid.T[0], labels):
        axes.set_ylabel(label)
    figure.savefig(options.output, dpi=90)
    print(f"Wrote {options.output}")


if __name__ == "__main__":
    main()
