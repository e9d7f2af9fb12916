"""Reading password verifiers, and replacing that of the first administrator."""
import re
import subprocess

import psycopg
import pytest

from local_cluster import EXECUTABLE
from support import assert_script_results


def test_only_an_administrator_reads_verifiers(start_cluster):
    cluster = start_cluster()
    assert_script_results(cluster.connect(), """
CREATE USER pooler PASSWORD 'secret' IN ROLE pg_read_all_data
CREATE ROLE readers
SELECT usename, left(passwd, 14) FROM pg_shadow ORDER BY 1
-- expected: admin | NULL / pooler | SCRAM-SHA-256$
SELECT rolcanlogin, rolpassword FROM pg_authid WHERE rolname = 'readers'
-- expected: f | NULL
CREATE FUNCTION find_verifier(name) RETURNS text SECURITY DEFINER LANGUAGE sql
  AS 'SELECT passwd FROM pg_catalog.pg_shadow WHERE usename = $1'
""")
    assert_script_results(cluster.connect(user="pooler", password="secret"), """
SELECT passwd FROM pg_shadow
-- expected: ERROR 42501
SELECT rolpassword FROM pg_authid
-- expected: ERROR 42501
SELECT left(find_verifier('pooler'), 14)
-- expected: SCRAM-SHA-256$
""")


def hash_password(text):
    return subprocess.run([EXECUTABLE, "hash-password"], input=text, capture_output=True, text=True)


def test_administrator_password_changes_at_each_restart(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    path = cluster.directory / "cluster.toml"
    verifier = hash_password(" new pässword\n").stdout.strip()
    path.write_text(re.sub(r"SCRAM-SHA-256[^\"']+", verifier, path.read_text()))
    cluster.stop_node(2)
    cluster.start_node(2)
    cluster.poll_query("CREATE TABLE spans_both_sites ()", timeout_s=60)
    cluster.connect(2, password=" new pässword").close()
    with pytest.raises(psycopg.OperationalError, match="password"):
        cluster.connect(2)


@pytest.mark.parametrize("text", ["", "\n", "two\nlines\n"])
def test_password_must_be_one_line(text):
    result = hash_password(text)
    assert (result.returncode, result.stdout) == (1, "")
