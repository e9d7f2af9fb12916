"""The commands send neither a password nor a request to a server that they cannot verify."""

import shutil

import pytest
from psycopg.conninfo import make_conninfo

from servers import run_interlock


def test_commands_refuse_a_server_of_another_authority(start_cluster, tmp_path):
    cluster, other = start_cluster(), start_cluster()
    cluster.connect().execute("CREATE TABLE slots (id integer PRIMARY KEY)")
    (tmp_path / "slots.csv").write_text("id\n1\n")
    authority_path = cluster.directory / "certificates" / "ca.crt"
    url = f"{cluster.get_url()} sslmode=verify-full sslrootcert={authority_path}"
    targets = [("--url", url), ("--data-dir", cluster.directory)]
    for index, target in enumerate(targets):
        run_interlock("backup", *target, "--output-dir", tmp_path / f"verified{index}")
    shutil.copy(other.directory / "certificates" / "ca.crt", authority_path)
    for index, target in enumerate(targets):
        for command in [("backup", "--output-dir", tmp_path / f"refused{index}"),
                        ("import", "--table", "slots", tmp_path / "slots.csv")]:
            result = run_interlock(*command, *target, check=False)
            assert result.returncode and "certificate verify failed" in result.stderr, command


@pytest.mark.parametrize("command", ["backup", "archive", "changes", "import", "list-losses"])
def test_commands_verify_the_server_by_default(start_cluster, tmp_path, monkeypatch, command):
    cluster, other = start_cluster(), start_cluster()
    (tmp_path / "slots.csv").write_text("id\n1\n")
    options = {"backup": ["--output-dir", tmp_path / "output"], "changes": [],
               "archive": ["--output-dir", tmp_path / "output"], "list-losses": ["--site=1"],
               "import": ["--table", "slots", tmp_path / "slots.csv"]}[command]
    monkeypatch.delenv("PGSSLMODE", raising=False)
    url = make_conninfo(**cluster.get_connection_parameters(), sslrootcert=tmp_path / "absent.crt")
    result = run_interlock(command, "--url", url, *options, check=False)
    assert result.returncode and "root certificate file" in result.stderr
    url = make_conninfo(url, sslrootcert=other.directory / "certificates" / "ca.crt")
    result = run_interlock(command, "--url", url, *options, check=False)
    assert result.returncode and "certificate verify failed" in result.stderr


def test_url_and_environment_choose_another_mode(start_cluster, tmp_path, monkeypatch):
    url = make_conninfo(**start_cluster().get_connection_parameters())
    run_interlock("backup", "--url", f"{url} sslmode=require", "--output-dir", tmp_path / "first")
    monkeypatch.setenv("PGSSLMODE", "require")
    run_interlock("backup", "--url", url, "--output-dir", tmp_path / "second")


def test_local_cluster_starts_with_another_authority_in_the_environment(start_cluster, monkeypatch):
    authority_path = start_cluster().directory / "certificates" / "ca.crt"
    monkeypatch.setenv("PGSSLMODE", "verify-full")
    monkeypatch.setenv("PGSSLROOTCERT", str(authority_path))
    cluster = start_cluster(2)
    monkeypatch.undo()
    assert cluster.connect(2).execute("SELECT interlock_site_count()").fetchone() == (2,)
