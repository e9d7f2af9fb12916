"""Many clients reserve ranges of one sequence at the same time."""
import pytest

from client_group import USER_NAME, ClientGroup, create_group_user
from local_cluster import poll_until

CLIENT_COUNT = 45
RUN_SECONDS = 18


@pytest.mark.xfail(strict=False, reason="STR-4: every reservation gets 40P01 on the sequence")
def test_retrying_clients_reserve_their_ranges(start_cluster):
    """Each client retries the idiom of docs/sql.md until it has one range."""
    cluster = start_cluster(3, 1, rtt_ms="100:100")
    connection = cluster.connect()
    create_group_user(connection)
    connection.execute("CREATE SEQUENCE tickets")
    connection.execute(f"GRANT ALL ON tickets TO {USER_NAME}")
    # 10 clients reserve about one range a second. A third of that rate suffices.
    min_commit_count = RUN_SECONDS // 3

    group = ClientGroup(cluster, CLIENT_COUNT, sites=(1, 2, 3))
    with group.run_statement("SELECT setval('tickets', nextval('tickets') + 99)"):
        poll_until(lambda: len(group.commit_times) >= min_commit_count, RUN_SECONDS)
    assert len(group.commit_times) >= min_commit_count, (group.commit_times, group.error_counts)
