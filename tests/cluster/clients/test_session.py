"""Users, cancellation, settings, transaction ids and system views, through psycopg."""
import contextlib
import socket
import ssl
import struct
import threading

import psycopg
import pytest
from psycopg import errors

from local_cluster import wait_until

DATA_ROLES = "IN ROLE pg_read_all_data, pg_write_all_data"


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer PRIMARY KEY, amount integer) "
                    f"WITH (site_column = 'site'); INSERT INTO {table_name} VALUES (1, 0), (2, 0)")
    return table_name


@pytest.fixture
def user(cluster, table_name):
    name = f"user_{table_name}"
    cluster.execute(f"CREATE USER {name} PASSWORD 'secret' {DATA_ROLES}")
    return name


@pytest.fixture
def locked_table(cluster, table):
    with cluster.connect(2) as holder:
        holder.execute(f"BEGIN; SELECT * FROM {table} WHERE site = 2 FOR UPDATE")
        yield table


@pytest.mark.parametrize("sslmode", ["disable", "require"])
def test_login(cluster, sslmode):
    with cluster.connect(sslmode=sslmode) as connection:
        assert connection.pgconn.ssl_in_use == (sslmode == "require")
        assert connection.execute("SHOW is_superuser").fetchone() == ("on",)


def test_tls_close_notification_is_answered(cluster):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    parameters = cluster.get_connection_parameters()
    with socket.create_connection((parameters["host"], parameters["port"]), 30) as plain_socket:
        plain_socket.sendall(struct.pack("!II", 8, 80877103))  # SSLRequest.
        assert plain_socket.recv(1) == b"S"
        with context.wrap_socket(plain_socket) as tls_socket:
            assert tls_socket.unwrap().recv(1) == b""  # unwrap() fails without the answer.


@pytest.mark.parametrize("overrides, message", [
    ({"password": "wrong"}, "password authentication failed"),
    ({"user": "nobody"}, "password authentication failed"),
    ({"dbname": "other"}, 'database "other" does not exist'),
    ({"options": "-c DateStyle=German"}, 'invalid value for parameter "DateStyle"'),
    ({"client_encoding": "LATIN1"}, 'invalid value for parameter "client_encoding"'),
])
def test_refused_login(cluster, overrides, message):
    with pytest.raises(psycopg.OperationalError, match=message):
        cluster.connect(**overrides)


def test_startup_options_are_the_reset_values(cluster):
    with cluster.connect(options="-c lock_timeout=7s") as connection:
        connection.execute("SET lock_timeout = 1; RESET ALL")
        assert connection.execute("SHOW lock_timeout").fetchone() == ("7s",)


def test_user_changes_apply_at_every_site(cluster, user):
    password = "p\u00e4ss\u00a0\u2168"  # SASLprep changes it.
    with cluster.connect(3, user=user, password="secret") as connection:
        assert connection.execute("SELECT current_user").fetchone() == (user,)
        connection.execute(f"ALTER USER {user} PASSWORD '{password}'")
    cluster.connect(2, user=user, password=password).close()
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        cluster.connect(2, user=user, password="secret")
    cluster.execute(f"ALTER USER {user} NOLOGIN")
    with pytest.raises(psycopg.OperationalError, match="not permitted to log in"):
        cluster.connect(2, user=user, password=password)
    cluster.execute(f"DROP USER {user}")
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        cluster.connect(2, user=user, password=password)


def test_open_user_change_does_not_stop_logins(cluster, user):
    cluster.execute(f"CREATE USER other_{user} PASSWORD 'secret'")
    with cluster.connect(user=user, password="secret") as changer:
        changer.execute(f"BEGIN; ALTER USER {user} PASSWORD 'changed'")
        for name in (user, f"other_{user}"):
            with cluster.connect(2, user=name, password="secret") as connection:
                assert connection.execute("SELECT current_user").fetchone() == (name,)
        changer.execute("COMMIT")
    cluster.connect(2, user=user, password="changed").close()


def test_password_options_have_bounded_cost(cluster, user):
    with pytest.raises(errors.ProgramLimitExceeded, match="1024 bytes"):
        cluster.execute(f"ALTER USER {user} PASSWORD '{'x' * 1025}'")
    with pytest.raises(errors.SyntaxError, match="redundant"):
        cluster.execute(f"ALTER USER {user} PASSWORD 'a' PASSWORD 'b'")


def wait_for_termination(connection):
    def is_closed():
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("SELECT 1")
        return connection.closed
    wait_until(is_closed)


def test_session_of_dropped_user_gains_nothing_from_new_user_with_its_name(cluster, user):
    with cluster.connect(2, user=user, password="secret") as connection:
        cluster.execute(f"DROP USER {user}; CREATE USER {user} SUPERUSER PASSWORD 'new'")
        for sql in [f"ALTER USER {user} PASSWORD 'old'", "SELECT interlock_reset_timeouts()"]:
            with pytest.raises((errors.InsufficientPrivilege, psycopg.OperationalError)) as error:
                connection.execute(sql)
            assert error.value.sqlstate == "42501" or connection.closed
        wait_for_termination(connection)
    cluster.connect(user=user, password="new").close()


def test_dropping_a_user_ends_its_sessions_and_frees_their_locks(cluster, user, table):
    cluster.execute(f"CREATE USER other_{user} PASSWORD 'secret' {DATA_ROLES}")
    with (cluster.connect(2, user=f"other_{user}", password="secret") as other,
          cluster.connect(2, user=user, password="secret") as idle,
          cluster.connect(3, user=user, password="secret") as holder):
        holder.execute(f"BEGIN; UPDATE {table} SET amount = 1")
        cluster.execute(f"DROP USER {user}")
        other.execute("SET lock_timeout = '15s'")
        assert set(other.execute(f"SELECT amount FROM {table} FOR UPDATE")) == {(0,)}
        with pytest.raises(psycopg.OperationalError, match=f'role "{user}" was dropped'):
            holder.execute("COMMIT")
        wait_for_termination(idle)
        assert other.execute("SELECT 1").fetchone() == (1,)


