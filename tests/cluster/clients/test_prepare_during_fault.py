"""pgbench and other clients of PQprepare() never repeat it, so it must survive a fault."""

import os
import signal
import time

from local_cluster import wait_until
from support import SUCCESS, format_result, start_call, try_statement

VALUE = "2030-05-06 12:34:56"
INSERT = b"INSERT INTO events VALUES ($1) RETURNING at"


def test_prepare_survives_pause_of_its_site(start_cluster):
    cluster = start_cluster(1, 3)
    gateway, leader = cluster.find_node("follower"), cluster.find_node("leader")
    application = cluster.connect(1, gateway)
    application.execute("CREATE TABLE events (at date)")
    cluster.connect(1, leader).execute("ALTER TABLE events ALTER at TYPE timestamp")
    os.kill(cluster.pids[1, leader], signal.SIGSTOP)
    prepare = start_call(application.pgconn.prepare, b"add_event", INSERT)
    time.sleep(0.05)
    for pid in cluster.pids.values():
        os.kill(pid, signal.SIGSTOP)
    time.sleep(5)  # The catalog check has a timeout of 4 s.
    for pid in cluster.pids.values():
        os.kill(pid, signal.SIGCONT)

    assert prepare.result().error_message == b""
    wait_until(lambda: try_statement(application, "DELETE FROM events") == SUCCESS, 60)
    assert format_result(application.pgconn.exec_prepared(b"add_event", [VALUE.encode()])) == VALUE


def test_prepare_survives_in_doubt_change(start_cluster):
    cluster = start_cluster(2, rtt_ms="600:600")
    migrator, application = cluster.connect(1), cluster.connect(2)
    application.execute("CREATE TABLE events (at date)")
    migrator.execute("BEGIN; ALTER TABLE events ALTER at TYPE timestamp")
    commit = start_call(try_statement, migrator, "COMMIT")
    time.sleep(0.45)  # Site 2 prepares after 0.3 s, and its vote arrives after 0.6 s.
    os.kill(cluster.pids[1, 1], signal.SIGSTOP)

    pgconn = application.pgconn
    assert pgconn.prepare(b"add_event", INSERT).error_message == b""
    assert format_result(pgconn.prepare(b"invalid", b"SELECT FROM FROM")) == "ERROR 42601"
    assert format_result(pgconn.prepare(b"add_event", b"TABLE events")) == "ERROR 42P05"
    os.kill(cluster.pids[1, 1], signal.SIGCONT)
    commit.result()
    wait_until(lambda: try_statement(application, "DELETE FROM events") == SUCCESS, 60)
    result = format_result(pgconn.exec_prepared(b"add_event", [VALUE.encode()]))
    assert result == format_result(pgconn.exec_(b"TABLE events")) != "no rows"
