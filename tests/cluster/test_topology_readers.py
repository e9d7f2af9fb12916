"""The change feed, the archive, backups and restores follow changes of the topology under load."""
import contextlib
import datetime
import json
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from fault_support import execute_with_retries, run_process
from local_cluster import EXECUTABLE, wait_until
from log_readers import (create_backup, follow_changes, read_clock, restore_cluster, run_archive,
                         run_until_exit, start_restored_cluster, wait_for_archive)
from port_reservation import reserve_ports
from servers import PLACEMENT, RETRYABLE_ERRORS

# Without a reader, a site then keeps only its last few hundred entries.
SHORT_LOG = ("raft.checkpoint_entries=100", "raft.retained_log_mib=0")
CONSUMER_DELAY = ("--consumer-delay", "2")
COLUMNS = {"entries": ("id", "site", "amount"), "notices": ("id",)}
INITIAL_NOTICE_COUNT = 20000


def run_in_background(function, *arguments):
    """Returns a Future. A failed test does not wait for it."""
    executor = ThreadPoolExecutor()
    future = executor.submit(function, *arguments)
    executor.shutdown(wait=False)
    return future


class Ledger:
    """Each transaction inserts a debit and a credit, whose ids are a global key, at random sites.

    Some also insert a row of a replicated table.
    """

    def __init__(self, cluster):
        self.cluster = cluster
        self.sites = list(cluster.sites)  # Those that get new rows.
        self.commit_times = {}  # By id: when the commit was requested, and when acknowledged.
        self.stop_event = threading.Event()

    def run_client(self):
        while not self.stop_event.is_set():
            # A node of a retiring site disconnects its clients.
            with (contextlib.suppress(psycopg.OperationalError),
                  self.cluster.connect(random.choice(self.sites)) as connection):
                for _ in range(25):
                    self.run_transaction(connection)
                    time.sleep(0.01)

    def run_transaction(self, connection):
        key, start_time = INITIAL_NOTICE_COUNT + 1 + random.getrandbits(60), read_clock()
        source, target = random.choices(self.sites, k=2)
        sql = f"INSERT INTO entries VALUES ({-key}, {source}, -1), ({key}, {target}, 1);"
        if key % 4 == 0:
            sql += f"INSERT INTO notices VALUES ({key})"
        with contextlib.suppress(psycopg.errors.CheckViolation, *RETRYABLE_ERRORS):
            connection.execute(sql)
            self.commit_times[key] = (start_time, read_clock())

    def wait_for_commits(self, count=100):
        expected = len(self.commit_times) + count
        wait_until(lambda: len(self.commit_times) >= expected, 120)

    def add_site(self):
        self.sites = [*self.sites, self.cluster.add_site()]
        self.wait_for_commits()

    def start_removal(self, site):
        """Moves the rows of `site`, and returns the Future of its retirement."""
        self.sites = [other for other in self.sites if other != site]
        self.wait_for_commits()
        execute_with_retries(
            self.cluster, f"UPDATE entries SET site = {self.sites[-1]} WHERE site = {site}",
            self.sites[0])
        return run_in_background(self.cluster.remove_site, site)

    def remove_site(self, site):
        self.start_removal(site).result(timeout=120)
        self.wait_for_commits()

    def check_restored(self, restored, complete_time, end_time):
        """`restored` must have each commit before `complete_time`, and none after `end_time`."""
        tables = read_tables(restored)
        keys = {key for key in tables["entries"] if key > 0}
        assert set(tables["entries"]) == keys | {-key for key in keys}
        assert set(tables["notices"]) == {*range(1, INITIAL_NOTICE_COUNT + 1),
                                          *(key for key in keys if key % 4 == 0)}
        for key, (request_time, acknowledgement_time) in self.commit_times.items():
            assert request_time < end_time if key in keys else acknowledgement_time > complete_time
        for site in restored.sites:
            assert execute_with_retries(restored, "SELECT count(*) FROM notices", site) == [
                [str(len(tables["notices"]))]]
            assert restored.execute(
                "SELECT site, site_state, node, node_state FROM interlock_topology "
                "WHERE site_state <> 'retired' ORDER BY site", site=site) == [
                    (other, "active", 1, "active") for other in restored.sites]
        # Every global key entry must be at the site to which the restored topology assigns it.
        assert execute_with_retries(
            restored, f"INSERT INTO entries SELECT id, {site}, 0 FROM entries "
                      "ON CONFLICT (id) DO NOTHING RETURNING id", site) == []


