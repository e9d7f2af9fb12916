"""A site's leader passes the change stream on to its followers."""
import itertools
import re

from fault_support import connect_to_node, execute_with_retries
from http_client import fetch_path, get_credentials
from local_cluster import wait_until

BATCH_ROW_COUNT = 200
ROW_BYTES = 16 * 64


def create_mirrored_notes(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    execute_with_retries(
        cluster, "CREATE TABLE notes (site integer, id integer, note bytea, "
                 "PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = true)")
    wait_until(lambda: execute_with_retries(
        cluster, "SELECT count(*) FROM interlock_mirrors WHERE is_ready")[0][0] == "2")
    return cluster


def insert_incompressible_rows(cluster, batch_index):
    with connect_to_node(cluster, cluster.wait_for_leader(2)) as connection:
        connection.fetch_rows(
            f"INSERT INTO notes SELECT 2, {batch_index * BATCH_ROW_COUNT} + n, "
            f"decode(string_agg(md5('{batch_index} ' || n || ' ' || part), ''), 'hex') "
            f"FROM generate_series(1, {BATCH_ROW_COUNT}) n, generate_series(1, 64) part GROUP BY n")


def wait_for_rows(cluster, node, batch_count):
    with connect_to_node(cluster, node) as connection:
        connection.fetch_rows("SET interlock.max_staleness = '1h'")
        wait_until(lambda: connection.fetch_rows("SELECT count(*) FROM notes WHERE site = 2")[0][0]
                   == str(batch_count * BATCH_ROW_COUNT))


def read_byte_count(cluster, node, direction):
    _, text = fetch_path(cluster, node, "/metrics", get_credentials(cluster), use_tls=True)
    return float(re.search(rf"^interlock_peer_{direction}_bytes_total\S* (\S+)", text, re.M)[1])


def test_write_crosses_the_wan_once(start_cluster):
    cluster = create_mirrored_notes(start_cluster)
    batch_indexes = itertools.count()

    # A follower avoids a relay for 10 s after any delay, so one attempt may take the direct route.
    def is_batch_relayed():
        source = cluster.wait_for_leader(2)
        readers = cluster.get_nodes(1)
        batch_bytes = BATCH_ROW_COUNT * ROW_BYTES
        received_bytes = [read_byte_count(cluster, node, "received") for node in readers]
        sent_bytes = read_byte_count(cluster, source, "sent")
        insert_incompressible_rows(cluster, next(batch_indexes))
        for node, byte_count in zip(readers, received_bytes):
            wait_until(lambda: read_byte_count(cluster, node, "received") - byte_count
                       >= batch_bytes)
        # Two copies go to the source's own followers. Without the relay there would be five.
        return 3 <= (read_byte_count(cluster, source, "sent") - sent_bytes) / batch_bytes < 4

    wait_until(is_batch_relayed, 120)
    batch_count = next(batch_indexes)
    for node in cluster.get_nodes(1):
        wait_for_rows(cluster, node, batch_count)
