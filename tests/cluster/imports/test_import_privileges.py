"""A user who could import with release 0.3.0 still can."""

import pytest

from servers import run_interlock


@pytest.mark.parametrize("schema", ["app", "public"], ids=["other_schema", "control"])
def test_import_uses_existing_log_without_create_privilege(start_cluster, schema):
    cluster = start_cluster()
    admin = cluster.connect()
    admin.execute("CREATE TABLE other (id integer)")
    assert cluster.import_text("other", "id\n1\n").returncode == 0
    admin.execute(f"""CREATE SCHEMA app; CREATE TABLE {schema}.t (id integer);
        CREATE USER loader PASSWORD 'loader-password'; GRANT USAGE ON SCHEMA app TO loader;
        GRANT ALL ON {schema}.t, import_progress TO loader""")
    path = cluster.directory.parent / "other.csv"
    run_interlock("import", "--table", "t", path, "--url", cluster.get_url() +
                  " user=loader password=loader-password options=-csearch_path=app,public")
