"""The lines of `interlock changes`, and a copy in PostgreSQL that follows them."""
import contextlib
import itertools
import json
import random
import runpy
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import connect_to_site, execute_with_retries, run_process
from local_cluster import REPOSITORY, wait_until
from log_readers import follow_changes, make_command, run_until_exit
from support import BY_SITE

Replica = runpy.run_path(REPOSITORY / "examples" / "replicate.py")["Replica"]

SCHEMA = [
    "CREATE TABLE accounts (site int, id int, balance numeric(12, 2), transfer_count int, "
    f"last_client int, PRIMARY KEY (site, id)) {BY_SITE}",
    "INSERT INTO accounts SELECT site, id, 0, 0 FROM generate_series(1, 3) site, "
    "generate_series(1, 2) id",
    "CREATE TABLE items (site int, weight numeric(6, 2), code char(4), note text, stops int[], "
    f"PRIMARY KEY (site, weight, code)) {BY_SITE}",
    "CREATE INDEX ON items (note)",
    "CREATE TABLE wagons (id int NOT NULL, load int)",
    "CREATE TABLE front (id int PRIMARY KEY)",
    "CREATE TABLE back (id int PRIMARY KEY)"]
TABLES = ["accounts", "items", "wagons", "front", "back"]


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True)


def summarize_changes(changes):
    return [(change["operation"], change.get("row", change.get("key"))) for change in changes]


def test_resumed_feed_repeats_the_lines_whatever_changed_since(small_cluster):
    statements = [
        "CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes VALUES (1, 'a')",
        "ALTER TABLE notes DROP body; ALTER TABLE notes ADD body int DEFAULT 7",
        "UPDATE notes SET body = body + 1", "TRUNCATE notes; INSERT INTO notes VALUES (2, 9)",
        "ALTER TABLE notes RENAME TO memos", "DELETE FROM memos", "DROP TABLE memos"]
    with follow_changes(small_cluster) as feed:
        for sql in statements:
            small_cluster.execute(sql)
        lines = [feed.read_transaction() for _ in statements]
    assert [summarize_changes(line["changes"]) for line in lines] == [
        [("define", None)], [("upsert", {"id": "1", "body": "a"})], [("define", None)],
        [("upsert", {"id": "1", "body": "8"})],
        [("define", None), ("truncate", None), ("upsert", {"id": "2", "body": "9"})],
        [("define", None)], [("delete", {"id": "2"})], [("drop", None)]]
    for index, line in enumerate(lines):
        with follow_changes(small_cluster, "--cursor", line["cursor"]) as feed:
            for expected in lines[index + 1:]:
                assert feed.read_changes() == expected["changes"]
    assert "cursor" in run_until_exit(small_cluster, "changes", "--cursor", feed.cursor[:-3])


def test_schema_changes_are_described(small_cluster):
    small_cluster.execute("CREATE TABLE wagons (id bigint GENERATED ALWAYS AS IDENTITY "
                          "PRIMARY KEY, old int, tons numeric(5, 1) "
                          "CONSTRAINT light CHECK (tons < 90))")
    with follow_changes(small_cluster) as feed:
        small_cluster.execute("""
            ALTER TABLE wagons DROP old, ADD gauge varchar(9) NOT NULL DEFAULT 'iberian';
            ALTER TABLE wagons ALTER gauge SET DEFAULT 'standard';
            CREATE UNIQUE INDEX by_gauge ON wagons (gauge DESC, id);
            ALTER TABLE wagons RENAME TO cars""")
        definition, = feed.read_changes()
        small_cluster.execute("CREATE VIEW gauges AS SELECT gauge FROM cars")
        assert feed.read_transaction()["definitions"] == [
            {"operation": "define", "kind": "view", "name": "gauges",
             "sql": "CREATE VIEW gauges AS SELECT gauge FROM cars"}]
    assert (definition["table"], definition["previous_name"]) == ("cars", "wagons")
    assert (definition["key_columns"], definition["site"]) == (["id"], 1)
    assert "standard" in definition["columns"][2].pop("default")
    assert definition["columns"] == [
        {"id": 1, "name": "id", "type": "bigint", "not_null": True, "default": None,
         "identity": "always"},
        {"id": 3, "name": "tons", "type": "numeric(5,1)", "not_null": False, "default": None},
        {"id": 4, "name": "gauge", "type": "character varying(9)", "not_null": True,
         "initial_value": "iberian"}]
    assert definition["indexes"][1] == {
        "name": "by_gauge", "columns": ["gauge", "id"], "unique": True, "primary": False,
        "order": ["DESC NULLS FIRST", "ASC NULLS LAST"]}
    check, = definition["checks"]
    assert check["name"] == "light" and "tons < " in check["condition"]


