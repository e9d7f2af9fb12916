"""A terminated session still sends the answer to what it has committed."""

import pytest

from local_cluster import poll_until
from support import fetch_value


@pytest.mark.parametrize("is_extended", [False, True])
def test_committed_result_is_sent_whole(start_cluster, is_extended):
    cluster = start_cluster()
    observer, connection = cluster.connect(), cluster.connect()
    observer.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    # The text of the rows exceeds the sockets' buffers. Their stored form is one small page.
    outputs = ", ".join(["0::numeric(1000, 1000)"] * 6)
    sql = f"INSERT INTO notes SELECT generate_series(1, 3000) RETURNING {outputs}".encode()
    if is_extended:
        connection.pgconn.send_query_params(sql, [])
    else:
        connection.pgconn.send_query(sql)
    assert poll_until(lambda: fetch_value(observer, "SELECT count(*) FROM notes"), 60) == 3000
    observer.execute("SELECT pg_terminate_backend(%s, 5000)", [connection.info.backend_pid])
    result = connection.pgconn.get_result()
    assert (result.command_status, result.ntuples) == (b"INSERT 0 3000", 3000), result.error_message
