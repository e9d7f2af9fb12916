"""A libpq connection that keeps the results before an error, and never blocks without a timeout."""
import asyncio
import select
from dataclasses import dataclass, field

import psycopg
from psycopg import pq

from faults.history import get_time

ANSWER_TIMEOUT_SECONDS = 35
# Keepalives end a connection to a machine that has lost power.
CONNECTION_OPTIONS = "connect_timeout=3 keepalives_idle=2 keepalives_interval=1 keepalives_count=5"
RETRYABLE_CODES = ("40001", "40P01")
PreparedCall = tuple[str, tuple[int, ...]]  # A statement's name, and its arguments.


@dataclass
class Result:
    rows: list[list[str | None]]
    row_count: int | None


@dataclass
class Answer:
    results: list[Result] = field(default_factory=list)  # One for each successful statement.
    error_code: str = ""  # A SQLSTATE, "closed" or "timeout".
    error_message: str = ""


def decode_value(value: bytes | None) -> str | None:
    return None if value is None else bytes(value).decode()


def get_error_code(result: pq.abc.PGresult) -> str:
    return decode_value(result.error_field(pq.DiagnosticField.SQLSTATE)) or "closed"


class Connection:
    """Connects to the first of `endpoints` that accepts, or raises psycopg.OperationalError.
    Credentials come from the PG* variables."""

    def __init__(self, endpoints: list[str]) -> None:
        hosts, ports = zip(*(endpoint.rsplit(":", 1) for endpoint in endpoints))
        self.connect_time = get_time()
        self._prepared_names: set[str] = set()
        self._libpq = pq.PGconn.connect(f"host={','.join(hosts)} port={','.join(ports)} "
                                        f"{CONNECTION_OPTIONS}".encode())
        if not self.is_open():
            raise psycopg.OperationalError(self._libpq.error_message.decode())
        self.endpoint = f"{self._libpq.host.decode()}:{self._libpq.port.decode()}"

    def is_open(self) -> bool:
        return self._libpq.status == pq.ConnStatus.OK

    def is_in_transaction(self) -> bool:
        return self.is_open() and self._libpq.transaction_status != pq.TransactionStatus.IDLE

    def close(self) -> None:
        self._libpq.finish()

    def execute_batch(self, statements: list[str], is_pipelined: bool = False) -> Answer:
        """Sends `statements` as one simple query, or as an extended-protocol pipeline."""
        answer, deadline = Answer(), get_time() + ANSWER_TIMEOUT_SECONDS
        try:
            if is_pipelined:
                self._libpq.enter_pipeline_mode()
                for statement in statements:
                    self._libpq.send_query_params(statement.encode(), None)
                self._libpq.pipeline_sync()
                while self._receive_result(answer, deadline) != pq.ExecStatus.PIPELINE_SYNC:
                    pass
                self._libpq.exit_pipeline_mode()
            else:
                self._libpq.send_query("; ".join(statements).encode())
                while self._receive_result(answer, deadline) is not None:
                    pass
        except (psycopg.OperationalError, TimeoutError) as error:
            self.close()
            if not answer.error_code:
                answer.error_code = "timeout" if isinstance(error, TimeoutError) else "closed"
                answer.error_message = str(error)
        return answer

    async def execute_prepared(self, statements: dict[str, str], calls: list[PreparedCall]) -> str:
        """Sends `calls` together, and returns the SQLSTATE of the first error, if any. Prepares
        each of `statements` at its first use."""
        try:
            for name in {name for name, _ in calls} - self._prepared_names:
                self._libpq.send_prepare(name.encode(), statements[name].encode())
                if code := await self._receive_error_code():
                    return code
                self._prepared_names.add(name)
            if len(calls) > 1:
                self._libpq.enter_pipeline_mode()
            for name, values in calls:
                self._libpq.send_query_prepared(name.encode(), [b"%d" % value for value in values])
            if len(calls) == 1:
                return await self._receive_error_code()
            self._libpq.pipeline_sync()
            code = await self._receive_error_code(pq.ExecStatus.PIPELINE_SYNC)
            self._libpq.exit_pipeline_mode()
            return code
        except psycopg.OperationalError:
            self.close()
            return "closed"

    def fetch_rows(self, *statements: str) -> list[list[str | None]]:
        """Runs `statements` as one transaction until it commits, and returns all their rows."""
        deadline = get_time() + ANSWER_TIMEOUT_SECONDS
        while (answer := self.execute_batch(list(statements))).error_code:
            if answer.error_code not in RETRYABLE_CODES or get_time() > deadline:
                raise RuntimeError(f"{statements[0]}: {answer.error_code} {answer.error_message}")
        return [row for result in answer.results for row in result.rows]

    async def _receive_error_code(self, last_status: int | None = None) -> str:
        loop, socket, code = asyncio.get_running_loop(), self._libpq.socket, ""
        is_readable = asyncio.Event()
        loop.add_reader(socket, is_readable.set)
        try:
            while True:
                while self._libpq.is_busy():
                    await is_readable.wait()
                    is_readable.clear()
                    self._libpq.consume_input()
                result = self._libpq.get_result()
                if result is None:
                    if last_status is None:
                        return code
                    if not self.is_open():
                        raise psycopg.OperationalError(self._libpq.error_message.decode())
                elif result.status == last_status:
                    return code
                elif result.status == pq.ExecStatus.FATAL_ERROR:
                    code = code or get_error_code(result)
        finally:
            loop.remove_reader(socket)

    def _receive_result(self, answer: Answer, deadline: float) -> int | None:
        """Adds libpq's next result to `answer` and returns its status; None ends a query."""
        while self._libpq.is_busy():
            poller = select.poll()
            poller.register(self._libpq.socket, select.POLLIN)
            if not poller.poll(max(deadline - get_time(), 0) * 1000):
                raise TimeoutError(f"no answer within {ANSWER_TIMEOUT_SECONDS} s")
            self._libpq.consume_input()
        result = self._libpq.get_result()
        if result is None:
            if not self.is_open():
                raise psycopg.OperationalError(self._libpq.error_message.decode())
            return None
        if result.status in (pq.ExecStatus.COMMAND_OK, pq.ExecStatus.TUPLES_OK):
            rows = [[decode_value(result.get_value(row, column))
                     for column in range(result.nfields)] for row in range(result.ntuples)]
            answer.results.append(Result(rows, result.command_tuples))
        elif result.status == pq.ExecStatus.FATAL_ERROR and not answer.error_code:
            answer.error_code = get_error_code(result)
            answer.error_message = result.error_message.decode()
        return result.status