def test_password_that_normalizes_to_nothing_is_used_unchanged(cluster, user):
    cluster.execute(f"ALTER USER {user} PASSWORD '\u00ad'")
    cluster.connect(user=user, password="\u00ad").close()


def test_only_administrators_change_schema_users_and_tuning(cluster, user, table):
    with cluster.connect(2, user=user, password="secret") as connection:
        assert connection.execute(f"UPDATE {table} SET amount = 1").rowcount == 2
        for sql in [f"DROP TABLE {table}", "CREATE TABLE refused (id integer PRIMARY KEY)",
                    "CREATE USER refused", f"ALTER USER {user} SUPERUSER", "DROP USER refused",
                    "SELECT interlock_reset_timeouts()",
                    "SELECT interlock_call_site(1, 'interlock_sites', NULL, NULL)"]:
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(sql)
        cluster.execute(f"ALTER USER {user} SUPERUSER")
        connection.execute(f"DROP TABLE {table}")


def test_cancel_ends_a_lock_wait(cluster, locked_table):
    def cancel_when_waiting():
        wait_until(lambda: cluster.execute(
            "SELECT * FROM interlock_lock_waits WHERE table_name = %s", [locked_table]) or None)
        connection.cancel()

    with cluster.connect(options="-c lock_timeout=20s") as connection:
        canceller = threading.Thread(target=cancel_when_waiting)
        canceller.start()
        with pytest.raises(errors.QueryCanceled, match="user request"):
            connection.execute(f"SELECT * FROM {locked_table} FOR UPDATE")
        canceller.join()
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_statement_and_lock_timeouts(cluster, locked_table):
    with cluster.connect(options="-c lock_timeout=20s -c statement_timeout=100") as connection:
        for sql in [f"SELECT * FROM {locked_table} FOR UPDATE", "SELECT pg_sleep(20)"]:
            with pytest.raises(errors.QueryCanceled, match="statement timeout"):
                connection.execute(sql)
        connection.execute("SET statement_timeout = 0; SET lock_timeout = 50")
        with pytest.raises(errors.DeadlockDetected, match=locked_table):
            connection.execute(f"SELECT * FROM {locked_table} FOR UPDATE")


@pytest.mark.parametrize("writes", [False, True])
@pytest.mark.parametrize("ending, expected", [("COMMIT", "committed"), ("ROLLBACK", "aborted")])
def test_transaction_status(cluster, table, writes, ending, expected):
    def get_status():
        return cluster.execute(f"SELECT pg_xact_status('{transaction_id}'::xid8)", site=3)[0][0]

    with cluster.connect() as connection:
        connection.execute("BEGIN")
        (transaction_id,) = connection.execute("SELECT pg_current_xact_id()").fetchone()
        if writes:
            connection.execute(f"UPDATE {table} SET amount = 1")
        assert get_status() == "in progress"
        connection.execute(ending)
    assert wait_until(lambda: {get_status()} - {"in progress"} or None) == {expected}


def test_views_cover_every_site(cluster):
    assert cluster.execute("SELECT site FROM interlock_sites ORDER BY 1") == [(1,), (2,), (3,)]
    assert cluster.execute("SELECT interlock_home_site(), interlock_site_count()", site=2) == [
        (2, 3)]


def test_view_skips_unreachable_site_with_a_warning(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.run_command("kill", site=2)
    with cluster.connect() as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        assert connection.execute("SELECT site FROM interlock_sites").fetchall() == [(1,)]
        assert len(warnings) == 1 and warnings[0].startswith("site 2 was skipped")


def test_pin_and_resume_timeouts(cluster):
    select_table = ("SELECT timeout_ms FROM interlock_timeouts WHERE site = 2 AND locks_held < 3 "
                    "ORDER BY locks_held")
    assert cluster.execute("SELECT interlock_pin_timeouts(2, '900, 200, 300')") == [(1,)]
    wait_until(lambda: cluster.execute(select_table) == [(900,), (200,), (300,)] or None)
    assert cluster.execute("SELECT interlock_reset_timeouts(), interlock_resume_tuning()") == [
        (3, 3)]


def test_catalog_tables(cluster, table):
    assert cluster.execute(
        "SELECT column_name, data_type, is_nullable FROM information_schema.columns "
        "WHERE table_name = %s ORDER BY ordinal_position", [table], site=2) == [
            ("site", "integer", "NO"), ("amount", "integer", "YES")]
    assert (table,) in cluster.execute("SELECT tablename FROM pg_tables", site=3)


def test_copy_of_many_chunks_is_atomic(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer, id integer, note text, "
                    "PRIMARY KEY (site, id)) WITH (site_column = 'site')")
    data = "\ufeff" + "".join(f"{index % 3 + 1},{index},{'x' * 200}\r\n" for index in range(30000))
    with cluster.connect(2) as connection:
        with pytest.raises(errors.InvalidTextRepresentation, match='line 30001, column "id"'):
            with connection.cursor().copy(f"COPY {table_name} FROM STDIN CSV") as copy:
                copy.write(data + "1,x,y\r\n")
        assert connection.execute(f"SELECT count(*) FROM {table_name}").fetchone() == (0,)
        cursor = connection.cursor()
        with cursor.copy(f"COPY {table_name} FROM STDIN CSV") as copy:
            copy.write(data)
        assert cursor.rowcount == 30000
        assert connection.execute(f"SELECT count(*) FROM {table_name}").fetchone() == (30000,)
