"""Roles, owners and privileges."""
import contextlib

import psycopg
import pytest
from psycopg import errors

from comparison import Comparison
from local_cluster import wait_until
from servers import run_postgresql
from support import BY_SITE


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer PRIMARY KEY, amount integer "
                    f"CHECK (amount >= 0), secret text) {BY_SITE}; "
                    f"INSERT INTO {table_name} VALUES (1, 0, 'hidden'), (2, 0, 'hidden')")
    return table_name


@pytest.fixture
def login(cluster, table_name):
    """The connection parameters of a new user."""
    cluster.execute(f"CREATE USER user_{table_name} PASSWORD 'secret'")
    return {"user": f"user_{table_name}", "password": "secret"}


@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
def test_script_has_the_results_of_postgresql(start_cluster, is_simple):
    with (start_cluster(3, rtt_ms="1:2", uses_driver_defaults=True).connect() as actual,
          run_postgresql() as postgresql, postgresql.connect() as expected):
        comparison = Comparison(actual, expected)
        comparison.run_script("privilege.sql", is_simple)
        comparison.assert_no_differences()


@pytest.mark.parametrize("grant, revoke", [
    ("GRANT SELECT ON {table} TO {user}", "REVOKE SELECT ON {table} FROM {user}"),
    ("GRANT pg_read_all_data TO {user}", "REVOKE pg_read_all_data FROM {user}"),
    ("ALTER USER {user} SUPERUSER", "ALTER USER {user} NOSUPERUSER"),
], ids=["privilege", "membership", "attribute"])
def test_change_applies_at_once_to_prepared_statements_of_every_node(cluster, table, login, grant,
                                                                     revoke):
    query = f"SELECT count(*) FROM {table}"
    with contextlib.ExitStack() as stack, cluster.connect() as administrator:
        connections = [stack.enter_context(cluster.connect(site, node, **login))
                       for site in cluster.sites for node in (1, 2, 3)]
        for _ in range(3):
            administrator.execute(grant.format(table=table, **login))
            for connection in connections:
                assert connection.execute(query, prepare=True).fetchone() == (2,)
            administrator.execute(revoke.format(table=table, **login))
            for connection in connections:
                with pytest.raises(errors.InsufficientPrivilege, match=f"for table {table}"):
                    connection.execute(query, prepare=True)


def test_node_that_misses_the_notification_of_a_revoke_still_applies_it(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (id integer); CREATE USER clerk PASSWORD 'secret'; "
                    "GRANT SELECT ON items TO clerk", site=2)
    node = cluster.get_nodes(2)[1]["node"]
    with cluster.connect(2, node, user="clerk", password="secret") as connection:
        def is_refused():
            try:
                connection.execute("SELECT * FROM items")
            except errors.InsufficientPrivilege:
                return True

        assert not is_refused()
        cluster.run_command("partition", "--wan-only", site=2, node=node)
        cluster.execute("REVOKE SELECT ON items FROM clerk")
        wait_until(is_refused)


def test_errors_and_views_show_no_data_that_the_user_may_not_read(cluster, table, login):
    cluster.execute(f"GRANT UPDATE ON {table} TO {login['user']}")
    with cluster.connect(2, **login) as connection, cluster.connect() as holder:
        def read_error_and_keys():
            with pytest.raises(errors.CheckViolation) as error:
                connection.execute(f"UPDATE {table} SET amount = -1")
            with holder.transaction():
                holder.execute(f"DELETE FROM {table} WHERE site = 3")
                return "hidden" in str(error.value), connection.execute(
                    "SELECT DISTINCT key FROM pg_locks WHERE table_name = %s "
                    "AND locktype = 'tuple' AND site = 3", [table]).fetchall()

        assert read_error_and_keys() == (False, [(None,)])
        cluster.execute(f"GRANT SELECT ON {table} TO {login['user']}")
        assert read_error_and_keys() == (True, [("(3)",)])


def test_backups_and_the_log_need_the_replication_attribute(cluster, login):
    call = "SELECT interlock_call_site(2, %s, NULL, NULL)"
    cluster.execute(f"GRANT pg_read_all_data, pg_monitor TO {login['user']}")
    with cluster.connect(**login) as connection:
        for name in ("get_next_backup_id", "read_backup_page", "read_log_page"):
            with pytest.raises(errors.InsufficientPrivilege, match="REPLICATION"):
                connection.execute(call, [name])
        cluster.execute(f"ALTER USER {login['user']} REPLICATION")
        assert int(connection.execute(call, ["get_next_backup_id"]).fetchone()[0]) > 0
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(call, ["reset_timeouts"])


def test_role_settings_apply_to_new_sessions_unless_the_client_overrides_them(cluster, login):
    def show_timeout(**options):
        with cluster.connect(3, **login, **options) as connection:
            connection.execute("SET statement_timeout = 0; RESET ALL")
            return connection.execute("SHOW statement_timeout").fetchone()[0]

    cluster.execute(f"ALTER ROLE {login['user']} SET statement_timeout = 20000")
    assert show_timeout() == "20s"
    assert show_timeout(options="-c statement_timeout=21s") == "21s"
    cluster.execute(f"ALTER ROLE {login['user']} RESET ALL")
    assert show_timeout() == "0"


@pytest.mark.parametrize("setting", ["role", "session_authorization"])
def test_no_way_of_changing_a_setting_takes_another_role(cluster, table, login, setting):
    administrator = cluster.get_status()["user"]

    def check_refused(**options):
        with (cluster.connect(**login, **options) as connection,
              pytest.raises(errors.InsufficientPrivilege, match="permission denied to set")):
            connection.execute(f"SELECT * FROM {table}")

    check_refused(options=f"-c {setting}={administrator}")
    with cluster.connect(**login) as connection:
        connection.execute(f"ALTER ROLE current_user SET {setting} = {administrator}")
    if setting != "role":
        return check_refused()
    # As in PostgreSQL, the login ignores that setting.
    with cluster.connect(**login) as connection:
        assert connection.execute("SELECT current_user").fetchone() == (login["user"],)
        with pytest.raises(errors.InsufficientPrivilege, match="permission denied for table"):
            connection.execute(f"SELECT * FROM {table}")


def test_login_needs_connect_and_a_valid_password(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True)
    database = cluster.get_status()["database"]
    login = {"user": "clerk", "password": "secret"}
    cluster.execute(f"CREATE USER clerk PASSWORD 'secret'; CREATE ROLE staff ROLE clerk; "
                    f"REVOKE CONNECT ON DATABASE {database} FROM PUBLIC")
    with pytest.raises(psycopg.OperationalError, match="permission denied for database"):
        cluster.connect(2, **login)
    cluster.execute(f"GRANT CONNECT ON DATABASE {database} TO staff")
    cluster.connect(2, **login).close()
    cluster.execute("ALTER USER clerk VALID UNTIL '2001-01-01'")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(2, **login)
