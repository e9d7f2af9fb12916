"""When the reads of a batch without BEGIN speculate, and what its client then receives."""
import itertools

import pytest

from fault_support import connect_to_site
from local_cluster import wait_until

ROW_COUNT = 1000
SERIALIZATION_FAILURE = "40001"


@pytest.fixture
def slot_cluster(start_cluster):
    """Site 1 has all rows. A read by the global key `id` takes two rounds."""
    cluster = start_cluster(2, rtt_ms="100:100")
    cluster.execute("CREATE TABLE slots (id integer PRIMARY KEY, site integer NOT NULL, "
                    "amount integer) WITH (site_column = 'site', mirrored = true)")
    cluster.execute(f"INSERT INTO slots SELECT id, 1, 0 FROM generate_series(0, {ROW_COUNT}) id")
    wait_until(lambda: cluster.execute("SELECT bool_and(is_ready) FROM interlock_mirrors")[0][0])
    return cluster


def read_after_write(writer, reader, row_id, locking_clause, is_pipelined):
    """Returns the amounts that a batch reads of row `row_id`, then of row 0, and its SQLSTATE."""
    writer.fetch_rows(f"UPDATE slots SET amount = 1 WHERE site = 1 AND id = {row_id}")
    answer = reader.execute_batch([f"SELECT amount FROM slots WHERE id = {row_id} {locking_clause}",
                                   "SELECT amount FROM slots WHERE id = 0"], is_pipelined)
    return [int(result.rows[0][0]) for result in answer.results], answer.error_code


@pytest.mark.parametrize("is_pipelined", [False, True], ids=["simple", "pipelined"])
def test_only_a_locking_batch_that_fails_misses_a_write_of_another_site(slot_cluster, is_pipelined):
    row_ids = itertools.count(1)
    with connect_to_site(slot_cluster, 1) as remote, connect_to_site(slot_cluster, 2) as home:
        def has_missed_write():
            for writer, locking_clause in ((remote, ""), (home, "FOR UPDATE")):
                amounts, error_code = read_after_write(writer, home, next(row_ids), locking_clause,
                                                       is_pipelined)
                assert error_code in ("", SERIALIZATION_FAILURE)
                assert amounts[:1] == [1] or (error_code and not amounts)
            amounts, error_code = read_after_write(remote, home, next(row_ids), "FOR UPDATE",
                                                   is_pipelined)
            if amounts[:1] != [0]:
                return False
            # The batch's last result awaits the commit, which fails.
            assert (amounts, error_code) == ([0], SERIALIZATION_FAILURE)
            return True

        wait_until(has_missed_write)
