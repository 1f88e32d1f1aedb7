"""The status page in a real browser, and the metrics that the example alerts use."""

import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from harness import REPOSITORY_DIRECTORY, workload
from harness.workload import LoadOptions, PgbenchRun


@pytest.fixture
def page():
    browser_path = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    if not browser_path:
        pytest.skip("no Chromium is on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=browser_path).new_page()


def test_status_page_follows_the_cluster(cluster, page):
    script_errors = []
    page.on("pageerror", lambda error: script_errors.append(error))
    workload.load_history(cluster, 2000)
    cluster.tier()
    page.goto(cluster.get_status()["status_page_url"])
    expect(page.get_by_role("status")).to_have_text("The cluster is healthy.")
    expect(page.locator("#nodes tr")).to_have_count(len(cluster.get_node_names()))

    with PgbenchRun.start(cluster, LoadOptions(2000, 600, client_count=2, rate=200)):
        expect(page.locator("#commit-rate")).to_have_text(re.compile(r"^[1-9]"))
        expect(page.locator("#commit-latency")).to_have_text(re.compile(r"^[\d.]+ / [\d.]+ ms$"))
        expect(page.locator("#lag")).to_have_text(re.compile(r"^[\d.]+ s$"))
        for name in ("log", "column"):
            expect(page.locator(f"#{name}-bytes")).to_have_text(re.compile(r"^[\d.]+ [KM]iB$"))

    cluster.kill_node("transcoder-0")
    expect(page.get_by_role("status")).to_contain_text("No transcoder node is running")
    expect(page.get_by_role("row", name="transcoder-0")).to_contain_text("unreachable")
    cluster.stop()
    expect(page.get_by_role("status")).to_contain_text("This node does not answer")
    assert script_errors == []


def test_example_alerts_use_only_exported_metrics(cluster):
    workload.load_history(cluster, 1000)
    cluster.tier()
    exported_names = {name.split("{")[0] for node in cluster.get_node_names() for name in cluster.get_metrics(node)}
    used_names = set(
        re.findall(r"\b(?:waterline|process)_\w+", (REPOSITORY_DIRECTORY / "deploy/alerts.yml").read_text())
    )
    assert used_names
    assert used_names <= exported_names
