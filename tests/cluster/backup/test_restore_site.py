"""A lost site is restored alone, while the other sites keep running and keep all their rows."""
import contextlib
import json
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import run_process
from forced_recovery import commit_statement, replace_with_old_disks
from local_cluster import EXECUTABLE, erase_position_record, wait_until
from log_readers import (create_backup, follow_changes, make_command, restore_cluster, run_archive,
                         run_until_exit, wait_for_archive)
from support import RETRYABLE_ERRORS, try_statement

SLOT_COUNT = 200
CAPACITY = 1_000_000


def create_tables(cluster, is_mirrored=False):
    placement = f"WITH (site_column = 'site', mirrored = {is_mirrored})"
    cluster.execute(f"""
        CREATE TABLE slots (site int, id int, available int CHECK (available >= 0),
                            PRIMARY KEY (site, id)) {placement};
        CREATE TABLE legs (site int, booking_id bigint, PRIMARY KEY (site, booking_id)) {placement};
        INSERT INTO slots SELECT site, id, {CAPACITY}
            FROM generate_series(1, {cluster.site_count}) site, generate_series(1, {SLOT_COUNT}) id
        """)


def make_booking(booking_id, sites, slot=1):
    return "".join(
        f"UPDATE slots SET available = available - 1 WHERE site = {site} AND id = {slot};"
        f"INSERT INTO legs VALUES ({site}, {booking_id});" for site in sites)


class Bookings:
    """Clients at every site, each booking with a leg at 1 to 3 sites."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.sent = {}  # By booking id: the home site, and the sites of the legs.
        self.acknowledged = []
        self.stop_event = threading.Event()

    def run_client(self, client):
        generator = random.Random(client)
        home_site = client % self.cluster.site_count + 1
        node = client // self.cluster.site_count % self.cluster.nodes_per_site + 1
        parameters = self.cluster.get_connection_parameters(home_site, node)
        while not self.stop_event.wait(0.05):
            with (contextlib.suppress(psycopg.OperationalError),
                  psycopg.connect(**parameters, autocommit=True) as connection):
                while not self.stop_event.wait(0.01):
                    booking_id = generator.getrandbits(60)
                    sites = generator.sample(self.cluster.sites, generator.randint(1, 3))
                    self.sent[booking_id] = (home_site, set(sites))
                    with contextlib.suppress(*RETRYABLE_ERRORS):
                        connection.execute(
                            make_booking(booking_id, sites, generator.randint(1, SLOT_COUNT)))
                        self.acknowledged.append(booking_id)

    def wait_for_more(self, count):
        target_count = len(self.acknowledged) + count
        wait_until(lambda: len(self.acknowledged) >= target_count, 120)


@contextlib.contextmanager
def run_bookings(cluster):
    bookings = Bookings(cluster)
    client_count = 3 * cluster.site_count
    with ThreadPoolExecutor(client_count) as executor:
        clients = [executor.submit(bookings.run_client, client) for client in range(client_count)]
        try:
            yield bookings
        finally:
            bookings.stop_event.set()
        for client in clients:
            client.result()


def fetch_rows(cluster, sql, site=1):
    def try_query():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site) as connection:
            return [connection.execute(sql).fetchall()]
    return wait_until(try_query, 120)[0]


def read_legs(cluster):
    """Returns the sites of each booking, after checking each site's slots against its legs."""
    legs = fetch_rows(cluster, "SELECT booking_id, site FROM legs")
    sold = dict(fetch_rows(
        cluster, f"SELECT site, sum({CAPACITY} - available) FROM slots GROUP BY 1"))
    assert sold == {site: sum(leg[1] == site for leg in legs) for site in cluster.sites}
    sites = {}
    for booking_id, site in legs:
        sites.setdefault(booking_id, set()).add(site)
    return sites


def destroy_site(cluster, site, disk_directory=None):
    cluster.run_command("kill", site=site)
    for node in range(1, cluster.nodes_per_site + 1):
        path = cluster.directory / f"site{site}-node{node}"
        shutil.move(path, disk_directory / path.name) if disk_directory else shutil.rmtree(path)


def restore_sites(cluster, directory, sites, has_archive=True):
    return cluster.run_command(
        "restore-site", *(f"--site={site}" for site in sites), "--backup", directory / "backup",
        *(["--archive", directory / "archive"] if has_archive else []))


