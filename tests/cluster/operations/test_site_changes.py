"""A running cluster gains and loses sites."""
import contextlib
import random
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from browser import open_web_page, wait_for_health
from fault_support import check_history, execute_with_retries, run_process, wait_for_commits
from forced_recovery import force_recovery_after
from local_cluster import EXECUTABLE, REPOSITORY, wait_until
from log_readers import (create_backup, follow_changes, restore_cluster, run_archive,
                         wait_for_archive)
from port_reservation import reserve_ports
from servers import run_interlock
from support import BY_SITE, RETRYABLE_ERRORS, SUCCESS, fetch_value, start_call, try_statement

REMOVED_EXIT_STATUS = 78
ROW_COUNT = 250  # At each site. A move needs several batches for them.


def insert_items(cluster, site):
    cluster.execute(f"INSERT INTO items SELECT {site}, {site} * 1000 + number, 0 "
                    f"FROM generate_series(1, {ROW_COUNT}) number", site=site)


def create_items(cluster, options=""):
    cluster.execute("CREATE TABLE items (site int, id int, amount int, PRIMARY KEY (site, id)) "
                    f"WITH (site_column = 'site'{options})")
    for site in cluster.sites:
        insert_items(cluster, site)


def count_rows_by_site(cluster, table="items"):
    return dict(cluster.execute(f"SELECT site, count(*) FROM {table} GROUP BY site",
                                site=cluster.sites[-1]))


