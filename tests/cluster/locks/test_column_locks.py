"""Which statements on one row wait for each other, and what they leave behind."""
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support import BY_SITE, try_statement

ROW = "WHERE site = 2 AND id = 1"
BOOK = f"UPDATE {{t}} SET booked = booked + 1, note = 'booked' {ROW}"
# Each adds 1 to `booked`, and none reads it.
RESERVATIONS = {
    "assignment": BOOK,
    "returning": BOOK + " RETURNING price, note",
    "other_condition": BOOK + " AND price IS NOT NULL",
    "linear_condition": BOOK + " AND 3 * (booked + 1) - held <= 2.5 * capacity",
    "product_condition": BOOK + " AND booked <= 2 * capacity + 1",
    "own_column": f"UPDATE {{t}} SET booked = booked + price - 6 {ROW}",
    "unique_index": "UPDATE {t} SET booked = booked + 1 WHERE site = 2 AND code = 'c1'",
    "several_keys": "UPDATE {t} SET booked = booked + 1 WHERE site = 2 AND id IN (1, 2)",
    "range": "UPDATE {t} SET booked = booked + 1 WHERE site = 2 AND id < 3",
    "subquery": "UPDATE {t} SET booked = booked + (SELECT price - 6 FROM {t} WHERE site = 2 "
                f"AND id = 2) {ROW}",
    "guarded_subquery": "UPDATE {t} SET booked = booked + (SELECT price - 6 FROM {t} "
                        f"WHERE site = 2 AND id = 2) {ROW} AND booked < 5",
    "correlated_subquery": "UPDATE {t} t SET booked = booked + (SELECT price - 6 FROM {t} "
                           f"WHERE site = 3 AND id = t.id) {ROW}",
    "join": "UPDATE {t} t SET booked = t.booked + o.price - 6 FROM {t} o "
            "WHERE t.site = 2 AND t.id = 1 AND o.site = 2 AND o.id = 2",
    "remote_join": "UPDATE {t} t SET booked = t.booked + o.price - 6 FROM {t} o "
                   "WHERE t.site = 2 AND t.id = o.id AND o.site = 3 AND o.id = 1",
    "guarded_join": "UPDATE {t} t SET booked = booked + v.amount FROM (VALUES (1, 1), (2, 1)) "
                    "v (id, amount) WHERE site = 2 AND t.id = v.id AND booked + v.amount <= 5",
    "upsert": "INSERT INTO {t} AS t VALUES (2, 1, 'c1', 7, 10, 1, 0) ON CONFLICT (site, id) "
              "DO UPDATE SET booked = t.booked + excluded.booked, note = excluded.note",
    "variable": "DO $$ DECLARE amount integer := 1; BEGIN "
                f"UPDATE {{t}} SET booked = booked + amount {ROW}; END $$",
}


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"""
        CREATE TABLE {table_name} (
            site integer, id integer, code text, price integer, capacity integer, booked integer,
            held numeric(6,1), note text, PRIMARY KEY (site, id), UNIQUE (site, code),
            CHECK (booked + 2 * held <= capacity)) {BY_SITE};
        INSERT INTO {table_name} SELECT site, id, 'c' || id, 7, 10, 0, 0
        FROM generate_series(2, 3) site, generate_series(1, 2) id""")
    yield table_name
    cluster.execute(f"DROP TABLE {table_name}")


def has_conflict(cluster, table, held_statement, statement):
    """Runs `statement` while the transaction of `held_statement` is open, and commits both."""
    with cluster.connect(2) as holder, cluster.connect(2) as other:
        # It waits until the setup's locks are released at every site.
        holder.execute(f"SELECT count(*) FROM {table}")
        holder.execute("BEGIN")
        holder.execute(f"DELETE FROM {table} WHERE site = 1 AND id = 0")  # Keeps its read locks.
        holder.execute(held_statement.format(t=table))
        other.execute("SET lock_timeout = '100ms'; BEGIN")
        other.execute(f"DELETE FROM {table} WHERE site = 1 AND id = 1")
        try:
            other.execute(statement.format(t=table))
        except errors.DeadlockDetected:
            return True
        finally:
            holder.execute("COMMIT")
            other.execute("COMMIT")
        return False


