"""The change stream leaves a slow network's queue short, so that heartbeats pass it in time."""

import re

from bottleneck import Bottleneck
from local_cluster import wait_until
from port_reservation import reserve_ports
from support import BY_SITE, fetch_value

BYTES_PER_SECOND = 4 << 20


def test_bulk_load_into_mirrored_table_does_not_fill_the_network_queue(start_cluster):
    cluster = start_cluster(2, is_manual=True, is_started=False)
    config = cluster.config_path.read_text()
    peer_port = int(re.findall(r"peer_port = (\d+)", config)[1])
    bottleneck = Bottleneck(BYTES_PER_SECOND)
    with reserve_ports(1) as proxy_port, bottleneck.serve_port(proxy_port, peer_port):
        cluster.config_path.write_text(config.replace(
            f"peer_port = {peer_port}",
            f'peer_port = {peer_port}, wan_host = "127.0.0.1", wan_port = {proxy_port}'))
        for site in (1, 2):
            cluster.create_node(site)
        assert cluster.poll_query(f"CREATE TABLE notes (site int, note text) {BY_SITE}",
                                  timeout_s=60)
        assert cluster.poll_query("ALTER TABLE notes SET (mirrored = true)", timeout_s=60)
        wait_until(lambda: cluster.poll_query(
            "SELECT count(*) FROM interlock_mirrors WHERE lag_ms < 1000",
            timeout_s=60).fetchone() == (2,), 60)
        connection = cluster.connect()
        # 20 MB that do not compress, in one log entry.
        connection.execute(
            "INSERT INTO notes SELECT 1, string_agg(md5(n::text), '') "
            "FROM generate_series(1, 640000) n GROUP BY n / 1000")
        wait_until(lambda: bottleneck.total_bytes > 16 << 20, 120)
        assert fetch_value(connection, "SELECT count(*) FROM notes WHERE site = 1") == 641
        assert bottleneck.max_queued_bytes < 2 * BYTES_PER_SECOND  # A site is unreachable at 2 s.
