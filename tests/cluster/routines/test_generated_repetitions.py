"""A generated block has the effects that it has in PostgreSQL, wherever the server repeats it.

There is a block for each pair of steps. It runs undisturbed, and then once for each cause of a
repetition at each of its positions.
"""
import functools

import pytest

from effect_generator import (EARLY_STEPS, LATE_STEPS, ROWS, SCHEMA, TABLES, EffectGenerator,
                              format_block)
from listener import Listener
from local_cluster import poll_until
from support import BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement

EARLIER_WRITE = "INSERT INTO batches VALUES (1)"
# The messages that the client sends. The server can repeat only what precedes its first result.
IMPLICIT_FORMS = (["{}"], [f"{EARLIER_WRITE}; {{}}"])
BLOCK_FORM = ["BEGIN", EARLIER_WRITE, "{}", "COMMIT"]
# Unlike a DROP, it does not make the other gateways load the catalog at once.
CHANGE = "CREATE OR REPLACE VIEW unrelated AS SELECT 1"


class Database:
    def __init__(self, server, sites, placement):
        self.schema = SCHEMA.replace("/*PLACEMENT*/", placement)
        self.client = server.connect(1, prepare_threshold=None)
        self.observers = [server.connect(site, prepare_threshold=None) for site in sites]
        self.other = self.observers[-1]
        self.listener = Listener(server.connect(1), "events")

    def reset_tables(self):
        self.client.execute(f"DROP TABLE IF EXISTS {', '.join(TABLES)}, pg_temp.taken; "
                            f"{self.schema}")
        self.client.execute(f"{ROWS}; INSERT INTO gates VALUES (1), (2), (3)")

    def run_transaction(self, form, statements):
        """Returns the SQLSTATE."""
        for message in form:
            sqlstate = try_statement(self.client, message.format(format_block(statements)))
            if sqlstate != SUCCESS:
                self.client.execute("ROLLBACK")
                return sqlstate
        return SUCCESS

    def read_effects(self):
        """Returns the tables, which every site must show alike, and the notifications."""
        def read_rows(connection, table):
            if fetch_value(connection, f"SELECT to_regclass('{table}') IS NULL"):
                return None
            return sorted(connection.execute(f"SELECT * FROM {table}"), key=str)

        tables = [{table: read_rows(observer, table) for table in TABLES}
                  for observer in self.observers]
        assert all(site_tables == tables[0] for site_tables in tables)
        return (tables[0], read_rows(self.client, "pg_temp.taken"),
                self.listener.take_payloads(self.client))


def count_waiters(connection):
    return fetch_value(connection, "SELECT count(*) FROM interlock_lock_waits")


def wait_for_block(call, condition):
    assert poll_until(lambda: call.done() or condition(), 30), "the block neither waits nor ends"


def outdate_schema_change(database, form, statements):
    """Commits a change while the block waits for the schema lock."""
    database.other.execute(f"BEGIN; {CHANGE}")
    call = start_call(database.run_transaction, form, statements)
    wait_for_block(call, lambda: count_waiters(database.observers[0]))
    database.other.execute("COMMIT")
    return call.result()


def outdate_catalog_reads(position, database, form, statements):
    """Commits a change while the block pauses at `position`, unless it has the schema lock."""
    pause = "PERFORM pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)"
    other = database.other
    other.execute("SELECT pg_advisory_lock(2)")
    call = start_call(database.run_transaction, form,
                      [*statements[:position], pause, *statements[position:]])
    wait_for_block(call, lambda: not fetch_value(other, "SELECT pg_try_advisory_xact_lock(1)"))
    try_statement(other, f"SET LOCAL lock_timeout = '20ms'; {CHANGE}")
    other.execute("SELECT pg_advisory_unlock(2)")
    return call.result()


def time_out_lock_wait(position, database, form, statements):
    """Holds a row that the block locks at `position`, until a wait for it has timed out."""
    lock = f"FROM gates WHERE site = {1 + position % 3} FOR UPDATE"
    waiter_ids = set()

    def has_second_attempt():
        waiter_ids.update(database.observers[0].execute(
            "SELECT transaction_id FROM interlock_lock_waits"))
        return len(waiter_ids) > 1

    database.other.execute(f"BEGIN; SELECT {lock}")
    call = start_call(database.run_transaction, form,
                      [*statements[:position], f"PERFORM {lock}", *statements[position:]])
    wait_for_block(call, has_second_attempt)
    database.other.execute("ROLLBACK")
    return call.result()


def list_disturbances(statements, is_late):
    """The server repeats no late block after a lock timeout."""
    disturbances = [outdate_catalog_reads] + [time_out_lock_wait] * (not is_late)
    return [Database.run_transaction, *[outdate_schema_change] * is_late,
            *(functools.partial(disturbance, position)
              for position in range(1, len(statements) + 1) for disturbance in disturbances)]


@pytest.mark.parametrize(("first_step", "is_late"), [
    *((step, True) for step in LATE_STEPS), *((step, False) for step in EARLY_STEPS)])
def test_repeated_blocks_have_the_effects_of_postgresql(start_cluster, postgresql, first_step,
                                                        is_late):
    cluster = start_cluster(3, 1, rtt_ms="2:2")
    actual, expected = Database(cluster, cluster.sites, BY_SITE), Database(postgresql, [1], "")
    for site in cluster.sites:
        actual.client.execute(f"SELECT interlock_pin_timeouts({site}, '50')")
    generator = EffectGenerator(f"{first_step} {is_late}", is_late)
    with expected.client, expected.other, expected.listener.connection:
        for index, second_step in enumerate(LATE_STEPS if is_late else EARLY_STEPS):
            statements = generator.draw_block(first_step, second_step)
            for form in (IMPLICIT_FORMS[index % 2], *[BLOCK_FORM] * is_late):
                expected.reset_tables()
                assert expected.run_transaction(form, statements) == SUCCESS
                expected_effects = expected.read_effects()
                for run_disturbed in list_disturbances(statements, is_late):
                    actual.reset_tables()
                    sqlstate = run_disturbed(actual, form, statements)
                    while sqlstate in RETRYABLE_ABORTS:
                        sqlstate = actual.run_transaction(form, statements)
                    assert (sqlstate, actual.read_effects()) == (SUCCESS, expected_effects), (
                        f"{run_disturbed} of {form} with\n{format_block(statements)}")
