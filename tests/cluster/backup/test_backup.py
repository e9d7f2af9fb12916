"""Backups taken under load restore to one consistent state."""
import json
import random
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault_support import run_process
from local_cluster import EXECUTABLE, wait_until
from support import RETRYABLE_ERRORS

ACCOUNTS_PER_SITE = 20000
CLIENT_COUNT = 24


def run_backup(cluster, directory):
    subprocess.run([EXECUTABLE, "backup", "--data-dir", cluster.directory, "--output-dir",
                    directory], check=True)


def restore_backup(cluster, directory):
    cluster.run_command("up", "--restore", directory, "--base-port", cluster.base_port,
                        "--rtt-ms", cluster.rtt_ms)


def run_transfers(cluster, client, acknowledged_ids, stop_event):
    """Each transfer moves one unit between sites, and adds a row at a third."""
    generator = random.Random(client)
    with cluster.connect(site=client % cluster.site_count + 1) as connection:
        while not stop_event.is_set():
            source, target, log_site = generator.sample(cluster.sites, 3)
            transfer_id = generator.getrandbits(60)
            account = generator.randint(1, ACCOUNTS_PER_SITE)
            try:
                connection.execute(f"""
                    UPDATE accounts SET sent = sent + 1 WHERE site = {source} AND id = {account};
                    UPDATE accounts SET received = received + 1, last_id = {transfer_id}
                        WHERE site = {target} AND id = {account};
                    INSERT INTO transfers VALUES ({log_site}, {transfer_id})""")
                acknowledged_ids.append(transfer_id)
            except RETRYABLE_ERRORS:
                pass


def test_backup_under_load_restores_whole_transactions(start_cluster, tmp_path):
    cluster = start_cluster(3, 3, rtt_ms="10:60")
    cluster.execute("""
        CREATE TABLE accounts (site int, id int, sent bigint, received bigint, last_id bigint,
                               PRIMARY KEY (site, id)) WITH (site_column = 'site');
        CREATE TABLE transfers (site int, id bigint, PRIMARY KEY (site, id))
            WITH (site_column = 'site')""")
    for site in cluster.sites:
        cluster.execute(f"INSERT INTO accounts SELECT {site}, n, 0, 0, NULL "
                        f"FROM generate_series(1, {ACCOUNTS_PER_SITE}) AS n")
    acknowledged_ids, stop_event = [], threading.Event()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_transfers, cluster, client, acknowledged_ids, stop_event)
                   for client in range(CLIENT_COUNT)]
        try:
            wait_until(lambda: len(acknowledged_ids) > 200)
            run_backup(cluster, tmp_path / "first")
            earlier_ids = set(acknowledged_ids)
            run_backup(cluster, tmp_path / "second")
        finally:
            stop_event.set()
        for client in clients:
            client.result()

    restored = start_cluster(3, 3, rtt_ms="4:8", is_started=False)
    restore_backup(restored, tmp_path / "second")
    wait_until(lambda: restored.execute(
        "SELECT sum(prepared_transactions) FROM interlock_sites") == [(0,)])
    restored_ids = {row[0] for row in restored.execute("SELECT id FROM transfers")}
    assert earlier_ids <= restored_ids <= set(acknowledged_ids)
    assert restored.execute("SELECT count(*), sum(sent), sum(received) FROM accounts") == [
        (3 * ACCOUNTS_PER_SITE, len(restored_ids), len(restored_ids))]


def test_backup_takes_a_new_cut_after_a_failed_backup(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="4:8")
    cluster.execute("CREATE TABLE items (id integer)", site=2)
    cluster.run_command("partition", site=2)
    cluster.execute("SELECT interlock_call_site(2, 'read_backup_page', '1', '0')", site=2)
    cluster.execute("INSERT INTO items VALUES (7)", site=2)
    cluster.run_command("heal")
    cluster.start()
    run_backup(cluster, tmp_path / "backup")
    restored = start_cluster(2, 3, rtt_ms="4:8", is_started=False)
    restore_backup(restored, tmp_path / "backup")
    assert restored.execute("SELECT id FROM items") == [(7,)]


def test_backup_survives_the_death_of_a_leader(start_cluster, tmp_path):
    cluster = start_cluster(2, 3, rtt_ms="300")
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY, body text)", site=2)
    cluster.execute("INSERT INTO items SELECT n, gen_random_uuid()::text "
                    "FROM generate_series(1, 200000) n", site=2)
    leader = cluster.wait_for_leader(2)["node"]
    # Through site 1, each page of site 2 takes a round trip.
    url = f"{cluster.get_url()} sslmode=require"
    with subprocess.Popen([EXECUTABLE, "backup", "--url", url, "--output-dir", tmp_path / "backup"],
                          stderr=subprocess.PIPE, text=True) as backup:
        path = tmp_path / "backup" / "site2.pages"
        wait_until(lambda: path.exists() and path.stat().st_size > 0)
        cluster.run_command("kill", site=2, node=leader)
        assert "starts again" in backup.stderr.read()
    assert backup.returncode == 0
    restored = start_cluster(2, 3, rtt_ms="4:8", is_started=False)
    restore_backup(restored, tmp_path / "backup")
    assert restored.execute("SELECT count(*) FROM items") == [(200000,)]


def flip_byte(directory):
    content = bytearray((directory / "site2.pages").read_bytes())
    content[len(content) // 2] ^= 1
    (directory / "site2.pages").write_bytes(content)


def raise_version(directory):
    manifest = json.loads((directory / "manifest.json").read_text())
    (directory / "manifest.json").write_text(json.dumps(manifest | {"format_version": 99}))


def test_damaged_backup_is_refused(start_cluster, tmp_path):
    run_backup(start_cluster(3, rtt_ms="4:8"), tmp_path / "intact")
    restored = start_cluster(3, 3, rtt_ms="4:8", is_started=False)
    damages = {
        "is corrupt": flip_byte,
        "format_version=99": raise_version,
        "not a complete backup": lambda path: (path / "manifest.json").unlink(),
        "cannot read the backup: open of [^\n]*No such file or directory\n":
            lambda path: (path / "site1.pages").unlink(),
        "does not match": lambda path: (path / "site1.pages").write_bytes(b""),
    }
    for index, (message, damage_backup) in enumerate(damages.items()):
        directory = shutil.copytree(tmp_path / "intact", tmp_path / str(index))
        damage_backup(directory)
        with pytest.raises(RuntimeError, match=message):
            restore_backup(restored, directory)
        assert not list(restored.directory.iterdir())


def test_second_backup_into_one_directory_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.run_command("kill", site=2)
    command = [EXECUTABLE, "backup", "--data-dir", cluster.directory, "--output-dir", tmp_path]
    with run_process(command, stderr=subprocess.PIPE, text=True) as first:
        assert "Waiting for site 2" in first.stderr.readline()
        second = subprocess.run(command, capture_output=True, text=True)
    assert second.returncode == 1 and "another backup is being written" in second.stderr
