"""Headless Chromium on a node's web page."""
import contextlib
import os
import re
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from http_client import get_credentials
from local_cluster import wait_until


@contextlib.contextmanager
def open_web_page(cluster, node, scheme="http", credentials=None):
    """Yields a Selenium driver. `node` is an entry of `local status`."""
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True  # Chromium does not know the cluster's authority.
    options.binary_location = shutil.which("chromium")
    for argument in ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
                     "--disable-background-networking", "--disable-component-update",
                     "--disable-sync", "--disable-dev-shm-usage", "--window-size=1440,1000"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium's sandbox refuses root.
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        credentials = credentials or get_credentials(cluster)
        driver.get(f"{scheme}://{credentials}@{node['host']}:{node['http_port']}/")
        yield driver


def get_text(driver, selector):
    return driver.execute_script("return document.querySelector(arguments[0]).innerText", selector)


def count_elements(driver, selector):
    return driver.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def set_viewport(driver, width, height):
    driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 500})


def list_overflowing_elements(driver, selector):
    """Returns the text of each element of `selector` that is cut off or scrolls sideways."""
    return driver.execute_script("""return [...document.querySelectorAll(arguments[0])]
        .filter(element => element.scrollWidth > element.clientWidth)
        .map(element => element.innerText)""", selector)


def wait_for_health(driver, class_name, pattern):
    """Waits until the header has the color `class_name`, and a text that contains `pattern`."""
    wait_until(lambda: re.search(pattern, driver.execute_script(
        "return document.querySelector(arguments[0])?.innerText ?? ''", f"#health.{class_name}")))


def count_line_segments(driver, site):
    return driver.execute_script(
        "return document.querySelectorAll('#commit-chart path')[arguments[0] - 1]"
        "?.getAttribute('d').split('M').length - 1", site)
