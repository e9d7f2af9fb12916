"""`remove-site --move-to` keeps each foreign key true, or is reversed."""
import pytest

from support import BY_SITE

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
