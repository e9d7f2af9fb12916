"""Jobs can be watched and canceled from any site, and are part of a backup."""
import datetime
import re

import psycopg
import pytest

from browser import get_text, open_web_page
from http_client import fetch_status
from local_cluster import poll_until, wait_until
from log_readers import create_backup, follow_changes
from support import (BY_SITE, RETRYABLE_ERRORS, SUCCESS, fetch_value, insert_series, start_call,
                     try_statement)

CREATE_INDEX = "CREATE INDEX ticket_codes ON tickets (code)"
DESCRIPTION = 'build of index "ticket_codes" on "tickets"'
LIST_INDEXES = "SELECT indisvalid FROM pg_index WHERE NOT indisprimary"
RUNNING_JOB = "SELECT job_id FROM interlock_jobs WHERE state = 'running' AND fraction_completed > 0"


def create_tickets(start_cluster, rows_per_site, rtt_ms):
    cluster = start_cluster(2, rtt_ms=rtt_ms)
    connection = cluster.connect()
    connection.execute("CREATE TABLE tickets (site integer, id integer, code integer, "
                       f"PRIMARY KEY (site, id)) {BY_SITE}")
    for site in cluster.sites:
        insert_series(connection, "tickets", f"{site}, n, n", rows_per_site)
    return cluster


def start_slow_build(cluster, connection):
    """Returns the future SQLSTATE and the job id of a build that takes 8 rows a round trip."""
    connection.execute("SET interlock.job_step_rows = 1")
    build = start_call(try_statement, connection, CREATE_INDEX)
    return build, wait_until(lambda: cluster.execute(RUNNING_JOB, site=2))[0][0]


def is_refused_during_build(connection, statement):
    """Returns False after a conflict with a step of the build."""
    with pytest.raises(RETRYABLE_ERRORS) as error:
        connection.execute(statement)
    connection.rollback()
    return "is still being built" in str(error.value)


def list_jobs(cluster, columns, site=1):
    return cluster.execute(f"SELECT {columns} FROM interlock_jobs ORDER BY start_time", site=site)


def test_job_is_watched_and_canceled_from_another_site(start_cluster):
    cluster = create_tickets(start_cluster, 20_000, "40")
    builder = cluster.connect()
    notices = []
    builder.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    build, job_id = start_slow_build(cluster, builder)

    assert list_jobs(cluster, "site, description, user_name, end_time, error", site=2) == [
        (1, DESCRIPTION, "admin", None, None)]
    wait_until(lambda: notices)
    assert re.fullmatch(rf"job {job_id} is \d+% complete", notices[0])
    job, = fetch_status(cluster, cluster.wait_for_leader(2))["views"]["interlock_jobs"]
    assert (job["job_id"], job["state"]) == (str(job_id), "running")
    assert 0 < job["fraction_completed"] < 1
    with open_web_page(cluster, cluster.wait_for_leader(2)) as driver:
        wait_until(lambda: re.search(rf"{job_id}.*ticket_codes.*running.*\d%",
                                     get_text(driver, "#jobs"), re.DOTALL))

    assert cluster.execute("SELECT interlock_cancel_job(%s)", [job_id], site=2) == [(True,)]
    assert build.result() == "57014"
    wait_until(lambda: list_jobs(cluster, "state, error") == [
        ("canceled", "canceling job due to user request")])
    assert cluster.execute(LIST_INDEXES) == []
    assert cluster.execute("SELECT interlock_cancel_job(%s), interlock_cancel_job(-1), "
                           "interlock_cancel_job(NULL)", [job_id]) == [(False, False, None)]


def test_truncation_and_rewrites_do_not_publish_an_unfinished_index(start_cluster):
    cluster = create_tickets(start_cluster, 20_000, "40")
    builder, other = cluster.connect(), cluster.connect(2)
    builder.execute("SET interlock.job_step_rows = 1")
    build = start_call(try_statement, builder, "CREATE INDEX ON tickets ((code + 1))")
    [(job_id,)] = wait_until(lambda: cluster.execute(RUNNING_JOB, site=2))

    for statement in ("ALTER TABLE tickets ALTER code TYPE bigint",
                      "ALTER TABLE tickets ADD score float DEFAULT random()",
                      "BEGIN; TRUNCATE tickets"):
        wait_until(lambda: is_refused_during_build(other, statement))
    truncation = start_call(try_statement, other, "TRUNCATE tickets")
    assert not poll_until(truncation.done, 1)
    assert cluster.execute("SELECT interlock_cancel_job(%s)", [job_id]) == [(True,)]
    assert (build.result(), truncation.result()) == ("57014", SUCCESS)
    assert other.execute(LIST_INDEXES).fetchall() == []
    assert fetch_value(other, "SELECT count(*) FROM tickets") == 0


