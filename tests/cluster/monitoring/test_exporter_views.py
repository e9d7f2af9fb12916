"""The views that monitoring tools for PostgreSQL read."""
import psycopg
import pytest

from local_cluster import wait_until


def test_database_statistics_count_commits_and_connections(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("CREATE TABLE items (id int)")
    query = ("SELECT numbackends, xact_commit FROM pg_stat_database "
             "WHERE datname = current_database()")
    with cluster.connect(1) as observer, cluster.connect(2) as writer:
        initial_count = observer.execute(query).fetchone()[1]
        for _ in range(50):
            writer.execute("INSERT INTO items VALUES (1)")
        wait_until(lambda: observer.execute(query).fetchone()[1] >= initial_count + 50)
        wait_until(lambda: observer.execute(query).fetchone()[0] == 2)


def test_settings_have_the_types_and_units_of_postgresql(connections):
    results = []
    for connection in connections:
        connection.execute("SET lock_timeout = '2s'")
        results.append(connection.execute(
            "SELECT name, setting, unit, vartype FROM pg_settings WHERE name IN ('lock_timeout', "
            "'max_index_keys', 'row_security', 'search_path') ORDER BY name").fetchall())
    assert results[0] == results[1] and len(results[0]) == 4


def test_max_connections_is_the_limit_of_the_node(start_cluster):
    cluster = start_cluster(settings=["sql.max_connections=77"])
    with cluster.connect() as connection:
        connection.execute("RESET ALL")
        assert connection.execute("SHOW max_connections").fetchall() == [("77",)]
        with pytest.raises(psycopg.errors.CantChangeRuntimeParam):
            connection.execute("SET max_connections = 5")


def test_log_positions_are_refused_only_for_a_row(cluster):
    lag = "pg_wal_lsn_diff(pg_current_wal_lsn(), {})"
    assert cluster.execute(f"SELECT {lag.format('restart_lsn')} FROM pg_replication_slots") == []
    assert cluster.execute("SELECT *, " + lag.format("pg_lsn('0/0')")
                           + " FROM pg_stat_replication") == []
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="each site has its own log"):
        cluster.execute("SELECT pg_current_wal_lsn()")
    assert cluster.execute("SELECT checkpoints_timed, archived_count, confl_lock FROM "
                           "pg_stat_bgwriter, pg_stat_archiver, pg_stat_database_conflicts "
                           "WHERE datname = current_database()") == [(0, 0, 0)]
