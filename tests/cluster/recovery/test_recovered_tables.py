"""A table `recovered_*` is an ordinary table: it can be written, dumped and restored."""

import subprocess

import pytest

from forced_recovery import commit_statement, is_repaired, replace_with_old_disks
from local_cluster import wait_until
from support import BY_SITE, fetch_value


@pytest.mark.parametrize("lost_sql", [
    "DROP TABLE depot.loads", "DROP TABLE depot.loads; DROP TYPE depot.state",
    "DROP SCHEMA depot CASCADE",
    "DROP TYPE depot.state CASCADE; CREATE TYPE depot.state AS ENUM ('other')"],
    ids=["table", "enum", "schema", "replaced_enum"])
def test_dump_restores_after_a_lost_drop(start_cluster, lost_sql):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL) {BY_SITE};
        CREATE SCHEMA depot;
        CREATE TYPE depot.state AS ENUM ('open', 'closed');
        CREATE TABLE depot.loads (site int NOT NULL, state depot.state, history depot.state[])
            {BY_SITE};
        INSERT INTO depot.loads VALUES (2, 'open', '{{closed}}')""")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, lost_sql)
    wait_until(lambda: is_repaired(cluster), 60)
    connection = cluster.connect(2)
    table = fetch_value(connection, "SELECT schemaname || '.' || tablename FROM pg_tables "
                                    "WHERE tablename LIKE 'recovered%'")
    for _ in range(2):
        connection.execute(f"INSERT INTO {table} VALUES (2, 'closed', '{{open}}')")

    dump = subprocess.run(["pg_dump", cluster.get_url(2)], capture_output=True, text=True)
    assert dump.returncode == 0, dump.stderr
    restored = start_cluster(2, 1)
    restore = subprocess.run(["psql", "-q", "-v", "ON_ERROR_STOP=1", restored.get_url()],
                             input=dump.stdout, capture_output=True, text=True)
    assert restore.returncode == 0, restore.stderr
    assert restored.connect().execute(
        f"SELECT state::text, history::text FROM {table} ORDER BY {table}.state").fetchall() == [
        ("open", "{closed}"), ("closed", "{open}"), ("closed", "{open}")]
