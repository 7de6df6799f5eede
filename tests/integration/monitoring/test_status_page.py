"""A monitor's status page in headless Chromium."""

import json
import os
import re
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from ..support.cluster import NODES
from ..support.http import fetch_path
from ..support.polling import wait_until

CHROMIUM_FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                  "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage",
                  *(["--no-sandbox"] if os.geteuid() == 0 else [])]


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.arguments.extend(CHROMIUM_FLAGS)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def read_texts(browser, selector):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)", selector)


def wait_for_text(browser, selector, pattern):
    wait_until(lambda: any(re.search(pattern, text) for text in read_texts(browser, selector)),
               f"{selector} matches {pattern!r}", interval=0.1)


def test_page_follows_load_and_failures(cluster, load, browser):
    origin = f"http://{cluster.get_address('monitor1', 'http')}/"
    browser.get(origin)
    wait_for_text(browser, "#state", "Accepting writes")
    assert read_texts(browser, ".site .name") == ["main", "dr", "witness"]
    assert read_texts(browser, ".node strong") == list(NODES)
    wait_for_text(browser, "[data-name=main1] .badge", "primary")

    cluster.change_link("main", "dr", "--rtt-ms", 120)
    wait_for_text(browser, "#p50", r"p50 [12]\d\d")
    wait_for_text(browser, ".clause", "ANY 1 OF remote\nholding commits")
    wait_for_text(browser, ".part.accent", "network")
    wait_for_text(browser, "#paths .badge", r"→ dr\d\s*limits commits")
    wait_for_text(browser, "[data-name=dr1] .lag", "KiB")
    assert browser.execute_script("return document.querySelector('#chart .p50').getTotalLength()") > 0

    cluster.kill_processes("dr1", "dr2")
    wait_for_text(browser, "#state", "Writes stopped")
    wait_for_text(browser, ".clause", "ANY 1 OF remote\nblocking commits")
    wait_for_text(browser, "[data-name=dr2] .badge", "unreachable")
    assert browser.get_log("browser") == []
    urls = browser.execute_script("return performance.getEntriesByType('resource').map((item) => item.name)")
    assert urls and all(url.startswith(origin) for url in urls)

    cluster.pause_processes("monitor1")
    wait_for_text(browser, "#state", "Monitor not answering")
    cluster.resume_processes("monitor1")
    cluster.start_processes("dr1")
    wait_for_text(browser, "#state", "Accepting writes")


def test_page_shows_markup_as_text(shared_cluster, browser):
    markup = "<img src=x><b>bold</b>"
    status = json.loads(fetch_path(shared_cluster, "monitor1", "/status.json")[1])
    status.update(writable=False, reason=markup, next_command=markup, rule=markup, warnings=[markup],
                  slow_primary=markup, copies=[{"text": markup}])
    status["nodes"][1].update(name=markup, notes=[markup])
    browser.get(f"http://{shared_cluster.get_address('monitor1', 'http')}/")
    browser.execute_script("const body = arguments[0]; window.fetch = async () => new Response(body)",
                           json.dumps(status))
    wait_for_text(browser, "#notices", re.escape(markup))
    assert read_texts(browser, "body")[0].count(markup) == 10
    assert read_texts(browser, "img, b") == []
