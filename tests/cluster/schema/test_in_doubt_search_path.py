"""An in-doubt schema change blocks only its own table."""

import os
import signal
import time

import pytest

from local_cluster import wait_until
from support import BY_SITE, SUCCESS, format_result, start_call, try_statement


@pytest.mark.parametrize("path", ["app, public", "app"], ids=["two_schemas", "control"])
def test_in_doubt_change_does_not_block_other_tables(start_cluster, path):
    cluster = start_cluster(2, rtt_ms="600:600", settings=["node.gateway_threads=1"])
    migrator, client = cluster.connect(1), cluster.connect(2)
    client.execute(f"""CREATE SCHEMA app; CREATE TABLE other (id integer PRIMARY KEY);
        CREATE TABLE app.bookings (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE};
        SET search_path = {path}""")
    client.execute("INSERT INTO bookings VALUES (2, 1)")
    migrator.execute("BEGIN; ALTER TABLE other ADD x integer")
    start_call(try_statement, migrator, "COMMIT")
    time.sleep(0.45)  # Site 2 prepares after 0.3 s, and its vote arrives after 0.6 s.
    os.kill(cluster.pids[1, 1], signal.SIGSTOP)

    sql = "INSERT INTO app.bookings VALUES (2, 2)"
    wait_until(lambda: try_statement(client, sql) == SUCCESS, 15)


@pytest.mark.parametrize("delay_s", [0, 3], ids=["in_doubt", "control"])
def test_acknowledged_type_change_gives_no_outdated_answer(start_cluster, delay_s):
    cluster = start_cluster(2, rtt_ms="600:600", settings=["node.gateway_threads=1"])
    migrator = cluster.connect(1)
    migrator.execute(f"""CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN rate AS numeric(5, 1);
        CREATE TABLE t (site integer PRIMARY KEY, s state) {BY_SITE}""")
    migrator.execute("ALTER TYPE state ADD VALUE 'paid';"
                     "DROP DOMAIN rate; CREATE DOMAIN rate AS numeric(5, 2)")
    time.sleep(delay_s)  # The decision needs 0.3 s to reach site 2.
    for site in (2, 1):
        cluster.kill_process(cluster.pids[site, 1])
    time.sleep(1)
    cluster.run_command("restart", site=2, node=1)
    client = cluster.connect(2)

    results = {format_result(client.pgconn.exec_(sql))
               for sql in (b"INSERT INTO t VALUES (2, 'paid')", b"SELECT 1.26::rate")}
    assert results <= {"INSERT 0 1", "1.26", "ERROR 40001"}
