"""The change stream leaves a slow network's queue short, so that heartbeats pass it in time."""

import asyncio
import contextlib
import re
import threading
import time

from local_cluster import wait_until
from port_reservation import reserve_ports
from support import BY_SITE, fetch_value

BYTES_PER_SECOND = 4 << 20


class Bottleneck:
    """A TCP proxy whose connections share one unbounded queue, from clients to the server."""

    def __init__(self):
        self.idle_time = 0  # When the queue will be empty.
        self.max_queued_bytes = 0
        self.total_bytes = 0

    async def forward_bytes(self, reader, writer, is_limited):
        chunks = asyncio.Queue()

        async def write_chunks():
            while chunk := await chunks.get():
                await asyncio.sleep(chunk[0] - time.monotonic())
                writer.write(chunk[1])
            writer.close()

        writing = asyncio.create_task(write_chunks())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 14):
                now = time.monotonic()
                if is_limited:
                    self.total_bytes += len(data)
                    self.idle_time = max(self.idle_time, now) + len(data) / BYTES_PER_SECOND
                    self.max_queued_bytes = max(self.max_queued_bytes,
                                                (self.idle_time - now) * BYTES_PER_SECOND)
                chunks.put_nowait((self.idle_time if is_limited else now, data))
        chunks.put_nowait(None)
        await writing

    @contextlib.contextmanager
    def serve_port(self, proxy_port, server_port):
        async def forward_connection(client_reader, client_writer):
            with contextlib.suppress(OSError), contextlib.closing(client_writer):
                reader, writer = await asyncio.open_connection("127.0.0.1", server_port)
                await asyncio.gather(self.forward_bytes(client_reader, writer, True),
                                     self.forward_bytes(reader, client_writer, False))

        async def run_server():
            async with await asyncio.start_server(forward_connection, "127.0.0.1", proxy_port):
                is_started.set()
                await asyncio.to_thread(is_stopped.wait)

        is_started, is_stopped = threading.Event(), threading.Event()
        thread = threading.Thread(target=lambda: asyncio.run(run_server()), daemon=True)
        thread.start()
        try:
            assert is_started.wait(60)
            yield
        finally:
            is_stopped.set()
            thread.join(30)


def test_bulk_load_into_mirrored_table_does_not_fill_the_network_queue(start_cluster):
    cluster = start_cluster(2, is_manual=True, is_started=False)
    config = cluster.config_path.read_text()
    peer_port = int(re.findall(r"peer_port = (\d+)", config)[1])
    bottleneck = Bottleneck()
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
