"""The literals of a simple query become parameters, except those that an index needs."""
import pytest

from support import fetch_value, format_result

# The definition of an index, and a condition that selects the row {id} through it.
LOOKUPS = [
    ("((labels ->> 'barcode'))", "labels ->> 'barcode' = 'B{id}'"),
    ("((labels -> 'box' ->> 0))", "labels -> 'box' ->> 0 IN ('{id}', 'none')"),
    ("(substr(barcode, 2))", "substr(barcode, 2) = '{id}'"),
    ("((weight * 2.0))", "weight * 2.0 = 2 * {id}"),
    ("(barcode) WHERE status = 'loaded'", "status = 'loaded' AND barcode = 'B{id}'"),
    ("(barcode) WHERE status IN ('loaded', 'lost')",
     "barcode = 'B{id}' AND status IN ('loaded', 'lost')"),
    ("(barcode) WHERE status = ANY ('{loaded,lost}')",
     "barcode = 'B{id}' AND status = ANY ('{{loaded,lost}}')"),
    ("(barcode) WHERE weight > -1 AND status <> 'it''s'",
     "status <> 'it''s' AND barcode = 'B{id}' AND weight > -1"),
    ("(barcode) WHERE weight BETWEEN 0 AND 99", "barcode = 'B{id}' AND weight BETWEEN 0 AND 99"),
    ("(barcode) WHERE day >= '2027-01-01'", "barcode = 'B{id}' AND day >= '2027-01-01'"),
    ("((labels ->> 'barcode')) WHERE status LIKE 'l%'",
     "labels ->> 'barcode' = 'B{id}' AND status LIKE 'l%'"),
]
STATEMENTS = [
    "SELECT id FROM {table} WHERE {condition} FOR UPDATE",
    "UPDATE {table} SET note = 'found' WHERE {condition} RETURNING id",
    "SELECT id FROM (SELECT * FROM {table} FOR UPDATE) p JOIN (VALUES (1)) v ON {condition}",
    "SELECT (SELECT id FROM {table} WHERE {condition} FOR UPDATE)",
]


def create_parcels(connection, table, index):
    connection.execute(f"""
        CREATE TABLE {table} (id integer PRIMARY KEY, barcode text, status varchar(9), labels jsonb,
                              weight numeric, day date, note text);
        INSERT INTO {table} SELECT n, 'B' || n, CASE WHEN n < 9 THEN 'loaded' ELSE 'delivered' END,
          jsonb_build_object('barcode', 'B' || n, 'box', ARRAY[n]), n, '2027-06-01'
          FROM generate_series(1, 9) n;
        CREATE INDEX {table}_lookup ON {table} {index}""")


def run_simple_query(connection, query):
    return format_result(connection.pgconn.exec_(query.encode()))


@pytest.mark.parametrize("index, condition", LOOKUPS)
def test_simple_query_uses_the_index_that_explain_shows(cluster, table_name, index, condition):
    """A scan of the table would wait for the locked row."""
    with cluster.connect() as reader, cluster.connect() as writer:
        create_parcels(reader, table_name, index)
        reader.execute("SET lock_timeout = '2s'")
        writer.execute(f"BEGIN; UPDATE {table_name} SET note = 'locked' WHERE id = 5")
        for template in STATEMENTS:
            for row_id in (1, 2):
                query = template.format(table=table_name, condition=condition.format(id=row_id))
                assert f"{table_name}_lookup" in run_simple_query(reader, f"EXPLAIN {query}"), query
                assert run_simple_query(reader, query) == str(row_id), query


def test_only_the_literal_of_the_index_selects_it(cluster, table_name):
    with cluster.connect() as connection:
        create_parcels(connection, table_name, "(barcode) WHERE status = 'loaded'")
        query = f"SELECT count(*) FROM {table_name} WHERE status = '{{}}' AND barcode = 'B{{}}'"
        for status, row_id, count in [("loaded", 1, 1), ("delivered", 9, 1), ("loaded", 9, 0),
                                      ("lost", 1, 0), ("loaded", 2, 1)]:
            assert run_simple_query(connection, query.format(status, row_id)) == str(count)
        assert fetch_value(connection, f"""
            SELECT array_agg(calls) FROM pg_stat_statements
            WHERE starts_with(query, 'SELECT count(*) FROM {table_name}')""") == [5]
        connection.execute(f"DROP INDEX {table_name}_lookup")
        assert run_simple_query(connection, query.format("loaded", 1)) == "1"
