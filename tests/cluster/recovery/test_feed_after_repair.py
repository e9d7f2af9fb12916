"""A feed resumes across a catalog change of a repair job."""
from forced_recovery import read_report
from log_readers import create_backup, follow_changes
from site_faults import restore_sites
from support import BY_SITE


def test_feed_resumes_after_reindex_of_an_invalid_key(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="2")
    cluster.execute(f"""CREATE TABLE wagons (id integer, site integer NOT NULL, code integer UNIQUE)
                          {BY_SITE};
                        INSERT INTO wagons VALUES (1, 2, 7)""")
    create_backup(cluster, tmp_path)
    cluster.execute("DELETE FROM wagons; INSERT INTO wagons VALUES (2, 1, 7)")
    restore_sites(cluster, tmp_path, 2)
    assert read_report(cluster, "detail", "invalid_key")
    with follow_changes(cluster) as feed:
        cursor = feed.cursor
    cluster.execute("DELETE FROM wagons WHERE id = 1")
    cluster.execute("REINDEX INDEX wagons_code_key")
    with follow_changes(cluster, "--cursor", cursor) as feed:
        assert [change["operation"] for change in feed.read_changes()] == ["delete"]
