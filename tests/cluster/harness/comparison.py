"""Runs the same statements on Interlock and PostgreSQL, and compares what the client receives."""
import re

import psycopg
import pytest

from local_cluster import REPOSITORY
from support import BY_SITE

SCRIPT_DIRECTORY = REPOSITORY / "tests" / "cluster" / "sql" / "statements"
FIRST_USER_OID = 16384  # The servers number their enums differently.
CITEXT_OIDS = (4002, 4003)  # PostgreSQL numbers an extension's types as it does enums.
# The text for Interlock, and then that for PostgreSQL.
SERVER_VARIANTS = re.compile(r"/\*INTERLOCK (.*?)\|(.*?)\*/")


def read_statements(path):
    """Returns the statements of a script. Each ends with a semicolon that is followed by a line
    that is not indented."""
    text = re.sub(r"^--.*\n", "", path.read_text(), flags=re.MULTILINE)
    return [statement.strip() for statement in re.split(r";\n(?! )", text) if statement.strip()]


def force_late_binding(statement):
    """Adds an unreached EXECUTE to each PL/pgSQL body in $$ quotes."""
    return re.sub(r"\$\$(\s*(?:DECLARE|BEGIN|<<).*?)[;\s]*\$\$",
                  r"$$BEGIN IF false THEN EXECUTE ''; END IF; \1; END$$", statement, flags=re.S)


def has_defined_order(statement):
    """True if the outermost query sorts, or if the statement inserts rows in their given order."""
    while (outer_text := re.sub(r"\([^()]*\)", "[]", statement)) != statement:
        statement = outer_text
    return "ORDER BY" in statement or statement.startswith("INSERT") and "GROUP BY" not in statement


def normalize_type_oid(oid):
    return FIRST_USER_OID if oid in CITEXT_OIDS else min(oid, FIRST_USER_OID)


def describe_result(result, is_ordered):
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        fields = psycopg.pq.DiagnosticField
        return result.error_field(fields.SQLSTATE), result.error_field(fields.CONSTRAINT_NAME)
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return (result.command_status,
            [(result.fname(column), normalize_type_oid(result.ftype(column)))
             for column in columns],
            rows if is_ordered else sorted(rows, key=repr))


def format_error(result):
    fields = (psycopg.pq.DiagnosticField.SQLSTATE, psycopg.pq.DiagnosticField.MESSAGE_PRIMARY)
    return b" ".join(result.error_field(field) or b"" for field in fields)


class Comparison:
    """A connection to each server, with the differences between their results so far."""

    def __init__(self, actual, expected):
        self.actual, self.expected = actual.pgconn, expected.pgconn
        self.differences = []
        self.unordered_error_class = None  # Either of two such errors may come first.
        # Prefixes of "SQLSTATE message". If Interlock gives one, PostgreSQL is made to fail too.
        self.tolerated_errors = ()
        self.binds_late = False

    def run(self, statement, is_simple=True):
        """The simple protocol replaces literals by parameters; the extended one does not."""
        results = []
        statement = statement.replace("/*PLACEMENT*/", f"/*INTERLOCK {BY_SITE}|*/")
        if self.binds_late:
            statement = force_late_binding(statement)
        for connection, variant in ((self.actual, r"\1"), (self.expected, r"\2")):
            text = SERVER_VARIANTS.sub(variant, statement).encode()
            results.append(connection.exec_(text) if is_simple
                           else connection.exec_params(text, []))
            if format_error(results[0]).startswith(self.tolerated_errors):
                self.expected.exec_(b"ROLLBACK" if statement == "COMMIT" else b"SELECT 1 / 0")
                return describe_result(results[0], False)
        is_ordered = has_defined_order(statement)
        actual, expected = (describe_result(result, is_ordered) for result in results)
        if actual != expected and not all(map(self.is_unordered_error, (actual, expected))):
            self.differences.append(f"{statement}\n  actual:   {actual} {results[0].error_message}"
                                    f"\n  expected: {expected} {results[1].error_message}")
        return expected

    def is_unordered_error(self, result):
        return len(result) == 2 and result[0][:2] == self.unordered_error_class

    def run_script(self, name, is_simple=True, is_cache_warm=False):
        for statement in read_statements(SCRIPT_DIRECTORY / name):
            if is_cache_warm and re.match("SELECT|INSERT|UPDATE|DELETE|CALL|WITH", statement):
                self.warm_plan_cache(statement, is_simple)
            self.run(statement, is_simple)

    def warm_plan_cache(self, statement, is_simple):
        """Plans `statement` in a read-only transaction, so that it has no effect."""
        if self.actual.transaction_status != psycopg.pq.TransactionStatus.IDLE:
            return
        self.actual.exec_(b"BEGIN READ ONLY")
        text = statement.encode()
        self.actual.exec_(text) if is_simple else self.actual.exec_params(text, [])
        self.actual.exec_(b"ROLLBACK")

    def assert_no_differences(self):
        if self.differences:
            pytest.fail("\n".join(self.differences[:40]), pytrace=False)
