"""The status page in a real browser, and the examples in `deploy/`."""

import re
import shutil
import subprocess

import pytest
from playwright.sync_api import expect, sync_playwright

from harness import REPOSITORY_DIRECTORY, workload
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from harness.workload import LoadOptions, PgbenchRun

DEPLOY_DIRECTORY = REPOSITORY_DIRECTORY / "deploy"


@pytest.fixture
def page():
    browser_path = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    if not browser_path:
        pytest.skip("no Chromium is on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        arguments = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]
        yield playwright.chromium.launch(executable_path=browser_path, args=arguments).new_page()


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


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_example_alerts_fire_only_when_they_should():
    run_process("promtool", "test", "rules", DEPLOY_DIRECTORY / "alerts_test.yml")


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
@pytest.mark.parametrize("unit_name", ["waterline.service", "waterline-node@.service"])
def test_example_unit_is_valid(tmp_path, unit_name):
    text = (DEPLOY_DIRECTORY / unit_name).read_text()
    (tmp_path / unit_name).write_text(text.replace("/opt/waterline/bin/waterline", str(WATERLINE_BINARY)))
    result = subprocess.run(["systemd-analyze", "verify", tmp_path / unit_name], capture_output=True, text=True)
    # An unknown key is only a warning.
    assert (result.returncode, unit_name.removesuffix(".service") in result.stderr) == (0, False), result.stderr