def test_keys_are_the_declared_ones_and_deletes_come_first(small_cluster):
    small_cluster.execute("""
        CREATE TABLE tariffs (weight numeric(6, 2), code char(3), PRIMARY KEY (weight, code));
        INSERT INTO tariffs VALUES (9.5, 'a');
        CREATE TABLE wagons (id int); INSERT INTO wagons VALUES (7), (8);
        ALTER TABLE wagons ADD PRIMARY KEY (id);
        CREATE TABLE trains (id int PRIMARY KEY, site int) WITH (site_column = 'site');
        INSERT INTO trains VALUES (1, 1), (2, 2)""")
    with follow_changes(small_cluster) as feed:
        for sql, expected in (
                ("UPDATE tariffs SET weight = 1.5",
                 [("delete", {"weight": "9.50", "code": "a  "}),
                  ("upsert", {"weight": "1.50", "code": "a  "})]),
                ("UPDATE trains SET site = 2 WHERE id = 1; DELETE FROM trains WHERE id = 2",
                 [("delete", {"id": "1"}), ("delete", {"id": "2"}), ("upsert", {"id": "1"})]),
                ("UPDATE wagons SET id = 3 WHERE id = 7; DELETE FROM wagons WHERE id = 8",
                 [("delete", {"id": "7"}), ("delete", {"id": "8"}), ("upsert", {"id": "3"})])):
            small_cluster.execute(sql)
            assert [(change["operation"], change["key"])
                    for change in feed.read_changes()] == expected


def test_copy_follows_constraints_types_and_rewrites(small_cluster, postgresql, table_name):
    small_cluster.execute("""
        CREATE TYPE state AS ENUM ('held', 'booked');
        CREATE TABLE owners (id int PRIMARY KEY, site int, name text UNIQUE);
        INSERT INTO owners VALUES (1, 1, 'a'), (2, 2, 'b');
        ALTER TABLE owners SET (site_column = 'site')""")
    postgresql.execute(f"CREATE SCHEMA {table_name}")
    with (postgresql.connect(autocommit=False, options=f"-c search_path={table_name}") as copy,
          follow_changes(small_cluster, "--initial-scan") as feed):
        replica = Replica(copy)
        while not replica.cursor:
            replica.apply_line(feed.read_line())
        for sql in [
                """CREATE TABLE loads (
                       site int, owner int REFERENCES owners ON DELETE CASCADE, state state,
                       states state[], code text, twice int GENERATED ALWAYS AS (owner * 2) STORED);
                   CREATE UNIQUE INDEX by_code ON loads (lower(code)) WHERE owner > 0""",
                "INSERT INTO loads VALUES (1, 1, 'held', '{booked,held}', 'x'), "
                "(2, 2, 'held', NULL, 'yy'), (2, 1, 'booked', '{}', 'zzz')",
                "ALTER TYPE state RENAME VALUE 'held' TO 'open'",
                "ALTER TABLE loads SET (site_column = 'site')",
                "UPDATE loads SET site = 3 - site; UPDATE owners SET site = 3 - site",
                "DELETE FROM owners WHERE id = 2",
                "ALTER TABLE owners ALTER name TYPE int USING length(name)"]:
            small_cluster.execute(sql)
            replica.apply_line(feed.read_transaction())
            for query in ("SELECT id, site, name FROM owners ORDER BY 1",
                          "SELECT code, site, state, states::text, twice FROM loads ORDER BY 1"):
                assert copy.execute(query, prepare=False).fetchall() == small_cluster.execute(query)
    loads, owners = sorted(replica.tables.values(), key=lambda table: table["table"])
    assert loads["foreign_keys"] == [{
        "name": "loads_owner_fkey", "columns": ["owner"], "parent_table_id": owners["table_id"],
        "parent_column_ids": [1]}]
    index, = loads["indexes"]
    assert index["columns"] == [{"expression": "lower(code)"}] and "owner > 0" in index["predicate"]
    assert "owner * 2" in loads["columns"][-1]["generated"]


