"""`interlock archive`, `restore --to-time` and `interlock changes`, under load and failovers."""
import contextlib
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from fault_support import connect_to_site, execute_with_retries, run_process
from local_cluster import EXECUTABLE, wait_until
from log_readers import follow_changes
from process_usage import read_memory_mib

HOT_ROW_COUNT = 2
CLIENT_COUNT = 9


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms="10:60")
    for sql in (
            "CREATE TABLE accounts (site int, id int, balance numeric(12, 2), "
            "PRIMARY KEY (site, id)) WITH (site_column = 'site')",
            "CREATE TABLE transfers (site int, id bigint, source int, target int, "
            "PRIMARY KEY (site, id)) WITH (site_column = 'site')",
            "CREATE INDEX ON transfers (source)",
            f"INSERT INTO accounts SELECT site, id, 0 FROM generate_series(1, {cluster.site_count})"
            f" AS site, generate_series(1, {HOT_ROW_COUNT}) AS id"):
        execute_with_retries(cluster, sql)
    return cluster


@contextlib.contextmanager
def run_transfers(cluster):
    """Yields a dictionary from each acknowledged transfer to the time of its acknowledgement. The
    rows are hot, so their reservations commit out of timestamp order."""
    acknowledged, stop_event = {}, threading.Event()

    def run_client(index):
        generator = random.Random(index)
        while not stop_event.is_set():
            with connect_to_site(cluster, index % cluster.site_count + 1) as connection:
                while not stop_event.is_set():
                    source, target, log_site = generator.sample(cluster.sites, 3)
                    row, transfer = generator.randint(1, HOT_ROW_COUNT), generator.getrandbits(60)
                    update = "UPDATE accounts SET balance = balance {} WHERE site = {} AND id = {}"
                    if connection.execute_batch([
                            update.format("- 0.05", source, row),
                            update.format("+ 0.05", target, row),
                            f"INSERT INTO transfers VALUES ({log_site}, {transfer}, {source}, "
                            f"{target})"]).error_code:
                        break
                    acknowledged[transfer] = time.time()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
        try:
            yield acknowledged
        finally:
            stop_event.set()
        for client in clients:
            client.result()


def wait_for_transfers(acknowledged, count=150):
    expected_count = len(acknowledged) + count
    wait_until(lambda: len(acknowledged) >= expected_count)


def kill_leader(cluster, site):
    cluster.run_command("kill", site=site, node=cluster.wait_for_leader(site)["node"])


def read_transfers(cluster):
    """Returns the ids of the transfers, after checking that the balances agree with them."""
    transfers = execute_with_retries(cluster, "SELECT id, source, target FROM transfers")
    for site, balance in execute_with_retries(
            cluster, "SELECT site, sum(balance) FROM accounts GROUP BY site"):
        assert Decimal(balance) == Decimal("0.05") * sum(
            (target == site) - (source == site) for _, source, target in transfers)
    return {int(transfer) for transfer, _, _ in transfers}


def test_restore_to_time(cluster, tmp_path):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    archive_command = [EXECUTABLE, "archive", "--data-dir", cluster.directory, "--output-dir",
                       archive]
    with run_transfers(cluster) as acknowledged:
        with run_process(archive_command):
            wait_until(lambda: len(list(archive.glob("site*/*.pages"))) == cluster.site_count)
            wait_for_transfers(acknowledged)
            early_time = execute_with_retries(cluster, "SELECT now()")[0][0]
            wait_for_transfers(acknowledged)
            subprocess.run([EXECUTABLE, "backup", "--data-dir", cluster.directory, "--output-dir",
                            backup], check=True)
            kill_leader(cluster, 2)
            wait_for_transfers(acknowledged)
        with run_process(archive_command):
            # One entry of this is larger than a page.
            execute_with_retries(cluster, "CREATE TABLE notes (id int PRIMARY KEY, body text)")
            execute_with_retries(cluster, "INSERT INTO notes SELECT n, repeat('x', 1000) "
                                          "FROM generate_series(1, 5000) AS n")
            kept_ids = set(acknowledged)
            wait_until(lambda: time.time() > max(acknowledged[key] for key in kept_ids) + 5)
            mistake_time = execute_with_retries(cluster, "SELECT now()")[0][0]
            execute_with_retries(cluster, "DELETE FROM notes")
            wait_for_transfers(acknowledged)
            loss_time = time.time()
            cluster.run_command("kill", site=3)
        cluster.start()
    cluster.stop()

    def restore_cluster(name, to_time):
        cluster.directory = tmp_path / name
        cluster.run_command("up", "--restore", backup, "--archive", archive, "--to-time", to_time,
                            "--base-port", cluster.base_port, "--rtt-ms", cluster.rtt_ms)

    restore_cluster("before_mistake", mistake_time)
    assert read_transfers(cluster) >= kept_ids
    assert execute_with_retries(cluster, "SELECT count(*) FROM notes")[0][0] == "5000"
    cluster.stop()
    for to_time, message in ((early_time, "use an earlier backup"), ("noon", "UTC offset")):
        with pytest.raises(RuntimeError, match=message):
            restore_cluster(f"refused_{len(to_time)}", to_time)
    restore_cluster("latest", "latest")
    assert read_transfers(cluster) >= {key for key, end_time in acknowledged.items()
                                       if end_time < loss_time - 5}


