"""The cases of tools/benchmark_paths. Each one also checks the server's answers."""
import argparse
import random
import re
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import workload
from local_cluster import EXECUTABLE

ITEM_COUNT = 1_000_000
LOAD_CHUNK_ROWS = 100_000
ITEM_COLUMNS = "id bigint NOT NULL, owner bigint NOT NULL, kind integer NOT NULL, label text"
# Each owner has 10 items, far apart in the table.
ITEM_VALUES = "n, n * 7919 % 100000, n * 31 % 1000, 'item ' || (n * 2654435761 % 4294967291)"
DOCUMENT_COUNT = 100_000
# About 350 bytes.
DOCUMENT_VALUE = """jsonb_build_object('id', n, 'state', 'state ' || n % 7,
    'note', repeat('text ', 20),
    'tags', jsonb_build_array('a' || n % 5, 'b' || n % 11), 'weight', n % 1000 / 10.0,
    'customer', jsonb_build_object('name', md5(n::text), 'city', 'city ' || n % 100),
    'legs', jsonb_build_array(jsonb_build_object('from', n % 13, 'to', n % 17)))"""
BOOKING_OPTIONS = argparse.Namespace(rows_per_site=400_000, remote_share=0, pool_scale=1000, skew=1,
                                     skip_load=False, skip_schema=False, placement="",
                                     workload="booking", mirrored=False)


@dataclass
class Target:
    name: str
    endpoint: str
    environment: dict[str, str]  # With the PG* variables.
    pids: list[int]
    directory: Path  # For the clients' files.

    def run_client(self, *command: object, sslmode: str = "disable") -> str:
        return subprocess.run(list(map(str, command)), cwd=self.directory, check=True, text=True,
                              env=self.environment | {"PGSSLMODE": sslmode},
                              stdout=subprocess.PIPE).stdout.strip()

    def run_sql(self, script: str) -> str:
        with tempfile.NamedTemporaryFile("w") as file:
            file.write(script)
            file.flush()
            return self.run_client("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-f", file.name)

    def count_rows(self, table: str) -> int:
        return int(self.run_sql(f"SELECT count(*) FROM {table};"))

    def create_table(self, table: str, has_key: bool = True, row_count: int = 0) -> None:
        key = ", PRIMARY KEY (id)" if has_key else ""
        self.run_sql(f"SET client_min_messages = warning; DROP TABLE IF EXISTS {table};"
                     f"CREATE TABLE {table} ({ITEM_COLUMNS}{key});" + "".join(
                         f"INSERT INTO {table} SELECT {ITEM_VALUES} FROM generate_series("
                         f"{first}::bigint, {min(first + LOAD_CHUNK_ROWS - 1, row_count)}) AS n;"
                         for first in range(1, row_count + 1, LOAD_CHUNK_ROWS)))

    def get_booking_options(self) -> argparse.Namespace:
        return argparse.Namespace(**vars(BOOKING_OPTIONS), endpoints=[self.endpoint])


@dataclass(frozen=True)
class Run:
    target: Target
    client_count: int
    seconds: int  # For the cases that repeat an operation for a fixed time.
    seed: int  # The same for both servers.
    timer: AbstractContextManager[object]  # Encloses the timed part.


@dataclass(frozen=True)
class Outcome:
    operation_count: int
    answer: str = ""  # Must be the same on both servers.


class Case(Protocol):
    @property
    def client_counts(self) -> tuple[int, ...]: ...

    def run_case(self, run: Run) -> Outcome: ...


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{description} is {actual}, expected {expected}")


def run_pgbench(run: Run, script: str, *flags: str, sslmode: str = "disable") -> int:
    """Returns the number of transactions."""
    (run.target.directory / "script.sql").write_text(script)
    with run.timer:
        output = run.target.run_client(
            "pgbench", "-n", "-f", "script.sql", "-c", run.client_count, "-T", run.seconds,
            "-j", min(run.client_count, 8), "--max-tries=0", *flags, sslmode=sslmode)
    return int(re.findall(r"actually processed: (\d+)", output)[0])


def run_scripts(run: Run, build_script: Callable[[int], str]) -> None:
    """Runs one psql for each client index."""
    scripts = [build_script(client) for client in range(run.client_count)]
    with run.timer, ThreadPoolExecutor(run.client_count) as executor:
        list(executor.map(run.target.run_sql, scripts))


