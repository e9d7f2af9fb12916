"""Unmodified PostgreSQL drivers. Each books ten times at sites 1 and 2, and then fails once."""
import asyncio
import datetime
import decimal
import io
import uuid
from pathlib import Path

import asyncpg
import psycopg
import psycopg2
import pytest
import sqlalchemy
import sqlalchemy.orm

PROGRAM_DIRECTORY = Path(__file__).with_name("drivers")
TYPED_VALUES = {
    "smallint": -7, "integer": 1 << 20, "bigint": 1 << 40, "boolean": True, "float8": 1.5,
    "numeric": decimal.Decimal("-12345.670"), "text": "größe", "uuid": uuid.UUID(int=1 << 100),
    "date": datetime.date(2027, 3, 4), "timestamp": datetime.datetime(1999, 3, 4, 5, 6, 7, 8),
    "timestamptz": datetime.datetime(2027, 3, 4, 5, 6, tzinfo=datetime.timezone.utc),
    "interval": datetime.timedelta(days=2, seconds=3), "varchar": None,
}


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"""
        CREATE TABLE {table_name} (
          site integer, id integer, amount integer CONSTRAINT in_stock CHECK (amount >= 0),
          PRIMARY KEY (site, id)) WITH (site_column = 'site');
        INSERT INTO {table_name} VALUES (1, 1, 100), (2, 1, 100), (3, 1, 100)""")
    return table_name


def assert_ten_bookings(cluster, table):
    assert cluster.execute(f"SELECT amount FROM {table} WHERE id = 1 ORDER BY site") == [
        (90,), (90,), (100,)]


def test_psycopg_pipeline(cluster, table):
    def book(amount):
        with connection.pipeline():
            connection.execute("BEGIN")
            connection.execute(take, [1, 1])
            connection.execute(take, [amount, 2])
            connection.execute("COMMIT")

    take = f"UPDATE {table} SET amount = amount - %s WHERE site = %s AND id = 1"
    with cluster.connect() as connection:
        for index in range(10):  # Fails before, while and after psycopg prepares the statements.
            with pytest.raises(psycopg.errors.CheckViolation) as failure:
                book(1000)
            assert failure.value.diag.constraint_name == "in_stock"
            connection.rollback()
            book(1)
    assert_ten_bookings(cluster, table)


@pytest.mark.parametrize("placeholder, is_binary", [("%t", False), ("%b", True)])
def test_psycopg_types(cluster, placeholder, is_binary):
    sql = "SELECT " + ", ".join(f"{placeholder}::{name}" for name in TYPED_VALUES)
    with cluster.connect() as connection:
        row = connection.execute(sql, list(TYPED_VALUES.values()), binary=is_binary).fetchone()
    assert row == tuple(TYPED_VALUES.values())


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_psycopg_array_parameters(cluster, table, placeholder):
    with cluster.connect() as connection:
        for name, value in TYPED_VALUES.items():
            sql = f"SELECT {placeholder}::{name} = ANY({placeholder}::{name}[])"
            expected = None if value is None else True
            assert connection.execute(sql, [value, [None, value]]).fetchone() == (expected,)
        select = f"SELECT site FROM {table} WHERE site = ANY({placeholder}) ORDER BY 1"
        for sites, expected in ([3, 1, 3, 9], [(1,), (3,)]), ([], []), (None, []):
            assert connection.execute(select, [sites]).fetchall() == expected
        assert connection.execute(select, [[[1], [3]]]).fetchall() == [(1,), (3,)]
        assert connection.execute(f"SELECT {placeholder}", [[1, None]]).fetchone() == ([1, None],)


def test_array_parameter_locks_only_its_keys_in_one_round(cluster, table):
    with cluster.connect() as connection:
        plan = connection.execute(
            f"EXPLAIN DELETE FROM {table} WHERE site = ANY(%s) AND id = ANY(%s)", [[2, 3], [1, 5]])
        assert [line.strip() for line, in plan][1:] == [
            f"Delete from {table} using {table}_pkey: sites 2,3; 4 keys; exclusive lock",
            "WAN rounds from site 1, commit included: 1"]


def test_psycopg_nested_transaction_and_host_list(cluster, table):
    ports = [cluster.get_connection_parameters(1, node)["port"] for node in (2, 3)]
    with cluster.connect(host="127.0.0.1,127.0.0.1", port=",".join(map(str, ports)),
                         target_session_attrs="read-write") as connection:
        with connection.transaction():
            connection.execute(f"UPDATE {table} SET amount = 90 WHERE site = 1")
            with connection.transaction():
                connection.cursor().executemany(
                    f"UPDATE {table} SET amount = amount - 1 WHERE site = %s", [[2]] * 10)
    assert_ten_bookings(cluster, table)


