"""Reserves consecutive loopback ports against other processes that use this module."""
import contextlib
import os
import random
import socket
from collections.abc import Iterator

# Below Linux's ephemeral range, so that no outgoing connection takes a stopped server's port.
FIRST_PORT, END_PORT = map(int, os.environ.get("INTERLOCK_PORT_RANGE", "10000:20000").split(":"))


def lock_port(port: int) -> socket.socket:
    """Returns a socket that holds the reservation of `port`. Raises OSError if it is in use."""
    lock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    try:
        lock.bind(f"\0interlock-port-{port}")  # The kernel frees an abstract name with its socket.
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        lock.close()
        raise
    return lock


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yields the first of `port_count` free ports."""
    # In a fixed order, concurrent callers would keep colliding on the same ports.
    candidates = range(FIRST_PORT, END_PORT - port_count + 1)
    for first_port in random.SystemRandom().sample(candidates, len(candidates)):
        with contextlib.ExitStack() as locks:
            try:
                for port in range(first_port, first_port + port_count):
                    locks.enter_context(lock_port(port))
            except OSError:
                continue
            yield first_port
            return
    raise RuntimeError(f"no {port_count} consecutive free ports in {FIRST_PORT}:{END_PORT}")
