"""Jobs and row expiry resolve names and have privileges as a session of their user would."""
import pytest

from local_cluster import wait_until
from support import assert_script_results, fetch_value, start_call, try_statement

HOLDS = """
    CREATE TABLE holds (card varchar(9) PRIMARY KEY, expires_at timestamptz);
    CREATE TABLE audit (card text);
    CREATE FUNCTION log_hold() RETURNS trigger LANGUAGE plpgsql AS
      $$ BEGIN INSERT INTO audit VALUES (OLD.card); RETURN OLD; END $$;
    CREATE TRIGGER log_hold AFTER DELETE ON holds FOR EACH ROW EXECUTE FUNCTION log_hold();
    INSERT INTO holds VALUES ('card', '2000-01-01')"""


def test_expiry_has_the_search_path_of_the_owner(start_cluster):
    cluster = start_cluster()
    cluster.execute("""
        CREATE TABLE public.audit (card text); GRANT INSERT ON public.audit TO PUBLIC;
        CREATE USER shop PASSWORD 'secret'; CREATE SCHEMA shop AUTHORIZATION shop;
        CREATE USER depot PASSWORD 'secret'; CREATE SCHEMA stock AUTHORIZATION depot;
        CREATE SCHEMA closed; CREATE TABLE closed.audit (card text);
        ALTER ROLE depot SET search_path = closed, stock, public""")
    administrator = cluster.connect()
    name = fetch_value(administrator, "SELECT current_user")
    administrator.execute(f"CREATE SCHEMA {name}")
    owners = [cluster.connect(user=user, password="secret") for user in ("shop", "depot")]
    owners.append(administrator)
    for owner in owners:
        owner.execute(HOLDS)
    administrator.execute(";".join(f"ALTER TABLE {schema}.holds SET (ttl_expression = 'expires_at')"
                                   for schema in ("shop", "stock", name)))
    wait_until(lambda: not any(owner.execute("TABLE holds").rowcount for owner in owners))
    assert cluster.execute("TABLE public.audit") == []
    assert [owner.execute("TABLE audit").fetchall() for owner in owners] == [[("card",)]] * 3


def test_validation_calls_no_overload_of_another_user(start_cluster):
    assert_script_results(start_cluster(2, rtt_ms="1").connect(), """
CREATE FUNCTION public.num_nulls(integer) RETURNS integer LANGUAGE sql RETURN 1
CREATE TABLE depots (id integer PRIMARY KEY)
CREATE TABLE tickets (site integer, id integer, depot integer, PRIMARY KEY (site, id))
  WITH (site_column = 'site')
INSERT INTO tickets VALUES (1, 1, 7), (2, 1, 7)
ALTER TABLE tickets ADD FOREIGN KEY (depot) REFERENCES depots
-- expected: ERROR 23503
ALTER TABLE tickets ADD UNIQUE (depot)
-- expected: ERROR 23505""")


def test_partitioned_statement_resolves_the_path_of_a_routine(start_cluster):
    cluster = start_cluster()
    cluster.execute("""
        CREATE USER shop PASSWORD 'secret'; CREATE SCHEMA shop AUTHORIZATION shop;
        CREATE SCHEMA closed; CREATE TABLE closed.rates AS SELECT 50 AS rate;
        CREATE TABLE public.rates AS SELECT 100 AS rate; GRANT SELECT ON public.rates TO PUBLIC""")
    assert_script_results(cluster.connect(user="shop", password="secret"), """
CREATE TABLE rates AS SELECT 2 AS rate
CREATE TABLE prices AS SELECT 10 AS price
CREATE FUNCTION get_rate() RETURNS integer STABLE LANGUAGE plpgsql
  SET search_path = closed, "$user", public AS $$ BEGIN RETURN (SELECT rate FROM rates); END $$
SET interlock.dml_mode = 'partitioned'
UPDATE prices SET price = price * get_rate()
TABLE prices
-- expected: 20""")


@pytest.mark.parametrize("statement", ["UPDATE items SET amount = 1",
                                       "ALTER TABLE items ADD CHECK (amount = 0)"])
@pytest.mark.parametrize("attribute, role_statement, revocation", [
    ("IN ROLE writers", "SET ROLE writers", "REVOKE writers FROM app"),
    ("SUPERUSER", "SET ROLE writers", "ALTER ROLE app NOSUPERUSER"),
    ("SUPERUSER", "SET SESSION AUTHORIZATION writers", "ALTER ROLE app NOSUPERUSER")])
def test_job_ends_once_its_user_may_not_take_its_role(start_cluster, statement, attribute,
                                                      role_statement, revocation):
    cluster = start_cluster()
    cluster.execute(f"""
        CREATE ROLE writers; CREATE USER app PASSWORD 'secret' {attribute};
        CREATE TABLE items (id integer PRIMARY KEY, amount integer);
        INSERT INTO items SELECT n, 0 FROM generate_series(1, 100000) n;
        ALTER TABLE items OWNER TO writers""")
    client = cluster.connect(user="app", password="secret")
    client.execute(f"{role_statement}; SET interlock.dml_mode = 'partitioned';"
                   f"SET interlock.job_step_rows = {1 if 'UPDATE' in statement else 20}")
    reader = cluster.connect()  # Its lock delays a switch.
    job = start_call(try_statement, client, statement)
    wait_until(lambda: cluster.execute("SELECT 1 FROM interlock_jobs WHERE state = 'running'"))
    reader.execute("BEGIN READ ONLY DEFERRABLE; LOCK items IN ACCESS SHARE MODE")
    cluster.execute(revocation)
    reader.execute("COMMIT")
    assert job.result(60) == "42501"
    assert cluster.execute("SELECT 1 FROM pg_constraint WHERE contype = 'c'") == []
