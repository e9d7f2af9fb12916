"""The booking workload as background load, which reconnects when its nodes fail."""
import argparse
import contextlib
import itertools
import re
import signal
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import workload
from faults.connection import ANSWER_TIMEOUT_SECONDS, CONNECTION_OPTIONS
from faults.history import BookingRun, get_time

MAX_RUN_SECONDS = 3600


@dataclass(frozen=True)
class Commit:
    time: float
    site: int
    retry_count: int


def build_workload_options(endpoints: list[list[str]], rows_per_site: int) -> argparse.Namespace:
    """Returns the options of tools/workload.py. Credentials come from the PG* variables."""
    return workload.parse_options([f"--endpoints={','.join(site[0] for site in endpoints)}",
                                   f"--rows-per-site={rows_per_site}"])


@dataclass
class BookingLoad:
    """One pgbench for each node. After a failure it starts again, at the site's next node."""
    endpoints: list[list[str]]  # The sites whose rows are booked.
    rows_per_site: int
    client_counts: dict[int, int]  # By home site.
    max_tries: int = 0  # 0 retries a booking until it commits.
    runs: list[BookingRun] = field(default_factory=list)
    commits: list[Commit] = field(default_factory=list)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        """Runs the load during the block. `runs` and `commits` are complete after it."""
        options = build_workload_options(self.endpoints, self.rows_per_site)
        nodes = [(site, index) for site in self.client_counts
                 for index in range(len(self.endpoints[site - 1]))]
        stop_event = threading.Event()
        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(nodes)) as executor:
            script = Path(directory, "booking.sql")
            script.write_text(workload.build_script(workload.WORKLOADS["booking"], options))
            futures = [executor.submit(self._supervise_pgbench, site, index, script, stop_event)
                       for site, index in nodes]
            try:
                yield
            finally:
                stop_event.set()
            for (site, _), future in zip(nodes, futures):
                for run, log_prefix in future.result():
                    self._read_log(site, run, log_prefix)

    def _supervise_pgbench(self, site: int, node_index: int, script: Path,
                           stop_event: threading.Event) -> list[tuple[BookingRun, Path]]:
        endpoints = self.endpoints[site - 1]
        client_count = max(self.client_counts[site] // len(endpoints), 1)
        runs = []
        for attempt in itertools.count():
            endpoint = endpoints[(node_index + attempt) % len(endpoints)]
            log_prefix = script.with_name(f"site{site}-{node_index}-{attempt}")
            start_time = get_time()
            with tempfile.TemporaryFile("w+") as errors:
                # The default seed is the time: processes that start together can draw the same ids.
                process = subprocess.Popen(
                    ["pgbench", "-n", "-M", "prepared", *workload.build_connection_flags(endpoint),
                     "-c", str(client_count), "-T", str(MAX_RUN_SECONDS), "-f", script,
                     f"--max-tries={self.max_tries}", "-D", f"home={site}", "-D", "key_offset=1",
                     "--random-seed=rand", "--log", f"--log-prefix={log_prefix}",
                     CONNECTION_OPTIONS],
                    stdout=subprocess.DEVNULL, stderr=errors)
                while process.poll() is None and not stop_event.wait(0.1):
                    pass
                process.send_signal(signal.SIGALRM)  # As at the end of -T: finish, then exit.
                process.wait(ANSWER_TIMEOUT_SECONDS)
                errors.seek(0)
                messages = {re.sub(r"client \d+", "client", line) for line in errors
                            if "client" in line and "aborted" in line}
            failed_count = client_count if messages else 0
            runs.append((BookingRun(endpoint, start_time, get_time(), 0, failed_count,
                                    "".join(sorted(messages))), log_prefix))
            if stop_event.wait(0.1):
                break
        return runs

    def _read_log(self, site: int, run: BookingRun, log_prefix: Path) -> None:
        for path in log_prefix.parent.glob(f"{log_prefix.name}.*"):
            for fields in map(str.split, path.read_text().splitlines()):
                if fields[2].isdigit():  # Otherwise the booking has used all its tries.
                    run.acknowledged_count += 1
                    self.commits.append(
                        Commit(int(fields[4]) + int(fields[5]) / 1e6, site, int(fields[-1])))
        self.runs.append(run)