@contextlib.contextmanager
def run_clients(cluster, sites, run_transaction):
    """Runs two clients at each of `sites`. Each must commit before the block, and after it."""
    stop_event = threading.Event()
    commit_counts = [0] * (2 * len(sites))

    def run_client(index):
        generator = random.Random(index)
        connection = cluster.connect(sites[index // 2])
        while not stop_event.is_set():
            with contextlib.suppress(*RETRYABLE_ERRORS):
                run_transaction(connection, generator)
                commit_counts[index] += 1

    def wait_for_progress():
        initial_counts = list(commit_counts)
        wait_until(lambda: any(client.done() for client in clients) or all(
            count > initial + 2 for count, initial in zip(commit_counts, initial_counts)))

    with ThreadPoolExecutor(len(commit_counts)) as executor:
        clients = [executor.submit(run_client, index) for index in range(len(commit_counts))]
        try:
            wait_for_progress()
            yield
            wait_for_progress()
        finally:
            stop_event.set()
        for client in clients:
            client.result()


def test_new_site_has_the_schema_the_replicated_rows_and_mirrors(start_cluster):
    cluster = start_cluster(2)
    create_items(cluster, ", mirrored = true")
    cluster.execute(f"""
        CREATE TABLE tariffs (id int PRIMARY KEY, price int) WITH (replicated = true);
        CREATE INDEX ON tariffs (price);
        INSERT INTO tariffs SELECT id, 0 FROM generate_series(1, 3000) id;
        CREATE TABLE tickets (site int, id serial, code text UNIQUE, PRIMARY KEY (site, id))
            {BY_SITE};
        INSERT INTO tickets (site, code) VALUES (1, 'a'), (2, 'b');
        CREATE ROLE clerk LOGIN PASSWORD 'secret'""")
    old_session = cluster.connect(2)
    assert try_statement(old_session, "INSERT INTO items VALUES (3, 1, 0)") == "23514"

    def change_price(connection, generator):
        connection.execute("UPDATE tariffs SET price = price + 1 WHERE id = %s",
                           [generator.randint(1, 3000)])

    with run_clients(cluster, [1, 2], change_price):
        assert cluster.add_site() == 3
    query = "SELECT id, price FROM tariffs WHERE price > 0 ORDER BY price, id"
    assert cluster.execute(query, site=3) == cluster.execute(query, site=1) != []
    cluster.connect(3, user="clerk", password="secret")
    insert_items(cluster, 3)
    assert fetch_value(old_session, "SELECT count(*) FROM items") == 3 * ROW_COUNT
    assert try_statement(cluster.connect(3),
                         "INSERT INTO tickets (site, code) VALUES (3, 'b')") == "23505"
    for site in cluster.sites:
        cluster.execute(f"INSERT INTO tickets (site) SELECT {site} FROM generate_series(1, 50)",
                        site=site)
    assert fetch_value(old_session, "SELECT count(DISTINCT id) FROM tickets") == 152
    wait_until(lambda: cluster.execute(
        "SELECT count(*) FROM interlock_mirrors WHERE is_ready") == [(6,)])
    cluster.execute("ALTER TABLE items ADD note text; CREATE INDEX ON items (amount)", site=3)
    cluster.stop()
    cluster.start()
    assert count_rows_by_site(cluster) == dict.fromkeys([1, 2, 3], ROW_COUNT)


def test_only_an_empty_site_retires_without_a_target(start_cluster):
    cluster = start_cluster(3)
    create_items(cluster)
    with pytest.raises(RuntimeError, match="it has rows of items"):
        cluster.remove_site(2)
    with pytest.raises(RuntimeError, match="site 2 is running"):
        cluster.remove_site(2, "--force")
    cluster.execute("DELETE FROM items WHERE site = 2")
    cluster.remove_site(2)
    assert cluster.get_stopped_nodes() == [(2, 1)]
    assert try_statement(cluster.connect(3), "INSERT INTO items VALUES (2, 1, 0)") == "23514"
    assert cluster.execute("SELECT * FROM items WHERE site = 2") == []
    assert cluster.add_site() == 4
    insert_items(cluster, 4)
    assert count_rows_by_site(cluster) == dict.fromkeys([1, 3, 4], ROW_COUNT)
    with open_web_page(cluster, cluster.wait_for_leader(3)) as driver:
        wait_for_health(driver, "good", "All nodes of 3 sites serve")


@pytest.mark.parametrize("site, target", [(3, 2), (1, 3)])
def test_rows_move_while_clients_change_them(start_cluster, site, target):
    cluster = start_cluster(3)
    create_items(cluster, ", mirrored = true")
    cluster.execute(f"""
        CREATE TABLE parts (site int, id serial, item_id int, code text UNIQUE,
            PRIMARY KEY (site, id), FOREIGN KEY (site, item_id) REFERENCES items) {BY_SITE};
        INSERT INTO parts (site, item_id, code) SELECT site, id, 'code' || id FROM items""")
    cluster.execute("CREATE TABLE notes (id serial PRIMARY KEY, body text UNIQUE); "
                    "INSERT INTO notes (body) VALUES ('a'), ('b')", site=site)
    other_sites = [other for other in cluster.sites if other != site]
    lock_holder = cluster.connect(other_sites[0])
    lock_holder.execute("SELECT pg_advisory_lock(key) FROM generate_series(1, 20) key")

    def transfer_amount(connection, generator):
        ids = [generator.randint(1, 3) * 1000 + generator.randint(1, ROW_COUNT) for _ in range(2)]
        with connection.transaction():
            for row_id, amount in zip(ids, (1, -1)):
                assert connection.execute("UPDATE items SET amount = amount + %s WHERE id = %s",
                                          [amount, row_id]).rowcount == 1
        connection.execute("INSERT INTO notes DEFAULT VALUES")
        assert connection.execute("SELECT count(*), sum(amount) FROM items").fetchone() == (
            3 * ROW_COUNT, 0)

    with run_clients(cluster, other_sites, transfer_amount):
        cluster.remove_site(site, "--move-to", target)
    expected = dict.fromkeys(other_sites, ROW_COUNT) | {target: 2 * ROW_COUNT}
    assert count_rows_by_site(cluster) == count_rows_by_site(cluster, "parts") == expected
    connection = cluster.connect(other_sites[1])
    assert fetch_value(connection, "SELECT count(*) FROM notes WHERE body IS NOT NULL") == 2
    assert not fetch_value(connection, "SELECT bool_or(pg_try_advisory_lock(key)) "
                                       "FROM generate_series(1, 20) key")
    lock_holder.execute("SELECT pg_advisory_unlock_all()")
    assert fetch_value(connection, "SELECT bool_and(pg_try_advisory_lock(key)) "
                                   "FROM generate_series(1, 20) key")
    assert connection.execute(f"INSERT INTO parts (site, code) SELECT {other_sites[0]}, code "
                              "FROM parts ON CONFLICT (code) DO NOTHING").rowcount == 0
    connection.execute(f"INSERT INTO parts (site) SELECT {target} FROM generate_series(1, 100)")
    assert fetch_value(connection, "SELECT count(*) = count(DISTINCT id) FROM parts")
    connection.execute("ALTER TABLE items ADD CHECK (id > 0); CREATE TABLE later (id int)")


@pytest.mark.parametrize("change", [
    "UPDATE items SET amount = amount + 1",
    "ALTER TABLE items ALTER amount TYPE bigint USING amount + 1",
    "CREATE INDEX CONCURRENTLY ON items (amount)"], ids=["partitioned", "rewrite", "index"])
def test_rows_of_a_retired_site_are_changed_once(start_cluster, change):
    cluster = start_cluster(2, rtt_ms="20")
    create_items(cluster)
    cluster.execute("INSERT INTO items SELECT 2, id, 0 FROM generate_series(3001, 4000) id")
    writer, observer = cluster.connect(1), cluster.connect(1)
    for connection in (writer, observer):
        connection.execute("SET interlock.job_step_rows = 2; SET interlock.dml_mode = partitioned")
    job = start_call(try_statement, writer, change)
    running_jobs = "SELECT count(*) FROM interlock_jobs WHERE state = 'running'"
    wait_until(lambda: fetch_value(observer, running_jobs) == 1)
    removal = start_call(cluster.remove_site, 2, "--move-to", 1)
    if change.startswith("UPDATE"):
        wait_until(lambda: try_statement(
            observer, "INSERT INTO items VALUES (2, 2001, 0)") != "23505")
        assert try_statement(observer, change) == "55000"
    assert job.result() == SUCCESS
    removal.result()
    amount = 0 if "INDEX" in change else 1
    assert cluster.execute(f"SELECT site, count(*) FROM items WHERE amount = {amount} "
                           "GROUP BY site") == [(1, 2 * ROW_COUNT + 1000)]


def test_history_has_no_anomaly_while_sites_change_and_leaders_fail(start_cluster):
    cluster = start_cluster(2, 3)
    with check_history(cluster, changes_sites=True) as injector:
        for site in cluster.sites:
            with injector.kill_nodes(cluster.wait_for_leader(site)):
                wait_for_commits(cluster, cluster.sites)


def test_every_kind_of_key_and_reference_follows_the_rows(start_cluster):
    cluster = start_cluster(2)
    key = "site, ratio, time, bytes, kind, code"
    columns = "site smallint, ratio float8, time timestamptz, bytes bytea, kind kind, code char(3)"
    cluster.execute(f"""
        CREATE SCHEMA "A b"; CREATE TYPE kind AS ENUM ('x');
        CREATE TABLE "A b"."C d" ({columns}, PRIMARY KEY ({key})) {BY_SITE};
        INSERT INTO "A b"."C d" SELECT 2, coalesce(nullif(n, 0) / 7.0, 'NaN'), clock_timestamp(),
            '\\x00275c', 'x', 'a' FROM generate_series(0, 299) n;
        CREATE TABLE keyless ({columns}, doubled int GENERATED ALWAYS AS (2 * site) STORED,
            FOREIGN KEY ({key}) REFERENCES "A b"."C d") {BY_SITE};
        INSERT INTO keyless TABLE "A b"."C d";
        CREATE TABLE tree (site int, id int, parent_id int, PRIMARY KEY (site, id),
            FOREIGN KEY (site, parent_id) REFERENCES tree ON UPDATE RESTRICT) {BY_SITE};
        INSERT INTO tree SELECT 2, n, nullif(n / 2, 0) FROM generate_series(1, 300) n;
        CREATE TABLE links (tree_site int, tree_id int,
            FOREIGN KEY (tree_site, tree_id) REFERENCES tree ON UPDATE SET NULL);
        INSERT INTO links VALUES (2, 5);
        CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
        CREATE TRIGGER refusal BEFORE UPDATE ON tree FOR EACH ROW EXECUTE FUNCTION refuse_row();
        CREATE SEQUENCE cycling MAXVALUE 100 CYCLE""", site=2)
    cluster.execute("SELECT nextval('cycling')", site=2)
    cluster.remove_site(2, "--move-to", 1)
    for table in ('"A b"."C d"', "keyless", "tree"):
        assert count_rows_by_site(cluster, table) == {1: 300}
    assert cluster.execute("SELECT DISTINCT doubled FROM keyless") == [(2,)]
    assert cluster.execute("SELECT *, nextval('cycling') > 1 FROM links") == [(1, 5, True)]


def test_key_collision_at_the_target_reverses_the_removal(start_cluster):
    cluster = start_cluster(2)
    create_items(cluster)
    cluster.execute(f"INSERT INTO items VALUES (1, {2000 + ROW_COUNT}, 0)")
    with pytest.raises(RuntimeError, match="items_pkey"):
        cluster.remove_site(2, "--move-to", 1)
    cluster.execute("INSERT INTO items VALUES (2, 0, 0)", site=2)
    cluster.execute(f"DELETE FROM items WHERE site = 1 AND id = {2000 + ROW_COUNT}")
    cluster.remove_site(2, "--move-to", 1)
    assert count_rows_by_site(cluster) == {1: 2 * ROW_COUNT + 1}


def test_site_accepts_clients_when_its_reversed_removal_returns(start_cluster):
    """Site 2 learns the reversal 300 ms after site 1, which the command polls every 100 ms."""
    cluster = start_cluster(2, rtt_ms="600:600")
    execute_with_retries(cluster, "CREATE TABLE items (site int, id int, PRIMARY KEY (site, id)) "
                                  f"{BY_SITE}")
    # The command itself detects only a collision of the first row.
    execute_with_retries(cluster, "INSERT INTO items VALUES (1, 2), (2, 1), (2, 2)")
    parameters = cluster.get_connection_parameters(2)
    with pytest.raises(RuntimeError, match="items_pkey"):
        cluster.remove_site(2, "--move-to", 1)
    with psycopg.connect(**parameters, autocommit=True) as connection:
        connection.execute("INSERT INTO items VALUES (2, 0)")


def test_lost_site_is_removed_by_force(start_cluster, tmp_path):
    cluster = start_cluster(3)
    create_items(cluster)
    cluster.execute("ALTER TABLE items ADD UNIQUE (id); "
                    "CREATE TABLE tariffs (id serial PRIMARY KEY) WITH (replicated = true); "
                    "INSERT INTO tariffs SELECT FROM generate_series(1, 5)")
    cluster.run_command("kill", site=1)
    cluster.remove_site(1, "--force")
    assert count_rows_by_site(cluster) == {2: ROW_COUNT, 3: ROW_COUNT}
    execute_with_retries(cluster, "ALTER TABLE items ADD note text", site=3)
    cluster.execute("INSERT INTO tariffs SELECT FROM generate_series(1, 5)", site=2)
    wait_until(lambda: cluster.execute("SELECT bool_and(indisvalid) FROM pg_index", site=2)[0][0])
    assert cluster.connect(2).execute("INSERT INTO items SELECT 2, id FROM generate_series(1001, "
                                      "3250) id ON CONFLICT (id) DO NOTHING").rowcount == 1750
    create_backup(cluster, tmp_path)
    with follow_changes(cluster) as feed:
        cluster.execute("DELETE FROM tariffs", site=3)
        assert len(feed.read_changes()) == 10


@pytest.mark.parametrize("is_lost", [False, True], ids=["retired", "lost"])
def test_removed_site_exits_with_its_old_disks(start_cluster, is_lost):
    cluster = start_cluster(2, 3)
    create_items(cluster)
    cluster.run_command("kill", site=2)
    config_path = shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "old.toml")
    directories = {node: shutil.copytree(cluster.get_data_directory(2, node),
                                         cluster.directory / f"copy{node}") for node in (1, 2, 3)}
    if not is_lost:
        cluster.start()
    cluster.remove_site(2, *(["--force"] if is_lost else ["--move-to", 1]))
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(run_process(
            [EXECUTABLE, "node", "--config", config_path, "--site", 2, "--node", node,
             "--data-dir", directory])) for node, directory in directories.items()]
        assert [process.wait(60) for process in processes] == [REMOVED_EXIT_STATUS] * 3
    assert execute_with_retries(cluster, "SELECT site, count(*) FROM items GROUP BY site") == [
        ["1", str(ROW_COUNT if is_lost else 2 * ROW_COUNT)]]


