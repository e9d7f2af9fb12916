"""One client: it draws transactions, runs them in several styles, and records what it observes."""
import collections
import contextlib
import itertools
import random
import time
from collections.abc import Callable
from dataclasses import dataclass

import psycopg

from faults.connection import Answer, Connection, Result
from faults.history import (LISTS_PER_GROUP, Operation, Record, StatusAnswer, Transaction,
                            get_time)

GROUP_COUNT = 600
ACTIVE_GROUP_COUNT = 4  # One is replaced each second, which keeps the lists short.
MAX_OPERATION_COUNT = 8
MAX_TRANSACTIONS_PER_CLIENT = 10**6
CHECK_VIOLATION = "23514"
DIVISION_BY_ZERO = "22012"
UNKNOWN_OUTCOME_CODES = ("40003", "closed", "timeout")
LOCKING_CLAUSE = " FOR UPDATE"
FEATURES = ("savepoints", "read_only", "stale_reads", "mirrors")


@dataclass(frozen=True)
class Target:
    """A cluster, and the tables of one run in it."""
    endpoints: list[list[str]]  # host:port of each node of each site.
    table_prefix: str
    start_time: float
    features: tuple[str, ...] = ()  # A subset of FEATURES.
    # If so, one more value of the column `site` has tables whose site column is `host`.
    has_moving_rows: bool = False

    @property
    def sites(self) -> range:
        return range(1, len(self.endpoints) + 1)

    @property
    def row_sites(self) -> range:
        return range(1, len(self.endpoints) + 1 + self.has_moving_rows)

    def get_table_name(self, kind: str, site: int) -> str:
        return f"{self.table_prefix}_{'' if site in self.sites else 'moving_'}{kind}"

    def connect(self, site: int, first_node_index: int = 0) -> Connection:
        endpoints = self.endpoints[site - 1]
        index = first_node_index % len(endpoints)
        return Connection(endpoints[index:] + endpoints[:index])


def parse_elements(text: str | None) -> list[int]:
    return list(map(int, (text or "").split()))


