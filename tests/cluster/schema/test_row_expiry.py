"""The option ttl_expression deletes rows by itself."""
import pytest

from local_cluster import poll_until, wait_until
from support import BY_SITE, SUCCESS, assert_script_results, fetch_value, try_statement

OPTION = "ttl_expression = $$created_at + interval '3 months'$$"
EXPIRY = "SELECT ttl_expression FROM interlock_tables WHERE table_name = 'holds'"
TABLES = {
    "scanned": ("PRIMARY KEY (site, id)", BY_SITE),
    "indexed": ("PRIMARY KEY (site, id), UNIQUE (site, created_at, id)", BY_SITE),
    "global_key": ("PRIMARY KEY (id)", BY_SITE),
    "keyless": ("CHECK (true)", ""),
    "replicated": ("PRIMARY KEY (id)", "WITH (replicated = true)"),
}


def test_only_expired_rows_are_deleted(start_cluster):
    cluster = start_cluster(2, rtt_ms="2")
    connection = cluster.connect()
    for name, (key, options) in TABLES.items():
        connection.execute(f"""
            CREATE TABLE {name} (site int NOT NULL, id int, created_at timestamp, {key}) {options};
            INSERT INTO {name} SELECT 1 + id % 2, id,
              nullif(id % 5, 0) * interval '-32 days' + now() FROM generate_series(1, 6000) id""")
    connection.execute(";".join(f"ALTER TABLE {name} SET ({OPTION})" for name in TABLES))

    def list_remainders():
        return {name: cluster.execute(f"SELECT id % 5, count(*) FROM {name} GROUP BY 1 ORDER BY 1",
                                      site=2) for name in TABLES}
    expected = dict.fromkeys(TABLES, [(0, 1200), (1, 1200), (2, 1200)])
    poll_until(lambda: list_remainders() == expected, 60)
    assert list_remainders() == expected


def test_index_on_a_cast_column_hides_no_expired_row(start_cluster):
    cluster = start_cluster()
    for name, column_type, expression, value in (
            ("texts", "text", "x::timestamptz", "'Jan 5 2000'"),
            ("days", "timestamptz", "x::date",
             "(now() - interval '12 hours')::date + interval '23:59:59.999999'")):
        cluster.execute(f"""
            CREATE TABLE {name} (x {column_type} PRIMARY KEY)
              WITH (ttl_expression = '{expression}');
            INSERT INTO {name} VALUES ({value}), ('2999-01-01')""")
    wait_until(lambda: cluster.execute("SELECT x::date::text FROM texts UNION ALL SELECT "
                                       "x::date::text FROM days") == [("2999-01-01",)] * 2)


def test_local_time_expires_once_it_has_passed_in_every_zone(start_cluster):
    connection = start_cluster().connect(options="-c TimeZone=Etc/GMT+12")
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    definitions = {  # The type of x, and the expression.
        "plain": ("timestamp", "x + interval '1 hour'"), "days": ("date", "x + 2"),
        "casts": ("timestamp", "x::timestamptz + interval '1 hour'"),
        "mixed": ("timestamp", "coalesce(renewed_at, x) + interval '1 hour'"),
        "failing": ("timestamp", "x + interval '1 hour' * (id / id)"),
        "altered": ("timestamptz", "x + interval '1 hour'"),
        "exact": ("timestamp", "x AT TIME ZONE 'UTC' + interval '1 hour'")}
    script = [f"""
        CREATE TABLE {name} (id int PRIMARY KEY, x {column_type}, renewed_at timestamptz)
          WITH (ttl_expression = $${expression}$$);
        INSERT INTO {name} VALUES (0, NULL), (1, now()),
          (2, now() - interval '{"2 days" if name == "days" else "61 minutes"}')"""
              for name, (column_type, expression) in definitions.items()]
    connection.execute(";".join(script + ["ALTER TABLE altered ALTER x TYPE timestamp"]))
    assert sum("12 hours" in warning for warning in warnings) == len(definitions) - 1

    def list_remainders():
        return {name: fetch_value(connection, f"SELECT array_agg(id ORDER BY id) FROM {name}")
                for name in definitions}
    wait_until(lambda: all(2 not in ids for ids in list_remainders().values()))
    assert list_remainders() == dict.fromkeys(definitions, [0, 1]) | {"exact": [0]}