def test_forced_removal_decides_a_schema_change_that_is_in_doubt(start_cluster):
    cluster = start_cluster(2, rtt_ms="600:600")
    migrator, observer = cluster.connect(1), cluster.connect(2)
    migrator.execute("BEGIN; CREATE TABLE abandoned (id int)")
    start_call(try_statement, migrator, "COMMIT")
    time.sleep(0.45)  # Site 2 prepares after 0.3 s, and its vote arrives after 0.6 s.
    cluster.kill_process(cluster.pids[1, 1])
    cluster.remove_site(1, "--force")
    observer.execute("CREATE TABLE IF NOT EXISTS abandoned (id int); CREATE TABLE later (id int)")


def test_feed_and_archive_follow_the_sites(start_cluster, tmp_path):
    cluster = start_cluster(2)
    create_items(cluster)
    rows = set()

    def apply_changes(changes):
        for change in changes:
            if change["operation"] == "upsert":
                rows.add((int(change["row"]["site"]), int(change["row"]["id"])))
            elif change["operation"] == "delete":
                rows.remove((int(change["key"]["site"]), int(change["key"]["id"])))

    def read_until_marker(feed, marker_id):
        cluster.execute(f"INSERT INTO items VALUES (2, {marker_id}, 0)", site=2)
        while (2, marker_id) not in rows:
            apply_changes(feed.read_changes())
        assert sorted(rows) == cluster.execute("SELECT site, id FROM items ORDER BY 1, 2", site=2)

    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        with follow_changes(cluster, "--initial-scan") as feed:
            while feed.cursor is None:
                apply_changes(feed.read_line().get("changes", []))
            read_until_marker(feed, -1)
        cluster.add_site()
        insert_items(cluster, 3)
        with follow_changes(cluster, "--cursor", feed.cursor) as feed:
            read_until_marker(feed, -2)
            cluster.remove_site(1, "--move-to", 3)
            read_until_marker(feed, -3)
        with follow_changes(cluster, "--cursor", feed.cursor) as feed:
            read_until_marker(feed, -4)
        wait_for_archive(cluster)
        with pytest.raises(RuntimeError, match="sites changed|site 1"):
            restore_cluster(start_cluster, tmp_path, "latest")
        (tmp_path / "backup").rename(tmp_path / "old_backup")
        create_backup(cluster, tmp_path)
        cluster.execute("INSERT INTO items VALUES (3, 1, 0)", site=3)
        wait_for_archive(cluster)

    restored, _ = restore_cluster(start_cluster, tmp_path, "latest", cluster.retired_sites)
    assert count_rows_by_site(restored) == {2: ROW_COUNT + 4, 3: 2 * ROW_COUNT + 1}
    assert restored.add_site() == 4
    restored.remove_site(2, "--move-to", 4)
    assert count_rows_by_site(restored) == {3: 2 * ROW_COUNT + 1, 4: ROW_COUNT + 4}


