"""A batch that cannot finish gets smaller, and expiry passes over a row that is blocked."""
import pytest

from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, try_statement

PLACEMENT = "WITH (site_column = 'site', mirrored = true)"
COUNT_HOLDS = "SELECT count(*) FROM holds WHERE site = 1"


def create_holds(start_cluster, hold_count):
    """Each deleted hold takes a round trip, so that 300 exceed the deadline of a transaction."""
    cluster = start_cluster(2, rtt_ms="100:100")
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE slots (site integer, id bigint PRIMARY KEY, available integer) {PLACEMENT};
        CREATE TABLE holds (site integer, id bigint PRIMARY KEY, expires_at timestamptz)
          {PLACEMENT};
        INSERT INTO slots SELECT 2, n, 0 FROM generate_series(1, {hold_count}) n;
        INSERT INTO holds SELECT 1, n, now() FROM generate_series(1, {hold_count}) n;
        CREATE FUNCTION release_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE slots SET available = available + 1 WHERE id = OLD.id; RETURN NULL; END $$;
        CREATE TRIGGER release_hold AFTER DELETE ON holds
          FOR EACH ROW EXECUTE FUNCTION release_hold()""")
    return connection


def test_partitioned_statement_with_a_round_trip_for_each_row_ends(start_cluster):
    connection = create_holds(start_cluster, 400)
    connection.execute("SET interlock.dml_mode = 'partitioned'; SET statement_timeout = '120s'")
    assert connection.execute("DELETE FROM holds").rowcount == 400
    assert connection.execute("SELECT DISTINCT available FROM slots").fetchall() == [(1,)]


def test_expiry_with_a_round_trip_for_each_row_proceeds_beside_a_schema_change(start_cluster):
    connection = create_holds(start_cluster, 1000)
    connection.execute("ALTER TABLE holds SET (ttl_expression = 'expires_at')")
    wait_until(lambda: fetch_value(connection, COUNT_HOLDS) < 1000, 45)
    sqlstates = []
    while SUCCESS not in sqlstates:
        assert len(sqlstates) < 5 and set(sqlstates) <= set(RETRYABLE_ABORTS)
        sqlstates.append(try_statement(connection, "ALTER TABLE slots ADD note text"))
    assert fetch_value(connection, f"SELECT sum(available) + ({COUNT_HOLDS}) FROM slots") == 1000


def test_rows_that_need_only_reachable_sites_expire(start_cluster):
    cluster = start_cluster(3, rtt_ms="1")
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE slots (site integer PRIMARY KEY, available integer) {BY_SITE};
        CREATE TABLE holds (site integer, id bigint, slot_site integer, expires_at timestamptz,
          PRIMARY KEY (site, id)) WITH (site_column = 'site', ttl_expression = 'expires_at');
        INSERT INTO slots SELECT n, 0 FROM generate_series(1, 3) n;
        CREATE FUNCTION release_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE slots SET available = available + 1 WHERE site = OLD.slot_site; RETURN NULL;
        END $$;
        CREATE TRIGGER release_hold AFTER DELETE ON holds
          FOR EACH ROW EXECUTE FUNCTION release_hold()""")
    cluster.run_command("kill", site=3)
    wait_until(lambda: cluster.poll_query("SELECT 1 FROM slots WHERE site = 2"))
    connection.execute("INSERT INTO holds SELECT 1, n, n % 3 + 1, now() "
                       "FROM generate_series(1, 300) n")
    wait_until(lambda: fetch_value(connection, COUNT_HOLDS + " AND slot_site < 3") == 0, 120)
    assert fetch_value(connection, COUNT_HOLDS) == 100


@pytest.mark.parametrize("statement", [
    "ALTER TABLE manifests ALTER note TYPE text USING repeat('x', 14400)",
    "UPDATE manifests SET note = repeat('x', 14400)"])
def test_job_that_enlarges_rows_has_no_size_limit(start_cluster, statement):
    """The first 5,000 rows exceed 64 MiB. The others make the table large enough for a job."""
    connection = start_cluster().connect()
    connection.execute("""
        CREATE TABLE manifests (id integer PRIMARY KEY, note text);
        INSERT INTO manifests SELECT n, CASE WHEN n > 5000 THEN repeat('x', 100000) END
          FROM generate_series(1, 5100) n;
        SET interlock.dml_mode = 'partitioned'""")
    connection.execute(statement)
    assert fetch_value(connection, "SELECT sum(length(note)) FROM manifests") == 5100 * 14400


def test_load_counts_the_size_of_generated_columns(start_cluster):
    connection = start_cluster().connect()
    connection.execute("""
        CREATE TABLE manifests (id integer PRIMARY KEY,
          note text GENERATED ALWAYS AS (repeat(md5(id::text), 450)) STORED);
        SET interlock.dml_mode = 'staged'""")
    connection.execute("INSERT INTO manifests SELECT generate_series(1, 5100)")
    assert fetch_value(connection, "SELECT sum(length(note)) FROM manifests") == 5100 * 14400