def test_finished_jobs_keep_their_outcomes(start_cluster):
    cluster = create_tickets(start_cluster, 10, "4")
    connection = cluster.connect()
    connection.execute(CREATE_INDEX)
    assert try_statement(connection, "CREATE UNIQUE INDEX u ON tickets (site, (id % 2))") == "23505"
    assert list_jobs(cluster, "state, fraction_completed = 1, error", site=2) == [
        ("succeeded", True, None), ("failed", False, 'could not create unique index "u"')]
    for age, is_ordered in list_jobs(cluster, "now() - start_time, start_time <= end_time"):
        assert is_ordered and abs(age) < datetime.timedelta(minutes=10)
    for value in (0, 5001, "many"):
        assert try_statement(connection, f"SET interlock.job_step_rows = {value}") == "22023"


def test_site_keeps_only_its_latest_finished_jobs(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE tickets (code integer)")
    for number in range(203):
        connection.execute(f"CREATE INDEX index_{number} ON tickets (code)")
        connection.execute(f"DROP INDEX index_{number}")
    wait_until(lambda: list_jobs(cluster, "description") == [
        (f'build of index "index_{number}" on "tickets"',) for number in range(3, 203)])


def test_job_is_read_and_canceled_with_the_privileges_of_a_session(start_cluster):
    cluster = create_tickets(start_cluster, 20_000, "40")
    for user, options in (("owner", ""), ("clerk", ""), ("operator", "IN ROLE pg_signal_backend")):
        cluster.execute(f"CREATE USER {user} PASSWORD 'secret' {options}")
    cluster.execute("ALTER TABLE tickets OWNER TO owner")
    cluster.execute("GRANT CREATE ON SCHEMA public TO owner")
    owner, other_owner, clerk, operator = (cluster.connect(user=user, password="secret") for user in
                                           ("owner", "owner", "clerk", "operator"))

    for builder, refused, permitted in ((owner, clerk, other_owner), (owner, clerk, operator),
                                        (cluster.connect(), operator, cluster.connect())):
        build, job_id = start_slow_build(cluster, builder)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            refused.execute("SELECT interlock_cancel_job(%s)", [job_id])
        assert cluster.execute(RUNNING_JOB) == [(job_id,)]
        assert fetch_value(permitted, f"SELECT interlock_cancel_job({job_id})")
        assert build.result() == "57014"
        wait_until(lambda: cluster.execute(LIST_INDEXES) == [])

    query = "SELECT description, error IS NOT NULL FROM interlock_jobs ORDER BY start_time"
    hidden = ("<insufficient privilege>", False)
    assert clerk.execute(query).fetchall() == [hidden] * 3
    assert owner.execute(query).fetchall() == [(DESCRIPTION, True)] * 2 + [hidden]


def test_backup_resumes_a_job_and_feeds_and_dumps_omit_it(start_cluster, tmp_path):
    row_count = 3000
    cluster = create_tickets(start_cluster, row_count, "300")
    with follow_changes(cluster) as feed:
        build, job_id = start_slow_build(cluster, cluster.connect())
        cluster.execute("UPDATE tickets SET code = 0 WHERE site = 1 AND id = %s", [row_count])
        create_backup(cluster, tmp_path)
        dump = cluster.run_client("pg_dump").stdout
        assert cluster.execute("SELECT interlock_cancel_job(%s)", [job_id]) == [(True,)]
        assert build.result() == "57014"
        assert try_statement(cluster.connect(), "DELETE FROM tickets WHERE id = 1") == SUCCESS
        operations = []
        while "delete" not in operations:
            operations += [change["operation"] for change in feed.read_changes()]
    assert [name for name in operations if name != "define"] == ["upsert", "delete", "delete"]
    assert "ticket_codes" not in dump and "interlock_jobs" not in dump

    restored = start_cluster(2, rtt_ms="0", is_started=False)
    restored.run_command("up", "--restore", tmp_path / "backup", "--base-port", restored.base_port,
                         "--rtt-ms", restored.rtt_ms, "--nodes-per-site", 1)
    wait_until(lambda: list_jobs(restored, "job_id, state") == [(job_id, "succeeded")], 120)
    query = "SELECT count(*) FROM tickets WHERE code >= 1"
    assert "ticket_codes" in str(restored.execute(f"EXPLAIN {query}"))
    assert restored.execute(query) == [(2 * row_count - 1,)]
