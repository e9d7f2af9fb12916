"""Offers the searches of workloads/search.sql at a fixed rate, beside the bookings."""
import argparse
import os
import re
import subprocess
from pathlib import Path
from typing import Any

SCRIPT_PATH = Path(__file__).with_name("workloads") / "search.sql"
LATENCY_SAMPLES_PER_SECOND = 20_000
# A pgbench thread can offer about three times this rate.
SEARCHES_PER_THREAD_SECOND = 8000
QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1}


def add_search_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--searches-per-booking", type=float, default=0,
                        help="offers this multiple of --rate as searches")
    parser.add_argument("--search-clients", type=int, default=96, help="for each site")
    parser.add_argument("--search-staleness", default="1s",
                        help="their interlock.max_staleness; 0 for current reads")
    parser.add_argument("--search-remote-share", type=float, help="default: --remote-share")
    parser.add_argument("--search-endpoints", type=lambda text: text.split(","),
                        help="one or more lists like --endpoints, joined; default: --endpoints")


def get_search_rate(options: argparse.Namespace) -> float:
    if options.searches_per_booking and not options.rate:
        raise ValueError("--searches-per-booking requires --rate")
    rate: float = options.searches_per_booking * (options.rate or 0)
    return rate


def start_searches(directory: Path, variables: dict[str, int],
                   options: argparse.Namespace) -> list[subprocess.Popen[bytes]]:
    """Starts one pgbench for each endpoint. `variables` are those of the booking scripts."""
    rate = get_search_rate(options)
    if rate == 0:
        return []
    site_count = len(options.endpoints)
    endpoints = options.search_endpoints or options.endpoints
    client_count = max(options.search_clients * site_count // len(endpoints), 1)
    thread_count = min(1 + int(rate / len(endpoints) / SEARCHES_PER_THREAD_SECOND), client_count)
    remote_share = (options.remote_share if options.search_remote_share is None
                    else options.search_remote_share)
    definitions = {**variables, "skew": options.skew, "remote_threshold": round(remote_share * 1e6)}
    environment = os.environ | {"PGOPTIONS": f"{os.environ.get('PGOPTIONS', '')} "
                                f"-c interlock.max_staleness={options.search_staleness}"}
    processes = []
    for index, endpoint in enumerate(endpoints):
        host, port = endpoint.rsplit(":", 1)
        with (directory / f"progress{index}").open("w") as progress:
            processes.append(subprocess.Popen(
                ["pgbench", "-n", "-M", "prepared", "-h", host, "-p", port, "-c", str(client_count),
                 "-j", str(thread_count), "-T", str(options.warmup + options.seconds + 1),
                 "-R", str(rate / len(endpoints)), "--max-tries=0",
                 f"--define=home={index % site_count + 1}",
                 *(f"--define={name}={value}" for name, value in definitions.items()),
                 "-f", SCRIPT_PATH, "--progress=1", "--progress-timestamp",
                 "--log", f"--log-prefix={directory}/search{index}",
                 f"--sampling-rate={min(LATENCY_SAMPLES_PER_SECOND / rate, 1)}"],
                stdout=subprocess.DEVNULL, stderr=progress, env=environment))
    return processes


def summarize_searches(directory: Path, start_time: float,
                       options: argparse.Namespace) -> dict[str, Any]:
    """The rate is exact. The latencies are those of a random sample, with time behind schedule."""
    begin_time = start_time + options.warmup
    end_time = begin_time + options.seconds
    search_count = 0.0
    errors = []
    for path in directory.glob("progress*"):
        previous_time = start_time
        for line in path.read_text().splitlines():
            if match := re.match(r"progress: ([\d.]+) s, ([\d.]+) tps", line):
                report_time, rate = map(float, match.groups())
                search_count += rate * max(
                    min(report_time, end_time) - max(previous_time, begin_time), 0)
                previous_time = report_time
            else:
                errors.append(line)
    latencies = []
    retry_count = 0
    for path in directory.glob("search*"):
        for fields in map(str.split, path.read_text().splitlines()):
            if len(fields) == 8 and fields[2].isdigit() and (
                    int(fields[4]) + int(fields[5]) / 1e6 >= begin_time):
                latencies.append(int(fields[2]) / 1000)
                retry_count += int(fields[-1])
    latencies.sort()
    return {
        "offered_per_second": round(get_search_rate(options)),
        "per_second": round(search_count / options.seconds),
        **{name: round(latencies[int(quantile * (len(latencies) - 1))], 1) if latencies else None
           for name, quantile in QUANTILES.items()},
        "retries_per_search": round(retry_count / max(len(latencies), 1), 4),
        "errors": errors[:3],
    }
