"""Weak table locks, FOR UPDATE of replicated rows, and SKIP LOCKED beyond lock escalation."""

import psycopg
import pytest

from support import BY_SITE, SUCCESS, create_counters, fetch_value, insert_series, try_statement

LOCK_TIMEOUT = "40P01"


@pytest.mark.parametrize("modes", ["READ WRITE", "READ ONLY", "READ ONLY DEFERRABLE"])
def test_weak_table_lock_outlasts_large_read(start_cluster, modes):
    cluster = start_cluster(2)
    holder, other = cluster.connect(1), cluster.connect(2)
    create_counters(holder, 2, 3000)
    holder.execute("CREATE TABLE seats (site integer PRIMARY KEY) "
                   "WITH (site_column = 'site', mirrored = true)")
    other.execute("SET statement_timeout = '1s'")
    holder.execute(f"BEGIN {modes}")
    holder.execute("LOCK TABLE counters IN ACCESS SHARE MODE")
    assert fetch_value(holder, "SELECT count(*) FROM counters") == 6000

    for change in ("ALTER TABLE counters DROP amount", "TRUNCATE counters", "DROP TABLE counters"):
        assert try_statement(other, change) in (LOCK_TIMEOUT, "57014")
    other.execute("RESET statement_timeout; UPDATE counters SET amount = 1 WHERE id = 1")
    holder.execute("COMMIT")
    other.execute("DROP TABLE counters")


def test_holder_of_weak_table_lock_changes_definition(start_cluster):
    connection = start_cluster().connect()
    create_counters(connection, 1, 1)
    connection.execute("BEGIN; LOCK TABLE counters IN ROW SHARE MODE")
    assert try_statement(connection, "ALTER TABLE counters DROP amount; COMMIT") == SUCCESS


def test_for_update_of_replicated_row_excludes_every_site(start_cluster):
    cluster = start_cluster(3)
    holder, *others = (cluster.connect(site) for site in (1, 1, 2, 3))
    create_counters(holder, 3, 1)
    holder.execute("CREATE TABLE tariffs (id integer PRIMARY KEY, code text UNIQUE, price integer) "
                   "WITH (replicated = true)")
    holder.execute("INSERT INTO tariffs VALUES (1, 'a', 10), (2, 'b', 20)")
    for other in others:
        other.execute("SET lock_timeout = '50ms'")
    for statement in (
            "SELECT * FROM tariffs WHERE id = 1 FOR UPDATE",
            "SELECT code FROM tariffs WHERE code = 'a' FOR NO KEY UPDATE",
            "SELECT * FROM tariffs ORDER BY id LIMIT 1 FOR UPDATE",
            "SELECT * FROM tariffs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
            "SELECT * FROM counters JOIN tariffs USING (id) WHERE site = 2 AND id = 1 FOR UPDATE",
            "UPDATE counters SET amount = (SELECT price FROM tariffs WHERE id = 1 FOR UPDATE) "
            "WHERE site = 2",
            "DO $$ BEGIN PERFORM FROM tariffs WHERE id = 1 FOR UPDATE; END $$"):
        holder.execute(f"BEGIN; {statement}")
        for other in others:
            query = "SELECT * FROM tariffs WHERE id = 1"
            assert try_statement(other, f"{query} FOR UPDATE") == LOCK_TIMEOUT, statement
            assert try_statement(other, f"{query} FOR SHARE NOWAIT") == "55P03", statement
            rows = other.execute("SELECT id FROM tariffs FOR SHARE SKIP LOCKED").fetchall()
            assert rows == [(2,)]
            other.execute(query)
        holder.execute("COMMIT")

    holder.execute("BEGIN; SELECT * FROM tariffs WHERE id = 2 FOR SHARE")
    query = "SELECT * FROM tariffs WHERE id = 2 FOR UPDATE"
    assert try_statement(others[2], f"{query} NOWAIT") == "55P03"
    assert try_statement(others[2], query) == LOCK_TIMEOUT


