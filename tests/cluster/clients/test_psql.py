"""psql's meta-commands and pgbench's built-in scripts."""
import re

import pytest

SCHEMA = """
    CREATE TABLE wagons (site integer, id bigint GENERATED ALWAYS AS IDENTITY,
                         serial varchar(10) NOT NULL, weight numeric(8,2) DEFAULT 1,
                         CONSTRAINT positive CHECK (weight > 0.0),
                         PRIMARY KEY (site, id), UNIQUE (site, serial)) {placement};
    CREATE INDEX wagons_by_weight ON wagons (weight, serial);
    CREATE TABLE wagon_log (note text)"""


@pytest.fixture(scope="module")
def servers(cluster, postgresql):
    cluster.execute(SCHEMA.format(placement="WITH (site_column = 'site')"))
    postgresql.execute(SCHEMA.format(placement=""))
    return cluster, postgresql


def run_psql(server, command, **options):
    result = server.run_client("psql", "-XA", "-v", "ON_ERROR_STOP=1", "-c", command, **options)
    assert result.stderr == ""
    return result.stdout


@pytest.mark.parametrize("command", [
    r"\dt wagon*", r"\dt public.wagon?", r"\di wagon*", r"\d wagons", r"\d wagon_log",
    r"\d wagons_pkey", r"\d wagons_by_weight",
])
def test_description_matches_postgresql(servers, command):
    actual, expected = (run_psql(server, command, site=2) for server in servers)
    owner = servers[0].get_connection_parameters()["user"]
    assert actual == expected.replace("postgres", owner)


@pytest.mark.parametrize("command, pattern", [
    (r"\d", r"public\|wagon_log\|table"),
    (r"\dt+", r"public\|wagons\|table"),
    ("TABLE interlock_tables", r"public\|wagons\|site\|"),
    (r"\du", r"\|Superuser, Create role"),
    (r"\dn", r"public\|"),
    (r"\l", r"\|UTF8\|"),
    (r"\df", "List of functions"),
])
def test_listing(servers, command, pattern):
    assert re.search(pattern, run_psql(servers[0], command))


def test_copy_round_trip(cluster, table_name, tmp_path):
    data = 'id,note\n1,"a,""b""\nc"\n2,\n3,""\n'
    (tmp_path / "in.csv").write_text(data)
    cluster.execute(f"CREATE TABLE {table_name} (id integer PRIMARY KEY, note text)")
    assert run_psql(cluster, rf"\copy {table_name} FROM in.csv CSV HEADER",
                    cwd=tmp_path) == "COPY 3\n"
    run_psql(cluster, rf"\copy {table_name} TO out.csv CSV HEADER", cwd=tmp_path, site=2)
    assert (tmp_path / "out.csv").read_text() == data


def test_pgbench_builtin_scripts(cluster):
    cluster.run_client("pgbench", "--initialize")
    for mode in ["simple", "extended", "prepared"]:
        for script in ["select-only", "simple-update", "tpcb-like"]:
            output = cluster.run_client("pgbench", "-M", mode, "-b", script, "-c", 3, "-t", 10,
                                        "--max-tries", 1000, site=2).stdout
            assert "processed: 30/30" in output
    ((branch_total,),) = cluster.execute("SELECT sum(bbalance) FROM pgbench_branches")
    assert cluster.execute("SELECT sum(tbalance) FROM pgbench_tellers") == [(branch_total,)]
    assert cluster.execute("SELECT count(*) FROM pgbench_history") == [(30,)]