def parse_report(output):
    return [json.loads(line) for line in output.splitlines() if line.startswith("{")]


def list_legs(report, field):
    """Returns the sites of each booking with a leg in `field` of a listed transaction."""
    sites = {}
    for transaction in report:
        for change in transaction[field]:
            if change.get("table") == "legs":
                sites.setdefault(int(change["key"]["booking_id"]), set()).add(change["site"])
    return sites


def check_bookings(cluster, bookings, lost_sites, safe_ids, output):
    """Checks every booking that was sent. `safe_ids` were acknowledged outside the lost period."""
    assert "incomplete" not in output
    report = parse_report(output)
    listed_applied, listed_lost = list_legs(report, "applied"), list_legs(report, "lost")
    applied = read_legs(cluster)
    acknowledged_ids = set(bookings.acknowledged)
    half_applied_count = 0
    for booking_id, (home_site, sites) in bookings.sent.items():
        applied_sites = applied.get(booking_id, set())
        description = (booking_id, home_site, sites, applied_sites)
        if booking_id in listed_applied:
            assert listed_applied[booking_id] ^ applied_sites <= lost_sites, description
        if applied_sites == sites:
            assert booking_id not in listed_applied or home_site in lost_sites, description
            continue
        assert booking_id not in safe_ids, description
        if applied_sites:
            assert sites - applied_sites <= lost_sites and booking_id in listed_applied, description
            half_applied_count += 1
        elif booking_id in acknowledged_ids and not sites <= lost_sites:
            assert home_site in lost_sites and booking_id in listed_lost, description
    return half_applied_count


@pytest.mark.parametrize("lost_sites, nodes_per_site, is_mirrored, has_archive", [
    ({3}, 3, False, True), ({1}, 1, True, True), ({2, 3}, 1, True, True), ({2}, 1, False, False)])
def test_every_acknowledged_booking_is_kept_or_listed(start_cluster, tmp_path, lost_sites,
                                                      nodes_per_site, is_mirrored, has_archive):
    cluster = start_cluster(len(lost_sites) + 2, nodes_per_site, rtt_ms="20:60")
    create_tables(cluster, is_mirrored)
    with run_bookings(cluster) as bookings:
        with run_archive(cluster, tmp_path):
            bookings.wait_for_more(50)
            safe_ids = set(bookings.acknowledged)
            create_backup(cluster, tmp_path)
            bookings.wait_for_more(50)
            if has_archive:
                safe_ids = set(bookings.acknowledged)
            wait_for_archive(cluster)
        bookings.wait_for_more(100)
        for site in lost_sites:
            destroy_site(cluster, site)
        bookings.wait_for_more(20)
        output = restore_sites(cluster, tmp_path, lost_sites, has_archive)
        earlier_ids = set(bookings.sent)
        bookings.wait_for_more(100)
    safe_ids |= set(bookings.acknowledged) - earlier_ids
    assert check_bookings(cluster, bookings, lost_sites, safe_ids, output) > 0

    if is_mirrored:
        expected = fetch_rows(cluster, "SELECT * FROM legs ORDER BY 1, 2")
        for site in cluster.sites:
            with cluster.connect(site) as connection:
                wait_until(lambda: connection.execute(
                    f"SELECT bool_and(is_ready) FROM interlock_mirrors WHERE site = {site}"
                ).fetchone()[0])
                connection.execute("SET interlock.max_staleness = '1min'")
                wait_until(lambda: connection.execute(
                    "SELECT * FROM legs ORDER BY 1, 2").fetchall() == expected)


