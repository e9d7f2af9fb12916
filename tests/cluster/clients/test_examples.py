"""Runs the programs in examples/."""
import sys
import uuid
from pathlib import Path

import pytest

EXAMPLES = Path(__file__).parents[3] / "examples"


@pytest.fixture
def cluster(start_cluster):
    private_cluster = start_cluster(2, rtt_ms="4:8")
    private_cluster.run_client("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", EXAMPLES / "schema.sql")
    return private_cluster


def read_balances(cluster):
    """Returns the first customer's credit, and the units left in both slots."""
    return [value for (value,) in cluster.execute("SELECT credit FROM customers WHERE site = 1")
            + cluster.execute("SELECT available FROM slot_capacity ORDER BY id")]


def test_booking_application(cluster):
    def run_command(*arguments):
        result = cluster.run_client(sys.executable, EXAMPLES / "booking.py", *arguments,
                                    check=False)
        return (result.stdout + result.stderr).strip()

    def book(customer, slot, request_id=None):
        return run_command("book", "--customer", customer, "--slot", slot,
                           "--request-id", request_id or uuid.uuid4())

    assert run_command("search", "Hamburg-Basel").splitlines() == [
        "2:1  2030-05-06 06:00 UTC  450.00", "2:2  2030-05-06 12:00 UTC  390.00"]
    request_id = uuid.uuid4()
    assert book("1:1", "2:2", request_id) == f"booked {request_id}"
    assert book("1:1", "2:2", request_id) == f"already booked {request_id}"
    assert book("1:1", "2:2") == "the slot is sold out"
    assert book("2:1", "2:1") == "not enough credit"
    assert book("1:1", "2:9") == "no such customer or slot"
    assert read_balances(cluster) == [4610, 20, 0]
    for expected in [f"canceled {request_id}", "no open booking has this request id"]:
        assert run_command("cancel", "--customer", "1:1", "--request-id", request_id) == expected
        assert read_balances(cluster) == [5000, 20, 1]


def test_driver_examples(cluster, node_command):
    for *interpreter, name in [
        (sys.executable, "book_psycopg.py"),
        (sys.executable, "book_psycopg2.py"),
        (sys.executable, "book_asyncpg.py"),
        ("java", "-cp", "/usr/share/java/postgresql.jar", "Book.java"),
        (*node_command, "book.js"),
    ]:
        output = cluster.run_client(*interpreter, EXAMPLES / "drivers" / name).stdout
        assert output.startswith("booked")
    assert read_balances(cluster) == [5000 - 5 * 450, 20 - 5, 1]
