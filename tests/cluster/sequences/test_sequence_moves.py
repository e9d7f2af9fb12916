"""Calls that move a sequence, and that repeat no value and skip few on PostgreSQL."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ERRORS, SUCCESS, fetch_value, try_statement

# The placement of the owning table, the sequence's options, and its increment.
KINDS = {
    "strided": (BY_SITE, "", 1),
    "blocks": ("", "", 1),
    "descending": (BY_SITE, "INCREMENT -3 CACHE 20", -3),
    "cycling": ("", "MAXVALUE 1000000 CYCLE", 1),
}


@pytest.fixture
def connections(cluster):
    with cluster.connect(1) as first, cluster.connect(2) as second, cluster.connect(3) as third:
        yield first, second, third


def create_sequence(cluster, name, kind):
    """Creates the sequence `name`, which fills the table `name`_rows. Returns its increment."""
    placement, options, increment = KINDS[kind]
    cluster.execute(f"CREATE TABLE {name}_rows (site integer, id bigint) {placement}; "
                    f"CREATE SEQUENCE {name} {options} OWNED BY {name}_rows.id; "
                    f"ALTER TABLE {name}_rows ALTER id SET DEFAULT nextval('{name}')")
    return increment


def insert_rows(connection, name, row_count):
    return [row[0] for row in connection.execute(
        f"INSERT INTO {name}_rows (site) SELECT 1 FROM generate_series(1, {row_count}) "
        "RETURNING id")]


def reserve_range(connection, name, increment):
    last = fetch_value(connection, f"SELECT setval('{name}', nextval('{name}') + {9 * increment})")
    return [last - index * increment for index in range(10)]


def assert_distinct(values):
    assert len(set(values)) == len(values)


@pytest.mark.parametrize("kind", KINDS)
def test_reserved_range_has_no_value_of_another_caller(cluster, connections, table_name, kind):
    increment = create_sequence(cluster, table_name, kind)
    values = []
    for inserter, reserver in itertools.product(connections[:2], connections):
        values += insert_rows(inserter, table_name, 50)
        values += reserve_range(reserver, table_name, increment)
    assert_distinct(values + insert_rows(connections[1], table_name, 50))


@pytest.mark.parametrize("kind", ["strided", "cycling"])
def test_concurrent_reservations_and_inserts_share_no_value(cluster, connections, table_name, kind):
    increment = create_sequence(cluster, table_name, kind)

    def take_values(connection):
        def try_calls():
            try:
                return (insert_rows(connection, table_name, 3)
                        + reserve_range(connection, table_name, increment))
            except RETRYABLE_ERRORS:
                return None

        return [value for _ in range(8) for value in wait_until(try_calls)]

    with ThreadPoolExecutor(3) as executor:
        assert_distinct(sum(executor.map(take_values, connections), []))


def test_retry_of_refused_reservation_succeeds_beside_other_callers(cluster, connections,
                                                                    table_name):
    create_sequence(cluster, table_name, "strided")
    reserver, inserter = connections[:2]
    values = []

    def reserve_in_block():
        with reserver.transaction():
            first = fetch_value(reserver, f"SELECT nextval('{table_name}')")
            values.extend(insert_rows(inserter, table_name, 50))
            reserver.execute(f"SELECT setval('{table_name}', {first + 9})")
        values.extend(range(first, first + 10))

    with pytest.raises(psycopg.errors.SerializationFailure, match="may have handed out values"):
        reserve_in_block()
    reserve_in_block()
    assert_distinct(values + insert_rows(reserver, table_name, 50))


def test_later_setval_applies_to_session_whose_reservation_failed(cluster, connections, table_name):
    create_sequence(cluster, table_name, "strided")
    reserver, other = connections[:2]
    insert_rows(reserver, table_name, 1)
    insert_rows(other, table_name, 50)
    assert try_statement(
        reserver, f"SELECT setval('{table_name}', currval('{table_name}') + 9)") == "55000"
    other.execute(f"SELECT setval('{table_name}', 5000)")
    assert insert_rows(reserver, table_name, 1)[0] > 5000


@pytest.mark.parametrize("kind", ["strided", "blocks"])
@pytest.mark.parametrize("statements", [
    ["SELECT setval('{0}', nextval('{0}'), false)"],
    ["SELECT setval('{0}', nextval('{0}') - 1)"],
    ["SELECT setval('{0}', greatest(max(id), nextval('{0}'))) FROM {0}_rows"],
    ["SELECT nextval('{0}')", "SELECT setval('{0}', {1} + 9)"],
    ["SELECT nextval('{0}')", "ALTER SEQUENCE {0} RESTART {1}"],
    ["SELECT nextval('{0}')", "ALTER SEQUENCE {0} CACHE 1", "SELECT setval('{0}', {1} + 9)"],
    ["SELECT nextval('{0}'), setval('{0}', 60)"],
    ["SELECT setval('{0}', 60)"],
    ["ALTER SEQUENCE {0} RESTART 60"],
    ["ALTER SEQUENCE {0} START 60 RESTART"],
], ids=["peek", "peek_before", "greatest", "two_transactions", "restart_at_own_value",
        "altered_between", "constant_after_nextval", "constant", "restart", "start"])
def test_forward_move_repeats_no_value_of_other_site(cluster, connections, table_name, kind,
                                                     statements):
    create_sequence(cluster, table_name, kind)
    mover, inserter = connections[:2]
    values = insert_rows(mover, table_name, 1) + insert_rows(inserter, table_name, 50)
    result = None
    for statement in statements:
        sql = statement.format(table_name, result)
        # This could be the end of a range, which has values of the other site.
        if (kind, statements[1:]) == ("strided", ["SELECT setval('{0}', {1} + 9)"]) and result:
            assert try_statement(mover, sql) == "55000"
        cursor = mover.execute(sql)
        result = cursor.fetchone()[0] if cursor.description else result
    for connection in connections:
        values += insert_rows(connection, table_name, 50)
    assert_distinct(values)


@pytest.mark.parametrize("kind", ["strided", "blocks", "cycling"])
@pytest.mark.parametrize("sql, expected_first", [
    ("SELECT setval('{0}', 1, false)", 1), ("SELECT setval('{0}', 20)", 21),
    ("ALTER SEQUENCE {0} RESTART", 1), ("ALTER SEQUENCE {0} RESTART 21", 21),
    ("TRUNCATE {0}_rows RESTART IDENTITY", 1),
], ids=["setval_start", "setval", "restart_start", "restart", "truncate"])
def test_backward_move_applies_at_every_site(cluster, connections, table_name, kind, sql,
                                             expected_first):
    create_sequence(cluster, table_name, kind)
    for connection in connections:
        insert_rows(connection, table_name, 50)
    connections[1].execute(sql.format(table_name))
    assert (fetch_value(connections[0], f"SELECT pg_sequence_last_value('{table_name}')")
            in (None, expected_first - 1))
    assert min(insert_rows(each, table_name, 1)[0] for each in connections) == expected_first


@pytest.mark.parametrize("sql", [
    "SELECT setval('{0}_id_seq', {1})", "SELECT setval('{0}_id_seq', {1} + 1, false)",
    "SELECT interlock_advance_sequence('{0}_id_seq', {1})", "ALTER SEQUENCE {0}_id_seq RESTART {2}",
    "ALTER SEQUENCE {0}_id_seq CACHE 1", "SELECT setval('{0}_id_seq', nextval('{0}_id_seq') + 9)",
], ids=["setval", "not_called", "advance", "restart", "alter", "reservation"])
def test_repeated_moves_skip_few_values(cluster, connections, table_name, sql):
    cluster.execute(f"CREATE TABLE {table_name} (id serial PRIMARY KEY)")
    last_ids = []
    for connection in 4 * connections:
        last_ids.append(max(
            fetch_value(each, f"INSERT INTO {table_name} DEFAULT VALUES RETURNING id")
            for each in connections))
        connection.execute(sql.format(table_name, last_ids[-1], last_ids[-1] + 1))
    assert last_ids[-1] < 3_000_000 and last_ids[-1] - last_ids[-4] < 100


def test_every_site_has_values_near_the_end_of_a_serial(cluster, connections, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (id serial PRIMARY KEY); "
                    f"SELECT setval('{table_name}_id_seq', 2147000000)")
    for connection in connections:
        assert try_statement(connection, f"INSERT INTO {table_name} DEFAULT VALUES") == SUCCESS


def test_range_of_two_transactions_has_no_value_of_other_site(cluster, connections, table_name):
    create_sequence(cluster, table_name, "strided")
    reserver, inserter = connections[:2]
    values = insert_rows(inserter, table_name, 50)
    first = fetch_value(reserver, f"SELECT nextval('{table_name}')")
    if try_statement(reserver, f"SELECT setval('{table_name}', {first + 9})") == SUCCESS:
        assert_distinct([*values, *range(first, first + 10)])


@pytest.mark.parametrize("is_range", [True, False])
def test_refused_move_succeeds_when_repeated(cluster, connections, table_name, is_range):
    create_sequence(cluster, table_name, "strided")
    reserver, inserter = connections[:2]
    values = insert_rows(inserter, table_name, 50)
    first = fetch_value(reserver, f"SELECT nextval('{table_name}')")
    reserver.execute("SELECT 1")
    assert try_statement(reserver, f"SELECT setval('{table_name}', {first + 999})") == "55000"
    if is_range:
        first = fetch_value(reserver, f"SELECT nextval('{table_name}')")
        values += range(first, first + 1000)
    reserver.execute(f"SELECT setval('{table_name}', {first + 999})")
    later_values = insert_rows(inserter, table_name, 50)
    assert_distinct(values + later_values)
    assert min(later_values) > first + 999


def test_postgresql_gives_range_of_two_transactions_no_protection(postgresql):
    with postgresql.connect() as reserver, postgresql.connect() as other:
        reserver.execute("CREATE SEQUENCE ranges")
        first = fetch_value(reserver, "SELECT nextval('ranges')")
        other_value = fetch_value(other, "SELECT nextval('ranges')")
        assert first < other_value < fetch_value(reserver, f"SELECT setval('ranges', {first + 9})")


def test_range_under_advisory_lock_has_no_value_of_other_site(cluster, connections, table_name):
    create_sequence(cluster, table_name, "strided")
    reserver, inserter = connections[:2]
    values = insert_rows(inserter, table_name, 50)
    reserver.execute("SELECT pg_advisory_lock(4107)")
    for expected_outcome in ("55000", SUCCESS):
        first = fetch_value(reserver, f"SELECT nextval('{table_name}')")
        outcome = try_statement(reserver, f"SELECT setval('{table_name}', {first + 9})")
        assert outcome == expected_outcome
    assert_distinct([*values, *range(first, first + 10), *insert_rows(inserter, table_name, 50)])


def test_constant_just_before_own_value_does_not_repeat_it(cluster, connections, table_name):
    create_sequence(cluster, table_name, "strided")
    values = insert_rows(connections[0], table_name, 50)
    values.append(fetch_value(connections[0], f"SELECT nextval('{table_name}')"))
    connections[0].execute(f"SELECT setval('{table_name}', {values[-1] - 1})")
    assert_distinct(values + insert_rows(connections[0], table_name, 5))


def test_forward_move_after_many_restarts_repeats_no_value(start_cluster):
    cluster = start_cluster(2, 1)
    cluster.execute(f"CREATE TABLE loads (site integer, id serial) {BY_SITE}")
    take_values = "SELECT nextval('loads_id_seq') FROM generate_series(1, {})".format
    values = [value for value, in cluster.execute(take_values(2000))]
    for _ in range(18):
        cluster.run_command("kill", site=1)
        cluster.run_command("restart", site=1)
        values += [value for value, in cluster.poll_query(take_values(1), timeout_s=60)]
    # PostgreSQL skips at most 32 values in a crash, so it is below 2,600.
    cluster.poll_query("SELECT setval('loads_id_seq', 2600)", timeout_s=60).fetchone()
    for site in cluster.sites:
        values += [value for value, in cluster.poll_query(take_values(10), site, timeout_s=60)]
    assert_distinct(values)