@pytest.mark.parametrize("row_count", [6000, 25000])
def test_writes_of_many_claimed_rows_skip_locked_rows(start_cluster, row_count):
    cluster = start_cluster()
    holder, consumer = cluster.connect(), cluster.connect()
    holder.execute("CREATE TABLE jobs (id integer PRIMARY KEY, state integer)")
    holder.execute("CREATE INDEX ON jobs (state)")
    insert_series(holder, "jobs", "n, 0", row_count)
    locked_ids = [1, 2, *range(100, row_count + 1, 100)]
    free_ids = sorted(set(range(1, row_count + 1)) - set(locked_ids))
    holder.execute("BEGIN")
    holder.execute("SELECT FROM jobs WHERE id = ANY (%s::integer[]) FOR UPDATE", [locked_ids])
    holder.execute("UPDATE jobs SET state = 1 WHERE id = 300")
    claim = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"

    consumer.execute("BEGIN")
    assert sorted(row[0] for row in consumer.execute(claim)) == free_ids
    assert cluster.connect().execute(claim).fetchall() == []
    deletion = consumer.execute("DELETE FROM jobs WHERE id = ANY (%s::integer[])", [free_ids])
    assert deletion.rowcount == len(free_ids)
    for statement in (
            "SELECT id FROM jobs WHERE state = 0 FOR SHARE SKIP LOCKED",
            f"UPDATE jobs SET state = 1 WHERE id IN ({claim})",
            f"WITH claimed AS ({claim}) UPDATE jobs SET state = 1 FROM claimed "
            "WHERE jobs.id = claimed.id",
            f"DELETE FROM jobs WHERE id = ANY (ARRAY({claim}))"):
        consumer.execute("ROLLBACK; BEGIN")
        assert consumer.execute(statement).rowcount == len(free_ids), statement


def test_claim_of_one_row_passes_many_locked_rows(start_cluster):
    cluster = start_cluster()
    holder, consumer = cluster.connect(), cluster.connect()
    create_counters(holder, 1, 30001)
    claim = "SELECT id FROM counters ORDER BY site, id LIMIT {} FOR UPDATE SKIP LOCKED"
    holder.execute("BEGIN; " + claim.format(30000))
    assert fetch_value(consumer, claim.format(1)) == 30001


@pytest.mark.xfail(strict=True, reason="BUG-48: the claim waits for the lock on the other copy")
def test_claim_skips_replicated_row_that_another_site_has_for_share(start_cluster):
    cluster = start_cluster(2)
    holder, consumer = cluster.connect(1), cluster.connect(2)
    holder.execute("CREATE TABLE tariffs (id integer PRIMARY KEY) WITH (replicated = true)")
    holder.execute("INSERT INTO tariffs VALUES (1), (2)")
    holder.execute("BEGIN; SELECT FROM tariffs WHERE id = 1 FOR SHARE")
    assert consumer.execute("SELECT id FROM tariffs FOR UPDATE SKIP LOCKED").fetchall() == [(2,)]


def test_claim_beyond_limit_of_row_locks(start_cluster):
    cluster = start_cluster()
    holder, consumer = cluster.connect(), cluster.connect()
    create_counters(holder, 1, 110_000)
    holder.execute("BEGIN; SELECT FROM counters WHERE site = 1 AND id IN (5, 108000) FOR UPDATE")
    claim = "SELECT id FROM counters WHERE site = 1 AND id % 5000 {} 1 FOR UPDATE SKIP LOCKED"
    assert consumer.execute("BEGIN").execute(claim.format("<>")).rowcount == 110_000 - 24
    assert holder.execute(claim.format("=")).rowcount == 22


def test_claim_of_alternate_rows(start_cluster):
    cluster = start_cluster()
    first, second = cluster.connect(), cluster.connect()
    create_counters(first, 1, 240_000)
    claim = "SELECT id FROM counters WHERE site = 1 AND {} FOR UPDATE SKIP LOCKED"
    assert first.execute("BEGIN").execute(claim.format("id % 2 = 0")).rowcount == 120_000
    assert second.execute(claim.format("id > 239000")).rowcount == 500


