"""`remove-site --move-to` keeps each foreign key true, or is reversed."""
import os
import random

import pytest

from forced_recovery import read_report
from servers import run_interlock
from support import BY_SITE, SUCCESS, try_statement

SCHEMA_COUNT = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 10))

SELECT_SITES = "SELECT site FROM trains UNION ALL SELECT site FROM wagons"
STATIONS = f"""
    CREATE TABLE stations (site int, id int, PRIMARY KEY (site, id)) {BY_SITE};
    INSERT INTO stations VALUES (2, 7), (2, 8);"""
ROUTES = f"""{STATIONS}
    CREATE TABLE routes (site int, to_site int, to_id int, PRIMARY KEY (site, to_site, to_id),
        FOREIGN KEY (to_site, to_id) REFERENCES stations) {BY_SITE};
    INSERT INTO routes VALUES (1, 2, 7), (2, 2, 8);"""
# The schema, and the rows of its table `children` after the move.
FOLLOWING_SCHEMAS = {
    "cascade_into_bound_key": (f"""{ROUTES}
        CREATE TABLE children (site int, to_site int, to_id int,
            FOREIGN KEY (site, to_site, to_id) REFERENCES routes) {BY_SITE};
        INSERT INTO children TABLE routes""", [(1, 1, 7), (1, 1, 8)]),
    "cascade_into_site_column": (f"""{STATIONS}
        CREATE TABLE visits (id int PRIMARY KEY, to_site int, to_id int, UNIQUE (to_site, to_id),
            FOREIGN KEY (to_site, to_id) REFERENCES stations);
        CREATE TABLE tracks (site int, id int, PRIMARY KEY (site, id),
            FOREIGN KEY (site, id) REFERENCES visits (to_site, to_id)) {BY_SITE};
        CREATE TABLE children (site int, id int,
            FOREIGN KEY (site, id) REFERENCES tracks) {BY_SITE};
        INSERT INTO visits VALUES (1, 2, 8); INSERT INTO tracks VALUES (2, 8);
        INSERT INTO children VALUES (2, 8)""", [(1, 8)]),
    "generated_parent_column": (f"""
        CREATE TABLE wagons (site int, id int, PRIMARY KEY (site, id), UNIQUE (site, code),
            code text GENERATED ALWAYS AS (site::text || '-' || id::text) STORED) {BY_SITE};
        CREATE TABLE children (site int, code text,
            FOREIGN KEY (site, code) REFERENCES wagons (site, code)) {BY_SITE};
        INSERT INTO wagons VALUES (2, 7), (2, 8); INSERT INTO children VALUES (2, '2-8')""",
                                [(1, "1-8")]),
    "constant_generated_child_column": (f"""{STATIONS}
        CREATE TABLE children (number int, to_site int,
            to_id int GENERATED ALWAYS AS (number + 1) STORED,
            FOREIGN KEY (to_site, to_id) REFERENCES stations);
        INSERT INTO children VALUES (7, 2)""", [(7, 1, 8)])}


@pytest.mark.parametrize("name", FOLLOWING_SCHEMAS)
def test_children_follow_every_changed_column(start_cluster, name):
    schema, expected_rows = FOLLOWING_SCHEMAS[name]
    cluster = start_cluster(2)
    cluster.execute(schema)
    cluster.remove_site(2, "--move-to", 1)
    assert sorted(cluster.execute("TABLE children")) == expected_rows


@pytest.mark.parametrize("columns", [
    "origin int DEFAULT 2, to_id int DEFAULT 8, to_site int GENERATED ALWAYS AS (origin) STORED",
    "to_site int DEFAULT 2, to_id int GENERATED ALWAYS AS (to_site * 4) STORED"],
    ids=["site", "depends_on_site"])
def test_generated_column_that_cannot_follow_reverses_the_removal(start_cluster, columns):
    cluster = start_cluster(2)
    cluster.execute(f"""{STATIONS}
        CREATE TABLE children ({columns}, FOREIGN KEY (to_site, to_id) REFERENCES stations);
        INSERT INTO children DEFAULT VALUES""")
    with pytest.raises(RuntimeError, match="children_to_site_to_id_fkey"):
        cluster.remove_site(2, "--move-to", 1)
    assert cluster.execute("SELECT site, id FROM stations JOIN children "
                           "ON (site, id) = (to_site, to_id)") == [(2, 8)]


