"""Reads that wait for the disk overlap, and stay off the replica thread."""
import itertools
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from local_cluster import wait_until

CLIENT_COUNT = 48
STATEMENT_COUNT = 10  # Of each client.
ROW_COUNT = 300_000

# While the file $READ_LOG exists, each read takes 20 ms, and appends its thread's name and the
# number of concurrent reads to that file.
SLOW_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static _Atomic int running_count;
  const int log = open(getenv("READ_LOG"), O_WRONLY | O_APPEND);
  if (log >= 0) {
    char name[16];
    pthread_getname_np(pthread_self(), name, sizeof(name));
    dprintf(log, "%s %d\n", name, ++running_count);
    close(log);
    usleep(20000);
    --running_count;
  }
  return ((__typeof__(pread)*)dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size, offset);
}
"""


@pytest.mark.parametrize("column", ["id", "code"])  # Only a primary key's row is prefetched.
def test_slow_reads_overlap_on_other_threads(start_cluster, tmp_path, column):
    library, read_log = tmp_path / "slow_read.so", tmp_path / "reads"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=SLOW_READ_SOURCE,
                   text=True, check=True)
    cluster = start_cluster(settings=["storage.memory_mib=32"])
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), READ_LOG=str(read_log),
                         ASAN_OPTIONS="verify_asan_link_order=0"):
        cluster.run_command("restart", site=1)
    cluster.wait_for_leader(1)
    cluster.execute("CREATE TABLE accounts (id integer PRIMARY KEY, code integer UNIQUE, "
                    "balance integer)")
    cluster.execute("INSERT INTO accounts SELECT id, id, 0 "
                    f"FROM generate_series(1, {ROW_COUNT}) AS id")
    read_log.touch()
    probe_keys = itertools.count(2)

    def is_flushed():
        cluster.execute(f"SELECT FROM accounts WHERE id = {next(probe_keys)} FOR UPDATE")
        return re.search("replica|worker", read_log.read_text())

    wait_until(is_flushed)
    keys = range(1, ROW_COUNT, ROW_COUNT // (CLIENT_COUNT * STATEMENT_COUNT))

    def update_accounts(client_index):
        with cluster.connect() as connection, connection.cursor() as cursor:
            for key in keys[client_index::CLIENT_COUNT]:
                cursor.execute(f"UPDATE accounts SET balance = balance + 1 WHERE {column} = {key}")

    read_log.write_text("")
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(update_accounts, range(CLIENT_COUNT)))
    reads = [line.split() for line in read_log.read_text().splitlines()]
    read_log.unlink()

    assert cluster.execute("SELECT id, balance FROM accounts WHERE balance <> 0 ORDER BY id") == [
        (key, 1) for key in keys]
    worker_counts = [int(count) for name, count in reads if name == "worker"]
    replica_read_count = sum(name == "replica" for name, _ in reads)
    assert len(worker_counts) > max(len(keys) / 2, 3 * replica_read_count)
    assert max(worker_counts) > 12  # The prefetchers have 8 slots.
