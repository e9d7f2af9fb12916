"""An import's progress follows its table, and covers how the file's records are converted."""

import pytest

from import_support import import_file
from local_cluster import REPOSITORY
from servers import run_interlock
from stored_releases import open_data_directories
from support import fetch_value


def read_rows(connection, table):
    return connection.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall()


@pytest.mark.parametrize("change, search_path", [
    ("ALTER TABLE fees ADD PRIMARY KEY (code); ALTER TABLE fees DROP CONSTRAINT fees_pkey",
     "public"),
    ("ALTER TABLE fees ALTER code TYPE numeric; ALTER TABLE fees ALTER code TYPE int", "public"),
    ("CREATE SCHEMA work", "work,public")])
def test_import_resumes_after_schema_change(start_cluster, tmp_path, change, search_path):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE fees (code int)")
    path = tmp_path / "fees.csv"
    path.write_text("code\n1\n2\n")
    assert import_file(cluster, "public", "fees", path).returncode == 0
    connection.execute(f"{change}; SET search_path = {search_path}")
    path.write_text("code\n1\n2\n3\n")
    result = import_file(cluster, search_path, "fees", path)
    assert result.returncode == 0, result.stderr
    assert read_rows(connection, "fees") == [(1,), (2,), (3,)]


def test_truncation_after_rewrite_forgets_import(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE fees (code int); ALTER TABLE fees ALTER code TYPE numeric")
    assert cluster.import_text("fees", "code\n1\n").returncode == 0
    connection.execute("TRUNCATE fees; INSERT INTO fees VALUES (0)")
    assert cluster.import_text("fees", "code\n1\n").returncode == 0
    assert read_rows(connection, "fees") == [(0,), (1,)]


@pytest.mark.parametrize("options", [
    ("--date-order", "mdy", "--decimal-mark", "comma"),
    ("--date-order", "dmy", "--decimal-mark", "point"),
    ("--date-order", "dmy", "--decimal-mark", "comma", "--skip-column", "amount")])
def test_options_that_change_imported_values_are_refused(start_cluster, options):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE fees (day date, amount numeric)")
    text = "day;amount\n01/02/2027;1,234\n"
    first_options = ("--date-order", "dmy", "--decimal-mark", "comma")
    assert cluster.import_text("fees", text, *first_options).returncode == 0
    text += "03/04/2027;5,678\n"
    assert "line 2: the 1 rows from here" in cluster.import_text("fees", text, *options).stderr
    assert fetch_value(connection, "SELECT count(*) FROM fees") == 1
    assert cluster.import_text("fees", text, *first_options).returncode == 0
    assert fetch_value(connection, "SELECT count(*) FROM fees") == 2


def test_renamed_column_and_later_conventions_do_not_stop_resumption(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE fees (code int, amount real)")
    assert cluster.import_text("fees", "code;amount\n1;2\n").returncode == 0
    connection.execute("ALTER TABLE fees RENAME amount TO price")
    result = cluster.import_text("fees", "Code;Price\n1;2\n2;2,5\n")
    assert result.returncode == 0, result.stderr
    assert read_rows(connection, "fees") == [(1, 2), (2, 2.5)]


def test_import_refuses_a_title_that_names_a_column(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE cities (name text, code text)")
    assert "can be the header" in cluster.import_text("cities", "name\nname;code\na;b\n").stderr
    assert cluster.import_text("cities", 'name\n"name;code"\n').returncode == 0
    assert read_rows(connection, "cities") == [("name;code", None)]


def test_import_keeps_a_row_of_empty_strings(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    for index, (text, expected) in enumerate([
            ('name\n""\na\n\n""', [("", None, None), ("a", None, None), ("", None, None)]),
            ('name,code\n"",""\n,\n , \n""\n," "\n', [("", "", None), (None, " ", None)]),
            ('"name","code"\n"",""\n" ",""\n', [(" ", None, None)]),
            ('name,amount\n,""\n"",\n', [("", None, None)]),
            ('""\nname,\n,""\na,\n', [("a", None, None)])]):
        table = f"cities{index}"
        connection.execute(f"CREATE TABLE {table} (id serial, name text, code text, amount int)")
        for _ in range(2):
            cluster.import_text(table, text).check_returncode()
            assert [row[1:] for row in read_rows(connection, table)] == expected, text


def test_resumed_import_adds_the_empty_strings_that_an_earlier_release_skipped(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE cities (name text)")
    # Release 0.3.0 read each "" as an empty line, and recorded no conversion.
    text = 'name\n""\na\n""\n""\nb\n""\nc\n""\nd\n""\n""\n'
    cluster.import_text("cities", text.replace('""', ""), "--chunk-rows", "2").check_returncode()
    connection.execute("DELETE FROM import_progress WHERE table_name LIKE 'conversion%'")
    for _ in range(2):
        cluster.import_text("cities", text).check_returncode()
        assert read_rows(connection, "cities") == [("",)] * 7 + [(name,) for name in "abcd"]


def test_import_resumes_after_a_rewrite_by_an_earlier_release(start_cluster, tmp_path):
    """`tools/write_release_fixture stored_definitions/0.3.0-import` wrote the fixture."""
    cluster = open_data_directories(
        start_cluster, REPOSITORY / "tests" / "fixtures" / "stored_definitions" / "0.3.0-import")
    path = tmp_path.resolve() / "counts.csv"
    path.write_text("amount\n1\n")
    with cluster.connect() as connection:
        connection.execute("UPDATE import_progress SET file_path = %s", [str(path)])
        command = ("import", "--data-dir", cluster.directory, "--table", "counts", path)
        connection.execute(run_interlock(*command, check=False).stderr.split("first run: ")[1])
        run_interlock(*command)
        assert read_rows(connection, "counts") == [(1,)]


def orphan_imports(connection):
    """Leaves the log as release 0.3.0 did after a rewrite or TRUNCATE."""
    connection.execute("""
        DELETE FROM import_progress WHERE table_name ~ '^conversion|^relfilenode 1$';
        UPDATE import_progress SET table_name = 'relfilenode 1'""")


@pytest.mark.parametrize("change", ["SELECT", "DELETE FROM fees WHERE code = 1",
                                    "ALTER TABLE fees ALTER code TYPE bigint USING code * 100"])
def test_orphaned_import_is_refused_until_the_operator_decides(start_cluster, change):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE fees (code int)")
    text = "code\n1\n2\n3\n"
    cluster.import_text("fees", text).check_returncode()
    connection.execute(change)
    orphan_imports(connection)
    expected = read_rows(connection, "fees")
    assert "--restart" in cluster.import_text("fees", "code\n4\n").stderr
    connection.execute(cluster.import_text("fees", text).stderr.split("first run: ")[1])
    cluster.import_text("fees", text).check_returncode()
    assert read_rows(connection, "fees") == expected


def test_restart_forgets_an_orphaned_import(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE fees (code int)")
    cluster.import_text("fees", "code\n1\n").check_returncode()
    orphan_imports(connection)
    for options in (["--restart"], []):
        connection.execute("TRUNCATE fees; INSERT INTO fees VALUES (0)")
        cluster.import_text("fees", "code\n1\n", *options).check_returncode()
        assert read_rows(connection, "fees") == [(0,), (1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-399: the chunks of two earlier imports are not found again")
def test_import_accepts_rows_added_twice_around_similar_rows(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE levels (level integer)")
    for digits in ("2212211", "1221221122", "11221221122"):
        result = cluster.import_text("levels", "level\n" + "\n".join(digits), "--chunk-rows", 3)
        assert result.returncode == 0, result.stderr
        assert fetch_value(connection, "SELECT count(*) FROM levels") == len(digits)