def test_psycopg2(cluster, table):
    connection = psycopg2.connect(**cluster.get_connection_parameters())
    cursor = connection.cursor()
    take = f"UPDATE {table} SET amount = amount - %s WHERE site = %s AND id = 1;"
    with connection:
        cursor.copy_from(io.StringIO("3\t2\t5\n"), table)
    output = io.StringIO()
    with connection:
        cursor.copy_expert(f"COPY (SELECT * FROM {table} WHERE id = 2) TO STDOUT CSV", output)
    assert output.getvalue() == "3,2,5\n"
    connection.autocommit = True
    for _ in range(10):
        cursor.execute(take + take, [1, 1, 1, 2])
    with pytest.raises(psycopg2.errors.CheckViolation):
        cursor.execute(take + take, [1, 1, 1000, 2])
    connection.close()
    assert_ten_bookings(cluster, table)


def test_asyncpg(cluster, table):
    async def run_checks():
        parameters = cluster.get_connection_parameters()
        parameters["database"] = parameters.pop("dbname")
        async with asyncpg.create_pool(**parameters, min_size=1, max_size=1) as pool:
            for _ in range(10):  # The pool resets the connection each time.
                assert await pool.fetchval(f"SELECT book_{table}($1)", 1) > 0
            with pytest.raises(asyncpg.CheckViolationError):
                await pool.fetchval(f"SELECT book_{table}($1)", 1000)
            casts = [f"${number}::{name}" for number, name in enumerate(TYPED_VALUES, 1)]
            row = await pool.fetchrow("SELECT " + ", ".join(casts), *TYPED_VALUES.values())
            assert tuple(row) == tuple(TYPED_VALUES.values())
            for name, value in TYPED_VALUES.items():
                is_found = await pool.fetchval(f"SELECT $1::{name} = ANY($2)", value, [value])
                assert is_found is (None if value is None else True)
            async with pool.acquire() as connection:
                await connection.copy_records_to_table(table, records=[(3, 2, 0), (3, 3, None)])
                await connection.executemany(f"INSERT INTO {table} VALUES (3, $1, 0)", [[4], [5]])
                select = f"SELECT * FROM {table} WHERE site = 3 ORDER BY id"
                async with connection.transaction(isolation="serializable", readonly=True):
                    ids = [row["id"] async for row in connection.cursor(select, prefetch=2)]
                assert ids == [1, 2, 3, 4, 5]
                cluster.execute(f"ALTER TABLE {table} ADD COLUMN note text", site=2)
                assert len(await connection.fetchrow(select)) == 4
                with pytest.raises(asyncio.TimeoutError):
                    await connection.execute("SELECT pg_sleep(20)", timeout=0.2)
                assert await connection.fetchval("SELECT 1") == 1

    cluster.execute(f"""
        CREATE FUNCTION book_{table}(count integer) RETURNS integer BEGIN ATOMIC
          UPDATE {table} SET amount = amount - 1 WHERE site = 1 AND id = 1;
          UPDATE {table} SET amount = amount - count WHERE site = 2 AND id = 1 RETURNING amount;
        END""")
    asyncio.run(run_checks())
    assert_ten_bookings(cluster, table)


def test_sqlalchemy(cluster, table_name):
    base = sqlalchemy.orm.declarative_base()

    class Wagon(base):
        __tablename__ = table_name
        id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
        name = sqlalchemy.Column(sqlalchemy.String(20), nullable=False, index=True)

    engine = sqlalchemy.create_engine("postgresql+psycopg2://",
                                      connect_args=cluster.get_connection_parameters())
    for _ in range(2):  # The second call finds the table.
        base.metadata.create_all(engine)
    with sqlalchemy.orm.Session(engine) as session:
        session.add_all([Wagon(name="a"), Wagon(name="b")])
        session.commit()
        assert session.query(Wagon).filter_by(name="b").one().id == 2
    engine.dispose()


def test_jdbc(cluster, table):
    url = "jdbc:postgresql://{host}:{port}/{dbname}".format(**cluster.get_connection_parameters())
    cluster.run_client("java", "-Duser.timezone=Europe/Berlin", "-cp",
                       "/usr/share/java/postgresql.jar", PROGRAM_DIRECTORY / "JdbcCheck.java", url,
                       table)
    assert_ten_bookings(cluster, table)


def test_node_postgres(cluster, table, node_command):
    cluster.run_client(*node_command, PROGRAM_DIRECTORY / "node_check.js", table)
    assert_ten_bookings(cluster, table)
