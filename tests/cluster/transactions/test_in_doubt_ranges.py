"""An in-doubt transaction must block only the rows that it has written."""

import time

import pytest

from local_cluster import poll_until, wait_until
from support import SUCCESS, create_counters, fetch_value, start_call, try_statement


@pytest.mark.parametrize("write", [
    "DELETE FROM counters WHERE site = 2 AND id + 0 = 1",
    "UPDATE counters SET amount = 5 WHERE site = 2 AND id + 0 = 1",
    "DELETE FROM counters WHERE site = 2 AND id = 1",
], ids=["scanning_delete", "scanning_update", "control"])
def test_in_doubt_write_of_one_row_does_not_block_other_rows(start_cluster, write):
    cluster = start_cluster(2)
    holder, writer, other = cluster.connect(), cluster.connect(), cluster.connect(2)
    create_counters(writer, 2, 10)
    assert fetch_value(other, "SELECT count(*) FROM counters") == 20
    # The batch prepares at site 2, and waits at its home site.
    holder.execute("BEGIN; SELECT * FROM counters WHERE site = 1 AND id = 1 FOR UPDATE")
    writer.execute("SET lock_timeout = '20s'")
    start_call(try_statement, writer, f"{write}; DELETE FROM counters WHERE site = 1 AND id = 1")
    time.sleep(1)
    cluster.run_command("partition", site=1)
    wait_until(lambda: fetch_value(other, "SELECT count(*) FROM interlock_in_doubt"), 10)
    for sql in ("UPDATE counters SET amount = amount + 1 WHERE site = 2 AND id = 7",
                "INSERT INTO counters VALUES (2, 99, 0)"):
        assert poll_until(lambda: try_statement(other, sql) == SUCCESS, 10), sql
