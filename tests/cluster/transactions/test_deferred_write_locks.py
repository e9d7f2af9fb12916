"""A write that has returned holds its lock, unless it speculates on a mirrored table."""

import itertools

import pytest

from local_cluster import wait_until
from support import create_counters, fetch_value, try_statement

ROW = "site = 2 AND id = 1"


def create_mirrored_table(connection):
    connection.execute("CREATE TABLE seats (site integer PRIMARY KEY, sold integer) "
                       "WITH (site_column = 'site', mirrored = true)")
    connection.execute("INSERT INTO seats VALUES (1, 0), (2, 0)")
    wait_until(lambda: fetch_value(connection, "SELECT bool_and(is_ready) FROM interlock_mirrors"))


@pytest.mark.parametrize(("has_mirror", "speculation"),
                         [(False, "on"), (True, "off"), (True, "on")])
def test_locking_clause_blocks_a_writer_at_another_site(start_cluster, has_mirror, speculation):
    cluster = start_cluster(2)
    writer, holder = cluster.connect(1), cluster.connect(2)
    if has_mirror:
        create_mirrored_table(writer)
    writer.execute(f"SET interlock.speculation = {speculation}")
    for clause, read, write in itertools.product(
            ("FOR UPDATE", "FOR SHARE"), ("SELECT 1", f"SELECT * FROM counters WHERE {ROW}"),
            (f"UPDATE counters SET amount = 1 WHERE {ROW} AND amount = 0",
             f"UPDATE counters SET amount = amount WHERE {ROW}",
             f"UPDATE counters SET amount = amount + 1 WHERE {ROW}",
             f"UPDATE counters SET note = 'taken' WHERE {ROW}",
             f"DELETE FROM counters WHERE {ROW}")):
        # With an earlier case's table, the site would have learned to lock at the read.
        writer.execute("DROP TABLE IF EXISTS counters")
        create_counters(writer, 2, 1)
        writer.execute("ALTER TABLE counters ADD note text")
        holder.execute(f"BEGIN; SELECT * FROM counters WHERE {ROW} {clause}")
        writer.execute("BEGIN; UPDATE counters SET amount = 1 WHERE site = 1 AND id = 1")
        writer.execute(read)
        writer.execute("SET LOCAL lock_timeout = '50ms'")
        assert try_statement(writer, write) == "40P01", (clause, read, write)
        writer.execute("ROLLBACK")
        holder.execute("ROLLBACK")


@pytest.mark.parametrize("holder_site", [2, 1])
def test_for_share_of_a_replicated_row_blocks_a_writer(start_cluster, holder_site):
    cluster = start_cluster(2)
    writer, holder = cluster.connect(1), cluster.connect(holder_site)
    writer.execute("CREATE TABLE tariffs (id integer PRIMARY KEY, price integer) "
                   "WITH (replicated = true); INSERT INTO tariffs VALUES (1, 10)")
    holder.execute("BEGIN; SELECT * FROM tariffs WHERE id = 1 FOR SHARE")
    writer.execute("SET interlock.speculation = off; SET lock_timeout = '500ms'; BEGIN")
    assert try_statement(writer, "UPDATE tariffs SET price = 20 WHERE id = 1") in ("40P01", "55P03")


def test_gateway_answers_update_of_remote_row_that_it_has_locked(start_cluster):
    connection = start_cluster(2).connect(1)
    create_counters(connection, 2, 1)
    connection.execute(f"BEGIN; SELECT amount FROM counters WHERE {ROW} FOR UPDATE")
    connection.execute(f"UPDATE counters SET amount = 1 WHERE {ROW}")
    connection.execute("COMMIT")
    query = "SELECT round_trips FROM pg_stat_statements WHERE query LIKE 'UPDATE%'"
    assert connection.execute(query).fetchall() == [(0,)]


def test_write_of_unmirrored_table_holds_its_lock_beside_a_mirrored_one(start_cluster):
    cluster = start_cluster(2)
    writer, rival = cluster.connect(1), cluster.connect(2)
    create_counters(writer, 2, 1)
    writer.execute("CREATE TABLE tariffs (id integer PRIMARY KEY, price integer) "
                   "WITH (replicated = true); INSERT INTO tariffs VALUES (1, 10)")
    create_mirrored_table(writer)
    rival.execute("SET lock_timeout = '50ms'")
    cases = [("UPDATE tariffs SET price = 20", "SELECT FROM tariffs WHERE id = 1 FOR SHARE NOWAIT")]
    for site in (1, 2):
        row = f"site = {site} AND id = 1"
        cases += [(write, f"SELECT FROM counters WHERE {row} FOR UPDATE NOWAIT") for write in (
            f"UPDATE counters SET amount = 1 WHERE {row}",
            f"UPDATE counters SET amount = amount + 1 WHERE {row}",
            f"DELETE FROM counters WHERE {row}")]
        cases.append((f"INSERT INTO counters VALUES ({site}, 2, 0)",) * 2)
    for write, conflicting_statement in cases:
        writer.execute("BEGIN; UPDATE seats SET sold = sold + 1 WHERE site = 2")
        writer.execute(write)
        assert try_statement(rival, conflicting_statement) in ("55P03", "40P01"), write
        writer.execute("ROLLBACK")
