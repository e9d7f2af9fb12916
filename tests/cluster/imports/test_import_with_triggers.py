"""A row trigger multiplies the operations of a chunk's transaction."""
import pytest

from fault_support import run_process
from local_cluster import EXECUTABLE, wait_until
from support import fetch_value

ROW_COUNT = 10_000
PLACEMENT = "WITH (site_column = 'site', mirrored = true)"


def test_import_with_a_trigger_that_uses_another_site_ends(start_cluster):
    cluster = start_cluster(2, rtt_ms="100:100")
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE slots (site integer, id bigint PRIMARY KEY, price integer,
                            available integer) {PLACEMENT};
        CREATE TABLE bookings (site integer, id bigint PRIMARY KEY, slot_id bigint,
                               price integer) {PLACEMENT};
        INSERT INTO slots SELECT n % 2 + 1, n, n, 10 FROM generate_series(1, 1000) n;
        CREATE FUNCTION reserve_slot() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          SELECT price INTO NEW.price FROM slots WHERE id = NEW.slot_id;
          UPDATE slots SET available = available - 1 WHERE id = NEW.slot_id;
          RETURN NEW;
        END $$;
        CREATE TRIGGER reserve_slot BEFORE INSERT ON bookings
          FOR EACH ROW EXECUTE FUNCTION reserve_slot()""")
    wait_until(lambda: fetch_value(connection, "SELECT bool_and(is_ready) FROM interlock_mirrors"))
    result = cluster.import_text("bookings", "site,id,slot_id\n" + "".join(
        f"{n % 2 + 1},{n},{n % 1000 + 1}\n" for n in range(ROW_COUNT)))
    assert result.returncode == 0, result.stderr
    assert fetch_value(connection, "SELECT count(*) FROM bookings") == ROW_COUNT
    assert connection.execute("SELECT DISTINCT available FROM slots").fetchall() == [(0,)]


@pytest.mark.xfail(run=False, reason="USR-5: a chunk that reaches the deadline is repeated whole "
                                     "(not run: it takes 90 s)")
def test_import_with_a_slow_trigger_ends(start_cluster, tmp_path):
    """The triggers of a chunk of 1,000 rows take 30 s."""
    cluster = start_cluster()
    cluster.execute("""
        CREATE TABLE bookings (id bigint PRIMARY KEY);
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_sleep(0.03);
          RETURN NEW;
        END $$;
        CREATE TRIGGER delay_row BEFORE INSERT ON bookings
          FOR EACH ROW EXECUTE FUNCTION delay_row()""")
    path = tmp_path / "bookings.csv"
    path.write_text("id\n" + "".join(f"{n}\n" for n in range(1000)))
    with run_process([EXECUTABLE, "import", "--data-dir", cluster.directory, "--table", "bookings",
                      path]) as process:
        assert process.wait(90) == 0
