"""Without speculation, a write that has returned holds its lock."""

import pytest

from support import create_counters, try_statement

ROW = "site = 2 AND id = 1"


@pytest.mark.parametrize("is_read_first", [
    pytest.param(True, marks=pytest.mark.xfail(
        strict=True, reason="BUG-97: the UPDATE of a remote row that was read defers its lock")),
    False])
def test_for_update_blocks_a_writer_at_another_site(start_cluster, is_read_first):
    cluster = start_cluster(2)
    writer, holder = cluster.connect(1), cluster.connect(2)
    create_counters(writer, 2, 1)
    holder.execute(f"BEGIN; SELECT * FROM counters WHERE {ROW} FOR UPDATE")
    writer.execute("SET interlock.speculation = off; SET lock_timeout = '500ms'; BEGIN")
    writer.execute("UPDATE counters SET amount = 1 WHERE site = 1 AND id = 1")
    if is_read_first:
        writer.execute(f"SELECT amount FROM counters WHERE {ROW}")
    sqlstate = try_statement(writer, f"UPDATE counters SET amount = 1 WHERE {ROW} AND amount = 0")
    assert sqlstate in ("40P01", "55P03")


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
