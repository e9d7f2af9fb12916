"""Finds needless waits in a history, and sites whose work stops during another site's fault."""
import collections
import itertools
from collections.abc import Iterator

from faults.history import Fault, Transaction
from faults.isolation import Anomaly

# A hang ends in 40001 at the 25 s deadline, which the promise of an answer within 30 s allows.
MAX_STALL_SECONDS = 10
# The time within which the locks of an unreachable site's unprepared transactions must be free.
MAX_COMMIT_GAP_SECONDS = 5
MAX_TAKEOVER_SECONDS = 10


def find_stalls(transactions: list[Transaction], faults: list[Fault]) -> Iterator[Anomaly]:
    """A transaction may wait for one fault of another node, and for MAX_STALL_SECONDS more."""
    for item in transactions:
        if any(fault.affects(item.endpoint, item.start_time, item.end_time) for fault in faults):
            continue
        overlaps = [min(fault.end_time, item.end_time) - max(fault.start_time, item.start_time)
                    for fault in faults]
        if item.end_time - item.start_time - max([0, *overlaps]) > MAX_STALL_SECONDS:
            yield "stall", str(item)


def find_halted_sites(transactions: list[Transaction], faults: list[Fault]) -> Iterator[Anomaly]:
    """A site without a faulty node must keep committing writes, even if it is cut off."""
    transactions_by_site = collections.defaultdict(list)
    for item in transactions:
        transactions_by_site[item.home_site].append(item)
    for site, items in transactions_by_site.items():
        endpoints = {item.endpoint for item in items}
        commit_times = sorted(item.end_time for item in items
                              if item.outcome == "committed" and item.select_operations("append"))
        for fault in faults:
            start_time = max(fault.start_time, min(item.start_time for item in items))
            end_time = min(fault.end_time, max(item.end_time for item in items))
            times = [start_time, *(time for time in commit_times if start_time < time < end_time),
                     end_time]
            for gap_start, gap_end in itertools.pairwise(times):
                if gap_end - gap_start > MAX_COMMIT_GAP_SECONDS and not any(
                        other.affects(endpoint, gap_start, gap_end)
                        for other in faults for endpoint in endpoints):
                    yield "halted_site", (f"{site=} committed no write from {gap_start:.1f} "
                                          f"to {gap_end:.1f}, during {fault}")


def find_late_takeovers(transactions: list[Transaction], faults: list[Fault]) -> Iterator[Anomaly]:
    """While a region is lost, the clients of the other regions must write to every site."""
    writes = [(operation.site, item) for item in transactions if item.outcome == "committed"
              for operation in item.select_operations("append")]
    for fault, site in itertools.product(faults, {item.home_site for item in transactions}):
        if not fault.name.endswith(" region"):
            continue
        times = sorted(item.end_time for written_site, item in writes
                       if written_site == site and item.endpoint not in fault.endpoints
                       and fault.start_time < item.end_time < fault.end_time)
        for gap_start, gap_end in itertools.pairwise([fault.start_time, *times, fault.end_time]):
            if gap_end - gap_start > MAX_TAKEOVER_SECONDS:
                yield "late_takeover", (f"{site=} was not written from {gap_start:.1f} to "
                                        f"{gap_end:.1f}, during {fault}")