@pytest.mark.parametrize("name", RESERVATIONS)
def test_reservations_do_not_wait_for_each_other(cluster, table, name):
    assert not has_conflict(cluster, table, RESERVATIONS[name], RESERVATIONS[name])
    assert cluster.execute(f"SELECT booked FROM {table} {ROW}") == [(2,)]


@pytest.mark.parametrize("first, second, expected", [
    (BOOK, f"SELECT price, capacity FROM {{t}} {ROW}", False),
    (BOOK, "SELECT sum(price) FROM {t} WHERE site = 2", False),
    (BOOK, "SELECT price FROM {t} WHERE site = 2 AND code = 'c1'", False),
    (BOOK, f"SELECT price FROM (SELECT *, booked + 1 FROM {{t}}) t {ROW}", False),
    (BOOK, "SELECT a.price FROM {t} a JOIN {t} b USING (site, id) WHERE site = 2", False),
    (BOOK, f"UPDATE {{t}} SET price = price * 2 {ROW}", False),
    (BOOK, "INSERT INTO {t} VALUES (2, 1) ON CONFLICT DO NOTHING", False),
    (BOOK + " RETURNING booked", f"SELECT price FROM {{t}} {ROW}", False),
    (f"SELECT FROM {{t}} {ROW} FOR UPDATE", f"SELECT price FROM {{t}} {ROW}", False),
    (f"SELECT FROM {{t}} {ROW} FOR SHARE", f"SELECT FROM {{t}} {ROW} FOR SHARE", False),
    (BOOK, f"SELECT booked FROM {{t}} {ROW}", True),
    (BOOK, "SELECT id FROM {t} WHERE site = 2 AND note IS NULL", True),
    (BOOK, f"UPDATE {{t}} SET capacity = 20 {ROW}", True),
    (BOOK, f"UPDATE {{t}} SET held = held + 4.6 {ROW}", True),
    (BOOK, f"SELECT FROM {{t}} {ROW} FOR SHARE", True),
    (BOOK, f"SELECT FROM {{t}} {ROW} FOR UPDATE", True),
    (f"SELECT FROM {{t}} {ROW} FOR UPDATE", f"SELECT FROM {{t}} {ROW} FOR UPDATE", True),
    (f"SELECT FROM {{t}} {ROW} FOR UPDATE", f"SELECT FROM {{t}} {ROW} FOR SHARE", True),
    (f"SELECT FROM {{t}} {ROW}", f"DELETE FROM {{t}} {ROW}", True),
    (f"UPDATE {{t}} SET code = 'a' {ROW}", f"UPDATE {{t}} SET code = 'b' {ROW}", True),
    (f"UPDATE {{t}} SET price = price {ROW}", f"UPDATE {{t}} SET price = price {ROW}", True),
])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_conflicts(cluster, table, first, second, expected, is_reversed):
    statements = (second, first) if is_reversed else (first, second)
    assert has_conflict(cluster, table, *statements) == expected


@pytest.mark.parametrize("source_site", [2, 3])
@pytest.mark.parametrize("amount, expected", [("20 - 9 * o.id", 2), ("9 * o.id - 7", 2), ("3", 3)])
def test_join_writes_one_row_that_passes_the_counter_condition(cluster, table, source_site, amount,
                                                               expected):
    assert cluster.execute(
        f"UPDATE {table} t SET booked = t.booked + {amount} FROM {table} o WHERE t.site = 2 AND "
        f"t.id = 1 AND o.site = {source_site} AND t.booked + {amount} < 5 RETURNING t.id") == [(1,)]
    assert cluster.execute(f"SELECT booked FROM {table} {ROW}") == [(expected,)]


