"""A site is restored before or after a change of the sites."""
import contextlib
import subprocess
import threading

import pytest

from fault_support import run_process
from forced_recovery import read_report
from local_cluster import EXECUTABLE, wait_until
from log_readers import create_backup
from site_faults import restore_sites
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement

ROW_IDS = range(1, 9)


@contextlib.contextmanager
def repeat_statements(cluster, site, statements):
    """Each statement has its own client, which has committed it once when the block starts."""
    is_stopped = threading.Event()
    committed_statements = set()

    def repeat_statement(connection, statement):
        while not is_stopped.is_set():
            if try_statement(connection, statement) == SUCCESS:
                committed_statements.add(statement)

    clients = [start_call(repeat_statement, cluster.connect(site), sql) for sql in statements]
    try:
        wait_until(lambda: len(committed_statements) == len(statements))
        yield
    finally:
        is_stopped.set()
    for client in clients:
        client.result()


@pytest.mark.parametrize("key", ["", "UNIQUE"])
def test_prepared_transactions_of_a_retired_site_end(start_cluster, tmp_path, key):
    """The backup of site 2 has prepared transactions of site 3. With a global key, they hold locks
    that the recovery needs."""
    cluster = start_cluster(3, rtt_ms="100:100")
    cluster.execute(f"""
        CREATE TABLE slots (site integer, id integer {key}, sold integer, PRIMARY KEY (site, id))
          {BY_SITE};
        INSERT INTO slots SELECT 2, id, 0 FROM generate_series(1, 8) id""")
    update = "UPDATE slots SET sold = sold + 1 WHERE site = 2 AND id = {}"
    with repeat_statements(cluster, 3, [update.format(row_id) for row_id in ROW_IDS]):
        create_backup(cluster, tmp_path)
    cluster.remove_site(3)
    wait_until(lambda: cluster.poll_query(
        "SELECT count(*) FROM interlock_jobs WHERE end_time IS NULL").fetchone() == (0,))
    restore_sites(cluster, tmp_path, 2)
    assert cluster.poll_query("UPDATE slots SET sold = 0", timeout_s=60)
    assert cluster.execute("TABLE interlock_in_doubt") == []


def test_successor_of_a_restored_site_grants_no_lost_lock(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="2")
    cluster.execute("CREATE TABLE events (id integer)")
    create_backup(cluster, tmp_path)
    holder, contender = cluster.connect(1), cluster.connect(1)
    for key in ROW_IDS:  # Some are at site 2.
        holder.execute(f"SELECT pg_advisory_lock({key})")
    restore_sites(cluster, tmp_path, 2)
    cluster.remove_site(2)
    is_granted = any(fetch_value(contender, f"SELECT pg_try_advisory_lock({key})")
                     for key in ROW_IDS)
    assert not is_granted or try_statement(holder, "INSERT INTO events VALUES (1)") != SUCCESS


def test_added_site_keeps_an_earlier_setval(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.execute("CREATE SEQUENCE tickets CYCLE")  # It has one counter.
    create_backup(cluster, tmp_path)
    cluster.execute(f"SELECT setval('tickets', {10**12})")
    cluster.add_site()
    restore_sites(cluster, tmp_path, 1)
    assert cluster.poll_query("SELECT nextval('tickets')").fetchone()[0] > 10**12


def test_orphan_of_a_retiring_site_is_reported(start_cluster, tmp_path):
    """The check of foreign keys has passed site 1, and waits at site 2, when site 3 retires."""
    cluster = start_cluster(4, rtt_ms="2:2")
    cluster.execute(f"""
        CREATE TABLE trains (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE wagons (site integer, id integer, train_site integer, train_id integer,
          PRIMARY KEY (site, id), FOREIGN KEY (train_site, train_id) REFERENCES trains)
          {BY_SITE}""")
    create_backup(cluster, tmp_path)
    cluster.execute("INSERT INTO trains VALUES (4, 1); INSERT INTO wagons VALUES (3, 1, 4, 1)")
    blocker = cluster.connect(2)
    blocker.execute("BEGIN; INSERT INTO wagons VALUES (2, 2)")
    restore = start_call(restore_sites, cluster, tmp_path, 4)
    wait_until(lambda: cluster.poll_query(
        "SELECT FROM interlock_recovery_report WHERE kind = 'serving'").rowcount)
    with run_process([EXECUTABLE, "local", "remove-site", "--data-dir", cluster.directory, "--site",
                      3, "--move-to", 1], stdout=subprocess.PIPE, text=True) as removal:
        any("the end of job" in line for line in removal.stdout)
        try_statement(blocker, "ROLLBACK")
        removal.communicate(timeout=120)
    restore.result()
    assert len(read_report(cluster, "detail", "orphan_row")) == 1
