"""SIGHUP makes a node read its certificate again."""

import signal
import ssl
import subprocess

import pytest

from local_cluster import wait_until
from servers import run_interlock


def test_reload_serves_the_new_certificate_and_keeps_it_after_a_failure(start_cluster):
    cluster = start_cluster(is_manual=True)
    process = cluster.processes[1, 1]
    open_connection = cluster.connect(sslmode="require")
    certificate_path = cluster.directory / "certificates" / "site1-node1.crt"
    old_certificate = certificate_path.read_text()

    def fetch_certificate():
        return ssl.get_server_certificate(("127.0.0.1", cluster.get_sql_port(1, 1) + 1))

    assert fetch_certificate() == old_certificate
    certificate_path.unlink()
    certificate_path.with_suffix(".key").unlink()
    run_interlock("certify", "--config", cluster.directory / "cluster.toml",
                  "--site", 1, "--node", 1)
    new_certificate = certificate_path.read_text()
    assert fetch_certificate() == old_certificate != new_certificate
    process.send_signal(signal.SIGHUP)
    wait_until(lambda: fetch_certificate() == new_certificate)

    certificate_path.write_text(old_certificate)  # It does not match the new key.
    process.send_signal(signal.SIGHUP)
    wait_until(lambda: "the previous certificates stay in use" in cluster.read_log())
    assert fetch_certificate() == new_certificate
    open_connection.execute("SELECT 1")
    cluster.connect(sslmode="require").execute("SELECT 1")


@pytest.mark.parametrize("usage, missing_role", [("serverAuth", "client"),
                                                 ("clientAuth", "server")])
def test_reload_refuses_a_certificate_for_one_role(start_cluster, usage, missing_role):
    cluster = start_cluster(is_manual=True)
    directory = cluster.directory / "certificates"
    path = directory / "site1-node1.crt"
    extension_path = cluster.directory / "extensions.cnf"
    extension_path.write_text(f"extendedKeyUsage={usage}\nsubjectAltName=IP:127.0.0.1\n")
    request = subprocess.run(
        ["openssl", "x509", "-x509toreq", "-in", path, "-key", path.with_suffix(".key")],
        check=True, capture_output=True).stdout
    path.write_bytes(subprocess.run(
        ["openssl", "x509", "-req", "-CA", directory / "ca.crt", "-CAkey", directory / "ca.key",
         "-set_serial", "7", "-days", "30", "-extfile", extension_path],
        input=request, check=True, capture_output=True).stdout)
    cluster.processes[1, 1].send_signal(signal.SIGHUP)
    wait_until(lambda: "the previous certificates stay in use" in cluster.read_log())
    assert f"must allow {missing_role} authentication" in cluster.read_log()