def test_log_readers_stop_with_a_remedy_and_later_backups_restore(start_cluster, tmp_path):
    cluster = start_cluster(3)
    create_tables(cluster)
    with run_archive(cluster, tmp_path) as archiver, follow_changes(cluster) as feed:
        create_backup(cluster, tmp_path)
        cluster.execute(make_booking(1, [1, 2, 3]))
        feed.read_transaction()
        wait_until(lambda: cluster.execute(
            "SELECT sum(prepared_transactions) FROM interlock_sites") == [(0,)])
        wait_for_archive(cluster)
        destroy_site(cluster, 3)
        commit_statement(cluster.connect(1), make_booking(2, [1, 2]))
        wait_for_archive(cluster, [1, 2])
        assert parse_report(restore_sites(cluster, tmp_path, [3])) == []
        assert (archiver.wait(60), feed.process.wait(60)) == (1, 1)
        assert "Start a new archive" in archiver.stderr.read()
        assert "--initial-scan" in run_until_exit(cluster, "changes", "--cursor", feed.cursor)
    assert read_legs(cluster) == {1: {1, 2, 3}, 2: {1, 2}}
    # The command leaves no reader besides the feed.
    assert fetch_rows(cluster, "SELECT count(DISTINCT reader_id) FROM interlock_log_readers "
                               "WHERE kind NOT IN ('archive', 'backup')") == [(1,)]

    whole = start_cluster(3, is_started=False)
    output = whole.run_command(
        "up", "--restore", tmp_path / "backup", "--archive", tmp_path / "archive", "--to-time",
        "latest", "--nodes-per-site", 1, "--base-port", whole.base_port, "--rtt-ms", whole.rtt_ms)
    assert "discards every later transaction" in output and "restore-site" in output
    assert "0 of site 1" not in output and "0 of site 3" in output
    assert read_legs(whole) == {1: {1, 2, 3}}
    whole.stop()

    with follow_changes(cluster, "--initial-scan") as feed:
        scanned = []
        while "cursor" not in (line := feed.read_line()):
            scanned += [change for change in line["changes"] if "row" in change]
        assert sum(change["table"] == "legs" for change in scanned) == 5
    second = tmp_path / "second"
    second.mkdir()
    with run_archive(cluster, second):
        create_backup(cluster, second)
        commit_statement(cluster.connect(3), make_booking(3, [2, 3]))
        wait_for_archive(cluster)
    expected = {1: {1, 2, 3}, 2: {1, 2}, 3: {2, 3}}
    assert read_legs(restore_cluster(start_cluster, second, "latest")[0]) == expected
    for site in (3, 1):
        destroy_site(cluster, site)
        restore_sites(cluster, second, [site])
        assert read_legs(cluster) == expected


def truncate_archive(directory, site, marker, keeps_page):
    """Ends the archive of `site` at its first page with `marker`."""
    [path] = (directory / "archive" / f"site{site}").iterdir()
    content = path.read_bytes()
    start = end = 0
    while end <= content.index(marker):
        start, end = end, end + 4 + int.from_bytes(content[end:end + 4], "little")
    path.write_bytes(content[:end if keeps_page else start])


@pytest.mark.parametrize("lost_sites", [[2], [1, 2]], ids=["home_remembers", "home_has_lost_it"])
def test_restored_prepare_commits_if_any_log_has_the_decision(start_cluster, tmp_path, lost_sites):
    cluster = start_cluster(3, rtt_ms="400:400")
    commit_statement(cluster.connect(1), "CREATE TABLE IF NOT EXISTS notes (site int, text text) "
                                         "WITH (site_column = 'site')")
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        commit_statement(cluster.connect(1), "INSERT INTO notes VALUES (1, 'in doubt'), "
                                             "(2, 'in doubt'), (3, 'in doubt')")
        wait_for_archive(cluster)
    truncate_archive(tmp_path, 1, b"in doubt", keeps_page=False)
    truncate_archive(tmp_path, 2, b"in doubt", keeps_page=True)
    cluster.stop()
    cluster.rtt_ms = "1:1"
    cluster.start()

    def commit_notes(count):
        connection = cluster.connect(1)
        for _ in range(count):
            commit_statement(connection, "INSERT INTO notes VALUES (3, 'later')")

    # Afterwards only the log of site 3 has the decision, and not its replicated state.
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(commit_notes, [270] * 8))
    time.sleep(2.5)
    for site in lost_sites:
        destroy_site(cluster, site)
    restore_sites(cluster, tmp_path, lost_sites)
    assert fetch_rows(cluster, "SELECT site FROM notes WHERE text = 'in doubt' ORDER BY 1") == [
        (site,) for site in (1, 2, 3) if site != 1 or 1 not in lost_sites]


