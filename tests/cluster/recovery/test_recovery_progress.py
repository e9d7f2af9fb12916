"""The recovery job ends although its pages exceed a limit, or conflict with clients."""

import random
import threading

from forced_recovery import commit_statement, read_report, read_saved_rows, replace_with_old_disks
from support import BY_SITE, WAN_RTT_MS, insert_series, start_call, try_transaction


def test_entries_of_lost_indexes_exceed_the_size_of_a_transaction(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE notes (site int, id int, PRIMARY KEY (site, id)) {BY_SITE}")
    insert_series(connection, "notes", "2, n", 7000)
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "ALTER TABLE notes ADD body text DEFAULT repeat('x', 2500)")
        for _ in range(5):
            commit_statement(connection, "CREATE INDEX ON notes (body)")
    assert read_report(cluster, "site", "lost_schema_change") == [(2,)]
    query = f"SELECT count(*) FROM notes WHERE body = '{'x' * 2500}'"
    assert cluster.poll_query(query, timeout_s=60).fetchone() == (7000,)


def test_copies_of_a_replicated_row_exceed_the_size_of_a_transaction(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute("""CREATE TABLE maps (id int PRIMARY KEY, revision int, roads text,
                          rails text, rivers text) WITH (replicated = true)""")
    commit_statement(connection, "INSERT INTO maps SELECT 1, 1, layer, layer, layer "
                                 "FROM repeat('x', 11 << 20) layer")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "UPDATE maps SET revision = 2")
    assert read_saved_rows(cluster, "maps", "revision") == {2: [(1,)]}
    rows = cluster.poll_query("SELECT revision, length(rivers) FROM maps", site=2, timeout_s=60)
    assert rows.fetchall() == [(2, 11 << 20)]


def test_global_key_is_rebuilt_while_clients_update_it(start_cluster):
    cluster = start_cluster(3, 1, rtt_ms=WAN_RTT_MS)
    cluster.execute(f"""
        CREATE TABLE wagons (site int, id int, code int UNIQUE, PRIMARY KEY (site, id)) {BY_SITE};
        INSERT INTO wagons SELECT n % 3 + 1, n, n FROM generate_series(1, 600) n""")
    is_stopped = threading.Event()

    def update_codes(client, generator):
        while not is_stopped.is_set():
            ids = [3 * generator.randrange(1, 200) + generator.choice([0, 2]) for _ in range(3)]
            try_transaction(client, *(
                f"UPDATE wagons SET code = -code WHERE site = {wagon_id % 3 + 1} "
                f"AND id = {wagon_id}" for wagon_id in ids))

    calls = [start_call(update_codes, cluster.connect(site), random.Random(index))
             for index, site in enumerate([1, 3] * 30)]
    try:
        cluster.run_command("kill", site=2)
        cluster.run_command("restart", "--force-recovery", site=2)
        assert read_report(cluster, "site", "serving") == [(2,)]
    finally:
        is_stopped.set()
    for call in calls:
        call.result()
    assert not read_report(cluster, "detail", "invalid_key")