def test_added_site_is_restored_alone_after_site_1_has_retired(start_cluster, tmp_path):
    cluster = start_cluster(2)
    create_items(cluster)
    cluster.add_site()
    cluster.remove_site(1, "--move-to", 3)
    create_backup(cluster, tmp_path)
    cluster.execute("ALTER TABLE items ADD note text; INSERT INTO items VALUES (2, 0), (3, 0)",
                    site=2)
    cluster.run_command("kill", site=3)
    shutil.rmtree(cluster.get_data_directory(3, 1))
    output = cluster.run_command("restore-site", "--backup", tmp_path / "backup", site=3)
    assert "Listed 1 half-applied" in output
    assert count_rows_by_site(cluster) == {2: ROW_COUNT + 1, 3: ROW_COUNT}
    cluster.execute("UPDATE items SET note = 'restored'", site=3)


def test_forced_recovery_learns_a_site_that_it_has_lost(start_cluster):
    cluster = start_cluster(2, 3)
    cluster.execute("CREATE TABLE wagons (id int)")
    create_items(cluster)
    with force_recovery_after(cluster, is_lost=True):
        cluster.add_site()
        insert_items(cluster, 3)
    assert execute_with_retries(cluster, "SELECT count(*) FROM items", site=2) == [
        [str(3 * ROW_COUNT)]]


