"""`interlock import` continues on another node if its node stops answering."""

from local_cluster import wait_until
from servers import run_interlock
from support import fetch_value, start_call

ROW_COUNT = 2000


def test_import_leaves_a_paused_node(start_cluster, tmp_path):
    cluster = start_cluster(1, 3)
    leader, follower = cluster.find_node("leader"), cluster.find_node("follower")
    connection = cluster.connect(1, leader)
    connection.execute("CREATE TABLE notes (id serial, body text)")
    path = tmp_path / "notes.csv"
    path.write_text("id,body\n" + "".join(f"{number},x\n" for number in range(1, ROW_COUNT + 1)))
    call = start_call(run_interlock, "import", "--url", cluster.get_url(1, follower), "--url",
                      cluster.get_url(1, leader), "--table", "notes", "--jobs", 1, "--chunk-rows",
                      5, path)
    wait_until(lambda: fetch_value(connection, "SELECT count(*) FROM notes"), 60)
    cluster.run_command("pause", site=1, node=follower)
    call.result()
    assert connection.execute("SELECT count(*), count(DISTINCT id) FROM notes").fetchone() == (
        ROW_COUNT, ROW_COUNT)
