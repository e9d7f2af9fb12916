"""The records of a history, and their JSON Lines files.

Clients append unique elements to lists, so a list's final value is the order of its writes and
every read names the writes that it saw. A site stores its lists in groups, which scans read whole;
a list has no row until its first append. Each group also has a stock, which only decreases.
"""
import dataclasses
import json
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeVar

LISTS_PER_GROUP = 6
UNIX_TIME_OFFSET = time.time() - time.monotonic()

ListKey = tuple[int, int, int]  # Site, group and row.
GroupKey = tuple[int, int]  # Site and group.


def get_time() -> float:
    """Returns Unix time that never steps back, in this process and in those that it forks."""
    return time.monotonic() + UNIX_TIME_OFFSET


def get_capacity(site: int, group: int) -> int:
    """Returns the initial stock. It varies, so that some stocks sell out at any request rate."""
    return (3, 6, 12, 25, 100)[(site + group) % 5]


@dataclass
class Operation:
    kind: Literal["append", "read", "scan", "take", "audit"]
    site: int
    group: int
    row: int = 0
    value: int = 0  # The element to append, or the amount to take from the stock.
    start_time: float = 0
    # The results, if they arrived.
    lists: list[list[int]] = field(default_factory=list)  # Consecutive rows, from `row`.
    available: int | None = None  # The stock that an audit read.
    is_refused: bool = False  # A take found the stock sold out.

    @property
    def list_key(self) -> ListKey:
        return self.site, self.group, self.row

    @property
    def group_key(self) -> GroupKey:
        return self.site, self.group


@dataclass
class Transaction:
    """One attempt. A transaction that takes stock also appends to that stock's ledger, a group at
    another site; one that audits a stock also scans its ledger."""
    number: int
    operations: list[Operation]
    outcome: Literal["committed", "aborted", "unknown"] = "aborted"
    start_time: float = 0
    end_time: float = 0
    endpoint: str = ""
    connect_time: float = 0
    error_code: str = ""  # A SQLSTATE, "closed" or "timeout".
    error_message: str = ""
    server_id: int | None = None  # From pg_current_xact_id().
    max_staleness_seconds: int = 0
    home_site: int = 0
    # On mirrored tables: a block that is not READ ONLY, or several rounds with a FOR UPDATE.
    may_speculate: bool = False

    def __post_init__(self) -> None:
        operations: list[Any] = self.operations
        self.operations = [Operation(**item) if isinstance(item, dict) else item
                           for item in operations]

    def select_operations(self, kind: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.kind == kind]


@dataclass
class StatusAnswer:
    """An answer of pg_xact_status()."""
    server_id: int
    start_time: float
    status: str | None


@dataclass
class Fault:
    """Only the clients of `endpoints` may lose their connection or get no definite answer."""
    name: str
    start_time: float
    end_time: float
    endpoints: list[str]

    def affects(self, endpoint: str, start_time: float, end_time: float) -> bool:
        return (endpoint in self.endpoints and self.start_time <= end_time
                and start_time <= self.end_time)


@dataclass
class BookingRun:
    """One pgbench process."""
    endpoint: str
    start_time: float
    end_time: float
    acknowledged_count: int
    failed_client_count: int  # Each leaves at most one booking with an unknown outcome.
    error_message: str  # One line for each distinct error that ended a client.


@dataclass
class FinalState:
    """What the cluster holds after the clients and the faults have ended."""
    time: float
    lists: list[tuple[int, int, int, list[int]]]  # A ListKey and its elements.
    stocks: list[tuple[int, int, int]]  # A GroupKey and its stock.
    leftovers: list[str] = field(default_factory=list)  # Locks and unfinished transactions.
    booking_totals: list[int] = field(default_factory=list)  # Growth of workload.read_totals().
    initial_stock_count: int = 0


Record = Transaction | StatusAnswer | Fault | BookingRun | FinalState
RECORD_TYPES = {record_type.__name__: record_type
                for record_type in (Transaction, StatusAnswer, Fault, BookingRun, FinalState)}
T = TypeVar("T")


def select_records(records: Iterable[Record], record_type: type[T]) -> list[T]:
    return [record for record in records if isinstance(record, record_type)]


def append_records(path: Path, records: Iterable[Record]) -> None:
    with path.open("a") as file:
        for record in records:
            fields = {"type": type(record).__name__} | dataclasses.asdict(record)
            file.write(json.dumps(fields, separators=(",", ":")) + "\n")


def read_records(directory: Path) -> Iterator[Record]:
    for path in sorted(directory.rglob("*.jsonl")):
        with path.open() as file:
            for fields in map(json.loads, file):
                yield RECORD_TYPES[fields.pop("type")](**fields)
