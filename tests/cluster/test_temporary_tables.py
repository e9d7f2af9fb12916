"""Temporary objects between sessions. See statements/temporary.sql for their SQL."""
import psycopg
import pytest


def count_rows(connection, table):
    return connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


def test_sessions_have_their_own_tables_and_do_not_wait_for_each_other(cluster, table_name):
    with cluster.connect() as first, cluster.connect() as second:
        with first.transaction(), second.transaction():
            for row_count, connection in enumerate((first, second), 1):
                connection.execute(f"CREATE TEMP TABLE {table_name} AS "
                                   f"SELECT generate_series(1, {row_count}) AS id")
        assert [count_rows(session, table_name) for session in (first, second) * 2] == [1, 2] * 2
        with pytest.raises(psycopg.errors.UndefinedTable):
            cluster.execute(f"SELECT * FROM pg_temp.{table_name}")
        first.execute("DISCARD ALL")
        with pytest.raises(psycopg.errors.UndefinedTable):
            count_rows(first, table_name)
        assert count_rows(second, table_name) == 2


def test_change_of_another_session_cascades(cluster, table_name):
    cluster.execute(f"""
        CREATE SCHEMA {table_name}; SET search_path = {table_name};
        CREATE TABLE kept AS SELECT 1 AS a; CREATE TABLE replaced (a integer, b integer);
        CREATE SEQUENCE numbers;
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'""")
    with cluster.connect(options=f"-c search_path={table_name}") as connection:
        connection.execute("""
            CREATE TEMP VIEW kept_view AS SELECT a FROM kept;
            CREATE TEMP VIEW inner_view AS SELECT b FROM replaced;
            CREATE TEMP VIEW outer_view AS SELECT b FROM inner_view;
            CREATE TEMP TABLE staged (id bigint DEFAULT nextval('numbers'), a integer);
            CREATE TRIGGER skip BEFORE INSERT ON staged FOR EACH ROW EXECUTE FUNCTION skip()""")
        cluster.execute(f"""
            SET search_path = {table_name};
            ALTER TABLE kept RENAME TO renamed; DROP TABLE replaced; CREATE TABLE replaced (a text);
            DROP SEQUENCE numbers; DROP FUNCTION skip""", site=2)
        assert count_rows(connection, "kept_view") == 1
        with pytest.raises(psycopg.errors.UndefinedTable):
            count_rows(connection, "outer_view")
        assert connection.execute("INSERT INTO staged (a) VALUES (1) RETURNING *").fetchall() == [
            (None, 1)]


def test_privilege_and_search_path_of_a_definer(cluster, table_name):
    cluster.execute(f"""
        CREATE ROLE {table_name}; CREATE TABLE {table_name} AS SELECT 1 AS id;
        CREATE FUNCTION {table_name}() RETURNS bigint SECURITY DEFINER LANGUAGE sql
            AS 'SELECT count(*) FROM {table_name}'""")
    with cluster.connect() as connection:
        connection.execute(f"SET ROLE {table_name}")
        connection.execute(f"CREATE TEMP TABLE {table_name} (id serial) ON COMMIT DELETE ROWS")
        connection.execute(f"INSERT INTO {table_name} DEFAULT VALUES")
        assert count_rows(connection, table_name) == 0
        assert connection.execute(f"SELECT {table_name}()").fetchall() == [(1,)]