def test_new_site_has_voters_in_three_regions(start_cluster):
    cluster = start_cluster(2, 3, survival="voters")
    create_items(cluster)
    cluster.add_site()
    assert len({node["region"] for node in cluster.get_nodes(3)}) == 3
    cluster.remove_site(1, "--move-to", 3)
    cluster.wait_until_protected()
    cluster.run_command("kill", "--region=3")
    assert execute_with_retries(cluster, "SELECT count(*) FROM items", site=3) == [
        [str(2 * ROW_COUNT)]]


def test_commands_for_real_machines(start_cluster, tmp_path):
    cluster = start_cluster(1, is_manual=True)
    cluster.sites = [1]
    create_items(cluster)

    def run_topology_command(*arguments):
        return run_interlock("topology", *arguments, "--config", cluster.config_path).stdout

    with reserve_ports(6) as port:
        instructions = run_topology_command("add-site", "--nodes", f"127.0.0.1:{port}", "--no-wait")
        service_unit = (REPOSITORY / "packaging/interlock.service").read_text()
        assert re.findall(r"interlock bootstrap .*--data-dir (\S+)", instructions) == [
            re.search(r"--data-dir (\S+)", service_unit)[1]]
        run_topology_command("cancel")
        run_topology_command("add-site", "--nodes", f"127.0.0.1:{port + 3}", "--no-wait")
        cluster.create_node(3)
        run_topology_command("wait")
        run_topology_command("remove-site", "--site", 1, "--move-to", 3)
        assert cluster.processes[1, 1].wait(30) == REMOVED_EXIT_STATUS
        url = f"{cluster.get_url()} port={port + 3}"
        run_interlock("backup", "--url", url, "--output-dir", tmp_path / "backup")
        cluster.stop_node(3)

        directory = tmp_path / "restored"
        run_interlock("init", "--output-dir", directory, "--site", f"127.0.0.1:{port}",
                      "--backup", tmp_path / "backup")
        cluster.directory, cluster.config_path = directory, directory / "cluster.toml"
        cluster.create_node(3, backup=tmp_path / "backup")
        wait_until(cluster.is_healthy)
        assert cluster.connect(port=port).execute(
            "SELECT site, count(*) FROM items GROUP BY site").fetchall() == [(3, ROW_COUNT)]


