"""The pooled clients of tests/application_load, and the check of their bookings."""
import subprocess
import sys
import time

from local_cluster import REPOSITORY, get_endpoint

ROW_OPTION = "--rows-per-site=20000"


def test_check_passes_after_a_failover_and_finds_a_lost_booking(start_cluster, tmp_path):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    cluster.run_client(sys.executable, REPOSITORY / "tools/workload.py", ROW_OPTION, "--mirrored",
                       "--endpoints", ",".join(cluster.get_endpoints()), "--warmup=0",
                       "--clients=1", "--seconds=1")
    output_path = tmp_path / "load.json"
    with output_path.open("w") as output, subprocess.Popen(
            [REPOSITORY / "build/application_load", "--site=1", "--sites=2", ROW_OPTION,
             "--endpoints", ",".join(map(get_endpoint, cluster.get_nodes(1))),
             f"--start-time={int(time.time())}", "--seconds=5", "--booking-rate=50",
             "--booking-connections=9", "--search-rate=100", "--search-connections=6"],
            stdout=output, env=cluster.get_environment()) as load:
        time.sleep(2)
        leader = cluster.wait_for_leader(1)
        cluster.run_command("kill", site=1, node=leader["node"])
    assert load.returncode == 0
    cluster.run_command("restart", site=1, node=leader["node"])
    cluster.wait_until_serving()

    def run_check():
        return subprocess.run(
            [sys.executable, REPOSITORY / "tools/check_application_load", output_path,
             "--endpoints", ",".join(cluster.get_endpoints())],
            env=cluster.get_environment(), stdout=subprocess.PIPE, text=True)

    result = run_check()
    assert result.returncode == 0 and " 0 lost" in result.stdout, result.stdout
    cluster.execute("UPDATE bookings SET id = -id WHERE site = 1")
    result = run_check()
    assert result.returncode == 1 and " 0 lost" not in result.stdout, result.stdout
