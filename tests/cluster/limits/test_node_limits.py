"""A name server that does not answer, and idle sockets, affect nothing else."""
import contextlib
import os
import resource
import socket
import subprocess
import time
from unittest import mock

from fault_support import execute_with_retries
from local_cluster import EXECUTABLE

# It answers every lookup itself, so no query leaves the process.
RESOLVER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  __typeof__(getaddrinfo)* resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (name && strcmp(name, "slow.test") == 0) sleep(600);
  return resolve("127.0.0.1", service, hints, result);
}
"""


def test_slow_name_delays_no_other_peer(start_cluster, tmp_path):
    library = tmp_path / "resolver.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=RESOLVER_SOURCE,
                   text=True, check=True)
    cluster = start_cluster(3, rtt_ms="4:8")
    cluster.execute("CREATE TABLE items (id integer)", site=3)
    cluster.kill_all_nodes()
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    for name in ("fast.test", "slow.test", "fast.test"):
        text = text.replace('wan_host = "127.0.0.1"', f'wan_host = "{name}"', 1)
    path.write_text(text)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library),
                         ASAN_OPTIONS="verify_asan_link_order=0"):
        for site in (1, 3):
            cluster.run_command("restart", site=site)
    cluster.wait_for_leader(1)
    assert execute_with_retries(cluster, "SELECT count(*) FROM items") == [["0"]]


def test_idle_sockets_stop_neither_the_node_nor_logins(start_cluster):
    cluster = start_cluster()
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY, body text)")
    cluster.run_command("kill", site=1)
    subprocess.run(["prlimit", "--nofile=1024:1024", EXECUTABLE, "local", "restart", "--data-dir",
                    cluster.directory, "--site=1"], check=True)
    port = cluster.wait_for_leader(1)["sql_port"]
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with contextlib.ExitStack() as sockets:
        for _ in range(1100):
            sockets.enter_context(socket.create_connection(("127.0.0.1", port), timeout=10))
        time.sleep(1.1)
        for row_id in range(10):  # They need new log segments.
            cluster.run_client("psql", "-Xc",
                               f"INSERT INTO items VALUES ({row_id}, repeat('x', 1000000))")
    assert "allows only" in cluster.read_logs()
