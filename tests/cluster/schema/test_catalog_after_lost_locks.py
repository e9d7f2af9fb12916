"""A transaction that has lost its locks must not see a later catalog beside its earlier rows."""
from fault_support import execute_with_retries
from support import fetch_value, try_statement


def test_statement_without_a_round_does_not_show_part_of_a_migration(start_cluster):
    cluster = start_cluster(1, 3)
    cluster.execute("CREATE TABLE epochs AS SELECT 1 AS epoch")
    leader = cluster.wait_for_leader(1)["node"]
    reader = cluster.connect(node=leader % 3 + 1)
    reader.execute("BEGIN")
    assert fetch_value(reader, "SELECT epoch FROM epochs FOR SHARE") == 1
    cluster.run_command("kill", site=1, node=leader)
    execute_with_retries(cluster, "CREATE TABLE IF NOT EXISTS added (); DELETE FROM epochs")
    assert try_statement(reader, "SELECT to_regclass('added')") == "40001"
