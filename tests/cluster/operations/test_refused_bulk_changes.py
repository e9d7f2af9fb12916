"""Changes of many rows that are refused, although they are valid."""
import pytest

from support import BY_SITE, assert_script_results, fetch_value, insert_series


@pytest.mark.xfail(strict=True, reason="K-67: a partitioned statement with a sequence gets 0A000")
def test_partitioned_update_calls_nextval(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE TABLE tickets (id integer PRIMARY KEY, number bigint)
CREATE SEQUENCE numbers
INSERT INTO tickets VALUES (1, NULL)
SET interlock.dml_mode = 'partitioned'
UPDATE tickets SET number = nextval('numbers')
-- expected: UPDATE 1
""")


@pytest.mark.xfail(strict=True, reason="K-65: a move of over 50,000 connected rows gets 54000")
def test_retirement_moves_a_parent_with_many_children(start_cluster):
    cluster = start_cluster(2)
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE trains (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE seats (site integer, id bigint, train_id integer, PRIMARY KEY (site, id),
                            FOREIGN KEY (site, train_id) REFERENCES trains) {BY_SITE};
        INSERT INTO trains VALUES (2, 1)""")
    insert_series(connection, "seats", "2, n, 1", 60_000)
    cluster.remove_site(2, "--move-to", 1)
    assert fetch_value(connection, "SELECT count(*) FROM seats WHERE site = 1") == 60_000
