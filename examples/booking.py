#!/usr/bin/python3
"""Searches for, books and cancels rail cargo slots. Connects by libpq's PG* variables."""
import argparse
import sys
import time
import uuid

import psycopg

# Without keepalives, a client of a server that has lost power waits for hours.
CONNECTION_OPTIONS = ("connect_timeout=3 keepalives_idle=2 keepalives_interval=1 "
                      "keepalives_count=3 tcp_user_timeout=5000")
RECONNECT_DELAY_SECONDS = 0.2
RETRY_TIMEOUT_SECONDS = 60
REFUSALS = {"slot_available": "the slot is sold out", "credit_available": "not enough credit",
            "missing_row": "no such customer or slot"}


def search_slots(connection, options):
    slots = connection.execute(
        "SELECT site, id, departs_at, price FROM slots WHERE route = %s AND departs_at > now() "
        "ORDER BY departs_at LIMIT 20", [options.route])
    return "\n".join("{}:{}  {:%Y-%m-%d %H:%M %Z}  {}".format(*slot) for slot in slots)


def book_slot(connection, options):
    """Mirrors answer each statement, and COMMIT checks the answers in one WAN round trip. A
    refusal that follows from a read therefore commits too: `return` leaves the block that way."""
    site, customer_id = options.customer
    try:
        with connection.transaction():
            if connection.execute("SELECT 1 FROM bookings WHERE site = %s AND request_id = %s",
                                  [site, options.request_id]).fetchone():
                return f"already booked {options.request_id}"
            slot = connection.execute("SELECT price FROM slots WHERE site = %s AND id = %s",
                                      options.slot).fetchone()
            if not slot or not connection.execute(
                    "UPDATE customers SET credit = credit - %s WHERE site = %s AND id = %s",
                    [slot[0], *options.customer]).rowcount:
                return REFUSALS["missing_row"]
            connection.execute(
                "UPDATE slot_capacity SET available = available - 1 WHERE site = %s AND id = %s",
                options.slot)
            connection.execute("INSERT INTO bookings VALUES (%s, %s, %s, %s, %s, %s)",
                               [site, options.request_id, customer_id, *options.slot, slot[0]])
    except psycopg.errors.CheckViolation as error:
        return REFUSALS[error.diag.constraint_name]
    return f"booked {options.request_id}"


def cancel_booking(connection, options):
    site, customer_id = options.customer
    with connection.transaction():
        booking = connection.execute(
            "UPDATE bookings SET is_canceled = true WHERE site = %s AND request_id = %s "
            "AND customer_id = %s AND NOT is_canceled RETURNING price, slot_site, slot_id",
            [site, options.request_id, customer_id]).fetchone()
        if not booking:
            return "no open booking has this request id"
        price, *slot = booking
        connection.execute("UPDATE customers SET credit = credit + %s WHERE site = %s AND id = %s",
                           [price, *options.customer])
        connection.execute(
            "UPDATE slot_capacity SET available = available + 1 WHERE site = %s AND id = %s", slot)
    return f"canceled {options.request_id}"


def run_with_retries(command, options):
    """Every command is idempotent, so an unknown outcome is retried like an abort."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    connection = psycopg.connect(CONNECTION_OPTIONS, autocommit=True)
    while True:
        try:
            if connection.closed:
                time.sleep(RECONNECT_DELAY_SECONDS)
                connection = psycopg.connect(CONNECTION_OPTIONS, autocommit=True)
            connection.rollback()
            return command(connection, options)
        except psycopg.OperationalError as error:
            is_retryable = error.sqlstate in ("40001", "40P01", "40003") or connection.closed
            if not is_retryable or time.monotonic() > deadline:
                raise


def parse_key(text):
    site, row_id = text.split(":")
    return int(site), int(row_id)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    search, book, cancel = map(commands.add_parser, ["search", "book", "cancel"])
    search.add_argument("route")
    book.add_argument("--slot", type=parse_key, required=True, metavar="SITE:ID")
    for command in (book, cancel):
        command.add_argument("--customer", type=parse_key, required=True, metavar="SITE:ID")
        command.add_argument("--request-id", type=uuid.UUID, required=True)
    search.set_defaults(command=search_slots)
    book.set_defaults(command=book_slot)
    cancel.set_defaults(command=cancel_booking)
    options = parser.parse_args()
    answer = run_with_retries(options.command, options)
    if answer in REFUSALS.values():
        sys.exit(answer)
    print(answer)


if __name__ == "__main__":
    main()
