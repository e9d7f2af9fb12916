"""The web page, in a real browser."""
import re

import psycopg
import pytest

from browser import open_web_page
from local_cluster import wait_until

MARKUP = "<img src=x onerror=alert(1)>"


def get_text(driver, selector):
    return driver.execute_script("return document.querySelector(arguments[0]).innerText", selector)


def count_elements(driver, selector):
    return driver.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def cause_lock_timeout(cluster):
    """A transaction of site 2 aborts one of site 3, on a row of site 1 whose key is MARKUP."""
    update = "UPDATE items SET note = 'changed' WHERE site = 1 AND name = %s"
    with cluster.connect(2) as holder, cluster.connect(3) as waiter, holder.transaction():
        holder.execute(update, [MARKUP])
        waiter.execute("SET lock_timeout = 50")
        with pytest.raises(psycopg.errors.DeadlockDetected):
            waiter.execute(update, [MARKUP])


def test_page_follows_the_cluster(create_cluster):
    cluster = create_cluster(nodes_per_site=1)
    cluster.execute("CREATE TABLE items (site integer, name text, note text, "
                    "PRIMARY KEY (site, name)) WITH (site_column = 'site')")
    cluster.execute("INSERT INTO items VALUES (1, %s, '')", [MARKUP])

    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        wait_until(lambda: get_text(driver, "#health") == "3 of 3 sites answer")
        assert count_elements(driver, "#sites tbody tr") == 3

        def shows_commits():
            cluster.execute("UPDATE items SET note = 'sampled' WHERE site = 1")
            return re.search("[1-9]", get_text(driver, "#total-commits"))

        wait_until(shows_commits)
        for chart in ["commit", "abort", "timeout", "table"]:
            wait_until(lambda: count_elements(driver, f"#{chart}-chart path[d*=L]") == 3)

        cause_lock_timeout(cluster)
        wait_until(lambda: MARKUP in get_text(driver, "#hot-rows"))
        assert count_elements(driver, "img") == 0
        wait_until(lambda: "Site 2\t0\t0\t1" in get_text(driver, "#abort-causes"))
        assert driver.get_log("browser") == []

        cluster.run_command("partition", site=3)
        wait_until(lambda: get_text(driver, "#health") == "2 of 3 sites answer")
        cluster.run_command("kill", site=1)
        wait_until(lambda: "This node does not answer" in get_text(driver, "#health"))
