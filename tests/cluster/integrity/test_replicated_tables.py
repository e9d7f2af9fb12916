"""Tables WITH (replicated = true)."""
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import execute_with_retries
from local_cluster import wait_until
from log_readers import (create_backup, follow_changes, make_command, restore_cluster, run_archive,
                         wait_for_archive)
from support import BY_SITE, RETRYABLE_ERRORS

CREATE_TARIFFS = ("CREATE TABLE tariffs (id int PRIMARY KEY, code text UNIQUE, "
                  "price int NOT NULL CHECK (price >= 0))")
CREATE_SLOTS = "CREATE TABLE slots (site int, id int, tariff int, cost int, PRIMARY KEY (site, id))"
INSERT_ROWS = ("INSERT INTO tariffs VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', 30);"
               "INSERT INTO slots SELECT site, id, id + site - 1 "
               "FROM generate_series(1, 3) site, generate_series(1, 2) id")
STATEMENTS = [
    "UPDATE tariffs SET price = price + 1 WHERE id = 1",
    "UPDATE tariffs SET price = price - 99 WHERE id = 1",
    "UPDATE tariffs SET id = 9, code = 'z' WHERE code = 'c' RETURNING *",
    "INSERT INTO tariffs VALUES (4, 'z', 1)",
    "INSERT INTO tariffs VALUES (5, 'b', 7), (6, 'c', 8) ON CONFLICT (code) "
    "DO UPDATE SET price = tariffs.price + excluded.price RETURNING id, price",
    "INSERT INTO tariffs SELECT n, 'n' || n, n FROM generate_series(100, 12099) n",
    "DELETE FROM tariffs WHERE id > 102",
    "CREATE INDEX ON tariffs (price)",
    "CREATE UNIQUE INDEX ON tariffs (price, code)",
    "UPDATE tariffs t SET price = o.price + 1 FROM tariffs o WHERE o.id = t.id + 1",
    "UPDATE tariffs SET price = (SELECT count(*) FROM slots WHERE tariff = tariffs.id)",
    "SELECT site, slots.id, price FROM slots LEFT JOIN tariffs ON tariffs.id = tariff",
    "SELECT site, slots.id, code FROM slots FULL JOIN tariffs ON tariffs.id = tariff",
    "SELECT code FROM tariffs WHERE NOT EXISTS (SELECT FROM slots WHERE tariff = tariffs.id)",
    "UPDATE tariffs SET price = 77 WHERE id = 2;"
    "UPDATE slots SET cost = price FROM tariffs WHERE site = 2 AND tariffs.id = tariff",
    """DO $$ BEGIN
         INSERT INTO tariffs VALUES (3, 'd', 33);
         UPDATE slots SET cost = price FROM tariffs WHERE site = 3 AND tariffs.id = tariff;
         BEGIN DELETE FROM tariffs WHERE id = 1; INSERT INTO tariffs VALUES (2, 'e', 0);
         EXCEPTION WHEN unique_violation THEN NULL; END; END $$""",
    "TABLE slots",
    "BEGIN; DELETE FROM tariffs WHERE id = 9; SAVEPOINT s; DELETE FROM tariffs; ROLLBACK TO s; END",
    "ALTER TABLE tariffs ADD note text DEFAULT 'old'; UPDATE tariffs SET price = 5 WHERE id = 3",
    "ALTER TABLE tariffs ALTER price TYPE numeric(6, 1) USING price + 0.5",
    "ALTER TABLE tariffs ADD parent int REFERENCES tariffs ON DELETE CASCADE",
    "UPDATE tariffs SET parent = 1 WHERE id = 2",
    "UPDATE tariffs SET parent = 77 WHERE id = 3",
    "DELETE FROM tariffs WHERE id = 1",
    "TRUNCATE tariffs; INSERT INTO tariffs VALUES (1, 'a', 1)"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute(f"{CREATE_TARIFFS} WITH (replicated = true); {CREATE_SLOTS} {BY_SITE}")
    cluster.execute(INSERT_ROWS)
    return cluster


def read_copies(cluster, sql):
    """Returns the rows of `sql`, which must be the same at every site."""
    first, *others = (cluster.execute(sql, site=site) for site in cluster.sites)
    assert all(rows == first for rows in others)
    return first


def run_statement(connection, sql):
    try:
        cursor = connection.execute(sql, prepare=False)
    except psycopg.IntegrityError as error:
        return error.sqlstate
    return sorted(cursor.fetchall(), key=repr) if cursor.description else cursor.statusmessage


def mirror_slots(cluster):
    cluster.execute("ALTER TABLE slots SET (mirrored = true)")
    wait_until(lambda: cluster.execute("SELECT count(*) FROM interlock_mirrors WHERE is_ready")
               == [(6,)])


@pytest.mark.parametrize("is_speculative", [False, True])
def test_every_copy_has_the_results_of_postgresql(cluster, postgresql, table_name, is_speculative):
    if is_speculative:
        mirror_slots(cluster)
    connections = [cluster.connect(site) for site in cluster.sites]
    with postgresql.connect() as reference:
        reference.execute(f"CREATE SCHEMA {table_name}; SET search_path = {table_name};"
                          f"{CREATE_TARIFFS}; {CREATE_SLOTS}; {INSERT_ROWS}")
        for index, sql in enumerate(STATEMENTS):
            assert run_statement(connections[index % 3], sql) == run_statement(reference, sql), sql
            for query in ("TABLE tariffs", "SELECT id FROM tariffs WHERE code >= 'a'",
                          "SELECT id FROM tariffs WHERE price >= 0"):
                expected = run_statement(reference, query)
                for connection in connections:
                    assert run_statement(connection, query) == expected, sql


def test_reads_need_only_their_site_and_writes_need_all(cluster):
    cluster.execute("ALTER TABLE slots ADD FOREIGN KEY (tariff) REFERENCES tariffs NOT VALID")
    read_copies(cluster, "TABLE tariffs")
    cluster.run_command("partition", site=1)
    assert cluster.execute("SELECT price FROM tariffs WHERE id = 1 FOR SHARE") == [(10,)]
    with cluster.connect(2) as connection:
        with connection.transaction():
            assert connection.execute("SELECT sum(price) FROM tariffs").fetchone() == (60,)
            connection.execute("INSERT INTO slots VALUES (2, 9, 1)")
            assert connection.execute(
                "UPDATE slots SET cost = price FROM tariffs WHERE site = 3 AND tariffs.id = tariff "
                "RETURNING cost").fetchall() == [(30,)]
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("UPDATE tariffs SET price = 0")
    cluster.run_command("heal")
    # The aborted write reaches site 1 only now. It is in doubt there while site 2 is unreachable.
    wait_until(lambda: cluster.execute("SELECT count(*) FROM interlock_sites "
                                       "WHERE coalesce(unreachable_sites, '') = ''") == [(3,)])
    assert read_copies(cluster, "SELECT sum(price) FROM tariffs") == [(60,)]


def test_reader_of_one_copy_blocks_a_writer_at_another_site(cluster):
    with cluster.connect(3, autocommit=False) as reader, cluster.connect(1) as writer:
        reader.execute("SELECT price FROM tariffs WHERE id = 1 FOR SHARE")
        writer.execute("SET lock_timeout = 100")
        with pytest.raises((psycopg.errors.LockNotAvailable, *RETRYABLE_ERRORS)):
            writer.execute("UPDATE tariffs SET price = 0 WHERE id = 1")
        writer.execute("UPDATE tariffs SET price = 0 WHERE id = 2")


def test_concurrent_writers_lose_no_update_and_copy_volatile_values(cluster):
    def add_to_prices(site):
        generator = random.Random(site)
        for _ in range(10):
            execute_with_retries(
                cluster, "UPDATE tariffs SET price = price + 1, code = gen_random_uuid() "
                         f"WHERE id = {generator.randint(1, 3)}", site)
    with ThreadPoolExecutor(cluster.site_count) as executor:
        list(executor.map(add_to_prices, cluster.sites))
    assert sum(price for _, _, price in read_copies(cluster, "TABLE tariffs ORDER BY code")) == 90


def test_import_feed_and_restore(cluster, start_cluster, tmp_path):
    (tmp_path / "tariffs.csv").write_text("id,code,price\n4,d,40\n")
    with run_archive(cluster, tmp_path), follow_changes(cluster, "--initial-scan") as feed:
        create_backup(cluster, tmp_path)
        subprocess.run(make_command(cluster, "import", "--table", "tariffs",
                                    tmp_path / "tariffs.csv"), check=True)
        with cluster.connect(3) as connection:
            with connection.cursor().copy("COPY tariffs FROM STDIN") as copy:
                copy.write("5\te\t50\n")
        ids = []
        while "5" not in ids:
            ids += [change["key"]["id"] for change in feed.read_changes()
                    if (change["operation"], change["table"]) == ("upsert", "tariffs")]
        assert ids == ["1", "2", "3", "4", "5"]
        wait_for_archive(cluster)
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    assert read_copies(restored, "SELECT sum(price) FROM tariffs") == [(150,)]


@pytest.mark.parametrize("option", ["mirrored = true", "site_column = 'site'"])
def test_other_placements_are_refused(start_cluster, option):
    with pytest.raises(psycopg.errors.InvalidTableDefinition, match="replicated"):
        start_cluster().execute(
            f"CREATE TABLE stations (site int PRIMARY KEY) WITH (replicated, {option})")
