"""The changelog's steps remove the duplicates of a global key, and lose no row."""

import contextlib
import re

import psycopg

from local_cluster import REPOSITORY, poll_until, wait_until
from stored_releases import install_data_directories


def read_removal_scripts():
    changelog = (REPOSITORY / "CHANGELOG.md").read_text()
    steps = changelog.split("**Duplicate keys and misplaced rows.**")[1].split("**Orphans.**")[0]
    return re.findall(r"```sql\n(.*?)```", steps, re.DOTALL)


def test_removal_of_duplicates_keeps_children_and_hidden_rows(start_cluster):
    """`tools/write_release_fixture --old-site 2 duplicate_keys/0.3.0` wrote the fixture."""
    cluster = install_data_directories(
        start_cluster, REPOSITORY / "tests" / "fixtures" / "duplicate_keys" / "0.3.0")
    cluster.run_command("restart", "--force-recovery", site=2)
    cluster.start()

    def try_script(script):
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site=2) as connection:
            return connection.execute(script)

    poll_until(lambda: try_script("COMMENT ON TABLE wagons IS 'repaired'"), 120)
    assert cluster.execute("SELECT code FROM wagons ORDER BY code") == [(10,), (70,), (70,)]
    for script in read_removal_scripts():
        wait_until(lambda: try_script(script), 120)
    cluster.execute("ALTER TABLE loads ADD FOREIGN KEY (code) REFERENCES wagons (code)")

    assert cluster.execute("TABLE wagons ORDER BY id") == [(1, 1, 10), (1, 8, 70), (1, 9, None)]
    assert cluster.execute("TABLE saved_wagons") == [(2, 7, 70)]
    assert cluster.execute("TABLE loads ORDER BY code") == [(1, 10), (1, 70)]
    assert cluster.execute("SELECT id FROM wagons WHERE code = 70") == [(8,)]
