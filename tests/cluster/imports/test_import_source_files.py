"""Files that change during an import, and text that an import must keep as it is."""

import pytest

from local_cluster import wait_until
from servers import run_interlock
from support import fetch_value, start_call

OLD_ROWS = [(100_000 + index, 5000) for index in range(3000)]


def format_csv(rows):
    return "id,amount\n" + "".join(f"{row_id},{amount}\n" for row_id, amount in rows)


@pytest.mark.parametrize("change", ["rewrite", "truncate", "replace"])
def test_import_stores_one_version_of_a_changing_file(start_cluster, tmp_path, change):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("""
        CREATE TABLE charges (id bigint, amount integer);
        CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.id = 100000 THEN PERFORM pg_advisory_xact_lock(1); END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER wait BEFORE INSERT ON charges FOR EACH ROW
        EXECUTE FUNCTION wait_for_lock()""")
    connection.execute("SELECT pg_advisory_lock(1)")
    path = tmp_path / "charges.csv"
    path.write_text(format_csv(OLD_ROWS))
    importer = start_call(lambda: run_interlock(
        "import", "--data-dir", cluster.directory, "--table", "charges", "--jobs", 1,
        "--chunk-rows", 500, path, check=False))
    wait_until(lambda: fetch_value(
        connection, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'"), 60)
    if change == "replace":
        path.unlink()
    path.write_text("" if change == "truncate" else format_csv([(7, 7000), *OLD_ROWS]))
    connection.execute("SELECT pg_advisory_unlock(1)")
    result = importer.result()

    rows = connection.execute("SELECT * FROM charges ORDER BY id").fetchall()
    if change == "replace":
        assert (result.returncode, rows) == (0, OLD_ROWS), result.stderr
    else:
        assert result.returncode == 1 and "changed during the import" in result.stderr
        assert rows == OLD_ROWS[:500]


@pytest.mark.parametrize("records, expected", [
    ('1,"",\n2,,""\n', [(1, "", None), (2, None, "")]),
    ('"1","","a"\n2,"b",""\n', [(1, "", "a"), (2, "b", "")]),
    ('"1","","a"\n"2","b",""\n', [(1, None, "a"), (2, "b", None)]),
    ('1,"a\r\nb","c\nd\re"\r\n', [(1, "a\r\nb", "c\nd\re")]),
], ids=["unquoted_nulls", "unquoted_number", "all_quoted", "line_endings"])
def test_quoted_text_below_a_quoted_header(start_cluster, records, expected):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE stops (id integer, platform text, remark text)")
    cluster.import_text("stops", f'"id","platform","remark"\n{records}').check_returncode()
    assert connection.execute("SELECT * FROM stops ORDER BY id").fetchall() == expected


@pytest.mark.parametrize("platform, is_resumed", [("A", True), ("", False)])
def test_later_unquoted_field_is_refused_only_if_it_changes_imported_rows(start_cluster, platform,
                                                                          is_resumed):
    cluster = start_cluster()
    cluster.execute("CREATE TABLE stops (id integer, platform text)")
    text = f'"id","platform"\n"1","{platform}"\n'
    cluster.import_text("stops", text).check_returncode()
    assert (cluster.import_text("stops", text + "2,B\n").returncode == 0) == is_resumed
    assert cluster.execute("SELECT count(*) FROM stops") == [(1 + is_resumed,)]
