"""`interlock import`."""
import datetime
import re
import subprocess
from decimal import Decimal

import pytest

from local_cluster import EXECUTABLE, wait_until

HEADER = "site,id,route_name,price,departs_on\n"
CLEAN_TEXT = HEADER + '1,1,"Köln, Süd",1234.50,2026-12-31\n2,2,"a ""b""\nc\\N",0.50,\n'
EXPECTED_ROWS = [(1, 1, "Köln, Süd", Decimal("1234.50"), datetime.date(2026, 12, 31)),
                 (2, 2, 'a "b"\nc\\N', Decimal("0.50"), None)]


class Importer:
    def __init__(self, cluster, table_name, path):
        self.cluster, self.table_name, self.path = cluster, table_name, path
        self.command = [EXECUTABLE, "import", "--table", table_name, path]

    def run(self, content, *options, check=True):
        self.path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return self.cluster.run_client(*self.command, *options, check=check)

    def read_rows(self):
        return self.cluster.execute(f"SELECT * FROM {self.table_name} ORDER BY id")

    def read_ids(self):
        return [row[1] for row in self.read_rows()]


def create_importer(cluster, table_name, directory, constraints):
    cluster.execute(f"CREATE TABLE {table_name} (site integer, id bigint, route_name varchar(20), "
                    f"price numeric(10, 2) CHECK (price >= 0), departs_on date {constraints}")
    return Importer(cluster, table_name, directory / "routes.csv")


@pytest.fixture
def importer(cluster, table_name, tmp_path):
    return create_importer(cluster, table_name, tmp_path,
                           ", PRIMARY KEY (site, id)) WITH (site_column = 'site')")


@pytest.fixture
def keyless_importer(cluster, table_name, tmp_path):
    """Its table accepts duplicates, so that only the importer prevents them."""
    return create_importer(cluster, table_name, tmp_path, ")")


def format_records(ids):
    return "".join(f"{number % 3 + 1},{number},R{number},1.00,\n" for number in ids)


@pytest.mark.parametrize("content", [
    CLEAN_TEXT,
    CLEAN_TEXT.rstrip("\n"),
    CLEAN_TEXT.encode("utf-8-sig"),
    CLEAN_TEXT.encode("utf-16"),
    CLEAN_TEXT.replace("\n", "\r\n").replace("\r\nc", "\nc"),  # As Excel writes it.
    "Routes of 2026,,,,\n\n" + CLEAN_TEXT + ",,,,\n \n",
    'sep=;\n Price ;SITE;Route Name;Departs-On;Id;\n1.234,50;1;Köln, Süd;31.12.2026;1;\n;;;;;\n'
    '0,5; 2 ;"a ""b""\nc\\N";;2,0;\n',
    '"site"\t"id"\t"route_name"\t"price"\t"departs_on"\n"1"\t"1"\t"Köln, Süd"\t"1,234.50"\t'
    '"12/31/2026"\n"2"\t"2"\t"a ""b""\nc\\N"\t".5"\t""\n',
    'site, id, route_name, price, departs_on\n1, 1, "Köln, Süd", 1234.5, 2026-12-31\n'
    '2, 2, "a ""b""\nc\\N", 0.5, \n',
], ids=["clean", "no_final_newline", "bom", "utf16", "crlf", "title", "regional", "tabs",
        "spaces"])
def test_spreadsheet_files_load_like_clean_ones(importer, content):
    assert "imported 2 rows" in importer.run(content).stdout
    assert importer.read_rows() == EXPECTED_ROWS


def format_cells(prices=("", ""), dates=("", "")):
    records = (f"1\t{index}\t{price}\t{date}\n"
               for index, (price, date) in enumerate(zip(prices, dates)))
    return "site\tid\tprice\tdeparts_on\n" + "".join(records)


def test_one_cell_selects_the_convention_of_the_file(importer):
    importer.run(format_cells(["1.234", "12,5"], ["1. 2. 2026", "13. 2. 2026"]))
    assert [row[3:] for row in importer.read_rows()] == [
        (1234, datetime.date(2026, 2, 1)), (Decimal("12.5"), datetime.date(2026, 2, 13))]


