"""A command starts although the node of its first connection fails."""
import contextlib
import select
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault_support import run_process
from local_cluster import EXECUTABLE
from port_reservation import reserve_ports
from servers import run_interlock


def forward_bytes(client, server_port):
    with (client, socket.create_connection(("127.0.0.1", server_port)) as server,
          contextlib.suppress(ConnectionError)):
        peers = {client: server, server: client}
        while True:
            source = select.select(peers, [], [])[0][0]
            if not (data := source.recv(65536)):
                return
            peers[source].sendall(data)


@contextlib.contextmanager
def drop_first_connection(server_port):
    """Yields a port that closes its first connection, and forwards the others to `server_port`."""
    def accept_clients():
        with contextlib.suppress(OSError):
            listener.accept()[0].close()
            while True:
                executor.submit(forward_bytes, listener.accept()[0], server_port)

    with (reserve_ports(1) as port, socket.create_server(("127.0.0.1", port)) as listener,
          ThreadPoolExecutor(32) as executor):
        executor.submit(accept_clients)
        try:
            yield port
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("command", ["backup", "archive", "changes", "import", "topology"])
def test_command_repeats_its_first_connection(start_cluster, tmp_path, command):
    cluster = start_cluster()
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY)")
    sql_port = cluster.get_sql_port(1, 1)
    with drop_first_connection(sql_port) as port:
        url = f"--url={cluster.get_url()} port={port}"
        if command == "backup":
            run_interlock(command, url, "--output-dir", tmp_path / "backup")
        elif command == "import":
            (tmp_path / "items.csv").write_text("id\n7\n")
            run_interlock(command, url, "--table=items", tmp_path / "items.csv")
            assert cluster.execute("TABLE items") == [(7,)]
        elif command == "topology":
            text = (cluster.directory / "cluster.toml").read_text()
            assert f"sql_port = {sql_port}" in text
            path = cluster.directory / "edited.toml"
            path.write_text(text.replace(f"sql_port = {sql_port}", f"sql_port = {port}"))
            run_interlock(command, "refresh", "--config", path)
        else:
            options = ["--output-dir", tmp_path / "archive"] if command == "archive" else []
            with run_process([EXECUTABLE, command, url, *options], stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, text=True) as process:
                assert process.stdout.readline().startswith(("Archiving", '{"cursor"'))
