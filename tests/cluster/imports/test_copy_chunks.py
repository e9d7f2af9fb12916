"""A COPY is one statement, whatever its number of chunks."""

import pytest

from support import assert_script_results, fetch_value

CHECKS = {"after_trigger": "SELECT (SELECT row_count FROM totals) = count(*) FROM wagons",
          "statement_timestamp": "SELECT count(DISTINCT loaded_at) = 1 FROM wagons"}


@pytest.mark.parametrize("check", CHECKS)
@pytest.mark.parametrize("row_count", [4000, 100], ids=["trigger", "control"])
def test_copy_is_one_statement(start_cluster, row_count, check):
    connection = start_cluster().connect()
    assert_script_results(connection, """
CREATE TABLE wagons (id integer PRIMARY KEY, note text,
  loaded_at timestamptz DEFAULT statement_timestamp())
CREATE TABLE totals (row_count bigint)
CREATE FUNCTION count_wagons() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO totals SELECT count(*) FROM wagons; RETURN NULL; END'
CREATE TRIGGER count_wagons AFTER INSERT ON wagons FOR EACH ROW WHEN (NEW.id = 1)
  EXECUTE FUNCTION count_wagons()
""")
    with connection.cursor().copy("COPY wagons (id, note) FROM STDIN") as copy:
        for index in range(row_count):
            copy.write_row((index, "x" * 1000))
    assert fetch_value(connection, CHECKS[check])