@contextlib.contextmanager
def run_ledger(cluster, client_count=4):
    cluster.execute(f"""
        CREATE TABLE entries (id bigint PRIMARY KEY, site int NOT NULL, amount int) {PLACEMENT};
        CREATE TABLE notices (id bigint PRIMARY KEY) WITH (replicated = true)""")
    cluster.execute(f"INSERT INTO notices SELECT generate_series(1, {INITIAL_NOTICE_COUNT})")
    ledger = Ledger(cluster)
    with ThreadPoolExecutor(client_count) as executor:
        clients = [executor.submit(ledger.run_client) for _ in range(client_count)]
        try:
            ledger.wait_for_commits()
            yield ledger
        finally:
            ledger.stop_event.set()
    for client in clients:
        client.result()


def read_tables(cluster):
    return {table: {int(row[0]): tuple(row) for row in execute_with_retries(
        cluster, f"SELECT {', '.join(columns)} FROM {table}", cluster.sites[0])}
            for table, columns in COLUMNS.items()}


class LedgerCopy:
    """Applies a feed's lines, and asserts that none is repeated, partial or a schema change."""

    def __init__(self):
        self.tables = {table: {} for table in COLUMNS}
        self.last_stamp = (0, 0)

    def apply_line(self, line):
        changes = line.get("changes", [])
        if line.get("initial_scan"):
            changes = [change for change in changes if change["operation"] != "define"]
        elif changes:
            stamp = (int(line["timestamp"]), int(line["transaction_id"]))
            assert stamp > self.last_stamp
            self.last_stamp = stamp
        balance = 0
        for change in changes:
            rows, key = self.tables[change["table"]], int(change["key"]["id"])
            assert change["table"] == "entries" or change["site"] == 1
            if change["operation"] == "delete":
                balance -= int(rows.pop(key)[2])
                continue
            assert change["operation"] == "upsert" and key not in rows
            rows[key] = tuple(change["row"][name] for name in COLUMNS[change["table"]])
            balance += int(change["row"].get("amount", 0))
        assert balance == 0 or line.get("initial_scan")

    def apply_scan(self, feed):
        while feed.cursor is None:
            self.apply_line(feed.read_line())

    def catch_up(self, feed, cluster):
        marker = -1 - random.getrandbits(60)
        execute_with_retries(cluster, f"INSERT INTO notices VALUES ({marker})", cluster.sites[-1])
        deadline = time.monotonic() + 120
        while marker not in self.tables["notices"]:
            assert time.monotonic() < deadline, f"the feed lacks notice {marker}"
            self.apply_line(feed.read_line())


def make_url_options(cluster):
    return [option for site in cluster.sites for option in (
        "--url", psycopg.conninfo.make_conninfo(**cluster.get_connection_parameters(site)))]


def wait_for_stopped_reader(cluster, site, kind):
    """Waits until `site` waits only for a stopped reader. Returns that one's id."""
    def find_reader_id():
        rows = execute_with_retries(
            cluster, f"SELECT waiting_for FROM interlock_members WHERE site = {site} AND "
                     f"waiting_for LIKE '{kind} %has stopped%'", 2)
        return rows and int(rows[0][0].removeprefix(kind).split(",")[0])
    return wait_until(find_reader_id, 120)


def test_running_feed_follows_added_and_retired_sites(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1, settings=SHORT_LOG)
    copy = LedgerCopy()
    with contextlib.ExitStack() as stack:
        with run_ledger(cluster) as ledger:
            feed = stack.enter_context(follow_changes(cluster, "--initial-scan", *CONSUMER_DELAY,
                                                      *make_url_options(cluster)))
            copy.apply_scan(feed)
            ledger.add_site()
            ledger.remove_site(1)
            ledger.add_site()
            ledger.remove_site(2)  # No --url answers any more.
        copy.catch_up(feed, cluster)
    assert copy.tables == read_tables(cluster)
    scanned_copy = LedgerCopy()
    with follow_changes(cluster, "--initial-scan", *make_url_options(cluster)) as feed:
        scanned_copy.apply_scan(feed)
    assert scanned_copy.tables == copy.tables