def test_last_commit_wins_and_each_transaction_reads_its_own_assignment(cluster, table):
    with cluster.connect(1) as first, cluster.connect(3) as second:
        for connection, note in (first, "first"), (second, "second"):
            connection.execute(f"BEGIN; UPDATE {table} SET note = '{note}' {ROW}")
            assert connection.execute(f"SELECT note FROM {table} {ROW}").fetchall() == [(note,)]
        second.execute("COMMIT")
        first.execute("COMMIT")
    assert cluster.execute(f"SELECT note FROM {table} {ROW}") == [("first",)]


def test_concurrent_updates_of_added_columns(cluster, table):
    """The row lacks all these columns, and c50 and c58 share a bit of the lock's masks."""
    cluster.execute(f"ALTER TABLE {table} " + ", ".join(
        f"ADD c{index} integer DEFAULT {index if index % 2 == 0 else 'NULL'}"
        for index in range(62)))
    assert not has_conflict(cluster, table, f"UPDATE {{t}} SET c61 = 1, c50 = 2 {ROW}",
                            f"UPDATE {{t}} SET c2 = c2 + 1, c58 = 4 {ROW}")
    assert cluster.execute(f"SELECT c0, c1, c2, c50, c58, c60, c61 FROM {table} {ROW}") == [
        (0, None, 3, 2, 4, 60, 1)]


def run_concurrently(cluster, statement):
    """Runs `statement` 36 times, and returns how often it violated a CHECK."""
    def run_client(client):
        violation_count = 0
        with cluster.connect(1 + client % 3) as connection:
            connection.execute("SET lock_timeout = '20s'")
            for _ in range(6):
                try:
                    connection.execute(statement)
                except errors.CheckViolation:
                    violation_count += 1
        return violation_count

    with ThreadPoolExecutor(6) as pool:
        return sum(pool.map(run_client, range(6)))


def test_sold_out_row_causes_no_deadlock(cluster, table):
    assert run_concurrently(cluster, BOOK.format(t=table)) == 26
    assert cluster.execute(f"SELECT booked FROM {table} {ROW}") == [(10,)]


@pytest.mark.parametrize("setup", [
    f"UPDATE {{t}} SET note = repeat('n', 20000) {ROW}",
    "INSERT INTO {t} SELECT 2, id, id, 7, 10 FROM generate_series(3, 1500) id"])
@pytest.mark.parametrize("condition", [ROW, "WHERE site = 2"])
def test_updates_that_need_whole_rows_cause_no_deadlock(cluster, table, setup, condition):
    cluster.execute(setup.format(t=table))
    run_concurrently(cluster, f"UPDATE {table} SET price = 8 {condition}")
    run_concurrently(cluster, f"UPDATE {table} SET capacity = capacity + 1, price = 9 {condition}")
    assert cluster.execute(f"SELECT DISTINCT capacity, price FROM {table} {condition}") == [(46, 9)]


def test_failing_row_shows_no_unlocked_column(cluster, table_name):
    """The detail would otherwise mix the row that the transaction has read with a later one."""
    writer, refused = cluster.connect(1), cluster.connect(1)
    writer.execute(f"""
        CREATE TABLE {table_name} (id integer PRIMARY KEY, amount integer CHECK (amount >= 0),
                                   note text);
        INSERT INTO {table_name} VALUES (1, 0, 'first')""")
    refused.execute("BEGIN; SAVEPOINT before_update")
    with pytest.raises(errors.CheckViolation) as failure:
        refused.execute(f"UPDATE {table_name} SET amount = -1 WHERE id = 1")
    assert failure.value.diag.message_detail == "Failing row contains (1, -1, first)."
    writer.execute("SET lock_timeout = '50ms'")
    assert try_statement(writer, f"UPDATE {table_name} SET note = 'second' WHERE id = 1") == "40P01"
    refused.execute("ROLLBACK")
