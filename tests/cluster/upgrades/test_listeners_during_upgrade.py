"""Listeners beside a site of INTERLOCK_PREVIOUS_EXECUTABLE, which must have notifications."""

import pytest

from faults.injector import Injector
from listener import Listener
from stored_releases import PREVIOUS_EXECUTABLE, wait_for_latest_version
from support import try_statement


def test_listener_outlasts_the_upgrade_of_another_site(start_cluster):
    cluster = start_cluster(2, is_started=False)
    cluster.executable = PREVIOUS_EXECUTABLE
    cluster.start()
    cluster.execute("CREATE TABLE jobs (id integer)")
    Injector(cluster).upgrade_node(cluster.get_nodes(1)[0])
    assert cluster.poll_query("INSERT INTO jobs VALUES (1)")
    if try_statement(cluster.connect(1), "LISTEN events") == "0A000":
        pytest.skip("the previous release has no notifications")
    listeners = [Listener(cluster.connect(site), "events") for site in (1, 2)]
    for site in (1, 2):
        for listener in listeners:
            assert listener.take_payloads(cluster.connect(site)) == []
    Injector(cluster).upgrade_node(cluster.get_nodes(2)[0])
    wait_for_latest_version(cluster)
    assert Listener(cluster.connect(2), "events").take_payloads(cluster.connect(1)) == []
    assert listeners[0].take_payloads(cluster.connect(1)) == []