def test_stopped_feed_resumes_across_an_addition_and_a_retirement(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1, settings=SHORT_LOG)
    copy = LedgerCopy()
    with run_ledger(cluster) as ledger:
        with follow_changes(cluster, "--initial-scan") as feed:
            copy.apply_scan(feed)
        ledger.sites = [1, 2, cluster.add_site(3)]
        ledger.wait_for_commits(500)
        cluster.run_command("kill", site=3, node=cluster.wait_for_leader(3)["node"])
        removal = ledger.start_removal(1)
        wait_for_stopped_reader(cluster, 1, "change feed")
        # This process ends before it releases site 1, and its last cursor lacks that site.
        with follow_changes(cluster, "--cursor", feed.cursor, "--consumer-delay", "3600") as feed:
            copy.catch_up(feed, cluster)
        assert not removal.done()
    with follow_changes(cluster, "--cursor", feed.cursor, *CONSUMER_DELAY) as feed:
        removal.result(timeout=120)
        copy.catch_up(feed, cluster)
    assert copy.tables == read_tables(cluster)


def test_moving_site_keeps_its_old_node_for_a_stopped_feed(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1, settings=SHORT_LOG)
    copy = LedgerCopy()
    with run_ledger(cluster) as ledger:
        ledger.wait_for_commits(1000)  # The log is truncated, so the new node needs a snapshot.
        with follow_changes(cluster, "--initial-scan") as feed:
            copy.apply_scan(feed)
        ledger.wait_for_commits()
    move = run_in_background(cluster.add_nodes, 1, 1, [1])
    wait_for_stopped_reader(cluster, 1, "change feed")
    with follow_changes(cluster, "--cursor", feed.cursor, *CONSUMER_DELAY) as feed:
        move.result(timeout=120)
        copy.catch_up(feed, cluster)
    assert copy.tables == read_tables(cluster)