def test_long_read_survives_the_retirement_of_a_site(start_cluster):
    cluster = start_cluster(3)
    create_items(cluster)
    cluster.execute("CREATE TABLE depots (id integer); INSERT INTO depots VALUES (7)", site=3)
    reader, observer = cluster.connect(1), cluster.connect(2)
    reader.execute("BEGIN READ ONLY DEFERRABLE")
    count_rows = "SELECT count(*) FROM items WHERE site = 3"
    assert fetch_value(reader, count_rows) == ROW_COUNT
    removal = start_call(cluster.remove_site, 3, "--move-to", 2)
    wait_until(lambda: removal.done() or "the end of the long reads" in (
        fetch_value(observer, "SELECT interlock_topology_progress()") or ""))
    assert (fetch_value(reader, count_rows), fetch_value(observer, count_rows)) == (ROW_COUNT, 0)
    assert fetch_value(reader, "TABLE depots") == fetch_value(observer, "TABLE depots") == 7
    reader.execute("COMMIT")
    removal.result()


def test_batches_of_a_move_grow_although_each_takes_over_a_second(start_cluster):
    cluster = start_cluster(2, rtt_ms="400:400")
    cluster.execute(f"CREATE TABLE wagons (site integer, id integer) {BY_SITE}; "
                    "INSERT INTO wagons SELECT 2, n FROM generate_series(1, 1500) n")
    removal = start_call(cluster.remove_site, 2, "--move-to", 1)
    removal.result(timeout=180)  # It takes 6 batches, and would take over 1,000 if they shrank.
    assert cluster.execute("SELECT site, count(*) FROM wagons GROUP BY site") == [(1, 1500)]