def test_schema_and_nodes_that_changed_after_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(2, 3)
    create_backup(cluster, tmp_path)
    create_tables(cluster, is_mirrored=True)
    cluster.execute("CREATE TABLE fares (id serial PRIMARY KEY) WITH (replicated = true);"
                    "CREATE USER clerk PASSWORD 'secret'")
    cluster.execute("INSERT INTO fares DEFAULT VALUES")
    cluster.add_nodes(1, replaced_nodes=[1])
    for fare_count in (2, 3):  # The second restore uses a backup from before the first.
        cluster.run_command("kill", site=1)
        restore_sites(cluster, tmp_path, [1], has_archive=False)
        assert {node["node"] for node in cluster.get_nodes(1) if node["is_serving"]} == {2, 3, 4}
        cluster.connect(1, user="clerk", password="secret").execute("SELECT 1")
        commit_statement(cluster.connect(1), "INSERT INTO fares DEFAULT VALUES")
        assert fetch_rows(cluster, "SELECT count(*) FROM fares") == [(fare_count,)]
        assert fetch_rows(cluster, "SELECT site, count(*) FROM slots GROUP BY 1") == [
            (2, SLOT_COUNT)]


def test_site_is_lost_while_the_only_other_awaits_its_recovery(start_cluster, tmp_path):
    cluster = start_cluster(2)
    create_tables(cluster)
    cluster.execute(make_booking(1, [1, 2]))
    create_backup(cluster, tmp_path)
    destroy_site(cluster, 2)
    cluster.run_command("restart", "--force-recovery", site=1)
    restore_sites(cluster, tmp_path, [2], has_archive=False)
    assert read_legs(cluster) == {1: {1, 2}}


def test_old_disks_never_serve_again(start_cluster, tmp_path):
    cluster = start_cluster(2, 3)
    create_tables(cluster)
    create_backup(cluster, tmp_path)
    old_id = int(cluster.execute("SELECT pg_current_xact_id()::text", site=2)[0][0])
    destroy_site(cluster, 2, tmp_path)
    restore_sites(cluster, tmp_path, [2], has_archive=False)
    commit_statement(cluster.connect(2), make_booking(1, [1, 2]))
    assert int(fetch_rows(cluster, "SELECT pg_current_xact_id()::text", 2)[0][0]) > old_id

    def swap_disks(nodes):
        for node in nodes:
            cluster.run_command("kill", site=2, node=node)
        for node in nodes:
            current, spare = (path / f"site2-node{node}" for path in (cluster.directory, tmp_path))
            erase_position_record(current)  # With it, the old disks would elect no leader.
            shutil.move(current, tmp_path / "swap")
            shutil.move(spare, current)
            shutil.move(tmp_path / "swap", spare)
        for node in nodes:
            cluster.run_command("restart", site=2, node=node)

    def count_fenced_nodes():
        return sum(not node["is_serving"] and "restored from a backup" in node.get("problem", "")
                   for node in cluster.get_nodes(2))

    swap_disks([3])
    wait_until(lambda: count_fenced_nodes() == 1)
    commit_statement(cluster.connect(1), make_booking(2, [1, 2]))
    swap_disks([1, 2])
    for options in ([], ["--force-recovery"]):
        cluster.run_command("restart", *options, site=2)
        wait_until(lambda: count_fenced_nodes() == 3)
        wait_until(lambda: any(node["role"] == "leader" for node in cluster.get_nodes(2)))
        with pytest.raises(psycopg.OperationalError):
            cluster.execute(make_booking(3, [2]), site=2)
        assert try_statement(cluster.connect(1), make_booking(3, [1, 2])) == "40001"
    swap_disks([1, 2, 3])
    assert read_legs(cluster) == {1: {1, 2}, 2: {1, 2}}


def test_mistaken_commands_change_nothing(start_cluster, tmp_path):
    cluster = start_cluster(3)
    create_tables(cluster)
    other = tmp_path / "other"
    other.mkdir()
    other_cluster = start_cluster(3)
    with run_archive(other_cluster, other):
        create_backup(other_cluster, other)
    other_cluster.stop()
    for booking_id in range(3):  # Each run of the archiver starts a file.
        with run_archive(cluster, tmp_path):
            if booking_id == 0:
                create_backup(cluster, tmp_path)
            cluster.execute(make_booking(booking_id, [3]))
            wait_for_archive(cluster)
    shutil.copytree(tmp_path / "archive", tmp_path / "gap")
    sorted((tmp_path / "gap" / "site3").iterdir())[1].unlink()
    shutil.copytree(tmp_path / "backup", tmp_path / "damaged")
    with open(tmp_path / "damaged" / "site3.pages", "r+b") as file:
        file.truncate(100)

    def assert_refused(message, *sites, backup="backup", archive="archive"):
        with pytest.raises(RuntimeError, match=message):
            cluster.run_command("restore-site", *(f"--site={site}" for site in sites),
                                "--backup", tmp_path / backup, "--archive", tmp_path / archive)

    assert_refused("site 3 is not lost", 3)
    cluster.run_command("partition", site=3)
    assert_refused("site 3 is not lost", 3)
    cluster.run_command("heal")
    cluster.run_command("kill", site=3)
    assert_refused("site 4", 4)
    assert_refused("names every site", 1, 2, 3)
    assert_refused("site 2 is not lost", 2, 3)
    assert_refused("backup .* is of another cluster", 3, backup="other/backup")
    assert_refused("another history of site 3", 3, archive="other/archive")
    assert_refused("does not continue the files before it", 3, archive="gap")
    assert_refused("does not cover the backup", 3, archive="missing")
    assert_refused("site3.pages", 3, backup="damaged")
    assert_refused("manifest.json", 3, backup="missing")
    assert "has not been restored" in run_until_exit(cluster, "list-losses", "--site=1")
    cluster.run_command("kill", site=2)
    assert_refused("site 2 does not answer", 3)
    cluster.start()
    assert read_legs(cluster) == {0: {3}, 1: {3}, 2: {3}}


