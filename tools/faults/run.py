"""One recorded run: history clients and booking load around a block that injects faults."""
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import workload
from faults import recorder
from faults.booking_load import BookingLoad, build_workload_options
from faults.client import Target
from faults.history import append_records
from faults.injector import Injector, export_credentials, list_endpoints
from faults.topology import change_sites
from local_cluster import LocalCluster


@dataclass(frozen=True)
class RunOptions:
    clients_per_node: int = 4
    process_count: int = 4
    booking_clients: int = 300  # For each site. With 0, others may supply the booking load.
    rows_per_site: int = 400_000
    features: tuple[str, ...] = ()  # A subset of client.FEATURES.
    changes_sites: bool = False  # Only in a local cluster.


@contextlib.contextmanager
def record_history(endpoints: list[list[str]], options: RunOptions,
                   directory: Path) -> Iterator[Target]:
    """Requires the booking tables. Every site must serve again when the block ends.

    If the block removes the first node of a site, it must update `endpoints`.
    """
    target = recorder.create_target(endpoints, options.features, options.changes_sites)
    initial_totals = workload.read_totals(build_workload_options(endpoints, options.rows_per_site))
    load = BookingLoad(endpoints, options.rows_per_site,
                       dict.fromkeys(target.sites, options.booking_clients))
    with (recorder.run_clients(target, options.clients_per_node, options.process_count, directory),
          load.run_clients() if options.booking_clients else contextlib.nullcontext()):
        yield target
    final_state = recorder.read_final_state(target)
    final_totals = workload.read_totals(build_workload_options(endpoints, options.rows_per_site))
    final_state.booking_totals = [
        final - initial for final, initial in zip(final_totals, initial_totals)]
    answers = recorder.ask_final_statuses(target, options.clients_per_node, directory)
    append_records(directory / "final.jsonl", [final_state, *load.runs, *answers])


@contextlib.contextmanager
def record_local_history(cluster: LocalCluster, options: RunOptions,
                         directory: Path) -> Iterator[Injector]:
    """Loads the booking tables into a new `cluster`, and records the faults too."""
    export_credentials(cluster)
    endpoints, injector = list_endpoints(cluster), Injector(cluster)
    workload.load_data(build_workload_options(endpoints, options.rows_per_site))
    with record_history(endpoints, options, directory) as target:
        with change_sites(cluster, target) if options.changes_sites else contextlib.nullcontext():
            yield injector
        endpoints[:] = list_endpoints(cluster)
    append_records(directory / "faults.jsonl", injector.faults)
