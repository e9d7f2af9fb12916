"""currval() must not return a value that a discarded statement took."""

import pytest

from support import assert_script_results


@pytest.mark.parametrize("ddl_site", [2, 1], ids=["trigger", "control"])
def test_replanned_batch_reads_earlier_currval(start_cluster, ddl_site):
    cluster = start_cluster(2)
    connections = {site: cluster.connect(site) for site in (1, 2)}
    assert_script_results(connections[1], """
CREATE TABLE bookings (id serial PRIMARY KEY, customer text)
CREATE TABLE items (booking integer)
INSERT INTO bookings (customer) VALUES ('first')
""")
    connections[ddl_site].execute("ALTER TABLE items ADD note text")
    assert_script_results(connections[1], """
INSERT INTO items (booking) VALUES (currval('bookings_id_seq'));
  INSERT INTO bookings (customer) VALUES ('second')
SELECT customer FROM items JOIN bookings ON id = booking
-- expected: first
""")


@pytest.mark.parametrize("suffix", ["; SELECT nextval('numbers')", ""], ids=["trigger", "control"])
def test_skipped_statement_does_not_change_currval(start_cluster, suffix):
    assert_script_results(start_cluster().connect(), f"""
CREATE SEQUENCE numbers
CREATE TABLE bookings (id integer PRIMARY KEY)
INSERT INTO bookings VALUES (nextval('numbers'))
INSERT INTO bookings VALUES (1){suffix}
-- expected: ERROR 23505
SELECT currval('numbers')
-- expected: 1
""")
