"""A lock on the catalog that any user can take must not keep a schema change out."""

import pytest

from support import SUCCESS, fetch_value, try_statement

OWN_PASSWORD = "ALTER USER clerk PASSWORD 'other'"
CATALOG_READ = "SELECT count(*) FROM pg_roles"
OWN_TABLE = "CREATE TABLE drafts (id integer)"
REVOKE = "REVOKE SELECT ON notes FROM clerk"
CREATE = "CREATE TABLE fares (id integer)"


def start_sessions(start_cluster):
    cluster = start_cluster(2)
    administrator = cluster.connect(1)
    administrator.execute("CREATE USER clerk PASSWORD 'secret'; CREATE TABLE notes (body text); "
                          "GRANT ALL ON notes TO clerk; GRANT CREATE ON SCHEMA public TO clerk")
    return cluster, administrator, cluster.connect(2, user="clerk", password="secret")


@pytest.mark.parametrize("held, change", [
    (OWN_PASSWORD, REVOKE), (OWN_PASSWORD, CREATE),
    ("ALTER USER clerk SET search_path = public", CREATE),
    ("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC", CREATE),
    ("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC; DROP OWNED BY clerk", CREATE),
    (CATALOG_READ, CREATE), (OWN_TABLE, REVOKE), (OWN_TABLE, "ALTER USER clerk NOLOGIN")])
def test_change_aborts_the_holder(start_cluster, held, change):
    _, administrator, clerk = start_sessions(start_cluster)
    clerk.execute("BEGIN; INSERT INTO notes VALUES ('open')")
    clerk.execute(held)
    administrator.execute(change)
    assert try_statement(clerk, "COMMIT") == "40001"
    assert fetch_value(administrator, "SELECT count(*) FROM notes") == 0


def test_revocation_aborts_an_older_retry(start_cluster):
    _, administrator, clerk = start_sessions(start_cluster)
    for change in (CREATE, REVOKE):
        clerk.execute(f"BEGIN; {OWN_PASSWORD}")
        administrator.execute(change)
        assert try_statement(clerk, "COMMIT") == "40001"


@pytest.mark.parametrize("is_holder_superuser, change", [(False, CREATE), (True, REVOKE)])
def test_migration_is_not_aborted(start_cluster, is_holder_superuser, change):
    cluster, administrator, clerk = start_sessions(start_cluster)
    holder = cluster.connect(2) if is_holder_superuser else clerk
    holder.execute(f"BEGIN; {OWN_TABLE}")
    assert try_statement(administrator, change) == "40P01"
    assert try_statement(holder, "COMMIT") == SUCCESS


def test_password_change_aborts_nobody(start_cluster):
    _, administrator, clerk = start_sessions(start_cluster)
    administrator.execute("BEGIN; INSERT INTO notes VALUES ('open')")
    administrator.execute(CATALOG_READ)
    assert try_statement(clerk, OWN_PASSWORD) == "40P01"
    administrator.execute("COMMIT")
