"""A schema change after a change of the sites keeps the entries of global keys valid."""
import pytest

from support import BY_SITE, assert_script_results, try_statement

ROW_COUNT = 40
KEY_COLUMNS = ("code", "label", "price")
CHANGES = [
    "ALTER code TYPE bigint", "ALTER label TYPE text", "ALTER price TYPE numeric(12, 2)",
    "ALTER code TYPE integer", "ALTER code TYPE bigint, ALTER depot TYPE bigint USING depot + 0",
    "ALTER code TYPE bigint, ADD COLUMN weight float8 DEFAULT random()",
    "SET (site_column = 'depot')", "SET (site_column = 'code'), SET (site_column = 'site')"]


@pytest.mark.parametrize("step_row_count", [1, 5000], ids=["online", "transaction"])
@pytest.mark.parametrize("site_change", ["add", "retire"])
def test_lookups_and_uniqueness_survive(start_cluster, site_change, step_row_count):
    cluster = start_cluster(2 if site_change == "add" else 3, rtt_ms="1")
    connection = cluster.connect()
    for number in range(len(CHANGES)):
        connection.execute(f"""
            CREATE TABLE t{number} (site integer, id integer, depot integer, code integer UNIQUE,
              label varchar(8) UNIQUE, price numeric(6, 2) UNIQUE, PRIMARY KEY (site, id))
              {BY_SITE};
            INSERT INTO t{number} SELECT 1 + n % 2, n, 2 - n % 2, n, n, n
              FROM generate_series(1, {ROW_COUNT}) n""")
    cluster.add_site() if site_change == "add" else cluster.remove_site(3)
    connection.execute(f"SET interlock.job_step_rows = {step_row_count}")
    for number, change in enumerate(CHANGES):
        connection.execute(f"ALTER TABLE t{number} {change}")
        for column in KEY_COLUMNS:
            lookups = " UNION ALL ".join(f"SELECT id FROM t{number} WHERE {column} = '{value}'"
                                         for value in range(1, ROW_COUNT + 1))
            assert len(connection.execute(lookups).fetchall()) == ROW_COUNT, (change, column)
            values = ", ".join("n" if other == column else "-n" for other in KEY_COLUMNS)
            assert connection.execute(
                f"INSERT INTO t{number} SELECT 2 - n % 2, -n, 1 + n % 2, {values} "
                f"FROM generate_series(1, {ROW_COUNT}) n ON CONFLICT DO NOTHING"
            ).rowcount == 0, (change, column)


def test_children_find_a_widened_primary_key(start_cluster):
    cluster = start_cluster(2, rtt_ms="1")
    cluster.execute(f"""
        CREATE TABLE trains (id serial PRIMARY KEY, site integer NOT NULL) {BY_SITE};
        CREATE TABLE wagons (train_id bigint REFERENCES trains);
        INSERT INTO trains SELECT n, 1 + n % 2 FROM generate_series(1, {ROW_COUNT}) n""")
    cluster.add_site()
    connection = cluster.connect()
    assert_script_results(connection, f"""
ALTER TABLE trains ALTER id TYPE bigint
INSERT INTO wagons SELECT generate_series(1, {ROW_COUNT})""")
    assert try_statement(connection, "INSERT INTO wagons VALUES (0)") == "23503"
