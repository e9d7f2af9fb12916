"""Later schema changes of a transaction travel with its next round to each site."""
import pytest

from log_readers import follow_changes
from support import BY_SITE, SUCCESS, fetch_value, try_statement


def list_migration(table_count):
    """Returns 5 statements for each table, as a framework sends them."""
    return [statement for number in range(table_count) for statement in (
        f"CREATE TABLE t{number} (id bigserial PRIMARY KEY, name text NOT NULL, parent_id bigint)",
        f"CREATE INDEX ON t{number} (parent_id)",
        f"ALTER TABLE t{number} ADD FOREIGN KEY (parent_id) REFERENCES t{number // 2}",
        f"ALTER TABLE t{number} ADD code varchar(10) UNIQUE",
        f"COMMENT ON TABLE t{number} IS 'table {number}'")]


@pytest.mark.parametrize("site", [1, 2])
def test_migration_takes_a_fixed_number_of_round_trips(start_cluster, site):
    """With a round trip for each statement, it would take four times the deadline."""
    cluster = start_cluster(2, rtt_ms="500:500")
    connection = cluster.connect(site)
    for statement in ["BEGIN", *list_migration(40), "COMMIT"]:
        connection.execute(statement)
    other = cluster.connect(3 - site)
    assert fetch_value(other, "SELECT obj_description('t39'::regclass)") == "table 39"
    assert try_statement(other, "INSERT INTO t39 (name, parent_id) VALUES ('a', 7)") == "23503"


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_deferred_changes_precede_writes_and_follow_savepoints(start_cluster, is_mirrored):
    cluster = start_cluster(3, rtt_ms="1:2")
    connection = cluster.connect(2)
    connection.execute(f"CREATE TABLE old (site int PRIMARY KEY) WITH (site_column = 'site', "
                       f"mirrored = {is_mirrored})")
    with follow_changes(cluster) as feed:
        for statement in f"""
BEGIN
INSERT INTO old VALUES (1), (3)
CREATE TABLE first (site int PRIMARY KEY) {BY_SITE}
CREATE TABLE second (site int PRIMARY KEY) {BY_SITE}
SAVEPOINT point
DROP TABLE first
CREATE TABLE undone (site int PRIMARY KEY) {BY_SITE}
INSERT INTO undone VALUES (3)
ALTER TABLE second ADD undone int
ROLLBACK TO point
ALTER TABLE second ADD kept int DEFAULT 7
INSERT INTO second TABLE old
ALTER TABLE old ADD kept int
ALTER TABLE old RENAME TO renamed
TRUNCATE first
COMMIT""".strip().splitlines():
            connection.execute(statement)
        assert sum(change["operation"] == "upsert" for change in feed.read_changes()) == 4
    for site in cluster.sites:
        other = cluster.connect(site)
        assert other.execute("TABLE second ORDER BY 1").fetchall() == [(1, 7), (3, 7)]
        assert try_statement(other, "TABLE first; SELECT kept FROM renamed") == SUCCESS
        assert try_statement(other, "TABLE undone") == "42P01"


def test_deferred_changes_abort_with_their_transaction(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    connection = cluster.connect(1)
    for statement in ["BEGIN", *list_migration(2)]:
        connection.execute(statement)
    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=2)
    assert try_statement(connection, "COMMIT") == "40001"
    for site in cluster.sites:
        assert cluster.poll_query("SELECT FROM pg_tables WHERE schemaname = 'public'", site,
                                  timeout_s=60).rowcount == 0