def test_commands_for_real_machines(start_cluster, tmp_path):
    cluster = start_cluster(2, 3)
    create_tables(cluster)
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        cluster.execute(make_booking(1, [2]), site=2)
        wait_for_archive(cluster)
    cluster.execute(make_booking(2, [1, 2], slot=7))
    destroy_site(cluster, 2)
    files = ["--config", cluster.directory / "cluster.toml", "--site=2",
             "--plan", tmp_path / "plan", "--backup", tmp_path / "backup"]
    archive = ["--archive", tmp_path / "archive"]
    with run_process([EXECUTABLE, "restore-site", "--url", cluster.get_url(), *files, *archive],
                     stdout=subprocess.PIPE, text=True) as process:
        assert "restore-node" in process.stdout.readline()
        for node in (1, 2, 3):
            command = [EXECUTABLE, "restore-node", *files, f"--node={node}", "--data-dir",
                       cluster.directory / f"site2-node{node}"]
            result = subprocess.run(command, capture_output=True, text=True)
            assert result.returncode == 1 and "Give --archive" in result.stderr
            subprocess.run([*command, *archive], check=True)
        cluster.run_command("restart", site=2)
        output = process.stdout.read()
        assert process.wait() == 0
    [transaction] = parse_report(output)
    assert (transaction["state"], transaction["lost_sites"]) == ("half_applied", [2])
    assert transaction["applied"] == [
        {"operation": "add", "table": "slots", "site": 1, "key": {"site": "1", "id": "7"},
         "deltas": {"available": "-1"}},
        {"operation": "upsert", "table": "legs", "site": 1, "key": {"site": "1", "booking_id": "2"},
         "row": {"site": "1", "booking_id": "2"}}]
    assert "cannot be known" in output
    assert read_legs(cluster) == {1: {2}, 2: {1}}


def test_forced_recovery_lists_its_losses(start_cluster, tmp_path):
    cluster = start_cluster(2)
    create_tables(cluster)
    with run_archive(cluster, tmp_path), replace_with_old_disks(cluster, [2]):
        commit_statement(cluster.connect(1), make_booking(1, [1, 2]))
        commit_statement(cluster.connect(2), make_booking(2, [2]))
        wait_for_archive(cluster)

    def list_losses(*options):
        command = make_command(cluster, "list-losses", "--site=2", *options)
        return parse_report(subprocess.check_output(command, text=True))

    report = list_losses()
    assert (list_legs(report, "applied"), list_legs(report, "lost")) == ({1: {1}}, {})
    report = list_losses("--archive", tmp_path / "archive")
    assert (list_legs(report, "applied"), list_legs(report, "lost")) == ({1: {1}}, {1: {2}, 2: {2}})
    assert read_legs(cluster) == {1: {1}}


