"""A new column gets the same values, and the same parent, as in PostgreSQL."""
import pytest

from support import fetch_value


@pytest.mark.parametrize("domain_default", [
    pytest.param("DEFAULT 0", id="domain_default"), pytest.param("", id="no_default")])
def test_added_generated_column_is_computed(connections, table_name, domain_default):
    for connection in connections:
        connection.execute(f"""
            CREATE DOMAIN {table_name}_amount AS integer {domain_default};
            CREATE TABLE {table_name} (price integer, quantity integer);
            INSERT INTO {table_name} VALUES (2, 3), (4, 5)""")
        connection.execute(f"ALTER TABLE {table_name} ADD total {table_name}_amount "
                           "GENERATED ALWAYS AS (price * quantity) STORED")
        assert fetch_value(connection, f"SELECT sum(total) FROM {table_name}") == 26


@pytest.mark.parametrize("parent_prefix", [
    pytest.param("", id="unqualified"), pytest.param("public.", id="qualified")])
def test_parent_is_first_table_of_search_path(connections, table_name, parent_prefix):
    for connection in connections:
        connection.execute(f"""
            CREATE SCHEMA {table_name}_audit;
            SET search_path = public, {table_name}_audit;
            CREATE TABLE {table_name} (id integer PRIMARY KEY);
            CREATE TABLE {table_name}_audit.{table_name} (
              id integer PRIMARY KEY REFERENCES {parent_prefix}{table_name})""")
        with pytest.raises(connection.IntegrityError):
            connection.execute(f"INSERT INTO {table_name}_audit.{table_name} VALUES (1)")


def test_new_table_hides_a_parent_later_in_the_search_path(connections, table_name):
    for connection in connections:
        connection.execute(f"""
            CREATE SCHEMA {table_name}_audit;
            CREATE TABLE public.{table_name} (id integer PRIMARY KEY);
            SET search_path = {table_name}_audit, public;
            CREATE TABLE {table_name} (id integer PRIMARY KEY REFERENCES {table_name})""")
        assert connection.execute(f"INSERT INTO {table_name} VALUES (1)").rowcount == 1
