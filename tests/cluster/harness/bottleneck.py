"""A slow network link."""

import asyncio
import contextlib
import threading
import time


class Bottleneck:
    """A TCP proxy whose connections share one unbounded queue, from clients to the server."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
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
                    self.idle_time = max(self.idle_time, now) + len(data) / self.bytes_per_second
                    self.max_queued_bytes = max(self.max_queued_bytes,
                                                (self.idle_time - now) * self.bytes_per_second)
                chunks.put_nowait((self.idle_time if is_limited else now, data))
        chunks.put_nowait(None)
        await writing

    @contextlib.contextmanager
    def serve_port(self, proxy_port, server_port, is_shared=True):
        """Without `is_shared`, each connection has a queue and the whole rate."""
        async def forward_connection(client_reader, client_writer):
            with contextlib.suppress(OSError), contextlib.closing(client_writer):
                reader, writer = await asyncio.open_connection("127.0.0.1", server_port)
                link = self if is_shared else Bottleneck(self.bytes_per_second)
                await asyncio.gather(link.forward_bytes(client_reader, writer, True),
                                     link.forward_bytes(reader, client_writer, False))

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
