"""Weak table locks, FOR UPDATE of replicated rows, and SKIP LOCKED beyond lock escalation."""

import pytest

from support import SUCCESS, create_counters, fetch_value, insert_series, try_statement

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


@pytest.mark.parametrize("has_second_claim", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, reason="BUG-49: above 100,000 locks, a claim also locks unclaimed rows"))])
def test_claim_beyond_limit_of_row_locks(start_cluster, has_second_claim):
    cluster = start_cluster()
    holder, consumer = cluster.connect(), cluster.connect()
    create_counters(holder, 1, 110_000)
    holder.execute("BEGIN; SELECT FROM counters WHERE site = 1 AND id IN (5, 108000) FOR UPDATE")
    claim = "SELECT id FROM counters WHERE site = 1 AND id {} 105000 FOR UPDATE SKIP LOCKED"
    assert consumer.execute("BEGIN").execute(claim.format("<>")).rowcount == 110_000 - 3
    if has_second_claim:
        assert holder.execute(claim.format("=")).rowcount == 1
