"""Every type is read by the file's date order and decimal mark, or refused."""
import pytest

# The file has the date order dmy and decimal commas. Each entry has a cell, and its value in SQL.
SCALARS = {
    **dict.fromkeys(["smallint", "integer", "bigint", "oid", "real", "float8", "numeric"],
                    ("1.234", "1234")),
    "date": ("01/02/2026", "2026-02-01"),
    "timestamp": ("01.02.2026 08:30:00.250", "2026-02-01 08:30:00.250"),
    "timestamptz": ("01/02/2026, 08:30+01", "2026-02-01 08:30+01"),
    "time": ("08:30:01.250", "08:30:01.250"),
    "interval": ("1,5 years 1.234 days 00:00:01.250", "18 months 1234 days 00:00:01.250"),
    **{name: (" 1.234 01/02/2026 ",) * 2
       for name in ["text", "varchar", "char(20)", "name", "citext", "bytea", "padded"]},
    '"char"': (" ", " "), "boolean": ("yes", "true"), "xid": ("7", "7"), "bit(2)": ("10", "10"),
    "varbit": ("10", "10"), "json": ("[1.234]", "[1.234]"), "jsonb": ("[1.234]", "[1.234]"),
    "inet": ("10.100.200.123",) * 2, "cidr": ("10.100.0.0/16",) * 2,
    "uuid": ("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",) * 2}
RANGES = {"int4range": "integer", "int8range": "bigint", "numrange": "numeric",
          "daterange": "date", "tsrange": "timestamp", "tstzrange": "timestamptz"}
DATE_TYPES = {"date", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange"}


def quote_element(text):
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


CELLS = SCALARS | {name: tuple(f"[{quote_element(text)},)" for text in SCALARS[subtype])
                   for name, subtype in RANGES.items()}


@pytest.fixture(scope="module", autouse=True)
def create_types(cluster):
    cluster.execute("CREATE EXTENSION citext; CREATE DOMAIN period AS daterange; "
                    "CREATE TYPE padded AS ENUM (' 1.234 01/02/2026 ', '1.234 01/02/2026', '')")


def import_cell(cluster, table, column_type, cell, *options):
    cluster.execute(f"CREATE TABLE {table} (value {column_type})")
    text = 'value\n"' + cell.replace('"', '""') + '"\n'
    return cluster.import_text(table, text, "--jobs=1", *options)


def assert_imported(cluster, table, column_type, cell, expected):
    result = import_cell(cluster, table, column_type, cell, "--date-order=dmy",
                         "--decimal-mark=comma")
    assert result.returncode == 0, result.stderr
    assert cluster.execute(f"SELECT value::text FROM {table}") == cluster.execute(
        f"SELECT $${expected}$$::{column_type}::text")


def test_every_column_type_has_a_cell(cluster):
    names = ", ".join(f"$${name}$$::regtype" for name in CELLS)
    assert cluster.execute(
        "SELECT typname FROM pg_type WHERE typtype IN ('b', 'r') AND typcategory <> 'A' AND "
        f"typarray <> 0 AND typname NOT LIKE 'reg%' AND oid NOT IN ({names})") == []


@pytest.mark.parametrize("column_type", CELLS)
def test_value_follows_the_conventions_of_its_file(cluster, table_name, column_type):
    assert_imported(cluster, table_name, column_type, *CELLS[column_type])


@pytest.mark.parametrize("element_type", CELLS)
def test_array_follows_the_conventions_of_its_file(cluster, table_name, element_type):
    cell, expected = (f"{{NULL, {quote_element(text)}}}" for text in CELLS[element_type])
    if element_type in DATE_TYPES:
        result = import_cell(cluster, table_name, f"{element_type}[]", cell, "--date-order=dmy")
        assert "YYYY-MM-DD" in result.stderr
        table_name, cell = f"{table_name}_iso", expected
    assert_imported(cluster, table_name, f"{element_type}[]", cell, expected)


@pytest.mark.parametrize("column_type, cell, expected", [
    ("period", "[01/02/2026, 05/03/2026)", "[2026-02-01,2026-03-05)"),
    ("daterange", '("1 Feb 2026",infinity)', "(2026-02-01,infinity)"),
    ("daterange", "empty", "empty"),
    ("numrange", '["1,5",2.000]', "[1.5,2000]"),
    ("integer[]", "[0:1][1:1]={{1},{2.000}}", "[0:1][1:1]={{1},{2000}}"),
    ("integer[]", "{1,234}", "{1,234}"),
    ("bytea", " \\x01 ", "\\x01"),
    ("padded", "  1.234 01/02/2026", "1.234 01/02/2026"),
    *((name, "", "") for name in ["citext", "name", '"char"', "bytea", "varbit", "padded"])])
def test_other_spellings(cluster, table_name, column_type, cell, expected):
    assert_imported(cluster, table_name, column_type, cell, expected)


@pytest.mark.parametrize("column_type, cell, option", [
    ("daterange", "[01/02/2026,05/03/2026)", "--date-order"),
    ("daterange", "[31/01/2026,02/28/2026)", "one convention"),
    ("numeric[]", '{"1,234"}', "--decimal-mark")])
def test_ambiguous_value_is_refused(cluster, table_name, column_type, cell, option):
    assert option in import_cell(cluster, table_name, column_type, cell).stderr
    assert cluster.execute(f"TABLE {table_name}") == []
