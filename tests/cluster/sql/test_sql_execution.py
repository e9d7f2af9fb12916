"""Where statements run, what they lock, and schema changes beside other sessions."""
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ERRORS
from wire_client import SYNC, WireClient, encode_bind, encode_execute, encode_parse


@pytest.fixture
def table(cluster, table_name):
    """Rows 1 to 100 at each site, with a secondary index on `code`."""
    cluster.execute(f"""
        CREATE TABLE {table_name} (site integer, id bigint, code integer, note text,
            stock integer DEFAULT 10 CHECK (stock >= 0), PRIMARY KEY (site, id)) {BY_SITE};
        CREATE INDEX {table_name}_code ON {table_name} (code);
        INSERT INTO {table_name} SELECT s, n, n * 10 FROM generate_series(1, 3) s,
            generate_series(1, 100) n""")
    yield table_name
    cluster.execute(f"DROP TABLE {table_name}")


def explain(cluster, table, statement):
    rows = cluster.execute("EXPLAIN " + statement.format(t=table))
    return [line.replace(table, "t") for line, in rows]


@pytest.mark.parametrize("statement, step, wan_round_count", [
    ("SELECT * FROM {t} WHERE site = 1 AND id = 5",
     "Read t using t_pkey: site 1; 1 key; shared lock", 0),
    ("SELECT * FROM {t} WHERE id IN (5, 6, 5) AND site > 1 FOR UPDATE",
     "Read t using t_pkey: sites 2,3; 4 keys; exclusive lock", 1),
    ("SELECT * FROM {t} WHERE (site, id) IN ((1, 2), (3, 4))",
     "Read t using t_pkey: sites 1,3; 2 keys; shared lock", 1),
    ("SELECT sum(stock) FROM {t} WHERE code BETWEEN 10 AND 50",
     "Aggregate t using t_code: sites 1,2,3; 3 ranges; shared lock", 1),
    ("UPDATE {t} SET stock = stock - 1 WHERE site = 2 AND id = 5 AND stock >= 1",
     "Update t using t_pkey with a filter: site 2; 1 key; reservation lock", 1),
    ("UPDATE {t} SET stock = stock - 1 WHERE site = 2 AND id = 5 RETURNING stock",
     "Update t using t_pkey: site 2; 1 key; exclusive lock", 1),
    ("DELETE FROM {t} WHERE site = 1",
     "Delete from t using t_pkey: site 1; 1 range; exclusive lock", 0),
    ("INSERT INTO {t} VALUES (1, 200), (3, 200)",
     "Insert into t: sites 1,3; 2 keys; exclusive lock", 1),
])
def test_explain_shows_sites_keys_and_lock_mode(cluster, table, statement, step, wan_round_count):
    assert explain(cluster, table, statement) == [
        f"Round 1 ({'WAN' if wan_round_count else 'local'})", f"  {step}",
        f"WAN rounds from site 1, commit included: {wan_round_count}"]
    assert cluster.execute(f"SELECT count(*), sum(stock) FROM {table}") == [(300, 3000)]


@pytest.mark.parametrize("statement", [
    "SELECT b.note FROM {t} a JOIN {t} b ON b.id = a.code WHERE a.site = 1 AND a.id = 1",
    "SELECT b.note FROM {t} b JOIN {t} a ON b.id = a.code WHERE a.site = 1 AND a.id = 1",
    "SELECT (SELECT max(note) FROM {t} WHERE id = a.code) FROM {t} a WHERE site = 1 AND id = 1",
])
def test_keys_from_other_rows_take_a_second_round(cluster, table, statement):
    lines = explain(cluster, table, statement)
    assert lines[:3] == ["Round 1 (local)", "  Read t using t_pkey: site 1; 1 key; shared lock",
                         "Round 2 (WAN)"]
    assert lines[3].endswith("t_pkey: sites and keys from earlier results; shared lock")
    assert lines[4:] == ["WAN rounds from site 1, commit included: at most 1"]


def test_function_runs_in_one_round_and_follows_its_replacement(cluster, table):
    def define_function(amount):
        cluster.execute(f"""
            CREATE OR REPLACE FUNCTION {table}_take(a integer, b integer) RETURNS bigint
            BEGIN ATOMIC
                UPDATE {table} SET stock = stock - {amount} WHERE site = a AND id = 1;
                UPDATE {table} SET note = 'taken' WHERE site = b AND id = 2 RETURNING id;
            END""")

    define_function(1)
    assert explain(cluster, table, "SELECT {t}_take(2, 3)") == [
        "Round 1 (WAN)",
        "  Update t using t_pkey: site 2; 1 key; reservation lock",
        "  Update t using t_pkey: site 3; 1 key; assignment lock",
        "WAN rounds from site 1, commit included: 1"]
    with cluster.connect(site=2) as connection:
        call = f"SELECT {table}_take(%s, %s)"
        assert connection.execute(call, [2, 3], prepare=True).fetchall() == [(2,)]
        define_function(5)
        connection.execute(call, [2, 3], prepare=True)
        connection.execute(f"SELECT {table}_take(2, 3) FROM {table} WHERE id = 500")
        define_function(1)
        connection.execute(f"SELECT {table}_take(2, 3) FROM {table} WHERE id = 50")
    assert cluster.execute(f"SELECT stock FROM {table} WHERE site = 2 AND id = 1") == [(1,)]
    cluster.execute(f"DROP FUNCTION {table}_take")


