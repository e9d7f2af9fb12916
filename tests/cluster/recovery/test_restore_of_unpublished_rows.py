"""A site is restored from a backup that has rows of a staging or shadow table, which the other
sites have published since. Those rows must agree with the table's later definition."""
import pytest

from forced_recovery import read_saved_rows
from local_cluster import wait_until
from log_readers import create_backup, follow_changes
from site_faults import restore_sites
from support import BY_SITE, fetch_value, start_call, try_statement

ROW_COUNT = 6000
COLUMNS = "site integer NOT NULL, id integer NOT NULL, weight integer"


def wait_for_unpublished_rows(feed):
    """Waits until site 2 has rows of the job with and without a weight."""
    weights = set()
    while len(weights) < 2:
        weights |= {change["row"]["weight"] for change in feed.read_changes()
                    if change["operation"] == "upsert" and change["site"] == 2}


def back_up_during_load(cluster, directory):
    client = cluster.connect(1)
    client.execute(f"CREATE TABLE wagons ({COLUMNS}) {BY_SITE}")
    client.execute("SET interlock.job_step_rows = 50")
    with follow_changes(cluster) as feed, client.cursor().copy("COPY wagons FROM STDIN") as copy:
        for row_id in range(ROW_COUNT):
            copy.write_row((1 + row_id % 2, row_id, None if row_id % 3 == 0 else 1))
        copy.write(copy.formatter.end())
        client.pgconn.flush()
        wait_for_unpublished_rows(feed)
        create_backup(cluster, directory)


def back_up_during_row_move(cluster, directory):
    client, reader = cluster.connect(1), cluster.connect(1)
    client.execute(f"""CREATE TABLE wagons ({COLUMNS}); INSERT INTO wagons
        SELECT 1 + n % 2, n, nullif(sign(n % 3), 0) FROM generate_series(1, {ROW_COUNT}) n""")
    client.execute("SET interlock.job_step_rows = 10")
    with follow_changes(cluster) as feed:
        change = start_call(client.execute, "ALTER TABLE wagons SET (site_column = 'site')")
        wait_until(lambda: fetch_value(reader, "SELECT count(*) FROM interlock_jobs"))
        # The job copies the rows, and its switch waits for this lock.
        reader.execute("BEGIN READ ONLY DEFERRABLE; LOCK wagons IN ACCESS SHARE MODE")
        wait_for_unpublished_rows(feed)
    create_backup(cluster, directory)
    assert not change.done()
    reader.execute("COMMIT")
    change.result()


@pytest.mark.parametrize("back_up", [back_up_during_load, back_up_during_row_move])
def test_rows_of_a_job_get_later_keys_and_constraints(start_cluster, tmp_path, back_up):
    cluster = start_cluster(2, rtt_ms="10:10")
    back_up(cluster, tmp_path)
    cluster.execute("ALTER TABLE wagons ADD PRIMARY KEY (site, id)")
    cluster.execute("UPDATE wagons SET weight = 1 WHERE weight IS NULL")
    cluster.execute("ALTER TABLE wagons ALTER weight SET NOT NULL")
    restore_sites(cluster, tmp_path, 2)
    assert set(read_saved_rows(cluster, "wagons", "weight")[2]) == {(None,)}
    client = cluster.connect(1)
    rows = [row for row in client.execute("SELECT site, id, weight FROM wagons") if row[0] == 2]
    assert {weight for _, _, weight in rows} == {1}
    for _, row_id, _ in rows[:10]:
        assert fetch_value(client, f"SELECT id FROM wagons WHERE site = 2 AND id = {row_id}")
        assert try_statement(client, f"INSERT INTO wagons VALUES (2, {row_id}, 0)") == "23505"
