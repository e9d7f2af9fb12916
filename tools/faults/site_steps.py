"""Injects a fault at each step of the cycles of faults.topology.change_sites()."""
import contextlib
import itertools
import random
import re
import sys
import time
from collections.abc import Iterator

from faults.injector import Injector, Node
from local_cluster import LocalCluster, wait_until

# Each step begins with an epoch of the topology. After the last, the site's nodes exit.
STEPS = ("joining", "copying", "active", "draining rows", "draining keys", "closed", "retired")
VICTIMS = ("the job's leader", "another leader", "the changing site's leader", "the changing site")
REPAIR_COMMANDS = {"kill": "restart", "pause": "resume", "partition": "heal"}
FAULT_SECONDS = 3  # Longer than a site takes to count as unreachable.
MAX_DELAY_SECONDS = 0.15  # From a step's start to its fault.


def read_epoch(cluster: LocalCluster) -> int:
    """Returns the last epoch that the job has logged. It runs at site 1."""
    return max((int(epoch) for path in cluster.directory.glob("site1-node*.log")
                for epoch in re.findall(r"topology epoch (\d+)", path.read_text())), default=0)


@contextlib.contextmanager
def fail_changing_site(injector: Injector, command: str, site: int,
                       node: int | None) -> Iterator[None]:
    """No client uses `site`, so the fault excuses none. The job may retire it meanwhile."""
    def run_unless_retired(command: str) -> None:
        try:
            injector.cluster.run_command(command, site=site, node=node)
        except RuntimeError as error:
            if injector.cluster.get_nodes(site):
                raise
            print(f"site {site} has retired: {str(error).strip()}", file=sys.stderr)

    with injector.record_fault(command):
        run_unless_retired(command)
        yield
        if command == "partition":
            injector.cluster.run_command("heal")
        else:
            run_unless_retired(REPAIR_COMMANDS[command])


def fail_leader(injector: Injector, command: str,
                leader: Node) -> contextlib.AbstractContextManager[None]:
    if command == "partition":
        return injector.partition_node(leader)
    return injector.kill_nodes(leader) if command == "kill" else injector.pause_nodes(leader)


def inject_step_faults(injector: Injector, command: str, generator: random.Random) -> None:
    """Applies `command`, a key of REPAIR_COMMANDS, to each of VICTIMS at each step but the last."""
    cluster = injector.cluster
    for victim_index, victim in enumerate(VICTIMS):
        remaining_steps = set(STEPS[:-1])
        while remaining_steps:
            leaders = [cluster.wait_for_leader(site) for site in (1, cluster.sites[-1])]
            epoch = next(epoch for epoch in itertools.count(read_epoch(cluster) + 1)
                         if STEPS[(epoch - 1) % len(STEPS)] in remaining_steps)
            cycle_index, step_index = divmod(epoch - 1, len(STEPS))
            site = cluster.sites[-1] + 1 + cycle_index
            remaining_steps.remove(STEPS[step_index])
            wait_until(lambda: read_epoch(cluster) >= epoch, 120)
            time.sleep(generator.uniform(0, MAX_DELAY_SECONDS))
            if victim_index < len(leaders):
                fault = fail_leader(injector, command, leaders[victim_index])
            else:
                if step_index == 0:  # The command adds it to the cluster file after the epoch.
                    wait_until(lambda: cluster.get_nodes(site))
                nodes = cluster.get_nodes(site) if victim != VICTIMS[-1] else []
                fault = fail_changing_site(injector, command, site,
                                           nodes[0]["node"] if nodes else None)
            print(f"{command} of {victim} while site {site} is {STEPS[step_index]}",
                  file=sys.stderr)
            with fault:
                time.sleep(FAULT_SECONDS)
