"""Temporary objects between sessions, and under faults. statements/temporary.sql has their SQL."""
from local_cluster import wait_until
from log_readers import follow_changes
from support import BY_SITE, SUCCESS, fetch_value, try_statement, try_transaction

ERASURE_EVENT = "erased the temporary objects of the lost session"


def count_rows(connection, table):
    return fetch_value(connection, f"SELECT count(*) FROM {table}")


def test_sessions_have_their_own_tables_and_wait_for_nobody(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    cluster.execute("CREATE TABLE slots (id int); CREATE ROLE clerk")
    first, second, lister, migrator = (cluster.connect() for _ in range(4))
    lister.execute("BEGIN; SELECT has_table_privilege('clerk', 'slots', 'SELECT'); "
                   "INSERT INTO slots VALUES (1)")
    for row_count, connection in enumerate((first, second), 1):
        connection.execute("BEGIN")
        connection.execute(f"CREATE TEMP TABLE slots AS SELECT generate_series(1, {row_count}) id")
    assert try_transaction(lister, "SELECT FROM slots", "COMMIT")
    assert fetch_value(first, "SELECT to_regclass('pg_temp.slots') IS NOT NULL")
    migrator.execute("CREATE TABLE routes (id int)")
    assert try_transaction(first, "INSERT INTO slots VALUES (7), (8)", "COMMIT")
    migrator.execute("BEGIN; DROP TABLE routes")
    second.execute("CREATE INDEX ON slots (id); COMMIT")
    migrator.execute("COMMIT")
    for _ in range(2):
        assert [count_rows(session, "slots") for session in (first, second, lister)] == [3, 2, 1]
    assert try_statement(lister, "TABLE pg_temp.slots") == "42P01"
    first.execute("DISCARD ALL")
    assert [count_rows(session, "slots") for session in (first, second)] == [1, 2]


def test_temporary_objects_need_no_other_site(start_cluster):
    cluster = start_cluster(2)
    connection = cluster.connect(2)
    connection.execute("CREATE TABLE routes AS SELECT 1 AS id")
    cluster.run_command("kill", site=1)
    connection.execute("CREATE TEMP TABLE staged (id serial PRIMARY KEY, route_id int)")
    connection.execute("SELECT setval('staged_id_seq', 6)")
    connection.execute("CREATE UNIQUE INDEX ON staged (route_id)")
    connection.execute("INSERT INTO staged (route_id) TABLE routes")
    connection.execute("ALTER TABLE staged ALTER route_id TYPE text")
    assert connection.execute("TABLE staged").fetchall() == [(7, "1")]
    connection.execute("DISCARD TEMP")


def test_change_of_another_session_invalidates_only_its_dependents(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    cluster.execute("""
        CREATE TABLE kept AS SELECT 1 AS a; CREATE TABLE replaced (a int, b int);
        CREATE SEQUENCE numbers; CREATE TYPE colour AS ENUM ('red'); CREATE DOMAIN weight AS int;
        CREATE TABLE numbered (id int);
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'""")
    connection = cluster.connect()
    connection.execute("""
        CREATE TEMP VIEW kept_view AS SELECT a FROM kept;
        CREATE TEMP VIEW inner_view AS SELECT b FROM replaced;
        CREATE TEMP VIEW outer_view AS SELECT b FROM inner_view;
        CREATE TEMP TABLE numbered (id bigint DEFAULT nextval('numbers'));
        CREATE TEMP TABLE painted (colour colour); CREATE TEMP TABLE weighed (weight weight);
        CREATE TEMP TABLE skipped (id int); CREATE TEMP TABLE plain AS TABLE kept;
        CREATE TRIGGER skip BEFORE INSERT ON skipped FOR EACH ROW EXECUTE FUNCTION skip()""")
    cluster.execute("""
        ALTER TABLE kept ADD b int; DROP TABLE replaced; CREATE TABLE replaced (a text, b text);
        DROP SEQUENCE numbers; DROP FUNCTION skip; DROP TYPE colour; DROP DOMAIN weight""", site=2)
    views, tables = ["inner_view", "outer_view"], ["numbered", "painted", "weighed", "skipped"]
    for _ in range(2):
        assert [count_rows(connection, name) for name in ("kept_view", "plain")] == [1, 1]
        for name in views + tables:
            assert try_statement(connection, f"TABLE {name}") == "55000", name
        connection.execute("TABLE information_schema.columns; TABLE pg_depend; TABLE pg_views")
        connection.execute("COMMENT ON TABLE plain IS 'a change of the temporary objects'")
    connection.execute(f"DROP VIEW {', '.join(views)}; DROP TABLE {', '.join(tables)}")
    connection.execute("CREATE TEMP VIEW inner_view AS TABLE replaced; TABLE inner_view")


def test_object_that_takes_the_name_of_a_dependency_is_not_used(start_cluster):
    cluster = start_cluster()
    definitions = """
        CREATE VIEW labels AS SELECT '{0}' AS a; CREATE SEQUENCE numbers;
        CREATE INDEX ids ON items (id); CREATE FUNCTION get_label() RETURNS text RETURN '{0}'"""
    cluster.execute("""
        CREATE TABLE items (id int); CREATE INDEX kept_ids ON items (id);
        CREATE VIEW kept AS SELECT 'old' AS a; CREATE FUNCTION get_kept() RETURNS text RETURN 'old';
        CREATE SEQUENCE kept_numbers;""" + definitions.format("old"))
    connection = cluster.connect()
    queries = {"of_view": "TABLE labels", "of_sequence": "SELECT nextval('numbers') + 0",
               "of_index": "SELECT 'ids'::regclass", "of_function": "SELECT get_label()"}
    for name, query in queries.items():
        connection.execute(f"CREATE TEMP VIEW {name} AS {query}")
    connection.execute("""CREATE TEMP VIEW of_kept AS SELECT a, get_kept(), nextval('kept_numbers'),
                          'kept_ids'::regclass::text FROM kept""")
    cluster.execute("""
        ALTER VIEW labels RENAME TO old_labels; ALTER SEQUENCE numbers RENAME TO old_numbers;
        ALTER INDEX ids RENAME TO old_ids; DROP FUNCTION get_label;
        CREATE OR REPLACE VIEW kept AS SELECT 'new' AS a;
        CREATE OR REPLACE FUNCTION get_kept() RETURNS text RETURN 'new';"""
                    + definitions.format("new"))
    assert {name: try_statement(connection, f"TABLE {name}")
            for name in queries} == dict.fromkeys(queries, "55000")
    assert connection.execute("TABLE of_kept").fetchall() == [("new", "new", 1, "kept_ids")]


def test_privileges_and_the_search_path_of_a_definer(start_cluster):
    cluster = start_cluster()
    cluster.execute("""
        CREATE USER clerk PASSWORD 'secret'; CREATE TABLE prices AS SELECT 1 AS price;
        CREATE VIEW offers AS TABLE prices; GRANT SELECT ON offers TO clerk;
        CREATE FUNCTION get_price() RETURNS int SECURITY DEFINER LANGUAGE sql
            SET search_path = public AS 'TABLE prices';
        CREATE FUNCTION add_prices() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$
            DECLARE price int; BEGIN EXECUTE 'TABLE prices' INTO price;
            RETURN price + (TABLE extra); END $$""")
    clerk = cluster.connect(user="clerk", password="secret")
    clerk.execute("CREATE TEMP TABLE prices (price int, id serial); INSERT INTO prices VALUES (0)")
    clerk.execute("CREATE TEMP TABLE extra AS SELECT 10")
    assert [fetch_value(clerk, query) for query in (
        "TABLE prices", "TABLE offers", "SELECT get_price()", "SELECT add_prices()")] == [
        0, 1, 1, 11]
    assert try_statement(clerk, "CREATE TEMP TABLE stolen AS TABLE public.prices") == "42501"
    cluster.execute("REVOKE TEMPORARY ON DATABASE interlock FROM PUBLIC")
    assert try_statement(clerk, "CREATE TEMP TABLE refused ()") == "42501"
    assert try_statement(clerk, "DISCARD TEMP") == SUCCESS


def test_feed_dump_and_jobs_never_take_a_temporary_table(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    cluster.execute("CREATE DATABASE other")
    connection = cluster.connect(dbname="other")
    connection.execute(f"CREATE TABLE slots (site int PRIMARY KEY) {BY_SITE}")
    with follow_changes(cluster, "--database", "other") as feed:
        connection.execute("CREATE TEMP TABLE slots (site int, id serial)")
        connection.execute("SET interlock.dml_mode = staged")
        with connection.cursor().copy("COPY slots (site) FROM STDIN") as copy:
            copy.write("2\n" * 30_000)
        connection.execute("CREATE TEMP TABLE sites AS SELECT DISTINCT site FROM slots")
        connection.execute("ALTER TABLE slots ALTER id TYPE bigint")
        connection.execute("SET interlock.dml_mode = partitioned")
        assert try_statement(connection, "DELETE FROM slots") == "0A000"
        connection.execute("RESET interlock.dml_mode")
        connection.execute("INSERT INTO public.slots TABLE sites")
        line = feed.read_transaction()
    assert [change["row"] for change in line["changes"]] == [{"site": "2"}]
    assert "definitions" not in line
    assert "sites" not in cluster.run_client("pg_dump", "other").stdout


def test_objects_survive_a_failover_and_end_with_their_node(start_cluster):
    cluster = start_cluster(1, 3)
    leader, follower = cluster.find_node("leader"), cluster.find_node("follower")
    lost, kept = cluster.connect(1, leader), cluster.connect(1, follower)
    for connection in (lost, kept):
        connection.execute("CREATE TEMP TABLE staged AS SELECT 1 AS id")
    lost_process_id = lost.info.backend_pid
    cluster.run_command("kill", site=1, node=leader)
    wait_until(lambda: try_statement(kept, "TABLE staged") == SUCCESS, 60)
    cluster.run_command("restart", site=1, node=leader)
    wait_until(lambda: all(node["is_serving"] for node in cluster.get_nodes()), 60)

    # Each thread searches at most once a minute, and a search can fail.
    def has_erased_lost_objects():
        with cluster.connect(1, leader) as connection:
            try_statement(connection, "CREATE TEMP TABLE staged ()")
        return f"{ERASURE_EVENT} {lost_process_id}" in cluster.read_log(1, leader)

    wait_until(has_erased_lost_objects, 200)
    assert count_rows(kept, "staged") == 1


def test_closed_session_leaves_nothing_for_the_search_of_lost_sessions(start_cluster):
    cluster = start_cluster(1)
    # The search reports sessions in the order of their process ids.
    closed, lost = sorted((cluster.connect(), cluster.connect()),
                          key=lambda connection: connection.info.backend_pid)
    closed_event, lost_event = (f'{ERASURE_EVENT} {connection.info.backend_pid}"'
                                for connection in (closed, lost))
    for connection in (closed, lost):
        connection.execute("CREATE TEMP TABLE staged (id serial)")
    query = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {closed.info.backend_pid}"
    closed.close()
    wait_until(lambda: fetch_value(lost, query) == 0, 60)
    for _ in range(100):  # Outlasts the cleanup, which takes two transactions of the same site.
        lost.execute("INSERT INTO staged DEFAULT VALUES")
    cluster.run_command("kill", site=1, node=1)
    cluster.run_command("restart", site=1, node=1)
    wait_until(lambda: all(node["is_serving"] for node in cluster.get_nodes()), 60)
    cluster.execute("CREATE TEMP TABLE staged ()")
    wait_until(lambda: lost_event in cluster.read_log(1, 1), 60)
    assert closed_event not in cluster.read_log(1, 1)


def test_savepoints_keep_copies_only_within_the_memory_budget(start_cluster):
    cluster = start_cluster(1)
    connection = cluster.connect()
    for index in range(8):
        connection.execute(f"CREATE TEMP VIEW wide{index} AS SELECT '{'x' * 500_000}'::text")
    for _ in range(2):  # The second transaction needs the memory that the first has released.
        connection.execute("BEGIN")
        outcomes = [try_statement(connection, f"SAVEPOINT s; CREATE TEMP SEQUENCE s{index}")
                    for index in range(50)]
        assert outcomes[0] == SUCCESS and "53200" in outcomes
        cluster.execute("CREATE TEMP TABLE staged (id serial)")
        connection.execute("ROLLBACK TO s; DROP VIEW wide0; ROLLBACK")
    connection.execute("DISCARD TEMP")


def test_job_is_not_failed_by_a_commit_action(start_cluster):
    """TRUNCATE copies the session's temporary definitions, for which the budget has no room."""
    cluster = start_cluster(1)
    connection = cluster.connect()
    connection.execute("CREATE TABLE items AS SELECT generate_series(1, 60000) AS id")
    connection.execute("CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS")
    for index in range(4):
        connection.execute(f"CREATE TEMP VIEW wide{index} AS SELECT '{'x' * 500_000}'::text")
    others = [cluster.connect() for _ in range(5)]
    for other, length in zip(others, (500_000, 500_000, 150_000, 150_000, 150_000)):
        other.execute(f"CREATE TEMP VIEW wide AS SELECT '{'x' * length}'::text")
        other.execute("BEGIN")
        assert any(try_statement(other, f"SAVEPOINT s; CREATE TEMP SEQUENCE s{index}") == "53200"
                   for index in range(2000))
        other.execute("ROLLBACK TO s")
    assert try_statement(connection, "INSERT INTO staged VALUES (1)") == "53200"
    connection.execute("CREATE INDEX ON items (id)")
    connection.execute("ALTER TABLE items ADD weight float8 DEFAULT random()")
    for other in others:
        other.execute("ROLLBACK")
    connection.execute("INSERT INTO staged VALUES (1)")
    assert count_rows(connection, "staged") == 0
