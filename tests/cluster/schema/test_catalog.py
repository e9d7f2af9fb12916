"""A freight application's schema, as the catalog, psql and pg_dump show it on both servers."""

import contextlib
import os
import re
from pathlib import Path

import pytest

from comparison import SCRIPT_DIRECTORY, Comparison
from servers import run_cluster, run_postgresql

# Further directories with psql and pg_dump, separated by colons.
CLIENT_DIRECTORIES = ["", *filter(None, os.environ.get("INTERLOCK_CLIENT_PATH", "").split(":"))]
USER_RELATIONS = ("(SELECT oid FROM pg_class WHERE relnamespace IN "
                  "('public'::regnamespace, 'freight'::regnamespace))")
USER_SCHEMAS = "('public', 'freight')"


@contextlib.contextmanager
def run_servers():
    with (run_cluster(3, rtt_ms="1:2", uses_driver_defaults=True) as cluster,
          run_postgresql() as postgresql):
        yield cluster, postgresql


def run_script(server, text):
    server.run_client("psql", "-Xq", "-v", "ON_ERROR_STOP=1", input=text)


@pytest.fixture(scope="module")
def servers():
    with run_servers() as pair:
        for server in pair:
            run_script(server, (SCRIPT_DIRECTORY / "freight.sql").read_text())
        yield pair


@pytest.mark.parametrize("query", [
    "SELECT oid::regclass, relkind, relnatts, relchecks, relhasindex, relhastriggers, "
    f"obj_description(oid), pg_table_is_visible(oid) FROM pg_class WHERE oid IN {USER_RELATIONS}",
    "SELECT attrelid::regclass, attname, attnum, format_type(atttypid, atttypmod), attnotnull, "
    "atthasdef, attidentity, attgenerated, attisdropped, col_description(attrelid, attnum) "
    f"FROM pg_attribute WHERE attnum > 0 AND attrelid IN {USER_RELATIONS}",
    "SELECT adrelid::regclass, adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef",
    "SELECT conname, contype, conrelid::regclass, contypid::regtype, conindid::regclass, conkey, "
    "confrelid::regclass, confkey, confdeltype, condeferred, pg_get_constraintdef(oid), "
    "pg_get_constraintdef(oid, true) FROM pg_constraint "
    f"WHERE connamespace::regnamespace::text IN {USER_SCHEMAS}",
    "SELECT indkey, indkey[0], indoption, indnkeyatts, indisunique, pg_get_indexdef(indexrelid), "
    "pg_get_indexdef(indexrelid, 1, true), pg_get_expr(indpred, indrelid), "
    f"pg_get_expr(indexprs, indrelid) FROM pg_index WHERE indrelid IN {USER_RELATIONS}",
    "SELECT oid::regtype, typtype, typcategory, typbasetype, typtypmod, typnotnull, typdefault, "
    "typarray::regtype FROM pg_type WHERE typtype IN ('d', 'e') "
    f"AND typnamespace::regnamespace::text IN {USER_SCHEMAS}",
    "SELECT enumtypid::regtype, enumsortorder, enumlabel FROM pg_enum",
    "SELECT oid::regprocedure, prokind, provolatile, prorettype, proargtypes, proargnames, prosrc, "
    "pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc "
    "WHERE pronamespace = 'public'::regnamespace",
    "SELECT pg_get_functiondef('set_updated_at'::regproc)",
    "SELECT tgtype, pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal",
    "SELECT to_regclass('absent'), to_regtype('int4[]'), 'pg_class'::regclass::oid, 0::regclass",
    "SELECT 'absent'::regclass",
    "SELECT word, catcode::text FROM pg_get_keywords()",
    "SELECT schemaname, sequencename, data_type, start_value, last_value FROM pg_sequences",
    "SELECT last_value, is_called FROM invoice_numbers",
    f"SELECT * FROM pg_indexes WHERE schemaname IN {USER_SCHEMAS}",
    "SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, "
    "character_maximum_length, numeric_precision, numeric_scale, datetime_precision, domain_name, "
    "udt_schema, udt_name, identity_generation, identity_start, generation_expression "
    f"FROM information_schema.columns WHERE table_schema IN {USER_SCHEMAS}",
    "SELECT table_name, table_type FROM information_schema.tables "
    f"WHERE table_schema IN {USER_SCHEMAS}",
    "SELECT constraint_name, constraint_type, initially_deferred, k.column_name, ordinal_position, "
    "position_in_unique_constraint, u.table_name, u.column_name, unique_constraint_name, "
    "delete_rule FROM information_schema.table_constraints t "
    "JOIN information_schema.key_column_usage k USING (constraint_name) "
    "JOIN information_schema.constraint_column_usage u USING (constraint_name) "
    "LEFT JOIN information_schema.referential_constraints USING (constraint_name) "
    f"WHERE t.table_schema IN {USER_SCHEMAS}",
], ids=lambda query: re.findall(r"(?:FROM|SELECT) \W*([\w.]+)", query)[:2][-1])
def test_catalog_has_the_rows_of_postgresql(servers, query):
    with servers[0].connect(site=2) as actual, servers[1].connect() as expected:
        comparison = Comparison(actual, expected)
        comparison.run(query)
        comparison.assert_no_differences()


@pytest.mark.parametrize("directory", CLIENT_DIRECTORIES)
@pytest.mark.parametrize("command", [r"\d", r"\d public.*", r"\d freight.*", r"\d+ bookings",
                                     r"\di", r"\ds", r"\dv", r"\dT", r"\dD freight.*", r"\df",
                                     r"\sf set_updated_at"])
def test_psql_prints_what_it_prints_for_postgresql(servers, directory, command):
    actual, expected = (server.run_client(Path(directory, "psql"), "-XA", "-c", command).stdout
                        for server in servers)
    assert actual == expected.replace("postgres", servers[0].get_connection_parameters()["user"])


def sort_lines(match):
    return "".join(sorted(match[0].splitlines(keepends=True)))


def dump_database(server, directory=""):
    """Sorts the rows. Leaves out comments, and what only later versions accept."""
    text = server.run_client(Path(directory, "pg_dump"), "--no-owner").stdout
    text = re.sub(r"(?<=FROM stdin;\n)((?!\\\.).*\n)+", sort_lines, text)
    return re.sub(r"^(--|\\(un)?restrict|SET transaction_timeout).*\n", "", text, flags=re.M)


@pytest.mark.parametrize("directory", CLIENT_DIRECTORIES)
def test_dumps_restore_in_both_directions(servers, directory):
    """The dump goes from PostgreSQL through Interlock to PostgreSQL, and must not change."""
    expected = dump_database(servers[1])
    with run_servers() as (cluster, postgresql):
        run_script(cluster, expected)
        run_script(postgresql, dump_database(cluster, directory))
        assert dump_database(postgresql) == expected
    with run_postgresql() as postgresql:
        run_script(postgresql, dump_database(servers[0], directory))
        assert dump_database(postgresql) == expected