def generate_write(generator, client):
    source, target = generator.sample([1, 2, 3], 2)
    number, other_number = generator.randint(1, 12), generator.randint(1, 12)
    transfer = [f"UPDATE accounts SET balance = balance {delta}, "
                "transfer_count = transfer_count + 1"
                f"{generator.choice(['', '', f', last_client = {client}'])} "
                f"WHERE site = {site} AND id = {generator.randint(1, 2)}"
                for site, delta in ((source, "- 0.25"), (target, "+ 0.05"), (target, "+ 0.2"))]
    return generator.choice(6 * [transfer] + [
        [f"INSERT INTO items (site, weight, code, note, stops) VALUES ({source}, {number} / 2.0, "
         f"'a', E'\"ż\\\\\\n{other_number}', '{{{number},NULL}}') "
         "ON CONFLICT (site, weight, code) DO UPDATE SET note = excluded.note"],
        [f"UPDATE items SET weight = {other_number} WHERE site = {source} AND weight = {number}"],
        [f"DELETE FROM items WHERE weight = {number}"],
        [f"UPDATE items SET extra = extra + 1 WHERE site = {source}"],
        [f"DELETE FROM wagons WHERE id = {number}", f"INSERT INTO wagons VALUES ({number}, 0)"],
        [f"UPDATE wagons SET id = {other_number}, load = load + 1 WHERE id = {number}"],
        [f"INSERT INTO front VALUES ({generator.getrandbits(30)})"]])


SCHEMA_CHANGES = [
    ["ALTER TABLE items ADD extra int DEFAULT {number}"],
    ["DELETE FROM wagons WHERE id IN (SELECT id FROM wagons GROUP BY id HAVING count(*) > 1)",
     "ALTER TABLE wagons ADD PRIMARY KEY (id)"],
    ["ALTER TABLE front RENAME TO spare", "ALTER TABLE back RENAME TO front",
     "ALTER TABLE spare RENAME TO back"],
    ["ALTER TABLE items DROP extra"],
    ["ALTER TABLE wagons ALTER load TYPE numeric(9, 1) USING load + 0.5"],
    ["INSERT INTO back VALUES (-1)", "TRUNCATE back", "INSERT INTO back VALUES ({number})"],
    ["ALTER TABLE wagons DROP CONSTRAINT wagons_pkey"],
    ["DROP TABLE front", "CREATE TABLE front (id int PRIMARY KEY, day date DEFAULT '2027-01-08')"]]


@contextlib.contextmanager
def run_writers(cluster, seed):
    """Yields the list of the committed schema changes."""
    stop_event, schema_changes = threading.Event(), []

    def run_client(client):
        generator = random.Random(seed * 100 + client)
        while not stop_event.is_set():
            with (contextlib.suppress(psycopg.OperationalError),  # The leader has just stopped.
                  connect_to_site(cluster, client % cluster.site_count + 1) as connection):
                error_code = connection.execute_batch(["SET lock_timeout = 200"]).error_code
                while not stop_event.wait(0.01 if client else 0.2) and (
                        not error_code or error_code[:2] in ("23", "40", "42")):
                    statements = generate_write(generator, client) if client else [
                        sql.format(number=generator.randint(1, 99))
                        for sql in generator.choice(SCHEMA_CHANGES)]
                    error_code = connection.execute_batch(statements).error_code
                    if not client and not error_code:
                        schema_changes.append(statements)

    with ThreadPoolExecutor(7) as executor:
        clients = [executor.submit(run_client, client) for client in range(7)]
        try:
            yield schema_changes
        finally:
            stop_event.set()
        for client in clients:
            client.result()