def test_claim_of_too_many_alternate_rows_is_refused(start_cluster):
    """A range over the last 10,000 of them would make other claims skip the rows in between."""
    cluster = start_cluster()
    first, second = cluster.connect(), cluster.connect()
    create_counters(first, 1, 520_000)
    claim = "SELECT id FROM counters WHERE site = 1 AND {} FOR UPDATE SKIP LOCKED"
    first.execute("BEGIN; SAVEPOINT before_claim")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="more than 250000 locks"):
        first.execute(claim.format("id % 2 = 0"))
    first.execute("ROLLBACK TO before_claim")
    assert second.execute(claim.format("id > 519000")).rowcount == 1000
    # The limit applies neither to adjacent rows nor to other statements.
    assert first.execute(claim.format("id > 519000")).rowcount == 1000
    assert first.execute("DELETE FROM counters WHERE site = 1 AND id IN (510001, 510003, 510005)"
                         ).rowcount == 3
    first.execute("COMMIT")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ProgramLimitExceeded,
                   reason="BUG-49: the locks of a refused claim count after ROLLBACK TO")
def test_small_claim_after_refused_claim(start_cluster):
    connection = start_cluster().connect()
    create_counters(connection, 1, 520_000)
    claim = "SELECT id FROM counters WHERE site = 1 AND id % 2 = {} FOR UPDATE SKIP LOCKED"
    connection.execute("BEGIN; SAVEPOINT before_claim")
    try_statement(connection, claim.format(0))
    connection.execute("ROLLBACK TO before_claim")
    assert connection.execute(claim.format("1 AND id > 519000 LIMIT 2")).rowcount == 2


@pytest.mark.parametrize("source, condition", [
    ("counters JOIN requests USING (id)", "true"),
    ("requests JOIN counters USING (id)", "true"),
    ("counters LEFT JOIN requests USING (id)", "requests.site IS NOT NULL"),
    ("counters", "EXISTS (SELECT FROM requests WHERE requests.id = counters.id)"),
    ("counters", "id IN (SELECT id FROM requests)"),
    ("counters", "is_requested(id)"),
])
def test_claim_across_sites_locks_only_the_rows_that_it_returns(start_cluster, source, condition):
    cluster = start_cluster(2)
    first, second = cluster.connect(1), cluster.connect(2)
    create_counters(first, 2, 10)
    first.execute(f"CREATE TABLE requests (site integer, id integer) {BY_SITE};"
                  "INSERT INTO requests VALUES (1, 2), (2, 4), (1, 6);"
                  "CREATE FUNCTION is_requested(key integer) RETURNS boolean STABLE "
                  "LANGUAGE plpgsql AS "
                  "'BEGIN RETURN EXISTS (SELECT FROM requests WHERE id = key); END'")
    second.execute("BEGIN; SELECT FROM counters WHERE site = 2 AND id = 6 FOR UPDATE")
    claimed_rows = first.execute("BEGIN").execute(
        f"SELECT counters.site, id FROM {source} WHERE {condition} ORDER BY 1, 2 "
        "FOR UPDATE OF counters SKIP LOCKED").fetchall()
    assert claimed_rows == [(1, 2), (1, 4), (1, 6), (2, 2), (2, 4)]
    assert second.execute("SELECT FROM counters FOR UPDATE SKIP LOCKED").rowcount == 15


def test_large_claim_across_sites_skips_locked_rows(start_cluster):
    cluster = start_cluster(2)
    holder, consumer = cluster.connect(2), cluster.connect(1)
    holder.execute("CREATE TABLE jobs (id integer PRIMARY KEY, state integer)")
    insert_series(holder, "jobs", "n, 0", 40_000)
    create_counters(consumer, 1, 40_000)
    holder.execute("BEGIN; UPDATE jobs SET state = 1 WHERE id = 39000")
    assert consumer.execute("SELECT state FROM counters JOIN jobs USING (id) WHERE site = 1 "
                            "FOR UPDATE OF jobs SKIP LOCKED").rowcount == 39_999
    holder.execute("SELECT FROM counters WHERE site = 1 AND id = 39000 FOR UPDATE")
    assert consumer.execute(
        "WITH claimed AS (SELECT id FROM counters WHERE site = 1 FOR UPDATE SKIP LOCKED) "
        "SELECT state FROM claimed LEFT JOIN jobs USING (id)").rowcount == 39_999