@pytest.mark.parametrize("holder, compatible, conflicting", [
    ("SELECT * FROM {t} WHERE id = 500", "INSERT INTO {t} VALUES (2, 501)",
     "INSERT INTO {t} VALUES (2, 500)"),
    ("SELECT * FROM {t} WHERE site = 2 AND id > 90", "DELETE FROM {t} WHERE id = 90",
     "INSERT INTO {t} VALUES (2, 500)"),
    ("WITH c AS (SELECT id FROM {t} WHERE site = 2 AND id < 9 FOR SHARE) "
     "SELECT * FROM c WHERE id = 1", "DELETE FROM {t} WHERE id = 9",
     "DELETE FROM {t} WHERE id = 8"),
    ("SELECT * FROM {t} WHERE code < 30", "INSERT INTO {t} VALUES (2, 500, 30)",
     "UPDATE {t} SET code = 5 WHERE site = 3 AND id = 50"),
    ("SELECT * FROM {t} WHERE site = 2 ORDER BY id LIMIT 3", "DELETE FROM {t} WHERE id = 4",
     "INSERT INTO {t} VALUES (2, 0)"),
    ("SELECT * FROM {t} WHERE site = 2 AND id % 10 = 5 ORDER BY id DESC LIMIT 1 OFFSET 1",
     "DELETE FROM {t} WHERE id = 84", "DELETE FROM {t} WHERE id = 85"),
    ("SELECT * FROM {t} WHERE site = 2 ORDER BY code LIMIT 3", "DELETE FROM {t} WHERE id = 4",
     "INSERT INTO {t} VALUES (2, 500, 25)"),
    ("SELECT * FROM {t} WHERE site = 2 AND id > 98 LIMIT 3", "DELETE FROM {t} WHERE id = 98",
     "INSERT INTO {t} VALUES (2, 500)"),
    ("UPDATE {t} SET stock = stock - 1 WHERE id = 1",
     "UPDATE {t} SET stock = stock - 2 WHERE id = 1",
     "SELECT stock FROM {t} WHERE site = 3 AND id = 1"),
])
def test_statement_locks_only_what_it_needs(cluster, table, holder, compatible, conflicting):
    with cluster.connect(autocommit=False) as first, cluster.connect(site=2) as second:
        # Only a transaction that has written is sure to lock what it reads.
        write_nothing = f"DELETE FROM {table} WHERE site = 1 AND id = NULL; "
        first.execute(write_nothing + holder.format(t=table))
        second.execute("SET lock_timeout = '100ms'")
        second.execute(write_nothing + compatible.format(t=table))
        with pytest.raises(psycopg.errors.DeadlockDetected):
            second.execute(write_nothing + conflicting.format(t=table))


@pytest.mark.parametrize("order_column", ["id", "code"])
def test_queue_consumers_take_each_row_once_and_never_deadlock(cluster, table, order_column):
    def consume_rows(_):
        ids = []
        with cluster.connect(autocommit=False) as connection:
            connection.execute("SET lock_timeout = '20s'")
            while row := connection.execute(f"SELECT id FROM {table} WHERE site = 1 ORDER BY "
                                            f"{order_column} LIMIT 1 FOR UPDATE").fetchone():
                connection.execute(f"DELETE FROM {table} WHERE site = 1 AND id = %s", row)
                connection.commit()
                ids += row
        return ids

    with ThreadPoolExecutor(6) as executor:
        consumed_ids = [key for ids in executor.map(consume_rows, range(6)) for key in ids]
    assert sorted(consumed_ids) == list(range(1, 101))


def test_appends_after_the_last_row_never_repeat_a_value(cluster, table):
    """Each transaction reads with LIMIT the range into which the others insert."""
    def append_rows(client):
        with cluster.connect(autocommit=False) as connection:
            key = 1000 * client
            while key < 1000 * client + 20:
                try:
                    code, = connection.execute(f"SELECT code FROM {table} WHERE site = 1 "
                                               "ORDER BY code DESC LIMIT 1").fetchone()
                    connection.execute(f"INSERT INTO {table} VALUES (1, {key}, {code + 1})")
                    connection.commit()
                    key += 1
                except RETRYABLE_ERRORS:
                    connection.rollback()

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(append_rows, [1, 2, 3]))
    assert (cluster.execute(f"SELECT code FROM {table} WHERE code > 1000 ORDER BY code")
            == [(code,) for code in range(1001, 1061)])