def replay_feed(cluster, connection, is_finished):
    """Resumes the feed at the copy's cursor. Each line must keep the sum of the balances."""
    replica = Replica(connection)
    with follow_changes(cluster, *replica.get_feed_options()) as feed:
        for line_count in itertools.count(1):
            line = feed.read_line()
            replica.apply_line(line)
            if "cursor" not in line:
                continue
            assert connection.execute(
                "SELECT sum(balance), sum(transfer_count) % 3 FROM accounts").fetchone() == (0, 0)
            if is_finished(line_count, line):
                return replica


@pytest.mark.parametrize("seed", [1, 2])
def test_copy_in_postgresql_equals_its_source(start_cluster, postgresql, table_name, seed):
    cluster = start_cluster(3, 3, rtt_ms="10:60", uses_driver_defaults=True)
    generator = random.Random(seed)
    for sql in SCHEMA:
        execute_with_retries(cluster, sql)
    postgresql.execute(f"CREATE SCHEMA {table_name}")
    with postgresql.connect(autocommit=False, options=f"-c search_path={table_name}") as connection:
        with run_writers(cluster, seed) as schema_changes:
            for step in range(1, 7):
                wait_until(lambda: len(schema_changes) >= 2 * step, 120)
                last_line = generator.randint(1, 80)
                replay_feed(cluster, connection, lambda line_count, _: line_count >= last_line)
                if step % 3 == 0:
                    site = generator.choice(cluster.sites)
                    cluster.run_command(generator.choice(["kill", "restart"]), site=site,
                                        node=cluster.wait_for_leader(site)["node"])
                    replay_feed(cluster, connection, lambda line_count, _: line_count >= last_line)
                    cluster.start()
        execute_with_retries(cluster, "CREATE TABLE IF NOT EXISTS finished (id int)")
        replica = replay_feed(cluster, connection, lambda _, line: any(
            change["table"] == "finished" for change in line.get("changes", [])))

        assert {table["table"] for table in replica.tables.values()} == {*TABLES, "finished"}
        for table in replica.tables.values():
            names = ", ".join(column["name"] for column in table["columns"])
            copied_rows = connection.execute(f"SELECT {names} FROM {table['table']}").fetchall()
            source_rows = cluster.execute(f"SELECT * FROM {table['table']}")
            assert sorted(map(repr, copied_rows)) == sorted(map(repr, source_rows))


@pytest.mark.parametrize("has_restart", [False, True])
def test_initial_scan_survives_truncation_or_starts_again(small_cluster, has_restart):
    small_cluster.execute("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes "
                          "SELECT n, repeat('x', 1000) FROM generate_series(1, 5000) n")
    command = make_command(small_cluster, "changes", "--initial-scan")
    with run_process(command, stdout=subprocess.PIPE) as feed:
        lines = map(json.loads, feed.stdout)
        assert next(lines)["changes"][0]["operation"] == "define"
        # The full pipe blocks the scan in its first page.
        small_cluster.execute("TRUNCATE notes; INSERT INTO notes VALUES (0, 'new')")
        if has_restart:
            small_cluster.run_command("restart", site=1, node=1)
        changes = [change for line in itertools.takewhile(lambda line: "cursor" not in line, lines)
                   for change in line["changes"]]
        if not has_restart:
            assert summarize_changes(changes) == [
                ("upsert", {"id": str(number), "body": "x" * 1000}) for number in range(1, 5001)]
            transaction = next(line for line in lines if "changes" in line)
            assert summarize_changes(transaction["changes"]) == [
                ("define", None), ("truncate", None), ("upsert", {"id": "0", "body": "new"})]
            return
    assert summarize_changes(changes[-3:]) == [
        ("drop", None), ("define", None), ("upsert", {"id": "0", "body": "new"})]
