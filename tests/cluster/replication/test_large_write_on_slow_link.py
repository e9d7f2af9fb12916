"""With survival, a write at another site commits although its log entry takes over 4 s to send."""

import contextlib
import re

import psycopg
import pytest

from bottleneck import Bottleneck
from port_reservation import reserve_ports
from region_cluster import RegionCluster, run_region_cluster
from support import BY_SITE

BYTES_PER_SECOND = 1_500_000
ROW_COUNT = 1000  # Of 10 KB.
ATTEMPT_COUNT = 3


class SlowLinkCluster(RegionCluster):
    """Each connection between regions carries BYTES_PER_SECOND."""

    def start(self):
        self.proxies = contextlib.ExitStack()

        def add_proxy(match):
            proxy_port = self.proxies.enter_context(reserve_ports(1))
            self.proxies.enter_context(
                Bottleneck(BYTES_PER_SECOND).serve_port(proxy_port, int(match[1]), is_shared=False))
            return f'{match[0]}, wan_host = "127.0.0.1", wan_port = {proxy_port}'

        self.config_path.write_text(
            re.sub(r"peer_port = (\d+)", add_proxy, self.config_path.read_text()))
        super().start()

    def close(self):
        super().close()
        self.proxies.close()


@pytest.mark.parametrize("survival, layout", [
    pytest.param("standby", [[1, 2], [2, 3], [3, 1]], id="standby"),
    pytest.param("voters", [[1, 2, 3], [2, 3, 1]], id="voters")])
def test_large_remote_write_commits(survival, layout):
    with run_region_cluster(layout, survival, SlowLinkCluster) as cluster:
        cluster.run_query("CREATE TABLE IF NOT EXISTS files (site int, id int, body text, "
                          f"PRIMARY KEY (site, id)) {BY_SITE}")
        cluster.run_query(f"INSERT INTO files SELECT 2, generate_series(1, {ROW_COUNT}), '' "
                          "ON CONFLICT DO NOTHING")
        connection = cluster.connect(1)
        errors = []
        while len(errors) < ATTEMPT_COUNT:
            cluster.run_query("UPDATE files SET body = '' WHERE site = 2 AND id = 1")
            try:
                connection.execute("UPDATE files SET body = repeat('x', 10000) WHERE site = 2")
                return
            except psycopg.errors.SerializationFailure as error:
                errors.append(str(error))
        pytest.fail(f"every attempt failed: {errors}")
