"""Clients that keep retrying schema changes must all commit, and so must writers beside them."""

import time

import pytest

from local_cluster import wait_until
from support import (BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement,
                     try_transaction)

ADD_COLUMN = "ALTER TABLE table{site} ADD column{count} text"
CHANGES = {
    "statement": [ADD_COLUMN],
    "block": [f"DO $$ BEGIN INSERT INTO table{{site}} VALUES (1, {{count}}); {ADD_COLUMN}; END $$"],
    "migration": ["BEGIN", "INSERT INTO table{site} VALUES (1, {count})",
                  "SELECT count(*) FROM pg_class", ADD_COLUMN, "COMMIT"],
    "index": ["CREATE INDEX index{site}_{count} ON table{site} (id)"],
}
WRITE = ["BEGIN", "UPDATE table1 SET id = id WHERE site = 2 AND id = -1",
         "INSERT INTO table1 VALUES (3, {count})", "COMMIT"]


def run_until_all_commit(cluster, transactions):
    """Repeats the transaction of each site until each has committed twice."""
    commit_counts = dict.fromkeys(transactions, 0)
    deadline = time.monotonic() + 120

    def repeat_transaction(site):
        connection = cluster.connect(site)
        while time.monotonic() < deadline and min(commit_counts.values()) < 2:
            commit_counts[site] += try_transaction(connection, *(
                text.format(site=site, count=commit_counts[site]) for text in transactions[site]))

    for call in [start_call(repeat_transaction, site) for site in transactions]:
        call.result()
    assert min(commit_counts.values()) >= 2, commit_counts


def start_with_tables(start_cluster, site_count, **options):
    cluster = start_cluster(site_count, **options)
    cluster.connect().execute("; ".join(
        f"CREATE TABLE table{site} (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE}"
        for site in range(1, site_count + 1)))
    return cluster


def test_each_client_commits_a_schema_change(start_cluster):
    cluster = start_with_tables(start_cluster, 8, rtt_ms="80:120")
    run_until_all_commit(cluster, dict.fromkeys(range(1, 9), [ADD_COLUMN]))


@pytest.mark.parametrize("kind", ["block", "migration", "index"])
def test_slow_change_commits_beside_quick_ones(start_cluster, kind):
    cluster = start_with_tables(start_cluster, 3, rtt_ms="40:60")
    run_until_all_commit(cluster, {1: [ADD_COLUMN], 2: [ADD_COLUMN], 3: CHANGES[kind]})


def test_writer_commits_beside_changes_of_its_table(start_cluster):
    cluster = start_with_tables(start_cluster, 3, rtt_ms="40:60")
    cluster.connect().execute("INSERT INTO table1 VALUES (2, -1)")
    change = ["ALTER TABLE table1 ADD column{site}_{count} text"]
    run_until_all_commit(cluster, {1: change, 2: change, 3: WRITE})


def test_migration_commits_beside_changes_of_its_table(start_cluster):
    cluster = start_with_tables(start_cluster, 3)
    change = ["ALTER TABLE table3 ALTER id SET DEFAULT {count}"]
    run_until_all_commit(cluster, {1: change, 2: change, 3: CHANGES["migration"]})


def start_behind_open_change(cluster, connection, statement):
    """Returns the future of the SQLSTATE of `statement`, once it waits for a lock."""
    connection.execute("SET lock_timeout = '20s'")
    call = start_call(try_statement, connection, statement)
    observer = cluster.connect()
    wait_until(lambda: observer.execute("TABLE interlock_lock_waits").rowcount, 15)
    return call


@pytest.mark.parametrize("statement, expected", [
    ("ALTER TABLE table2 ADD note text", SUCCESS),
    ("CREATE TABLE notes (id integer)", "42P07"),
    ("CREATE TABLE IF NOT EXISTS notes (id integer)", SUCCESS),
    ("CREATE USER clerk", "42710"),
    ("DO $$ BEGIN IF to_regclass('notes') IS NULL THEN CREATE TABLE notes (id integer); END IF; "
     "END $$", SUCCESS)])
def test_waiting_change_uses_the_catalog_of_its_turn(start_cluster, statement, expected):
    cluster = start_with_tables(start_cluster, 2)
    first, second = cluster.connect(1), cluster.connect(2)
    second.execute("BEGIN; INSERT INTO table2 VALUES (1, 1); SAVEPOINT start")
    first.execute("BEGIN; CREATE TABLE notes AS SELECT 7 AS id; CREATE USER clerk")
    call = start_behind_open_change(cluster, second, statement)
    first.execute("COMMIT")
    assert call.result() == expected
    second.execute("ROLLBACK TO start; ALTER TABLE notes ADD body text; COMMIT")
    assert first.execute("TABLE notes").fetchall() == [(7, None)]
    assert first.execute("TABLE table2").fetchall() == [(1, 1)]


@pytest.mark.parametrize("body, expected", [
    ("CREATE TABLE notes (id integer); EXCEPTION WHEN duplicate_table THEN NULL", SUCCESS),
    ("CREATE TABLE IF NOT EXISTS notes (id integer); INSERT INTO table2 VALUES (1, 2)", SUCCESS),
    ("INSERT INTO table2 VALUES (1, 2); CREATE TABLE drafts (id integer)", "40001"),
    ("IF append_row() THEN CREATE TABLE drafts (id integer); END IF", "40001"),
    ("IF pg_try_advisory_lock(1) THEN CREATE TABLE drafts (id integer); END IF", "40001")])
def test_outdated_block_repeats_no_side_effect(start_cluster, body, expected):
    cluster = start_with_tables(start_cluster, 2)
    first, second = cluster.connect(1), cluster.connect(2)
    second.execute("CREATE FUNCTION append_row() RETURNS boolean LANGUAGE plpgsql AS "
                   "$$ BEGIN INSERT INTO table2 VALUES (1, 2); RETURN true; END $$")
    second.execute("BEGIN; INSERT INTO table2 VALUES (1, 1)")
    first.execute("BEGIN; CREATE TABLE notes (id integer)")
    call = start_behind_open_change(cluster, second, f"DO $$ BEGIN {body}; END $$")
    first.execute("COMMIT")
    assert call.result() == expected
    second.execute("COMMIT")
    expected_count = 1 + body.count("INSERT") if expected == SUCCESS else 0
    assert fetch_value(first, "SELECT count(*) FROM table2") == expected_count


def test_change_that_plans_again_sends_only_its_last_notices(start_cluster):
    cluster = start_with_tables(start_cluster, 2)
    first, second = cluster.connect(1), cluster.connect(2)
    notices = []
    second.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    first.execute("BEGIN; CREATE TABLE notes (id integer)")
    call = start_behind_open_change(cluster, second, "DROP TABLE IF EXISTS notes, drafts, table2")
    first.execute("COMMIT")
    assert call.result() == SUCCESS
    assert notices == ['table "drafts" does not exist, skipping']
    assert fetch_value(first, "SELECT to_regclass('notes')") is None


def test_statement_that_changes_nothing_does_not_wait(start_cluster):
    cluster = start_with_tables(start_cluster, 2)
    first, second = cluster.connect(1), cluster.connect(2)
    second.execute("BEGIN; INSERT INTO table2 VALUES (1, 1); CREATE TABLE IF NOT EXISTS table1 ()")
    first.execute("BEGIN; CREATE TABLE notes (id integer)")
    second.execute("DROP TABLE IF EXISTS drafts; COMMIT")
    second.execute("SET lock_timeout = '100ms'")
    assert try_statement(second, "CREATE TABLE drafts (id integer)") in RETRYABLE_ABORTS
    first.execute("COMMIT")
