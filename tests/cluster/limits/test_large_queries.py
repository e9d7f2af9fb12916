"""Queries whose results take many pages, and whose sorts, joins and groups exceed the memory."""
import hashlib

import psycopg
import pytest

from servers import run_cluster
from support import BY_SITE

ROW_COUNT = 240_000
# A third of the rows is at each site. `other` is a permutation of `id`.
ROWS = f"""SELECT 1 + n % 3, n, n * 7919 % {ROW_COUNT}, nullif(n % 1000, 7),
                  repeat((n * 2654435761 % 4294967291)::text, 3)
           FROM generate_series(0::bigint, {ROW_COUNT - 1}) n"""


@pytest.fixture(scope="module")
def servers(postgresql):
    with run_cluster(3, rtt_ms="4:8", settings=["node.query_memory_mib=16"],
                     uses_driver_defaults=True) as cluster:
        for server, placement in ((cluster, BY_SITE), (postgresql, "")):
            collation = "" if placement else 'COLLATE "C"'
            server.execute(f"""
                CREATE TABLE large (site integer, id bigint, other bigint, kind integer,
                                    label text {collation}, PRIMARY KEY (site, id)) {placement};
                CREATE INDEX ON large (other);
                INSERT INTO large {ROWS}""")
        postgresql.execute("ANALYZE large")
        yield cluster, postgresql
        postgresql.execute("DROP TABLE large")


def compute_digest(server, query):
    lines = server.run_client("psql", "-Xc", f"COPY ({query}) TO STDOUT").stdout.splitlines()
    if "ORDER BY" not in query.rsplit(")", 1)[-1]:
        lines.sort()
    return len(lines), hashlib.md5("\n".join(lines).encode()).hexdigest()


@pytest.mark.parametrize("query", [
    "SELECT * FROM large",
    "SELECT id, label FROM large WHERE id % 7 <> 0 ORDER BY id DESC",
    "SELECT label, other FROM large WHERE other >= 1000 ORDER BY other",
    "SELECT id, label FROM large ORDER BY id LIMIT 100000 OFFSET 5",
    "SELECT * FROM large ORDER BY kind DESC, label",
    "SELECT * FROM large ORDER BY label LIMIT 150000",
    "SELECT label, count(*), sum(id), min(kind) FROM large GROUP BY label",
    "SELECT kind, count(DISTINCT label), sum(DISTINCT id % 50), max(id) FROM large GROUP BY kind",
    "SELECT a.id, b.label FROM large a JOIN large b ON b.id = a.other",
    "SELECT a.id, b.label FROM large a LEFT JOIN large b ON (b.site, b.id) = (a.site, a.other)",
    "SELECT a.label, b.label FROM large a FULL JOIN large b ON b.id + 1000 = a.id * 2",
    "SELECT a.id FROM large a WHERE NOT EXISTS "
    "(SELECT FROM large b WHERE b.label = repeat((a.kind * 2654435761 % 4294967291)::text, 3))",
    "SELECT a.id, b.id FROM large a JOIN large b ON b.site = a.site AND b.label = a.label",
    "SELECT id, (SELECT label FROM large b WHERE b.other = a.id ORDER BY b.id LIMIT 1) "
    "FROM large a WHERE id < 5000",
    "WITH w AS MATERIALIZED (SELECT label FROM large) SELECT * FROM w UNION ALL SELECT * FROM w",
    "SELECT id, rank() OVER (ORDER BY label), count(*) OVER () FROM large",
], ids=["scan", "descending", "index", "limit", "sort", "top_n", "group", "distinct", "lookup",
        "site_lookup", "full_join", "anti_join", "site_hash_join", "correlated", "with", "window"])
def test_result_equals_that_of_postgresql(servers, query):
    cluster, postgresql = servers
    assert compute_digest(cluster, query) == compute_digest(postgresql, query)


def test_insert_does_not_read_its_own_rows_in_later_pages(servers):
    with servers[0].connect() as connection, connection.transaction(force_rollback=True):
        assert connection.execute(
            "INSERT INTO large SELECT site, id + 1000000, other, kind, label FROM large"
        ).rowcount == ROW_COUNT


def test_cursor_resumes_a_paged_read(servers):
    with servers[0].connect() as connection, connection.transaction():
        with connection.cursor("pages") as cursor:
            cursor.itersize = 50_000
            cursor.execute("SELECT id, label FROM large ORDER BY id")
            assert [row_id for row_id, _ in cursor] == list(range(ROW_COUNT))


def test_step_that_cannot_spill_names_the_setting(servers):
    with pytest.raises(psycopg.errors.OutOfMemory, match="node.query_memory_mib=16"):
        servers[0].execute("WITH RECURSIVE r (n) AS (SELECT n FROM generate_series(1, 2000000) n "
                           "UNION SELECT n FROM r) SELECT count(*) FROM r")


def test_explain_analyze_counts_the_rounds_of_pages(servers):
    lines = [line for line, in servers[0].execute("EXPLAIN ANALYZE SELECT * FROM large")]
    round_count = sum(line.startswith("Round ") for line in lines)
    assert round_count > 1
    assert lines[-2:] == [f"Rows: {ROW_COUNT}",
                          f"WAN rounds from site 1, commit included: {round_count}"]