@dataclass(frozen=True)
class Query:
    sql: str  # :key is drawn from 1 to `max_key`.
    max_key: int
    protocol: str = "prepared"
    client_counts: tuple[int, ...] = (1, 64)
    staleness: str = "0"

    def run_case(self, run: Run) -> Outcome:
        count = run_pgbench(run, f"\\set key random(1, {self.max_key})\n{self.sql};\n",
                            "-M", self.protocol,
                            f"options='-c interlock.max_staleness={self.staleness}'")
        key = random.Random(run.seed).randint(1, self.max_key)
        rows = run.target.run_sql(f"\\set key {key}\n{self.sql};").splitlines()
        return Outcome(count, "\n".join(sorted(rows)))


@dataclass(frozen=True)
class Connect:
    sslmode: str
    client_counts: tuple[int, ...] = (1, 8)

    def run_case(self, run: Run) -> Outcome:
        return Outcome(run_pgbench(run, "SELECT label FROM items WHERE id = 1;", "--connect",
                                   sslmode=self.sslmode))


@dataclass(frozen=True)
class Insert:
    has_key: bool
    client_counts: tuple[int, ...] = (1, 64)

    def run_case(self, run: Run) -> Outcome:
        run.target.create_table("inserted", self.has_key)
        count = run_pgbench(run, "\\set key random(1, 9000000000000000000)\n"
                            "INSERT INTO inserted VALUES (:key, 1, 2, 'label');", "-M", "prepared")
        check_equal("the row count", run.target.count_rows("inserted"), count)
        return Outcome(count)


@dataclass(frozen=True)
class Booking:
    style: str
    protocol: str
    client_counts: tuple[int, ...] = (1, 64)

    def run_case(self, run: Run) -> Outcome:
        options = run.target.get_booking_options()
        script = workload.build_script(workload.Workload(self.style, {}, False), options)
        initial_count = run.target.count_rows("bookings")
        count = run_pgbench(run, script, "-M", self.protocol, "-Dhome=1",
                            f"-Dkey_offset={run.seed}")
        check_equal("the booking count", run.target.count_rows("bookings") - initial_count, count)
        check_equal("the credit spent",
                    run.target.run_sql("SELECT sum(credit_limit - credit) FROM customers;"),
                    run.target.run_sql("SELECT sum(price) FROM bookings;"))
        return Outcome(count)


def write_item_file(path: Path, first_id: int, row_count: int) -> None:
    with path.open("w") as file:
        file.write("id,owner,kind,label\n")
        file.writelines(f"{n},{n * 7919 % 100000},{n * 31 % 1000},item {n * 2654435761 % 2**32}\n"
                        for n in range(first_id, first_id + row_count))


def summarize_table(target: Target, table: str) -> str:
    return target.run_sql(f"SELECT count(*), sum(id), sum(owner), max(label) FROM {table};")


@dataclass(frozen=True)
class CopyFrom:
    row_count: int
    repeat_count: int
    has_key: bool = True
    client_counts: tuple[int, ...] = (1, 8)

    def run_case(self, run: Run) -> Outcome:
        run.target.create_table("copied", self.has_key)

        def build_script(client: int) -> str:
            indexes = range(client * self.repeat_count, (client + 1) * self.repeat_count)
            for index in indexes:
                write_item_file(run.target.directory / f"{index}.csv", index * self.row_count,
                                self.row_count)
            return "".join(f"\\copy copied FROM {index}.csv CSV HEADER\n" for index in indexes)

        run_scripts(run, build_script)
        return Outcome(run.client_count * self.repeat_count, summarize_table(run.target, "copied"))


@dataclass(frozen=True)
class CopyTo:
    row_count: int
    repeat_count: int
    client_counts: tuple[int, ...] = (1, 8)

    def run_case(self, run: Run) -> Outcome:
        first_id = random.Random(run.seed).randint(1, ITEM_COUNT - self.row_count + 1)
        query = f"SELECT * FROM items WHERE id >= {first_id} AND id < {first_id + self.row_count}"
        run_scripts(run, lambda client: f"\\copy ({query}) TO {client}.csv CSV\n"
                    * self.repeat_count)
        rows = (run.target.directory / "0.csv").read_text().splitlines()
        return Outcome(run.client_count * self.repeat_count, "\n".join(sorted(rows)))


@dataclass(frozen=True)
class CreateIndex:
    row_count: int
    repeat_count: int
    client_counts: tuple[int, ...] = (1,)

    def run_case(self, run: Run) -> Outcome:
        run.target.create_table("indexed", row_count=self.row_count)
        run_scripts(run, lambda _: "CREATE INDEX ON indexed (owner);" * self.repeat_count)
        return Outcome(self.repeat_count, run.target.run_sql(
            "SELECT count(*), sum(id) FROM indexed WHERE owner BETWEEN 7000 AND 8000;"))


