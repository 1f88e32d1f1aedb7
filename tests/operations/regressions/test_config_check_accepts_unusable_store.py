"""`config check` must name an `[object_store]` value from which no node can build a request."""

import subprocess
from pathlib import Path

import pytest

from harness.paths import WATERLINE_BINARY
from operations.test_deployment import create_config

ENDPOINT = "https://127.0.0.1:9000"


def run_config_check(directory: Path, old_text: str, new_text: str) -> str:
    path = directory / "cluster.toml"
    create_config(path, "--endpoint", ENDPOINT, "--bucket", "orders")
    text = path.read_text().replace("REPLACE_WITH_", "KEY_")
    assert old_text in text
    path.write_text(text.replace(old_text, new_text))
    result = subprocess.run([WATERLINE_BINARY, "config", "check", "--config", path], capture_output=True, text=True)
    return result.stderr + "".join(line for line in result.stdout.splitlines() if line.startswith("warning"))


@pytest.mark.parametrize(
    ("key", "old_text", "new_text"),
    [
        ("object_store.prefix", 'bucket = "orders"', 'bucket = "orders"\nprefix = "./production"'),
        ("object_store.prefix", 'bucket = "orders"', 'bucket = "orders"\nprefix = "a//b"'),
        ("object_store.bucket", '"orders"', '"<bucket>"'),
        ("object_store.bucket", '"orders"', '"orders?"'),
        ("object_store.endpoint", ENDPOINT, "https://127.0.0.1:90000"),
        ("object_store.endpoint", ENDPOINT, "https://"),
        ("object_store.read_write", '"KEY_READ_WRITE_KEY"', '"""\nKEY_READ_WRITE_KEY\n"""'),
        ("credentials.postgres_password", '"\nanalytics_token', ' "\nanalytics_token'),
    ],
)
def test_invalid_value_is_named(tmp_path: Path, key: str, old_text: str, new_text: str) -> None:
    assert key in run_config_check(tmp_path, old_text, new_text)


def test_valid_prefix_control(tmp_path: Path) -> None:
    assert run_config_check(tmp_path, 'bucket = "orders"', 'bucket = "orders"\nprefix = "production/"') == ""
