"""An identity column of release 0.1.0 or 0.2.0 has no row for its sequence. It must repeat no value
after its table has left a retiring site."""
import pytest

from local_cluster import REPOSITORY
from stored_releases import open_data_directories, wait_for_latest_version


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_identity_continues_at_the_successor(start_cluster, release):
    """The fixture's table `events` is at site 1, and has an identity column without a key."""
    cluster = open_data_directories(start_cluster, REPOSITORY / "tests" / "fixtures" / release)
    wait_for_latest_version(cluster)
    cluster.execute("TRUNCATE slots, typed_values")  # Their keys collide at one site.
    (max_id,), = cluster.execute("SELECT max(id) FROM events")
    cluster.remove_site(1, "--move-to", 2)
    new_id, = cluster.connect(2).execute(
        "INSERT INTO events (name) VALUES ('moved') RETURNING id").fetchone()
    assert new_id > max_id
