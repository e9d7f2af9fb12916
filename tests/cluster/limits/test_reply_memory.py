"""Results that wait for the log or for an SQL thread have a limit, and no commit is denied."""

import psycopg

from fault_injection import inject_fault
from local_cluster import poll_until, wait_until
from support import SUCCESS, create_counters, fetch_value, start_call, try_statement

CLIENT_COUNT = 60
SETTINGS = ["node.query_memory_mib=32", "node.gateway_threads=1"]


def start_deletions(cluster, node, result_mib):
    """Returns a connection that holds the lock of each client's row, and the clients' calls."""
    leader = cluster.find_node("leader")
    holder, observer = cluster.connect(1, leader), cluster.connect(1, leader)
    create_counters(holder, 1, CLIENT_COUNT)
    holder.execute("CREATE TABLE notes AS "
                   f"SELECT repeat('x', 1 << 20) FROM generate_series(1, {result_mib})")
    clients = [cluster.connect(1, node, options="-c lock_timeout=25s") for _ in range(CLIENT_COUNT)]
    holder.execute("BEGIN; SELECT FROM counters FOR UPDATE")

    def delete_and_read(client, row_id):
        try:
            cursor = client.execute(
                f"DELETE FROM counters WHERE site = 1 AND id = {row_id}; SELECT * FROM notes")
        except psycopg.Error as error:
            # psycopg has no SQLSTATE for an error that ends the connection.
            return error.sqlstate or ("may have committed" in str(error) and "40003"), client.closed
        assert cursor.nextset() and cursor.rowcount == result_mib
        return SUCCESS, client.closed

    calls = {row_id: start_call(delete_and_read, client, row_id)
             for row_id, client in enumerate(clients, 1)}
    wait_until(lambda: CLIENT_COUNT == fetch_value(
        observer, "SELECT count(*) FROM pg_locks WHERE table_name = 'counters' AND NOT granted"))
    return holder, calls


def collect_outcomes(cluster, calls):
    """Checks each client's answer against its row. Returns the SQLSTATEs of the commits."""
    outcomes = {row_id: call.result() for row_id, call in calls.items()}
    connection = cluster.connect()
    wait_until(lambda: try_statement(connection, "TABLE counters") == SUCCESS)
    remaining_ids = {row[0] for row in connection.execute("SELECT id FROM counters")}
    for row_id, (sqlstate, _) in outcomes.items():
        expected = ("40001", "40003") if row_id in remaining_ids else (SUCCESS, "40003")
        assert sqlstate in expected, f"row_id={row_id}"
    return [outcome for row_id, outcome in outcomes.items() if row_id not in remaining_ids]


def test_results_for_stalled_sql_thread_of_follower_are_limited(start_cluster, tmp_path):
    cluster = start_cluster(1, 3, settings=[*SETTINGS, "node.worker_threads=1"])
    follower = cluster.find_node("follower")
    pid = cluster.pids[1, follower]
    holder, calls = start_deletions(cluster, follower, result_mib=2)
    max_rss_mib = cluster.read_rss_mib(pid) + 256
    with inject_fault(pid, "sql", "all", "delay_enter=100s", tmp_path / "trace"):
        holder.execute("COMMIT")
        # The leader aborts the rounds of a gateway that has been silent for some seconds.
        wait_until(lambda: 0 == fetch_value(
            holder, "SELECT count(*) FROM pg_locks WHERE table_name = 'counters'"))
        assert not poll_until(lambda: cluster.read_rss_mib(pid) > max_rss_mib, 1)
    commits = collect_outcomes(cluster, calls)
    assert set(commits) <= {(SUCCESS, False), ("40003", True)}
    assert ("40003", True) in commits or len(commits) < 40  # The limit has room for 15.


def test_results_for_stalled_log_are_limited(start_cluster, tmp_path):
    """All scans start at once, so only refusals can keep their results within the limit."""
    cluster = start_cluster(settings=[*SETTINGS, "node.worker_threads=30"])
    holder, calls = start_deletions(cluster, 1, result_mib=4)
    with inject_fault(cluster.pids[1, 1], "log-writer", "fdatasync", "delay_enter=100s",
                      tmp_path / "trace"):
        holder.close()
        # The deadline of the transactions would end them after 25 s.
        assert poll_until(lambda: any(call.done() for call in calls.values()), 15)
        assert {call.result() for call in calls.values() if call.done()} == {("40001", False)}
    assert set(collect_outcomes(cluster, calls)) <= {(SUCCESS, False)}