def create_random_tables(connection, generator):
    """Returns the foreign keys as (child, columns, parent, parent_columns). Every value is a site
    number, so any columns can match. The server rejects some of the keys and rows."""
    tables, keys = [], []
    for index in range(generator.randint(3, 5)):
        table = f"t{generator.randrange(100)}_{index}"
        source = generator.choice([None, None, None, "site", "a"])
        generation = f"GENERATED ALWAYS AS ({source}) STORED" if source else ""
        primary_key = generator.choice(["site, id", "site, a, id", "site, a"])
        placement = generator.choice([BY_SITE] * 4 + ["WITH (replicated = true)", ""])
        connection.execute(f"CREATE TABLE {table} (site int, id int, a int, b int {generation}, "
                           f"PRIMARY KEY ({primary_key})) {placement}")
        tables.append(table)
        for _ in range(generator.randint(1, 2)):
            parent = generator.choice(tables if generator.random() < 0.15 or not index
                                      else tables[:-1])
            column_count, is_binding = generator.randint(2, 3), generator.random() < 0.6
            columns, parent_columns = (", ".join(
                ["site", *generator.sample(["id", "a", "b"], column_count - 1)] if is_binding
                else generator.sample(["site", "id", "a", "b"], column_count)) for _ in range(2))
            try_statement(connection, f"ALTER TABLE {parent} ADD UNIQUE ({parent_columns})")
            if try_statement(connection, f"ALTER TABLE {table} ADD FOREIGN KEY ({columns}) "
                                         f"REFERENCES {parent} ({parent_columns})") == SUCCESS:
                keys.append((table, columns, parent, parent_columns))
        for row in [(2, 2, 2, 2), *(tuple(generator.choices([2, 3], k=4)) for _ in range(8))]:
            try_statement(connection, f"INSERT INTO {table} VALUES {row[:3] if source else row}")
    return keys


@pytest.mark.parametrize("seed", range(SCHEMA_COUNT))
def test_random_schema_has_no_orphan_after_a_move_or_its_reversal(start_cluster, seed):
    cluster = start_cluster(3, rtt_ms="1:1")
    connection = cluster.connect()
    keys = create_random_tables(connection, random.Random(seed))
    assert keys
    try:
        cluster.remove_site(2, "--move-to", 1)
    except RuntimeError as error:
        assert "violates" in str(error)
    for child, columns, parent, parent_columns in keys:
        assert connection.execute(f"SELECT {columns} FROM {child} EXCEPT "
                                  f"SELECT {parent_columns} FROM {parent}").fetchall() == []


def create_table_with_null_in_its_row_key(cluster, table):
    cluster.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, depot int, site int, train_id int, "
                    "UNIQUE (site, id)) WITH (site_column = 'depot')")
    cluster.execute(f"ALTER TABLE {table} SET (site_column = 'site')")
    cluster.execute(f"ALTER TABLE {table} ALTER depot DROP NOT NULL")
    cluster.execute(f"INSERT INTO {table} VALUES (1, NULL, 2, 1), (2, 1, 2, 1), (3, NULL, 2, NULL)")


def test_rows_with_null_in_a_former_site_column_move_together(start_cluster):
    cluster = start_cluster(2)
    for table in ("trains", "wagons"):
        create_table_with_null_in_its_row_key(cluster, table)
    cluster.execute("ALTER TABLE wagons ADD FOREIGN KEY (site, train_id) "
                    "REFERENCES trains (site, id)")
    run_interlock("local", "remove-site", "--data-dir", cluster.directory, "--site=2",
                  "--move-to=1")
    assert cluster.execute(SELECT_SITES) == [(1,)] * 6


def test_orphan_with_null_in_a_former_site_column_is_reported(start_cluster):
    cluster = start_cluster(3)
    cluster.execute("CREATE TABLE trains (id int PRIMARY KEY); INSERT INTO trains VALUES (1)",
                    site=3)
    create_table_with_null_in_its_row_key(cluster, "wagons")
    cluster.execute("INSERT INTO wagons SELECT n, NULL, 2, 1 FROM generate_series(4, 6001) n")
    cluster.execute("ALTER TABLE wagons ADD FOREIGN KEY (train_id) REFERENCES trains")
    cluster.run_command("kill", site=3)
    cluster.remove_site(3, "--force")
    (detail,), = read_report(cluster, "detail", "invalid_foreign_key")
    assert "row_count=6000" in detail


@pytest.mark.parametrize("parent_type, child_type, shared_value, other_value", [
    ("bigint", "integer", "-1", "5000000000"), ("bigint", "smallint", "1", "-9223372036854775808"),
    ("text", "varchar(2)", "'a'''", "'a''c'"), ("float8", "float8", "0.1", "'NaN'"),
    ("timestamptz", "timestamptz", "now()", "'infinity'"), ("char(3)", "char(3)", "'a'", "' '")])
def test_keys_of_each_type_move(start_cluster, parent_type, child_type, shared_value, other_value):
    cluster = start_cluster(2)
    cluster.execute(f"""
        CREATE TABLE trains (site int, id {parent_type}, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE wagons (site int, train_id {child_type},
            FOREIGN KEY (site, train_id) REFERENCES trains) {BY_SITE};
        INSERT INTO trains VALUES (2, {shared_value}), (2, {other_value});
        INSERT INTO wagons VALUES (2, {shared_value})""")
    cluster.remove_site(2, "--move-to", 1)
    assert cluster.execute(SELECT_SITES) == [(1,)] * 3