def test_deletion_runs_triggers_and_foreign_keys(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE holds (id int PRIMARY KEY, created_at date) WITH ({OPTION});
        CREATE TABLE seats (hold int REFERENCES holds ON DELETE CASCADE);
        CREATE TABLE payments (hold int REFERENCES holds);
        CREATE TABLE history (id int);
        CREATE FUNCTION record_hold() RETURNS trigger LANGUAGE plpgsql AS
          $$ BEGIN INSERT INTO history VALUES (OLD.id); RETURN OLD; END $$;
        CREATE TRIGGER record AFTER DELETE ON holds FOR EACH ROW EXECUTE FUNCTION record_hold();
        INSERT INTO holds SELECT generate_series(1, 20), '2020-01-01';
        INSERT INTO seats SELECT id FROM holds; INSERT INTO payments VALUES (1), (12)""")
    wait_until(lambda: "could not delete expired rows" in cluster.read_log(), 60)
    assert connection.execute("TABLE seats ORDER BY 1").fetchall() == [(1,), (12,)]
    assert fetch_value(connection, "SELECT sum(id) FROM history") == 210 - 13


def test_rows_that_cannot_expire_do_not_keep_the_others(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("""
        CREATE TABLE tokens (id int PRIMARY KEY, expiry text);
        INSERT INTO tokens SELECT id, (ARRAY['never', '2020-01-01', '2999-01-01', NULL])[id % 4 + 1]
          FROM generate_series(1, 6000) id;
        CREATE TABLE permits (id int PRIMARY KEY, created_at date);
        CREATE INDEX ON permits (created_at);
        INSERT INTO permits VALUES (0, '5000000-01-01'), (1, '4700-01-01 BC');
        CREATE TABLE holds (id int PRIMARY KEY, created_at date);
        CREATE TABLE payments (hold int PRIMARY KEY REFERENCES holds);
        INSERT INTO holds SELECT generate_series(1, 1100), '2020-01-01';
        INSERT INTO payments SELECT generate_series(1, 1010)""")
    # The bound for the index of permits is out of range, and so is the expiry of its first row.
    connection.execute("""
        ALTER TABLE tokens SET (ttl_expression = 'expiry::date');
        ALTER TABLE permits SET (ttl_expression = $$created_at + interval '6000 years'$$);
        ALTER TABLE holds SET (ttl_expression = 'created_at')""")

    def list_remainders():
        return [cluster.execute(query) for query in (
            "SELECT id % 4, count(*) FROM tokens GROUP BY 1 ORDER BY 1", "SELECT id FROM permits",
            "SELECT count(*) FROM holds")]
    expected = [[(0, 1500), (2, 1500), (3, 1500)], [(0,)], [(1010,)]]
    poll_until(lambda: list_remainders() == expected, 120)
    assert list_remainders() == expected
    wait_until(lambda: "invalid input syntax for type date" in cluster.read_log(), 60)


def test_dump_restores_the_option_last(start_cluster, postgresql):
    """Otherwise an expired row could be deleted before its foreign key protects it again."""
    source, target = start_cluster(), start_cluster()
    source.execute(f"""
        CREATE TABLE holds (id int PRIMARY KEY, created_at date) WITH ({OPTION});
        CREATE TABLE payments (hold int REFERENCES holds)""")
    dump = source.run_client("pg_dump", "--no-owner", "--clean", "--if-exists").stdout
    assert dump.index("CREATE POLICY ttl_expression") > dump.index("FOREIGN KEY")
    for server in (target, target, postgresql):
        server.run_client("psql", "-X", "-v", "ON_ERROR_STOP=1", input=dump)
    query = "SELECT pg_get_expr(polqual, polrelid) FROM pg_policy"
    assert target.execute(query) == source.execute(query) == postgresql.execute(query)
    assert target.execute(EXPIRY)[0][0].startswith("created_at + ")


def test_only_the_owner_changes_the_policy(start_cluster):
    policy = "CREATE POLICY ttl_expression ON holds FOR DELETE"
    assert_script_results(start_cluster().connect(), f"""
CREATE TABLE holds (created_at date)
CREATE ROLE clerk
GRANT ALL ON holds TO clerk
{policy} USING (created_at <= current_date)
-- expected: ERROR 0A000
{policy} TO clerk USING (created_at <= now())
-- expected: ERROR 0A000
CREATE POLICY other ON holds FOR DELETE USING (created_at <= now())
-- expected: ERROR 0A000
SET ROLE clerk
{policy} USING (created_at <= now())
-- expected: ERROR 42501
RESET ROLE
{policy} USING (created_at <= now())
{policy} USING (created_at <= now())
-- expected: ERROR 42710
SET ROLE clerk
DROP POLICY ttl_expression ON holds
-- expected: ERROR 42501
RESET ROLE
DROP POLICY ttl_expression ON holds
{EXPIRY}
-- expected: NULL
DROP POLICY ttl_expression ON holds
-- expected: ERROR 42704""")


def test_expression_follows_schema_changes(start_cluster):
    connection = start_cluster().connect()
    connection.execute(f"CREATE TABLE holds (id int, created_at timestamp) WITH ({OPTION})")
    connection.execute("ALTER TABLE holds RENAME created_at TO held_at")
    assert fetch_value(connection, EXPIRY).startswith("held_at + ")
    for actions, expected in [("ALTER held_at TYPE timestamptz", SUCCESS),
                              ("ALTER held_at TYPE time", "42804"), ("DROP held_at", "2BP01")]:
        assert try_statement(connection, f"ALTER TABLE holds {actions}") == expected
    for actions in ["RESET (ttl_expression)", "DROP held_at CASCADE"]:
        connection.execute("ALTER TABLE holds SET (ttl_expression = 'held_at')")
        connection.execute(f"ALTER TABLE holds {actions}")
        assert fetch_value(connection, EXPIRY) is None


@pytest.mark.parametrize("value, expected", [
    ("'id'", "42804"), ("'missing'", "42703"), ("'now()'", "22023"), ("90", "22023"),
    ("$$held_at + random() * interval '1 day'$$", "22023"), ("'held_at), (held_at'", "42601"),
    ("''", "42601"), ("'SELECT now()'", "0A000")])
def test_invalid_expression_is_refused(cluster, table_name, value, expected):
    assert try_statement(cluster.connect(), f"CREATE TABLE {table_name} (id int, held_at date) "
                                            f"WITH (ttl_expression = {value})") == expected


def test_local_time_in_a_cast_array_does_not_expire_early(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE holds (id integer PRIMARY KEY, deadlines timestamp[])")
    connection.execute("SET TimeZone = 'America/Los_Angeles'")
    connection.execute("""INSERT INTO holds VALUES
        (1, ARRAY[localtimestamp + interval '1 hour']),
        (2, ARRAY[localtimestamp - interval '2 days'])""")
    connection.execute("ALTER TABLE holds SET (ttl_expression = $$(deadlines::timestamptz[])[1]$$)")
    wait_until(lambda: not fetch_value(connection, "SELECT count(*) FROM holds WHERE id = 2"))
    assert connection.execute("SELECT id FROM holds").fetchall() == [(1,)]
