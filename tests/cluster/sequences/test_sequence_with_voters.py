"""The cost of nextval() at a site whose voters are in several regions."""
import pytest

from support import SUCCESS, try_statement


@pytest.mark.xfail(strict=True, reason="K-37: each nextval() waits for another region")
def test_many_calls_share_round_trips(start_cluster):
    """300 round trips exceed the deadline of a transaction, and 30 the statement_timeout."""
    cluster = start_cluster(1, 3, rtt_ms="100:100", survival="voters")
    cluster.wait_until_protected()
    connection = cluster.connect()
    connection.execute("CREATE SEQUENCE tickets")
    connection.execute("SET statement_timeout = '3s'")
    assert try_statement(
        connection, "SELECT nextval('tickets') FROM generate_series(1, 300)") == SUCCESS