class Client:
    def __init__(self, target: Target, index: int, recent_ids: collections.deque[int]) -> None:
        """Clients share `recent_ids`, to ask for the status of each other's transactions."""
        self._target = target
        self._index = index
        self._creation_time = get_time()
        self._recent_ids = recent_ids
        self._random = random.Random(index)
        self._node_index, site_index = divmod(index, len(target.sites))
        self._home_site = site_index + 1
        self._numbers = itertools.count(index * MAX_TRANSACTIONS_PER_CLIENT)
        self._records: list[Record] = []

    def run_until(self, is_stopped: Callable[[], bool]) -> list[Record]:
        while not is_stopped():
            try:
                connection = self._target.connect(self._home_site, self._node_index)
            except psycopg.OperationalError:
                time.sleep(0.1)
                continue
            with contextlib.closing(connection):
                # Reconnecting takes the client back to its own node after a restart.
                while connection.is_open() and not is_stopped() and self._random.random() > 0.02:
                    self._run_transaction(connection)
                    if self._recent_ids and self._random.random() < 0.3:
                        self._ask_status(connection, self._random.choice(self._recent_ids))
        return self._records

    def _draw_feature(self, feature: str, probability: float) -> bool:
        return feature in self._target.features and self._random.random() < probability

    def _draw_group(self) -> int:
        first_group = int(get_time() - self._target.start_time)
        if self._random.random() < 0.1:  # Also revisit what was written before a long outage.
            first_group = self._random.randint(max(first_group - 30, 0), first_group)
        return (first_group + self._random.randrange(ACTIVE_GROUP_COUNT)) % GROUP_COUNT

    def _draw_site(self) -> int:
        is_local = self._random.random() < 0.4
        return self._home_site if is_local else self._random.choice(self._target.row_sites)

    def _draw_operations(self, number: int) -> list[Operation]:
        draw = self._random
        site, group = self._draw_site(), self._draw_group()
        ledger_site = site % len(self._target.row_sites) + 1
        shape = draw.random()
        if shape < 0.25:
            operations = [Operation("take", site, group, value=draw.randint(1, 3)),
                          Operation("append", ledger_site, group, draw.randrange(LISTS_PER_GROUP))]
        elif shape < 0.35:
            operations = [Operation("audit", site, group), Operation("scan", ledger_site, group)]
        elif self._draw_feature("read_only", 0.35):
            operations = [Operation("scan", self._draw_site(), group)
                          for _ in range(draw.randint(1, 4))]
        else:
            operations = [
                Operation("scan", self._draw_site(), group) if draw.random() < 0.25 else
                Operation("append" if draw.random() < 0.5 else "read", self._draw_site(), group,
                          draw.randrange(LISTS_PER_GROUP))
                for _ in range(draw.randint(1, 4))]
        draw.shuffle(operations)
        for index, operation in enumerate(operations):
            if operation.kind == "append":
                operation.value = number * MAX_OPERATION_COUNT + index
        return operations

    def _build_statement(self, operation: Operation, allows_guard: bool) -> str:
        site, group, row, value = *operation.list_key, operation.value
        lists, stocks = (self._target.get_table_name(kind, site) for kind in ("lists", "stocks"))
        in_group = f"WHERE site = {site} AND group_id = {group}"
        is_variant = self._random.random() < 0.3
        match operation.kind:
            case "append":
                return (f"INSERT INTO {lists} AS old VALUES ({site}, {group}, {row}, {group}, "
                        f"'{value}') ON CONFLICT (site, group_id, id) "
                        f"DO UPDATE SET elements = old.elements || ' {value}'")
            case "read":
                return (f"SELECT id, elements FROM {lists} {in_group} AND id = {row}"
                        + (LOCKING_CLAUSE if is_variant else ""))
            case "scan":
                return (f"SELECT id, elements FROM {lists} WHERE site = {site} AND "
                        f"{'indexed_group_id' if is_variant else 'group_id'} = {group}")
            case "take":
                return (f"UPDATE {stocks} SET available = available - {value} {in_group}"
                        + (f" AND available >= {value}" if allows_guard else ""))
            case "audit":
                return f"SELECT available FROM {stocks} {in_group}"

    def _build_undone_writes(self, operation: Operation) -> list[str]:
        """Returns a savepoint, and writes to the rows of `operation` that no read may see."""
        writes = [Operation("append", *operation.list_key, value=-1),
                  Operation("take", *operation.group_key, value=1),
                  Operation("append", self._draw_site(), operation.group, value=-1)]
        return ["SAVEPOINT undone", *(
            self._build_statement(write, allows_guard=True)
            for write in self._random.sample(writes, self._random.randint(1, len(writes))))]

    def _draw_beginning(self, transaction: Transaction, is_read_only: bool) -> list[str]:
        statements = ["BEGIN"]
        may_lock_rows = bool(transaction.select_operations("read"))
        if is_read_only and not may_lock_rows and self._draw_feature("read_only", 0.4):
            statements = [self._random.choice(["BEGIN READ ONLY", "BEGIN READ ONLY DEFERRABLE"])]
        transaction.may_speculate = "mirrors" in self._target.features and statements == ["BEGIN"]
        # A staler read could precede the insertion of the stocks.
        choices = [seconds for seconds in (1, 3, 30) if seconds < get_time() - self._creation_time]
        if choices and self._draw_feature("stale_reads", 0.4 if is_read_only else 0.1):
            transaction.max_staleness_seconds = self._random.choice(choices)
            statements.append(
                f"SET LOCAL interlock.max_staleness = '{transaction.max_staleness_seconds}s'")
        return statements

    @staticmethod
    def _store_result(operation: Operation, result: Result) -> None:
        if operation.kind == "take":
            operation.is_refused = result.row_count == 0
        elif operation.kind == "audit":
            operation.available = int(str(result.rows[0][0]))
        elif operation.kind != "append":
            lists: dict[str | None, list[int]] = collections.defaultdict(list)
            for row_id, text in result.rows:  # A duplicated row gives a list that never existed.
                lists[row_id].extend(parse_elements(text))
            rows = range(LISTS_PER_GROUP) if operation.kind == "scan" else [operation.row]
            operation.lists = [lists[str(row)] for row in rows]

    def _run_transaction(self, connection: Connection) -> None:
        number = next(self._numbers)
        transaction = Transaction(number, self._draw_operations(number), start_time=get_time(),
                                  endpoint=connection.endpoint,
                                  connect_time=connection.connect_time, home_site=self._home_site)
        answer = self._send_batches(connection, transaction)
        transaction.end_time = get_time()
        transaction.error_code, transaction.error_message = answer.error_code, answer.error_message
        self._records.append(transaction)
        if connection.is_in_transaction():
            connection.execute_batch(["ROLLBACK"])

    def _send_batches(self, connection: Connection, transaction: Transaction) -> Answer:
        """Stores the results and the outcome in `transaction`, and returns the last answer."""
        draw = self._random
        is_pipelined = draw.random() < 0.5
        is_one_round = draw.random() < 0.6
        has_savepoints = self._draw_feature("savepoints", 0.25)
        is_read_only = not has_savepoints and not transaction.select_operations("append")
        if is_read_only and self._draw_feature("read_only", 0.3):
            return self._send_reads_without_block(connection, transaction, is_pipelined)
        prefix = self._draw_beginning(transaction, is_read_only)
        if draw.random() < 0.5 and not (is_read_only and self._draw_feature("read_only", 0.8)):
            answer = connection.execute_batch([*prefix, "SELECT pg_current_xact_id()"])
            if answer.error_code:
                return answer
            transaction.server_id = int(str(answer.results[-1].rows[0][0]))
            self._recent_ids.append(transaction.server_id)
            prefix = []

        ending = "ROLLBACK" if draw.random() < 0.1 else "COMMIT"
        batches = ([transaction.operations] if is_one_round
                   else [*([operation] for operation in transaction.operations), []])
        for operations in batches:
            is_last = operations is batches[-1]
            if has_savepoints and draw.random() < 0.7:
                prefix += self._build_undone_writes(draw.choice(transaction.operations))
                if draw.random() < 0.5:
                    answer = connection.execute_batch([*prefix, "SELECT 1 / 0"], is_pipelined)
                    if answer.error_code != DIVISION_BY_ZERO:
                        assert answer.error_code, f"{prefix} and a division by zero succeeded"
                        return answer
                    prefix = []
                prefix += ["ROLLBACK TO undone"] + ["RELEASE undone"] * (draw.random() < 0.5)
            # A guard's result would be lost with an unknown outcome, so it never shares COMMIT's.
            statements = [self._build_statement(operation, not is_last) for operation in operations]
            for operation in operations:
                operation.start_time = get_time()
            answer = connection.execute_batch(prefix + statements + [ending] * is_last,
                                              is_pipelined)
            results = answer.results[len(prefix):]
            prefix = []
            for operation, result in zip(operations, results):
                self._store_result(operation, result)
            if answer.error_code == CHECK_VIOLATION:
                transaction.select_operations("take")[0].is_refused = True
            if is_last and ending == "COMMIT":
                if len(results) > len(operations):
                    transaction.outcome = "committed"
                elif answer.error_code in UNKNOWN_OUTCOME_CODES:
                    transaction.outcome = "unknown"
            if answer.error_code:
                break
        return answer

    def _send_reads_without_block(self, connection: Connection, transaction: Transaction,
                                  is_pipelined: bool) -> Answer:
        statements = [self._build_statement(operation, allows_guard=False)
                      for operation in transaction.operations]
        # Unless a global key leads to the rows, the batch is one round, which includes its commit.
        transaction.may_speculate = (
            "mirrors" in self._target.features and self._target.has_moving_rows
            and len(statements) > 1
            and any(statement.endswith(LOCKING_CLAUSE) for statement in statements))
        answer = connection.execute_batch(statements, is_pipelined)
        for operation, result in zip(transaction.operations, answer.results):
            self._store_result(operation, result)
        if not answer.error_code:
            transaction.outcome = "committed"
        return answer

    def _ask_status(self, connection: Connection, server_id: int) -> None:
        start_time = get_time()
        for result in connection.execute_batch([f"SELECT pg_xact_status({server_id})"]).results:
            self._records.append(StatusAnswer(server_id, start_time, result.rows[0][0]))