def test_changes_are_whole_ordered_and_resume_without_a_gap(cluster):
    with follow_changes(cluster) as feed, run_transfers(cluster) as acknowledged:
        wait_for_transfers(acknowledged)
        kill_leader(cluster, 1)
        wait_for_transfers(acknowledged)
        lines = [feed.read_transaction() for _ in range(200)][:120]
    transfers = read_transfers(cluster)
    with follow_changes(cluster, "--cursor", lines[-1]["cursor"]) as feed:
        for sql in ("DELETE FROM accounts WHERE site = 2 AND id = 1", "TRUNCATE transfers"):
            execute_with_retries(cluster, sql)
        while "truncate" not in str(lines[-1]["changes"]):
            lines.append(feed.read_transaction())
    *transfer_lines, deletion, truncation = lines

    order = [(int(line["timestamp"]), int(line["transaction_id"])) for line in transfer_lines]
    assert order == sorted(set(order))
    balances, seen_ids = {}, []
    for line in transfer_lines:
        assert sorted(change["table"] for change in line["changes"]) == [
            "accounts", "accounts", "transfers"]
        for change in line["changes"]:
            if change["table"] == "transfers":
                seen_ids.append(int(change["row"]["id"]))
                continue
            key, balance = tuple(change["key"].values()), Decimal(change["row"]["balance"])
            assert abs(balance - balances.get(key, 0)) == Decimal("0.05")
            balances[key] = balance
        assert sum(balances.values()) == 0
    assert sorted(seen_ids) == sorted(transfers)
    assert deletion["changes"] == [{"operation": "delete", "table": "accounts", "site": 2,
                                    "key": {"site": "2", "id": "1"}}]
    assert {(change["operation"], change["table"]) for change in truncation["changes"]} == {
        ("define", "transfers"), ("truncate", "transfers")}


def test_feed_passes_a_long_in_doubt_transaction_in_bounded_memory(cluster):
    execute_with_retries(cluster, "CREATE TABLE notes (id int PRIMARY KEY, body text)")
    with follow_changes(cluster) as feed:
        with run_transfers(cluster) as acknowledged:
            while True:
                wait_for_transfers(acknowledged, 30)
                cluster.run_command("partition", site=3)
                time.sleep(3)
                if execute_with_retries(cluster, "SELECT 1 FROM interlock_in_doubt WHERE site = 1"):
                    break
                cluster.run_command("heal")
            with connect_to_site(cluster, 1) as connection:
                for _ in range(200):
                    connection.fetch_rows("INSERT INTO notes VALUES (1, repeat('x', 1000000)) "
                                          "ON CONFLICT (id) DO UPDATE SET body = excluded.body")
            assert read_memory_mib(feed.process.pid, "VmRSS") < 200
            cluster.run_command("heal")
        unseen_ids, balances = read_transfers(cluster), {}
        while unseen_ids:
            for change in feed.read_changes():
                if change["table"] == "transfers":
                    unseen_ids.remove(int(change["row"]["id"]))
                elif change["table"] == "accounts":
                    balances[tuple(change["key"].values())] = Decimal(change["row"]["balance"])
            assert sum(balances.values()) == 0
