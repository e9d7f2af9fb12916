"""Imports of different files into one empty table keep each other's progress."""

import time

from servers import run_interlock
from support import BY_SITE, start_call


def test_repeated_import_adds_no_rows_after_parallel_imports(start_cluster, tmp_path):
    cluster = start_cluster(2, 1, rtt_ms="100:100")
    connection = cluster.connect()
    paths = [tmp_path / f"part{index}.csv" for index in range(2)]
    for index, path in enumerate(paths):
        path.write_text("site,id\n" + "".join(
            f"{row % 2 + 1},{index * 100_000 + row}\n" for row in range(20_000)))
    duplicate_counts = []
    for index, delay_s in enumerate([0, 0.05, 0.1, 0.15, 0.2]):
        table = f"events{index}"
        connection.execute(f"CREATE TABLE {table} (site int, id int) {BY_SITE}")
        arguments = ["import", "--url", cluster.get_url(), "--table", table]
        first_import = start_call(run_interlock, *arguments, paths[0])
        time.sleep(delay_s)  # Varies the interleaving.
        run_interlock(*arguments, paths[1])
        first_import.result()
        for path in paths:
            run_interlock(*arguments, path)
        duplicate_counts += connection.execute(
            f"SELECT count(*) - count(DISTINCT id) FROM {table}").fetchone()
    assert duplicate_counts == [0] * 5
