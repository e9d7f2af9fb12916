"""LOCK TABLE in a mode below SHARE must keep the table's definition from changing."""

import time

import pytest

from support import SUCCESS, fetch_value, try_statement, wait_until


@pytest.mark.parametrize(("has_earlier_write", "has_mirror"),
                         [(True, False), (False, False), (True, True)],
                         ids=["control", "first_statement", "speculated"])
def test_row_exclusive_lock_blocks_drop_table(start_cluster, has_earlier_write, has_mirror):
    cluster = start_cluster(2)
    holder, other = cluster.connect(1), cluster.connect(2)
    holder.execute("CREATE TABLE jobs (id integer PRIMARY KEY);"
                   "CREATE TABLE events (id integer PRIMARY KEY)")
    if has_mirror:
        holder.execute("CREATE TABLE unrelated (site integer PRIMARY KEY) "
                       "WITH (site_column = 'site', mirrored = true)")
        assert wait_until(
            lambda: fetch_value(holder, "SELECT bool_and(is_ready) FROM interlock_mirrors"), 30)
        time.sleep(1)
    other.execute("SET lock_timeout = 300")
    holder.execute("BEGIN")
    if has_earlier_write:
        holder.execute("INSERT INTO events VALUES (1)")
    holder.execute("LOCK TABLE jobs IN ROW EXCLUSIVE MODE")
    is_dropped = try_statement(other, "DROP TABLE jobs") == SUCCESS
    assert (is_dropped, try_statement(holder, "INSERT INTO jobs VALUES (1)")) == (False, SUCCESS)
