"""The repair after a forced recovery keeps the rows that a lost schema change discarded."""

import subprocess

import psycopg
import pytest

from forced_recovery import (commit_statement, create_wagons, force_recovery_after, is_repaired,
                             read_report, replace_with_old_disks)
from local_cluster import wait_until
from log_readers import follow_changes
from support import BY_SITE, assert_script_results, fetch_value, insert_series


def list_recovered_tables(connection):
    return [name for name, in connection.execute(
        "SELECT schemaname || '.' || tablename FROM pg_tables WHERE tablename LIKE 'recovered%'")]


def test_repair_keeps_the_sources_of_lost_migrations(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("CREATE SCHEMA old; CREATE TYPE old.state AS ENUM ('open'); "
                       "CREATE USER guest PASSWORD 'secret'")
    names = ["replaced", "truncated", "narrowed", "rewritten", "unchanged"]
    for name in names:
        connection.execute(f"""
            CREATE TABLE {name} (site int NOT NULL, id int UNIQUE, note text) {BY_SITE};
            INSERT INTO {name} VALUES (1, 1, 'other site'), (2, 2, '{name}')""")
    assert_script_results(connection, f"""
ALTER TABLE narrowed SET (mirrored = true)
CREATE TABLE old.states (site int NOT NULL, id int, note old.state) {BY_SITE}
INSERT INTO old.states VALUES (2, 2, 'open')
CREATE TABLE fares (site int, id int, note text) WITH (replicated = true)
INSERT INTO fares VALUES (2, 2, 'replicated')
CREATE TABLE empty (site int NOT NULL) {BY_SITE}
""")
    with force_recovery_after(cluster, is_lost=True):
        assert_script_results(connection, f"""
CREATE TABLE copies (site int NOT NULL, id int, note text) {BY_SITE}
INSERT INTO copies TABLE replaced UNION ALL TABLE truncated
DROP TABLE replaced, empty
ALTER TABLE copies RENAME TO replaced
TRUNCATE truncated
ALTER TABLE narrowed ADD remark text
UPDATE narrowed SET remark = note
ALTER TABLE narrowed DROP note
ALTER TABLE rewritten DROP note, ALTER id TYPE numeric
ALTER TABLE fares DROP note
DROP SCHEMA old CASCADE
""")
    connection = cluster.connect(2, 1)
    tables = list_recovered_tables(connection)
    assert sorted(connection.execute(f"SELECT id, note::text FROM {table}").fetchall()
                  for table in tables) == [
        [(2, note)] for note in
        ["narrowed", "open", "replaced", "replicated", "rewritten", "truncated"]]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(f"SET LOCAL ROLE guest; TABLE {tables[0]}")
    subprocess.run(["pg_dump", cluster.get_url(1, 1)], stdout=subprocess.DEVNULL, check=True)
    assert_script_results(connection, f"""
DROP TABLE {", ".join(tables)}
SELECT * FROM narrowed ORDER BY id
-- expected: 1 | 1 | other site / 2 | 2 | NULL
SELECT * FROM rewritten ORDER BY id
-- expected: 1 | 1
TABLE truncated
-- expected: no rows
TABLE fares
-- expected: 2 | 2
""")


def test_dropped_column_exceeds_the_size_of_a_transaction(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute(f"CREATE TABLE permits (site int NOT NULL, note text) {BY_SITE}")
    for _ in range(7):
        insert_series(connection, "permits", "2, repeat('x', 100000)", 100)
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("ALTER TABLE permits DROP note")
    table, = list_recovered_tables(connection)
    assert fetch_value(connection, f"SELECT sum(length(note)) FROM {table}") == 700 * 100000


def test_dropping_one_recovered_table_keeps_that_of_another_site(start_cluster):
    cluster = start_cluster(3, 1)
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL) {BY_SITE};
                           CREATE TABLE loads (site int NOT NULL) {BY_SITE};
                           INSERT INTO loads VALUES (2), (3)""")
    with replace_with_old_disks(cluster, [2, 3]):
        commit_statement(connection, "DROP TABLE loads")
    wait_until(lambda: is_repaired(cluster), 120)
    first_table, second_table = list_recovered_tables(connection)
    commit_statement(connection, f"DROP TABLE {first_table}")
    assert fetch_value(connection, f"SELECT count(*) FROM {second_table}") == 1


def test_feed_distinguishes_the_recovered_tables_of_two_sites(start_cluster):
    cluster = start_cluster(3, 1)
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE loads (site int NOT NULL) {BY_SITE};
                           INSERT INTO loads VALUES (2), (3)""")
    with replace_with_old_disks(cluster, [2, 3]):
        commit_statement(connection, "DROP TABLE loads")
    tables = dict(read_report(cluster, "site, recovered_table", "saved_rows"))
    with follow_changes(cluster) as feed:
        commit_statement(connection, f"DELETE FROM {tables[2]}; DELETE FROM {tables[3]}")
        changes = feed.read_changes()
    assert {change["site"]: f"public.{change['table']}" for change in changes} == tables