def test_unique_index_built_online_finds_a_duplicate_in_concurrent_chunks(cluster, table):
    cluster.execute(f"INSERT INTO {table} SELECT 2, n, n * 10 FROM generate_series(101, 60000) n")
    cluster.execute(f"UPDATE {table} SET code = 120000 WHERE site = 2 AND id = 22000")
    statement = f"CREATE UNIQUE INDEX ON {table} (site, code)"
    with pytest.raises(psycopg.errors.UniqueViolation, match="120000"):
        cluster.execute(statement)
    cluster.execute(f"UPDATE {table} SET code = 1 WHERE site = 2 AND id = 22000")
    cluster.execute(f"DROP INDEX {table}_code")
    cluster.execute(statement)
    assert (cluster.execute(f"SELECT count(*) FROM {table} WHERE site = 2 AND code > 0")
            == [(60000,)])


def test_row_must_name_an_existing_site(cluster, table):
    for source in ("VALUES (1, 200), (4, 200)", "SELECT 0, generate_series(200, 201)"):
        with pytest.raises(psycopg.errors.CheckViolation, match="must be from 1 to 3"):
            cluster.execute(f"INSERT INTO {table} {source}")
    cluster.execute(f"CREATE TABLE {table}_2 (site int, id int PRIMARY KEY) {BY_SITE}")
    with pytest.raises(psycopg.errors.CheckViolation, match="must be from 1 to 3"):
        cluster.execute(f"INSERT INTO {table}_2 VALUES (4, 1)")
    cluster.execute(f"DROP TABLE {table}_2")


def test_identity_values_are_unique_across_sites(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer, id serial, PRIMARY KEY (site, id)) "
                    + BY_SITE)

    def insert_rows(site):
        with cluster.connect(site) as connection:
            for _ in range(10):
                connection.execute(f"INSERT INTO {table_name} SELECT 1 FROM generate_series(1, 70)")

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(insert_rows, [1, 2, 3]))
    assert cluster.execute(f"SELECT count(DISTINCT id) FROM {table_name}") == [(2100,)]


def test_index_built_online_has_the_rows_written_meanwhile(cluster, table):
    for site in (1, 2, 3):
        cluster.execute(f"INSERT INTO {table} SELECT {site}, n, 0, 'n' || n "
                        "FROM generate_series(101, 20000) n")
    is_built = threading.Event()
    # On a busy machine, connecting can take longer than the build.
    connections = {site: cluster.connect(site) for site in (1, 2, 3)}

    def write_rows(site):
        commit_count = 0
        with connections[site] as connection:
            while not is_built.is_set():
                key = commit_count * 7919 % 20000
                try:
                    connection.execute(f"""
                        UPDATE {table} SET note = 'u{commit_count}'
                            WHERE site = {site} AND id = {key};
                        DELETE FROM {table} WHERE site = {site} AND id = {key + 1};
                        INSERT INTO {table} VALUES ({site}, {-commit_count}, 0, 'i')""")
                    commit_count += 1
                except RETRYABLE_ERRORS:
                    pass
        return commit_count

    with ThreadPoolExecutor(3) as executor:
        commit_counts = executor.map(write_rows, [1, 2, 3])
        try:
            cluster.execute(f"CREATE INDEX {table}_note ON {table} (note)")
        finally:
            is_built.set()
        assert min(commit_counts) > 0
    by_index = "SELECT site, id, note FROM {t} WHERE note >= ''"
    assert "t_note" in explain(cluster, table, by_index)[1]
    assert (sorted(cluster.execute(by_index.format(t=table)))
            == cluster.execute(f"SELECT site, id, note FROM {table} WHERE note IS NOT NULL"))


@pytest.mark.parametrize("statement, sqlstate", [
    ("SELECT " + "1+" * 100000 + "1", "54001"),
    ("SELECT " + "1+" * 450 + "1", "54001"),
    ("SELECT " + "(" * 100000 + "1" + ")" * 100000, "54001"),
    ("SELECT " + "(SELECT " * 5000 + "1" + ")" * 5000, "54001"),
    ("SELECT " + "(" * 40 + "true" + " BETWEEN false AND true)" * 40, "54001"),
    ("SELECT 1 ORDER BY " + "1+1," * 100000 + "1", "54011"),
    ("SELECT 1 IN (" + "1," * 600000 + "1)", "54000"),
], ids=["operators", "depth", "parentheses", "subqueries", "between", "sort_keys", "tokens"])
def test_statement_past_a_limit_is_refused(cluster, statement, sqlstate):
    with cluster.connect() as connection:
        with pytest.raises(psycopg.Error) as failure:
            connection.execute(statement)
        assert failure.value.sqlstate == sqlstate
        assert connection.execute("SELECT " + "(SELECT " * 150 + "1" + ")" * 150).fetchone() == (1,)