def test_outdated_cluster_file_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(2)
    create_tables(cluster)
    create_backup(cluster, tmp_path)
    current_path, outdated_path = cluster.directory / "cluster.toml", cluster.directory / "old.toml"
    shutil.copy(current_path, outdated_path)
    cluster.add_nodes(2, 2)
    cluster.run_command("kill", site=2)
    files = ["--site=2", "--plan", tmp_path / "plan", "--backup", tmp_path / "backup"]
    connection = ["--url", cluster.get_url()]
    assert "topology refresh" in run_until_exit(
        cluster, "restore-site", *connection, "--config", outdated_path, *files)
    with run_process([EXECUTABLE, "restore-site", *connection, "--config", current_path, *files],
                     stdout=subprocess.PIPE, text=True) as process:
        assert "restore-node" in process.stdout.readline()
        for node in (1, 2, 3):
            shutil.rmtree(cluster.get_data_directory(2, node))
            command = [EXECUTABLE, "restore-node", *files, f"--node={node}", "--data-dir",
                       cluster.get_data_directory(2, node), "--config"]
            if node == 1:
                result = subprocess.run([*command, outdated_path], capture_output=True, text=True)
                assert result.returncode == 1 and "the plan has [1, 2, 3]" in result.stderr
            subprocess.run([*command, current_path], check=True)
        cluster.run_command("restart", site=2)
        assert process.wait(120) == 0
    commit_statement(cluster.connect(2), make_booking(1, [1, 2]))
    assert read_legs(cluster) == {1: {1, 2}}


@pytest.mark.parametrize("has_archive", [True, False])
def test_site_is_restored_onto_the_nodes_that_it_moved_to(start_cluster, tmp_path, has_archive):
    cluster = start_cluster(2)
    create_tables(cluster)
    cluster.add_nodes(1, replaced_nodes=[1])
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        cluster.add_nodes(2, replaced_nodes=[1])
        commit_statement(cluster.connect(2, 2), make_booking(1, [2]))
        wait_for_archive(cluster)
    cluster.run_command("kill", site=2)
    shutil.rmtree(cluster.directory / "site2-node2")
    restore_sites(cluster, tmp_path, [2], has_archive)
    cluster.add_nodes(2, replaced_nodes=[2])
    assert [node["node"] for node in cluster.get_nodes(2)] == [3]
    commit_statement(cluster.connect(2, 3), make_booking(2, [2]))
    with cluster.connect(1, 2) as connection:
        rows = connection.execute("SELECT booking_id FROM legs ORDER BY 1").fetchall()
    assert rows == ([(1,), (2,)] if has_archive else [(2,)])


@pytest.mark.parametrize("is_key_added_first", [True, False])
def test_listed_changes_have_a_primary_key_that_was_added_later(start_cluster, tmp_path,
                                                                is_key_added_first):
    cluster = start_cluster(2)
    cluster.execute("""
        CREATE TABLE accounts (site int, id int, balance int) WITH (site_column = 'site');
        INSERT INTO accounts SELECT site, id, 9 FROM generate_series(1, 2) site,
                                                     generate_series(1, 2) id""")
    statements = ["UPDATE accounts SET balance = balance - 1 WHERE id = 1; "
                  "DELETE FROM accounts WHERE id = 2"]
    add_key = "ALTER TABLE accounts ADD PRIMARY KEY (site, id)"
    cluster.execute(add_key) if is_key_added_first else statements.append(add_key)
    create_backup(cluster, tmp_path)
    for statement in statements:
        cluster.execute(statement)
    destroy_site(cluster, 2)
    keys = {change["operation"] == "delete": list(change["key"].items())[1]
            for line in parse_report(restore_sites(cluster, tmp_path, [2], has_archive=False))
            for change in line["applied"] if "key" in change}
    assert keys[False] == ("id", "1")
    assert keys[True] == ("id", "2") if is_key_added_first else keys[True][0] == "row_id"


def test_archive_without_its_last_file_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(2)
    create_tables(cluster)
    for booking_id in (1, 2):  # Each run of the archiver starts a file.
        with run_archive(cluster, tmp_path):
            if booking_id == 1:
                create_backup(cluster, tmp_path)
            cluster.execute(make_booking(booking_id, [2]))
            wait_for_archive(cluster)
    max((tmp_path / "archive" / "site2").iterdir()).unlink()
    destroy_site(cluster, 2)
    with pytest.raises(RuntimeError, match="last file of site 2.*000000000002.pages"):
        restore_cluster(start_cluster, tmp_path, "latest")
    with pytest.raises(RuntimeError, match="last file of site 2(.|\n)*last_files"):
        restore_sites(cluster, tmp_path, [2])

    path = tmp_path / "archive" / "archive.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"last_files": {}}))
    restore_sites(cluster, tmp_path, [2])
    assert fetch_rows(cluster, "SELECT booking_id FROM legs") == [(1,)]
