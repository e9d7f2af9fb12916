"""Generated triggers have the same effects in a statement, a partitioned statement and row expiry.

For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED.
"""
import os
import re

import trigger_generator
from local_cluster import wait_until
from support import SUCCESS, try_statement

MODES = ("transactional", "partitioned", "expiry")
TABLES = ("parts", "part_log", "part_totals")


class JobTriggerGenerator(trigger_generator.TriggerGenerator):
    def draw_table_access(self):
        """No statement deletes row 0."""
        return self.random.choice([
            super().draw_table_access(),
            "IF TG_OP = 'DELETE' THEN UPDATE parts SET revision = revision + 1 WHERE id = 0; "
            "END IF"])

    def draw_job_trigger(self, name):
        """A job refuses an EXCEPTION block, and a trigger that may assign the key."""
        while True:
            function, trigger = self.draw_trigger(name)
            may_assign_key = re.search(r"BEFORE.*UPDATE", trigger) and re.search(
                r"NEW := |INTO NEW|RETURN (OLD|saved|coalesce)", function)
            if "EXCEPTION" not in function and not may_assign_key:
                return [function, trigger]


def create_schema(cluster, name, triggers):
    """Returns a connection of the schema's owner. Only "$user" in its path finds the tables."""
    connection = cluster.connect()
    connection.execute(f"CREATE ROLE {name}; CREATE SCHEMA {name} AUTHORIZATION {name}")
    connection.execute(f"SET ROLE {name}")
    connection.execute(";".join([
        "CREATE TABLE bookings AS SELECT n AS id, n % 3 AS amount FROM generate_series(0, 9) n",
        *trigger_generator.SCHEMA, *trigger_generator.RESET, *triggers]))
    return connection


def read_tables(connection):
    return [sorted(connection.execute(f"TABLE {table}"), key=repr) for table in TABLES]


def test_triggers_have_the_same_effects_in_every_mode(start_cluster):
    """Each table fits into one range and one batch, so the rows of its modes are comparable."""
    cluster = start_cluster()
    first_seed = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))
    expiring_cases = []
    seed_count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 20))
    for seed in range(first_seed, first_seed + seed_count):
        generator = JobTriggerGenerator(seed)
        triggers = [text for number in range(3)
                    for text in generator.draw_job_trigger(f"trigger_{number}")]
        ordinary, partitioned, expiring = (create_schema(cluster, f"{mode}_{seed}", triggers)
                                           for mode in MODES)
        partitioned.execute("SET interlock.dml_mode = 'partitioned'")
        is_selected = f"id > {generator.random.randrange(5)}"
        update = (f"UPDATE parts SET amount = amount + 1 WHERE {is_selected} AND NOT EXISTS "
                  "(SELECT FROM part_log WHERE length(entry) = 100 + id)")
        try_statement(expiring, update)
        for statement in (update, f"DELETE FROM parts WHERE {is_selected}"):
            sqlstate = try_statement(ordinary, statement)
            assert try_statement(partitioned, statement) == sqlstate, (seed, statement)
            assert read_tables(partitioned) == read_tables(ordinary), (seed, statement)
        # Expiry would retry the rows of a failed or skipped deletion.
        query = f"SELECT 1 FROM parts WHERE {is_selected}"
        if sqlstate == SUCCESS and ordinary.execute(query).rowcount == 0:
            expiring.execute("ALTER TABLE parts SET (ttl_expression = "
                             f"$$CASE WHEN {is_selected} THEN timestamptz '2000-01-01' END$$)")
            expiring_cases.append((seed, expiring, query, read_tables(ordinary)))
    assert len(expiring_cases) >= 5
    for seed, expiring, query, expected in expiring_cases:
        wait_until(lambda: expiring.execute(query).rowcount == 0)
        assert read_tables(expiring) == expected, seed