@pytest.mark.parametrize("content, options, expected_message", [
    (format_cells(dates=["13/01/2026", "01/13/2026"]), [], "line 3.*mdy, but .* in line 2"),
    (format_cells(dates=["01/02/2026", "01/13/2026"]), ["--date-order=dmy"], "the option is dmy"),
    (format_cells(dates=["2026-01-02", "01 02 2026"]), [], "line 3.*pass --date-order"),
    (format_cells(dates=["2026-01-02", "01-Feb-26"]), [], "line 3.*four-digit year"),
    (format_cells(["1.234", "1,234"]), [], "line 3.*pass --decimal-mark"),
    (format_cells(["1", "1.234"], ["31.12.2026", ""]), [], "line 3.*pass --decimal-mark"),
])
def test_unclear_convention_is_refused_before_any_row_is_imported(importer, content, options,
                                                                  expected_message):
    result = importer.run(content, "--chunk-rows=1", "--jobs=1", *options, check=False)
    assert re.search(expected_message, result.stderr), result.stderr
    assert importer.read_rows() == []


def test_dates_in_an_array_must_start_with_the_year(importer):
    importer.cluster.execute(f"ALTER TABLE {importer.table_name} ADD days date[]")
    result = importer.run("site;id;days\n1;1;{2026-01-02,01/02/2026}\n", "--date-order=dmy",
                          check=False)
    assert re.search("line 2, column days: .*YYYY-MM-DD", result.stderr), result.stderr
    importer.run("site;id;days\n1;1;{2026-02-01, NULL}\n", "--date-order=dmy")
    assert [row[-1] for row in importer.read_rows()] == [[datetime.date(2026, 2, 1), None]]


def test_progress_belongs_to_the_storage_of_a_table(keyless_importer):
    importer, name = keyless_importer, keyless_importer.table_name
    content = HEADER + format_records([1])
    importer.run(content)
    importer.cluster.execute(f"TRUNCATE {name}")
    importer.cluster.execute(f"INSERT INTO {name} (id) VALUES (0)")
    importer.run(content)
    assert importer.read_ids() == [0, 1]

    importer.cluster.execute(f"ALTER TABLE {name} RENAME TO {name}_old")
    renamed_importer = Importer(importer.cluster, f"{name}_old", importer.path)
    assert "imported 0 rows, and skipped 1" in renamed_importer.run(content).stdout
    create_importer(importer.cluster, name, importer.path.parent, ")")
    importer.cluster.execute(f"INSERT INTO {name} (id) VALUES (0)")
    importer.run(content)
    assert importer.read_ids() == [0, 1]


def test_options_settle_ambiguous_files(importer):
    text = 'site, id, Note, route_name, price, departs_on\n1, 1, -, Köln, "1,234", 01/02/2026\n'
    importer.run(text.encode("cp1252"), "--encoding=WINDOWS-1252", "--decimal-mark=point",
                 "--date-order=dmy", "--skip-column=note")
    assert importer.read_rows() == [(1, 1, "Köln", 1234, datetime.date(2026, 2, 1))]


@pytest.mark.parametrize("encoding, name", [("cp1255", "חיפה"), ("cp1258", "Vinh")])
def test_last_letter_survives_encoding_with_combining_marks(importer, encoding, name):
    importer.run(f"site,id,route_name\n1,1,{name}".encode(encoding), f"--encoding={encoding}")
    assert importer.read_rows()[0][2] == name


