"""With survival `standby`, a SELECT waits for a home prepare that is not applied yet."""
import threading
import time

from support import BY_SITE, SUCCESS, start_call, try_statement

TRANSFER_COUNT = 8
ASSIGNER_COUNT = 2
READER_COUNT = 4
TRANSFER = """BEGIN;
    UPDATE slots SET updated_at = now() WHERE site = 1;
    UPDATE accounts SET balance = balance - 1 WHERE site = 1;
    UPDATE accounts SET balance = balance + 1 WHERE site = 2;
    COMMIT"""


def assign_slot(connection, is_stopped):
    while not is_stopped.is_set():
        try_statement(connection, "UPDATE slots SET updated_at = now() WHERE site = 1")


def test_select_sees_whole_transfers(start_cluster):
    cluster = start_cluster(3, survival="standby", rtt_ms="80:80")
    cluster.wait_until_protected()
    cluster.execute(f"CREATE TABLE accounts (site int PRIMARY KEY, balance int) {BY_SITE};"
                    f"CREATE TABLE slots (site int PRIMARY KEY, updated_at timestamptz) {BY_SITE};"
                    "INSERT INTO accounts VALUES (1, 0), (2, 0); INSERT INTO slots VALUES (1)")
    writer, blocker = cluster.connect(1), cluster.connect(1)
    writer.execute("SET lock_timeout = '5s'")
    readers = [cluster.connect(1) for _ in range(READER_COUNT)]
    is_stopped = threading.Event()
    assigners = []
    for _ in range(ASSIGNER_COUNT):
        assigners.append(start_call(assign_slot, cluster.connect(3), is_stopped))
        time.sleep(0.04)

    sums = []
    for _ in range(TRANSFER_COUNT):
        # The transfer's home part waits for a lock, so it ends after the vote of site 2.
        blocker.execute("BEGIN; SELECT FROM accounts WHERE site = 1 FOR UPDATE")
        transfer = start_call(try_statement, writer, TRANSFER)
        time.sleep(0.2)
        blocker.execute("COMMIT")
        for reader in readers:
            reader.pgconn.send_query(b"SELECT sum(balance) FROM accounts WHERE site IN (1, 2)")
            time.sleep(0.0005)
        for reader in readers:
            sums.append(int(reader.pgconn.get_result().get_value(0, 0)))
            assert reader.pgconn.get_result() is None
        assert transfer.result() == SUCCESS
    is_stopped.set()
    for assigner in assigners:
        assigner.result()
    assert not any(sums), f"{sum(map(bool, sums))} of {len(sums)} sums are not 0"
