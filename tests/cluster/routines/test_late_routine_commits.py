"""The commit of a batch that ends with a late routine sends its rollbacks, and happens once."""
import pytest

from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement


@pytest.mark.parametrize("write", [
    "DELETE FROM {} WHERE site IN (2, 3) AND id = 1",
    "UPDATE {} SET price = 0 WHERE site IN (2, 3) AND id = 1"], ids=["delete", "update"])
@pytest.mark.parametrize("late_statement", ["EXECUTE 'SELECT 1'", "DROP TABLE IF EXISTS missing"],
                         ids=["execute", "schema_change"])
def test_rolled_back_write_is_not_committed(cluster, table_name, late_statement, write):
    """The gateway answers the write from locked rows, so sites 2 and 3 have yet to receive it."""
    client = cluster.connect(1)
    client.execute(f"""
        CREATE TABLE {table_name} (site integer, id integer, price integer, PRIMARY KEY (site, id))
          {BY_SITE};
        INSERT INTO {table_name} VALUES (1, 1, 10), (2, 1, 10), (3, 1, 10)""")
    client.execute(f"""
        DO $$ BEGIN
          {late_statement};
          PERFORM FROM {table_name} WHERE site IN (2, 3) AND id = 1 FOR UPDATE;
          BEGIN
            {write.format(table_name)};
            RAISE 'the change is refused';
          EXCEPTION WHEN raise_exception THEN NULL;
          END;
        END $$""")
    assert fetch_value(client, f"SELECT sum(price) FROM {table_name}") == 30


def test_rolled_back_schema_change_leaves_one_catalog(start_cluster):
    cluster = start_cluster(3, 1)
    cluster.connect(1).execute("""
        DO $$ BEGIN
          CREATE TABLE tariffs (id integer PRIMARY KEY);
          BEGIN
            ALTER TABLE tariffs ADD COLUMN price integer;
            ALTER TABLE tariffs ADD COLUMN id integer;
          EXCEPTION WHEN duplicate_column THEN NULL;
          END;
          INSERT INTO tariffs VALUES (1);
        END $$""")
    for site in cluster.sites:
        connection = cluster.connect(site)
        assert connection.execute("SELECT * FROM tariffs").fetchall() == [(1,)]
        connection.execute(f"CREATE TABLE later_{site} (id integer)")


@pytest.mark.parametrize("has_earlier_result", [False, True], ids=["single_call", "batch"])
def test_call_with_outdated_catalog_read_commits_once(cluster, table_name, has_earlier_result):
    """Its commit has a notification at the home site, and a rollback at site 2."""
    client, migrator = cluster.connect(1), cluster.connect(2)
    client.execute(f"""
        CREATE TABLE {table_name} (site integer, id bigserial, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE {table_name}_payers (site integer PRIMARY KEY) {BY_SITE};
        INSERT INTO {table_name}_payers VALUES (2);
        CREATE FUNCTION {table_name}_pay() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE
          payment bigint;
        BEGIN
          EXECUTE 'INSERT INTO {table_name} (site) VALUES (3)';
          payment := currval(pg_get_serial_sequence('{table_name}', 'id'));
          BEGIN
            INSERT INTO {table_name}_payers VALUES (2);
          EXCEPTION WHEN unique_violation THEN NULL;
          END;
          PERFORM pg_notify('payments', payment::text);
          PERFORM pg_advisory_xact_lock(1), pg_advisory_xact_lock(2);
        END $$""")
    migrator.execute("SELECT pg_advisory_lock(2)")
    earlier_statement = f"INSERT INTO {table_name}_payers VALUES (1);" if has_earlier_result else ""
    call = start_call(try_statement, client, f"{earlier_statement} SELECT {table_name}_pay()")
    wait_until(lambda: not fetch_value(migrator, "SELECT pg_try_advisory_xact_lock(1)"))
    migrator.execute(f"CREATE TABLE {table_name}_unrelated (id integer)")
    migrator.execute("SELECT pg_advisory_unlock(2)")
    sqlstate = call.result()
    assert sqlstate == SUCCESS or sqlstate in RETRYABLE_ABORTS
    assert fetch_value(migrator, f"SELECT count(*) FROM {table_name}") == (sqlstate == SUCCESS)
