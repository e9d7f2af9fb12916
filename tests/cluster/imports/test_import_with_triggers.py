"""A row trigger multiplies the operations of a chunk's transaction."""
from local_cluster import wait_until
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
