"""Books in one round trip: a pipeline sends BEGIN, the statements and COMMIT together."""
import uuid

import psycopg

# Without keepalives, a client of a server that has lost power waits for hours.
CONNECTION_OPTIONS = ("connect_timeout=3 keepalives_idle=2 keepalives_interval=1 "
                      "keepalives_count=3 tcp_user_timeout=5000")
BOOKING = """
    INSERT INTO bookings
      VALUES (%(site)s, %(request)s, %(customer)s, %(slot_site)s, %(slot)s, %(price)s);
    UPDATE customers SET credit = credit - %(price)s WHERE site = %(site)s AND id = %(customer)s;
    UPDATE slot_capacity SET available = available - 1 WHERE site = %(slot_site)s AND id = %(slot)s
"""

connection = psycopg.connect(CONNECTION_OPTIONS, autocommit=True)
values = {"request": str(uuid.uuid4()), "site": 1, "customer": 1, "slot_site": 2, "slot": 1,
          "price": 450}
while True:
    try:
        with connection.pipeline():
            for statement in ["BEGIN", *BOOKING.split(";"), "COMMIT"]:
                connection.execute(statement, values)
        break
    except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
        connection.rollback()
print("booked", values["request"])