@pytest.mark.parametrize("statement", [
    "SELECT count(*) FROM generate_series(1, 9000000000000000000)",
    "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b",
    "SELECT max(length(repeat('x', 10000000 + n))) FROM generate_series(1, 1000000) n",
    "SELECT n FROM generate_series(1, 1000000000) n ORDER BY random() OFFSET 1000000000",
    "WITH RECURSIVE r AS (SELECT 1 UNION ALL SELECT * FROM r) SELECT count(*) FROM r",
], ids=["series", "join", "strings", "sort", "recursion"])
def test_statement_timeout_ends_work_on_the_gateway(cluster, statement):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = 200")
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            connection.execute(statement)
        connection.execute("RESET statement_timeout")
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_query_writes_for_no_row_that_the_client_does_not_fetch(cluster, table):
    cluster.execute(f"""CREATE FUNCTION {table}_erase(n bigint) RETURNS bigint
        BEGIN ATOMIC DELETE FROM {table} WHERE site = 2 AND id = n RETURNING id; END""")
    query = f"SELECT {table}_erase(id) FROM {table} WHERE site = 1 AND id <= 2"
    with cluster.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {query} FOR UPDATE")
    with WireClient(cluster) as client:
        for limit, expected_errors, expected_count in [(1, [("E", "0A000")], 300), (2, [], 298)]:
            replies = client.exchange(encode_parse(query), encode_bind(),
                                      encode_execute(limit=limit), SYNC)
            assert [reply for reply in replies if reply[0] == "E"] == expected_errors
            assert cluster.execute(f"SELECT count(*) FROM {table}") == [(expected_count,)]
    cluster.execute(f"DROP FUNCTION {table}_erase")


def test_condition_that_distinguishes_equal_values_does_not_change_their_partition(cluster):
    """PostgreSQL 15 moves both conditions into the subquery, and so is no reference here."""
    numbers = "(VALUES (1.0, 1), (1.00, 2)) numbers (n, position)"
    assert cluster.execute(f"""SELECT count FROM (SELECT n, count(*) OVER (PARTITION BY n)
        FROM {numbers}) s WHERE scale(n) = 1""") == [(2,)]
    assert cluster.execute(f"""SELECT n FROM (SELECT DISTINCT ON (n) n FROM {numbers}
        ORDER BY n, position) s WHERE scale(n) = 2""") == []


def test_handler_does_not_miss_a_column_that_another_node_added(cluster, table):
    block = f"""DO $$ BEGIN UPDATE {table} SET added = 1 WHERE site = 1 AND id = 1;
        EXCEPTION WHEN undefined_column THEN NULL; END $$"""
    with cluster.connect(site=2) as connection:
        connection.execute(block)
        cluster.execute(f"ALTER TABLE {table} ADD COLUMN added integer")
        connection.execute(block)
    assert cluster.execute(f"SELECT count(added) FROM {table}") == [(1,)]


def test_explain_follows_the_branches_loops_and_mirrors_of_a_procedure(cluster, table):
    cluster.execute(f"""
        CREATE PROCEDURE {table}_take(n integer) LANGUAGE plpgsql AS $$
        DECLARE total integer := 0; value integer;
        BEGIN
            PERFORM FROM {table} WHERE site = 1 AND id = 1;
            IF NOT FOUND THEN RETURN; END IF;
            FOR i IN 1..n LOOP
                UPDATE {table} SET note = 'a' WHERE site = 2 AND id = i RETURNING code INTO value;
                total := total + value;
            END LOOP;
        END $$""")

    def list_rounds(statement):
        return [line.split(" ", 2)[2] for line in explain(cluster, table, statement)
                if line.startswith(("Round", "WAN"))]

    total = "from site 1, commit included: "
    assert list_rounds("CALL {t}_take(2)") == ["(local)", *["(WAN)"] * 3, total + "at most 3"]
    assert list_rounds("ANALYZE CALL {t}_take(2)") == [
        "(local)", *["(WAN: not_mirrored)"] * 2, "(WAN)", total + "3"]
    cluster.execute(f"ALTER TABLE {table} SET (mirrored = true)")
    mirrored_rounds = ["(local)", *["(answered here)"] * 2, "(WAN)"]
    assert list_rounds("CALL {t}_take(2)") == [*mirrored_rounds, total + "at most 1"]
    wait_until(lambda: list_rounds("(ANALYZE) CALL {t}_take(2)") == [*mirrored_rounds, total + "1"])
    cluster.execute(f"DROP PROCEDURE {table}_take")
