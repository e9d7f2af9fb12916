"""Checks atomicity, durability and isolation from the lists and stocks that clients read."""
import collections
import graphlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from faults.history import FinalState, GroupKey, ListKey, Operation, Transaction, get_capacity

MAX_SPECULATION_STALENESS_SECONDS = 1

Anomaly = tuple[str, str]  # A kind and a description.


@dataclass(frozen=True)
class Read:
    transaction: Transaction
    operation: Operation
    key: ListKey
    elements: list[int]  # Other transactions' only.
    has_own_writes: bool  # The list ended with the reader's earlier appends.


def list_reads(transaction: Transaction) -> Iterator[Read]:
    own_elements: dict[ListKey, list[int]] = collections.defaultdict(list)
    for operation in transaction.operations:
        if operation.kind == "append":
            own_elements[operation.list_key].append(operation.value)
        for row, elements in enumerate(operation.lists, operation.row):
            key = (operation.site, operation.group, row)
            suffix = own_elements[key]
            length = max(len(elements) - len(suffix), 0)
            yield Read(transaction, operation, key, elements[:length], elements[length:] == suffix)


class IsolationChecker:
    def __init__(self, transactions: list[Transaction], final_state: FinalState) -> None:
        self._transactions = transactions
        self._lists: dict[ListKey, list[int]] = collections.defaultdict(list)
        self._lists.update({(site, group, row): elements
                            for site, group, row, elements in final_state.lists})
        self._stocks = {(site, group): stock for site, group, stock in final_state.stocks}
        self._writers = {(append.list_key, append.value): transaction
                         for transaction in transactions
                         for append in transaction.select_operations("append")}
        self._reads = [read for transaction in transactions for read in list_reads(transaction)]
        self._sales: dict[GroupKey, list[tuple[Transaction, int]]] = collections.defaultdict(list)
        for transaction in filter(self.has_stored_writes, transactions):
            for take in transaction.select_operations("take"):
                if not take.is_refused:
                    self._sales[take.group_key].append((transaction, take.value))

    def has_stored_writes(self, transaction: Transaction) -> bool:
        return any(append.value in self._lists[append.list_key]
                   for append in transaction.select_operations("append"))

    def find_anomalies(self) -> Iterator[Anomaly]:
        yield from self._check_final_lists()
        yield from self._check_outcomes()
        for read in self._reads:
            yield from self._check_read(read)
        yield from self._find_partial_reads()
        yield from self._find_cycle()
        yield from self._check_final_stocks()
        for transaction in self._transactions:
            yield from self._check_refusals(transaction)
            yield from self._check_audits(transaction)

    def _list_writers(self, key: ListKey, elements: list[int]) -> list[Transaction]:
        return [self._writers[key, element] for element in elements
                if (key, element) in self._writers]

    def _check_final_lists(self) -> Iterator[Anomaly]:
        for key, elements in self._lists.items():
            if len(set(elements)) < len(elements):
                yield "duplicate_write", f"list {key} is {elements}"
            if len(self._list_writers(key, elements)) < len(elements):
                yield "invented_write", f"list {key} is {elements}"

    def _check_outcomes(self) -> Iterator[Anomaly]:
        for transaction in self._transactions:
            are_stored = [append.value in self._lists[append.list_key]
                          for append in transaction.select_operations("append")]
            if transaction.outcome == "committed" and not all(are_stored):
                yield "lost_write", str(transaction)
            if transaction.outcome == "aborted" and any(are_stored):
                yield "aborted_write", str(transaction)
            if any(are_stored) and not all(are_stored):
                yield "partial_write", str(transaction)

    def _must_see(self, reader: Transaction, operation: Operation, writer: Transaction) -> bool:
        """True if `writer` was acknowledged in time. Only a writer's reads are current."""
        if writer.outcome != "committed":
            return False
        if self.has_stored_writes(reader):
            return writer.end_time < operation.start_time
        staleness_seconds = reader.max_staleness_seconds
        if (reader.may_speculate and reader.outcome != "committed"
                and writer.home_site != reader.home_site):
            staleness_seconds = max(staleness_seconds, MAX_SPECULATION_STALENESS_SECONDS)
        return writer.end_time < reader.start_time - staleness_seconds

    def _check_read(self, read: Read) -> Iterator[Anomaly]:
        final = self._lists[read.key]
        kind, detail = None, ""
        if not read.has_own_writes:
            kind = "missed_own_write"
        elif read.elements != final[:len(read.elements)]:
            kind = "uncommitted_read"
        elif missed := [writer
                        for writer in self._list_writers(read.key, final[len(read.elements):])
                        if self._must_see(read.transaction, read.operation, writer)]:
            kind, detail = "stale_read", f", which missed {missed}"
        if kind:
            yield kind, (f"list {read.key} ends as {final}, but was read by {read.transaction}"
                         + detail)

    def _find_partial_reads(self) -> Iterator[Anomaly]:
        for number, group in itertools.groupby(self._reads, lambda read: read.transaction.number):
            reads = list(group)
            seen = {writer.number for read in reads
                    for writer in self._list_writers(read.key, read.elements)}
            missed = {writer.number for read in reads for writer in
                      self._list_writers(read.key, self._lists[read.key][len(read.elements):])}
            if partly_seen := (seen & missed) - {number}:
                yield "partial_read", f"part of {partly_seen} was read by {reads[0].transaction}"

    def _find_cycle(self) -> Iterator[Anomaly]:
        """The reads of aborted transactions are in the graph too."""
        labels: dict[tuple[int, int], str] = {}
        for key, elements in self._lists.items():
            for earlier, later in itertools.pairwise(self._list_writers(key, elements)):
                labels[earlier.number, later.number] = "write-write"
        for read in self._reads:
            length, reader = len(read.elements), read.transaction.number
            for writer in self._list_writers(read.key, read.elements[-1:]):
                labels[writer.number, reader] = "write-read"
            for writer in self._list_writers(read.key, self._lists[read.key][length:length + 1]):
                is_phantom = length == 0 and read.operation.kind == "scan"
                labels.setdefault((reader, writer.number),
                                  "phantom" if is_phantom else "read-write")
        sorter: graphlib.TopologicalSorter[int] = graphlib.TopologicalSorter()
        for source, destination in labels:
            if source != destination:
                sorter.add(destination, source)
        try:
            sorter.prepare()
        except graphlib.CycleError as error:
            edges = {edge: labels[edge] for edge in itertools.pairwise(error.args[1])}
            yield "phantom" if "phantom" in edges.values() else "dependency_cycle", str(edges)

    def _check_final_stocks(self) -> Iterator[Anomaly]:
        for key, stock in self._stocks.items():
            capacity, sold = get_capacity(*key), sum(amount for _, amount in self._sales[key])
            if sold > capacity or stock != capacity - sold:
                yield ("oversold" if sold > capacity else "wrong_stock",
                       f"stock {key} has {capacity=}, {sold=} and {stock=}")

    def _check_refusals(self, transaction: Transaction) -> Iterator[Anomaly]:
        """Only a sale that committed, and began before the refusal ended, can justify it."""
        for take in transaction.select_operations("take"):
            sold = sum(amount for seller, amount in self._sales[take.group_key]
                       if seller.start_time < transaction.end_time)
            if take.is_refused and get_capacity(*take.group_key) - sold >= take.value:
                yield "false_sold_out", f"only {sold} were sold before {transaction}"

    def _check_audits(self, transaction: Transaction) -> Iterator[Anomaly]:
        for audit in transaction.select_operations("audit"):
            if audit.available is None:
                continue
            sales = self._sales[audit.group_key]
            sold = get_capacity(*audit.group_key) - audit.available
            if sold < sum(amount for seller, amount in sales
                          if self._must_see(transaction, audit, seller)):
                yield "stale_read", f"an acknowledged sale is missing from {transaction}"
            ledger = list(list_reads(transaction))
            seen = {writer.number for read in ledger
                    for writer in self._list_writers(read.key, read.elements)}
            if ledger and sold != sum(amount for seller, amount in sales if seller.number in seen):
                yield "partial_read", f"the stock and its ledger differ in {transaction}"
