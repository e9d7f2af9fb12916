"""An index of a table recovered_* has its rows after a second restore of its site."""
from log_readers import create_backup
from site_faults import restore_sites
from support import BY_SITE, try_statement

UNIQUE_VIOLATION = "23505"
ROW_COUNT = 100


def test_key_of_recovered_table_finds_its_rows(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="2:2")
    cluster.execute(f"""CREATE TABLE wagons (site integer NOT NULL, code integer) {BY_SITE};
        INSERT INTO wagons SELECT 2, n FROM generate_series(1, {ROW_COUNT}) n""")
    create_backup(cluster, tmp_path)
    cluster.execute("TRUNCATE wagons")
    restore_sites(cluster, tmp_path, 2)
    (table,), = cluster.execute(
        "SELECT recovered_table FROM interlock_recovery_report WHERE kind = 'saved_rows'")
    cluster.execute(f"ALTER TABLE {table} ADD UNIQUE (code)")
    restore_sites(cluster, tmp_path, 2)

    assert len(cluster.execute(f"TABLE {table}")) == ROW_COUNT
    found_rows = cluster.execute(f"SELECT code FROM {table} WHERE code = 5")
    insert_state = try_statement(cluster.connect(1), f"INSERT INTO {table} VALUES (2, 5)")
    assert (found_rows, insert_state) == ([(5,)], UNIQUE_VIOLATION)
