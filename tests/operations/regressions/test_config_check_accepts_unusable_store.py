"""`config check` must name an `[object_store]` value from which no node can build a request."""

import subprocess
from pathlib import Path

import pytest

from harness.paths import WATERLINE_BINARY
from operations.test_deployment import create_config

XFAIL_REASON = (
    "other: `waterline config check` accepts some `[object_store]` values that no node can use, such as the prefix "
    "`./production` or the port 90000."
)
ENDPOINT = "https://127.0.0.1:9000"


def run_config_check(directory: Path, old_text: str, new_text: str) -> str:
    path = directory / "cluster.toml"
    create_config(path, "--endpoint", ENDPOINT, "--bucket", "orders")
    text = path.read_text().replace("REPLACE_WITH_", "KEY_")
    assert old_text in text
    path.write_text(text.replace(old_text, new_text))
    result = subprocess.run([WATERLINE_BINARY, "config", "check", "--config", path], capture_output=True, text=True)
    return result.stderr + "".join(line for line in result.stdout.splitlines() if line.startswith("warning"))


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_invalid_prefix_is_named(tmp_path: Path) -> None:
    output = run_config_check(tmp_path, 'bucket = "orders"', 'bucket = "orders"\nprefix = "./production"')
    assert "object_store.prefix" in output


def test_valid_prefix_control(tmp_path: Path) -> None:
    assert run_config_check(tmp_path, 'bucket = "orders"', 'bucket = "orders"\nprefix = "production/"') == ""
