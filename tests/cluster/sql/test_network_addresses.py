"""Compares inet and cidr with PostgreSQL."""
from psycopg import pq

from expression_comparison import assert_same_results, expand, run_query

ADDRESSES = ("0.0.0.0/0", "10.0.0.0/8", "10.1.2.3/8", "10.1.0.0/16", "10.1.2.3", "10.128.0.0/9",
             "10.1.2.130/25", "255.255.255.255", "::/0", "::1", "::ffff:1.2.3.4", "2001:db8::/32",
             "2001:DB8:0:0:1:0:0:1/63", "1:0:3:4:5:6:7:8", "::1.2.3.4")
OTHER_TEXTS = ("", "10", "10.1", "10.1/16", "10.1/24", "128", "192.168", "224", "224.1", "240.1",
               "010.1.2.3", "1.2.3.4.5", "1.2.3.256", "1.2.3.4/33", "1.2.3.4/", "1.2.3.4/-1",
               " 1.2.3.4", "1..2", "::1/129", ":::", "fe80::1%eth0", "host")


def test_values_and_functions(connections):
    assert_same_results(connections, expand(
        "SELECT a, a::text, a::inet, a::cidr, concat(a), a || 'x', ARRAY[a], to_json(a), host(a), "
        "family(a), masklen(a), network(a), broadcast(a), netmask(a), hostmask(a), "
        "set_masklen(a, 12), set_masklen(a, -1) FROM (SELECT '{}'::{}) t (a)",
        ADDRESSES + OTHER_TEXTS, ("inet", "cidr")))


def test_operators_and_order(connections, table_name):
    for connection in connections:
        connection.execute(f"CREATE TABLE {table_name} (a inet PRIMARY KEY, n cidr)")
        connection.execute(f"INSERT INTO {table_name} SELECT a, a FROM unnest(%s::inet[]) a",
                           [list(ADDRESSES)])
    assert_same_results(connections, [
        *expand(f"SELECT x.a {{0}} y.a, x.n {{0}} y.a FROM {table_name} x, {table_name} y "
                "ORDER BY x.a, y.a", ("=", "<", "<<", "<<=", ">>", ">>=", "&&")),
        *expand(f"SELECT * FROM {table_name} WHERE {{}} '{{}}' ORDER BY a",
                ("a =", "a >", "a <<", "n >>="), ADDRESSES),
        f"SELECT min(a), max(n), count(DISTINCT n) FROM {table_name}",
        f"SELECT coalesce(n, a), set_masklen(a, 33) FROM {table_name} ORDER BY a"])


def test_binary_parameters(connections):
    for value in ("022000040a010203", "020800040a010203", "022100040a010203", "032000040a010203",
                  "022000050a010203", "0380001020010db8" + "00" * 12):
        for type_oid in (650, 869):
            actual, expected = (
                run_query(connection, "SELECT $1", parameters=[bytes.fromhex(value)],
                          param_types=[type_oid], param_formats=[pq.Format.BINARY])
                for connection in connections)
            assert actual == expected, (value, type_oid)