@dataclass(frozen=True)
class Import:
    """`interlock import`, against psql's \\copy on PostgreSQL."""
    row_count: int
    client_counts: tuple[int, ...] = (1,)

    def run_case(self, run: Run) -> Outcome:
        run.target.create_table("imported")
        write_item_file(run.target.directory / "items.csv", 1, self.row_count)
        with run.timer:
            if run.target.name == "interlock":
                run.target.run_client(EXECUTABLE, "import", "--table", "imported", "items.csv")
            else:
                run.target.run_sql("\\copy imported FROM items.csv CSV HEADER")
        return Outcome(1, summarize_table(run.target, "imported"))


POINT_READ = "SELECT * FROM items WHERE id = :key"
RANGE_READ = "SELECT * FROM items WHERE id >= :key AND id < :key + {}"
GROUPING = "SELECT kind, count(*), sum(owner) FROM items WHERE {} GROUP BY kind"
INDEX_JOIN = """SELECT a.id, a.label, b.label FROM items a JOIN items b ON b.id = a.owner + 1
    WHERE a.owner = :key ORDER BY a.label LIMIT 5"""
RANGE_JOIN = """SELECT a.id, b.label FROM items a JOIN items b ON b.id = a.owner + 1
    WHERE a.id >= :key AND a.id < :key + {} ORDER BY b.label LIMIT 5"""
DOCUMENT_FILTER = "SELECT count(*) FROM documents WHERE id >= :key AND id < :key + 10000 AND {}"

CASES: dict[str, Case] = {
    "point_read": Query(POINT_READ, ITEM_COUNT),
    "point_read_unnamed": Query(POINT_READ, ITEM_COUNT, "extended"),
    "point_read_literals": Query(POINT_READ, ITEM_COUNT, "simple"),
    "point_read_stale": Query(POINT_READ, ITEM_COUNT, staleness="1s"),
    "range_read_10": Query(RANGE_READ.format(10), 900_000),
    "range_read_100000": Query(RANGE_READ.format(100_000), 900_000, client_counts=(1, 8)),
    "first_10_from_key": Query("SELECT * FROM items WHERE id >= :key ORDER BY id LIMIT 10",
                               900_000),
    "index_lookup_10": Query("SELECT * FROM items WHERE owner = :key", 99_999),
    "index_range_10000": Query("SELECT * FROM items WHERE owner >= :key AND owner < :key + 1000",
                               99_000, client_counts=(1, 8)),
    "index_join_10": Query(INDEX_JOIN, 99_999),
    "range_join_20": Query(RANGE_JOIN.format(20), 900_000),
    "range_join_20_stale": Query(RANGE_JOIN.format(20), 900_000, staleness="1s"),
    "range_join_1000": Query(RANGE_JOIN.format(1000), 900_000, client_counts=(1, 8)),
    "jsonb_field_10000": Query(DOCUMENT_FILTER.format("body->'customer'->>'city' = 'city 7'"),
                               90_000, client_counts=(1, 8)),
    "jsonb_contains_10000": Query(DOCUMENT_FILTER.format("""body @> '{"tags": ["b3"]}'"""),
                                  90_000, client_counts=(1, 8)),
    "group_by_100": Query(GROUPING.format("id >= :key AND id < :key + 100"), 900_000),
    "group_by_1000000": Query(GROUPING.format("id <> :key"), ITEM_COUNT, client_counts=(1, 8)),
    "insert": Insert(has_key=True),
    "insert_keyless": Insert(has_key=False),
    "booking_pipeline": Booking("batch", "prepared"),
    "booking_unnamed": Booking("batch", "extended"),
    "booking_literals": Booking("interactive", "simple"),
    "copy_from_100": CopyFrom(100, 200),
    "copy_from_300000": CopyFrom(300_000, 1),
    "copy_from_300000_keyless": CopyFrom(300_000, 1, has_key=False),
    "copy_to_100": CopyTo(100, 1000),
    "copy_to_500000": CopyTo(500_000, 2),
    "create_index_1000": CreateIndex(1000, 20),
    "create_index_1000000": CreateIndex(1_000_000, 1),
    "import_1000": Import(1000),
    "import_2000000": Import(2_000_000),
    "connect": Connect("disable"),
    "connect_tls": Connect("require"),
}