def test_dropped_feed_lets_the_site_retire_and_its_cursor_is_refused(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    with follow_changes(cluster) as feed:
        cursor = feed.cursor
    removal = run_in_background(cluster.remove_site, 1)
    reader_id = wait_for_stopped_reader(cluster, 1, "change feed")
    cluster.execute(f"SELECT interlock_drop_log_reader({reader_id})", site=2)
    removal.result(timeout=120)
    message = run_until_exit(cluster, "changes", "--cursor", cursor)
    assert "site 1 is retired" in message and "Empty the copy" in message


def test_restore_to_a_time_has_the_sites_of_that_time(create_cluster, tmp_path):
    cluster = create_cluster(site_count=2, nodes_per_site=1, settings=SHORT_LOG)
    sites_by_time = {}
    with run_archive(cluster, tmp_path):
        with run_ledger(cluster) as ledger:
            create_backup(cluster, tmp_path)
            for change in (ledger.wait_for_commits, ledger.add_site,
                           lambda: cluster.add_nodes(2, 2, replaced_nodes=[1]),
                           lambda: ledger.remove_site(1)):
                change()
                sites_by_time[read_clock()] = cluster.sites
                ledger.wait_for_commits()
        wait_for_archive(cluster)
    for to_time, expected_sites in sites_by_time.items():
        restored, complete_time = restore_cluster(create_cluster, tmp_path, to_time)
        assert restored.sites == expected_sites
        ledger.check_restored(restored, complete_time, to_time)
        restored.stop()

    restored, _ = restore_cluster(create_cluster, tmp_path, "latest")
    assert read_tables(restored) == read_tables(cluster)
    assert restored.add_site() == 4
    restored.add_nodes(3, 2)
    restored.execute("UPDATE entries SET site = 4 WHERE site = 2", site=4)
    restored.remove_site(2)
    create_backup(restored, tmp_path / "second")
    ledger.check_restored(start_restored_cluster(create_cluster, tmp_path / "second")[0],
                          read_clock(), read_clock())


def test_stopped_archive_resumes_across_an_addition_and_a_retirement(create_cluster, tmp_path):
    cluster = create_cluster(site_count=2, nodes_per_site=1, settings=SHORT_LOG)
    with run_ledger(cluster) as ledger:
        with run_archive(cluster, tmp_path):
            create_backup(cluster, tmp_path)
        ledger.add_site()
        ledger.wait_for_commits(500)
        sites_by_time = {read_clock(): [1, 2, 3]}
        removal = ledger.start_removal(3)
        wait_for_stopped_reader(cluster, 3, "archive")
        sites_by_time[read_clock()] = [1, 2]
        with run_archive(cluster, tmp_path):
            removal.result(timeout=120)
            wait_for_archive(cluster)
    for to_time, expected_sites in sites_by_time.items():
        restored, complete_time = restore_cluster(create_cluster, tmp_path, to_time)
        assert restored.sites == expected_sites
        ledger.check_restored(restored, complete_time, to_time)


def test_restore_to_the_moment_of_each_step(create_cluster, tmp_path):
    """Soon after a step's commit, it is still in doubt at the other sites."""
    cluster = create_cluster(site_count=2, nodes_per_site=1, rtt_ms="60")
    with run_archive(cluster, tmp_path), run_ledger(cluster, client_count=12) as ledger:
        create_backup(cluster, tmp_path)
        ledger.add_site()
        ledger.remove_site(1)
        wait_for_archive(cluster)
    cluster.stop()
    steps = json.loads((tmp_path / "archive" / "archive.json").read_text())["topology_steps"]
    sites_by_epoch = [[1, 2]] * 3 + [[1, 2, 3]] * 2 + [[2, 3]] * 2
    assert len(steps) == 6
    for epoch, step in enumerate(steps, 1):
        to_time = datetime.datetime.fromtimestamp(step["time_us"] / 1e6 + 0.01, datetime.UTC)
        restored, complete_time = restore_cluster(create_cluster, tmp_path, to_time)
        assert restored.sites in sites_by_epoch[epoch - 1:epoch + 1]
        ledger.check_restored(restored, complete_time, to_time)
        restored.stop()


def test_backups_and_scans_that_overlap_changes(create_cluster, tmp_path):
    """Each step starts a backup and a new feed, and later steps commit while those run."""
    cluster = create_cluster(site_count=2, nodes_per_site=1, rtt_ms="40")
    backups, feeds = [], []

    def take_backup(directory):
        start_time = read_clock()
        create_backup(cluster, directory)
        return directory, start_time, read_clock()

    with contextlib.ExitStack() as stack:
        with run_ledger(cluster, client_count=8) as ledger, cluster.connect(2) as connection:
            changes = run_in_background(lambda: (ledger.add_site(), ledger.remove_site(1)))
            read_row = "SELECT interlock_topology_row()"
            last_row = connection.execute(read_row).fetchone()
            while not changes.done():
                time.sleep(0.01)
                if (row := connection.execute(read_row).fetchone()) != last_row:
                    last_row = row
                    feeds.append(stack.enter_context(
                        follow_changes(cluster, "--initial-scan", *CONSUMER_DELAY)))
                    backups.append(take_backup(tmp_path / str(len(backups))))
            changes.result()
        assert len(feeds) >= 2
        for feed in feeds:
            copy = LedgerCopy()
            copy.catch_up(feed, cluster)
            assert copy.tables == read_tables(cluster)
    for directory, start_time, end_time in backups:
        restored, _ = start_restored_cluster(create_cluster, directory)
        ledger.check_restored(restored, start_time, end_time)
        restored.stop()


def test_init_writes_the_cluster_file_that_a_restore_needs(create_cluster, tmp_path):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    cluster.execute("CREATE TABLE items (id int); INSERT INTO items VALUES (7)", site=2)
    cluster.remove_site(1)
    create_backup(cluster, tmp_path)
    backup = ("--backup", tmp_path / "backup")

    def run_interlock(*arguments):
        return subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True)

    def make_node_options(name, site):
        return ("--config", tmp_path / name / "cluster.toml", "--site", site, "--node", 1,
                "--data-dir", tmp_path / "data")

    with reserve_ports(6) as port:
        sites = ("--site", f"127.0.0.1:{port}", "--site", f"127.0.0.1:{port + 3}")
        assert "the restore needs sites 2" in run_interlock(
            "init", "--output-dir", tmp_path / "matching", *sites, *backup).stderr
        run_interlock("init", "--output-dir", tmp_path / "plain", *sites[:2]).check_returncode()
        message = run_interlock("restore", *backup, *make_node_options("plain", 1)).stderr
        assert "site 1 retired with successor=2" in message and "interlock init" in message

        run_interlock("init", "--output-dir", tmp_path / "matching", *sites[:2],
                      *backup).check_returncode()
        run_interlock("restore", *backup, *make_node_options("matching", 2)).check_returncode()
        password = next((tmp_path / "matching").glob("*password*")).read_text().strip()

        def read_items():
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(
                    host="127.0.0.1", port=port, user="admin", password=password,
                    dbname="interlock") as connection:
                return connection.execute("SELECT id FROM items").fetchall()
        with run_process([EXECUTABLE, "node", *make_node_options("matching", 2)]):
            assert wait_until(read_items) == [(7,)]
