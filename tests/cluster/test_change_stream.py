"""`interlock archive`, `restore --to-time` and `interlock changes`, under load and failovers."""
import contextlib
import json
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from fault_support import connect_to_site, execute_with_retries, run_process
from http_client import fetch_path, get_credentials
from local_cluster import EXECUTABLE, wait_until

HOT_ROW_COUNT = 2
CLIENT_COUNT = 9


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(rtt_ms="10:60")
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


@contextlib.contextmanager
def follow_changes(cluster, path, *options):
    """Yields a function that returns the complete lines so far."""
    def read_lines():
        return [json.loads(line) for line in path.read_text().split("\n")[:-1]]

    with (path.open("w") as output,
          run_process([EXECUTABLE, "changes", "--data-dir", cluster.directory, *options],
                      stdout=output)):
        wait_until(read_lines)
        yield read_lines


def test_changes_are_whole_ordered_and_resume_without_a_gap(cluster, tmp_path):
    with (follow_changes(cluster, tmp_path / "all") as read_lines,
          run_transfers(cluster) as acknowledged):
        wait_for_transfers(acknowledged)
        kill_leader(cluster, 1)
        wait_for_transfers(acknowledged)
        lines = wait_until(lambda: len(found := read_lines()) > 200 and found)[:120]
    transfers = read_transfers(cluster)
    with follow_changes(cluster, tmp_path / "rest", "--cursor", lines[-1]["cursor"]) as read_lines:
        for sql in ("DELETE FROM accounts WHERE site = 2 AND id = 1", "TRUNCATE transfers"):
            execute_with_retries(cluster, sql)
        wait_until(lambda: "truncate" in str(read_lines()[-1]))
        *transfer_lines, deletion, truncation = (line for line in lines + read_lines()
                                                 if "changes" in line)

    order = [(int(line["timestamp"]), int(line["transaction_id"])) for line in transfer_lines]
    assert order == sorted(set(order))
    balances, seen_ids = {}, []
    for line in transfer_lines:
        assert sorted(change["table"] for change in line["changes"]) == [
            "accounts", "accounts", "transfers"]
        for change in line["changes"]:
            key = tuple(change["key"].values())
            if change["table"] == "transfers":
                seen_ids.append(int(change["row"]["id"]))
            elif change["operation"] == "add":
                balances[key] = balances.get(key, 0) + Decimal(change["deltas"]["balance"])
            else:
                balances[key] = Decimal(change["row"]["balance"])
        assert sum(balances.values()) == 0
    assert sorted(seen_ids) == sorted(transfers)
    assert deletion["changes"] == [{"operation": "delete", "table": "accounts", "site": 2,
                                    "key": {"site": "2", "id": "1"}}]
    assert {(change["operation"], change["table"]) for change in truncation["changes"]} == {
        ("define", "transfers"), ("truncate", "transfers")}


def test_reader_that_fell_behind_is_told_so(create_cluster, tmp_path):
    cluster = create_cluster(settings=["raft.checkpoint_entries=100", "raft.retained_log_mib=0"])
    with follow_changes(cluster, tmp_path / "changes") as read_lines:
        cursor = read_lines()[0]["cursor"]
    kill_leader(cluster, 1)
    with connect_to_site(cluster, 1) as connection:
        connection.fetch_rows("CREATE TABLE numbers (id int)")
        for number in range(400):
            connection.fetch_rows(f"INSERT INTO numbers VALUES ({number})")

    def read_checkpoint_index():
        _, metrics = fetch_path(cluster, cluster.wait_for_leader(1), "/metrics",
                                get_credentials(cluster))
        return float(re.search(r"^interlock_raft_checkpoint_index\S* (.+)", metrics, re.M)[1])
    # The log is truncated only after a checkpoint, which is written in the background.
    wait_until(lambda: read_checkpoint_index() >= 100)
    # A new leader also retains the log for the killed node until its 1.5 s quorum timeout expires.
    time.sleep(3)
    result = subprocess.run([EXECUTABLE, "changes", "--data-dir", cluster.directory, "--cursor",
                             cursor], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "fell too far behind" in result.stderr