@pytest.mark.parametrize("record, expected_message", [
    (b"1,x,R,1,", "line 5, column id: .*\"x\""),
    (b"1,,R,1,", "line 5, column id: null value"),
    (b"1,3," + b"R" * 21 + b",1,", "line 5, column route_name: value too long"),
    (b"1,3,K\xf6ln,1,", "line 5, column route_name: .*--encoding"),
    (b'1,3,R,"1,23",', "line 5, column price: .*--decimal-mark comma, but .* in line 2"),
    (b"1,3,R,1,01/02/2026", "line 5, column departs_on: .*--date-order"),
    (b"1,3,R,1,2026-02-30", "line 5, column departs_on: "),
    (b"1,3,R,NaN,", "line 5, column price: numeric NaN"),
    (b"1,3,R,-1,", "line 5: .*check constraint"),
    (b"1,1,R,1,", "line 5: duplicate key"),
    (b"1,3,R", "line 5, column price: the record ends"),
    (b"1,3,R,1,,extra", "line 5, column 6: .*no header"),
    (b'1,3,"R,1,', "line 5, column 3: .*never closed"),
])
def test_errors_name_the_line_and_column(importer, record, expected_message):
    content = CLEAN_TEXT.encode() + record + b"\n" + format_records(range(10, 20)).encode()
    result = importer.run(content, check=False)
    assert result.returncode == 1
    assert re.search("routes.csv: " + expected_message, result.stderr), result.stderr
    assert importer.read_rows() == []


@pytest.mark.parametrize("content, expected_message", [
    ("", "no header"),
    ("site,id,colour\n1,1,red\n", 'line 1, column 3: the header "colour" is not one of'),
    ("site,id,ID\n1,1,1\n", "line 1, column 3: .*repeats"),
    ("1,1\n2,2\n", 'line 1, column 1: the header "1"'),
    ("1,1\nsite,id\n2,2\n", "line 1: .*precedes the header"),
])
def test_invalid_headers_are_rejected(importer, content, expected_message):
    assert re.search(expected_message, importer.run(content, check=False).stderr)


def test_resumes_after_being_killed(keyless_importer):
    importer, ids = keyless_importer, list(range(20_000))
    importer.path.write_text(HEADER + format_records(ids))
    importer.cluster.execute(f"INSERT INTO {importer.table_name} (id) VALUES (-1)")
    with subprocess.Popen([*importer.command, "--chunk-rows=10", "--jobs=1"],
                          env=importer.cluster.get_environment()) as process:
        try:
            wait_until(lambda: len(importer.read_rows()) > 1)
        finally:
            process.kill()
    output = importer.cluster.run_client(*importer.command).stdout
    assert re.search(r"imported [1-9]\d* rows, and skipped [1-9]", output)
    assert importer.read_ids() == [-1, *ids]


def test_continues_without_duplicates_when_its_node_is_killed(start_cluster, tmp_path):
    cluster = start_cluster(1, 3)
    importer, ids = create_importer(cluster, "routes", tmp_path, ")"), list(range(20_000))
    importer.path.write_text(HEADER + format_records(ids))
    node = cluster.wait_for_leader(1)["node"]
    with subprocess.Popen([*importer.command, "--chunk-rows=5", "--jobs=4"],
                          env=cluster.get_environment(1, node)) as process:
        try:
            wait_until(importer.read_rows)
            cluster.run_command("kill", site=1, node=node)
            assert process.poll() is None
            cluster.run_command("restart", site=1, node=node)
            assert process.wait(300) == 0
        finally:
            process.kill()
    assert importer.read_ids() == ids


def test_resumes_after_an_invalid_record_is_removed(keyless_importer):
    before, after = format_records(range(55)), format_records(range(55, 200))
    options = ("--chunk-rows=10", "--jobs=8")
    assert keyless_importer.run(HEADER + before + "1,x,R,1,\n" + after, *options,
                                check=False).returncode == 1
    keyless_importer.run(HEADER + before + after, *options)
    assert keyless_importer.read_ids() == list(range(200))


def test_repeated_runs_import_only_what_is_new(keyless_importer):
    importer = keyless_importer
    importer.run(HEADER + format_records([1, 1]), "--chunk-rows=1")
    assert "imported 1 rows, and skipped 2" in importer.run(HEADER + format_records([1] * 3)).stdout
    assert "have changed" in importer.run(HEADER + format_records([2]), check=False).stderr
    importer.run(HEADER + format_records([2]), "--restart")
    assert importer.read_ids() == [1, 1, 1, 2]
    importer.cluster.execute(f"DELETE FROM {importer.table_name}")
    importer.run(HEADER + format_records([2]))
    assert importer.read_ids() == [2]
