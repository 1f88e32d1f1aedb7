"""Mistakes in the configuration file are reported with their key and line."""

import json

import pytest

from harness import REPOSITORY_DIRECTORY, CommandError
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY

SECRET = "0123456789abcdef-secret"
VALID_TEXT = f"""\
[credentials]
cluster_secret = "{SECRET}-1"
postgres_password = "{SECRET}-2"
analytics_token = "{SECRET}-3"

[object_store]
endpoint = "http://127.0.0.1:9000"
region = "us-east-1"
bucket = "orders"
read_write = {{ access_key_id = "writer", secret_access_key = "{SECRET}-4" }}
read_only = {{ access_key_id = "reader", secret_access_key = "{SECRET}-5" }}

[settings]
fold_interval_ms = 1000

[[node]]
name = "log-0"
role = "log"
address = "127.0.0.1:7001"
admin_address = "127.0.0.1:7101"
data_directory = "log"
disk_budget = "2 GiB"

[[node]]
name = "pageserver-0"
role = "pageserver"
address = "127.0.0.1:7002"
admin_address = "127.0.0.1:7102"
data_directory = "pages"

[[node]]
name = "transcoder-0"
role = "transcoder"
address = "127.0.0.1:7003"
admin_address = "127.0.0.1:7103"
data_directory = "transcoder"

[[node]]
name = "metadata-0"
role = "metadata"
address = "127.0.0.1:7004"
admin_address = "127.0.0.1:7104"
catalog_address = "127.0.0.1:7005"
data_directory = "metadata"
"""
COMPUTE_NODE_TEXT = """
[[node]]
name = "compute-0"
role = "compute"
address = "127.0.0.1:7006"
admin_address = "127.0.0.1:7106"
data_directory = "compute"
"""
VALID_SETTINGS = ["work_mem = 64MB # comment", "waterline.enable_deferred_commit = off", "shop.region = 'eu'", ""]
# (text to replace, replacement, expected message)
MISTAKES = [
    ("fold_interval_ms", "fold_interval", "line 14, settings: unknown field, expected one of `fold_interval_ms`"),
    ("= 1000", '= "1s"', "line 14, settings.fold_interval_ms: invalid type"),
    ("= 1000", "=\u00a01000", "replace the line's U+00A0 with a plain space"),
    ("= 1000", "= 0", "line 14, settings.fold_interval_ms: must be greater than 0"),
    ("fold_interval_ms = 1000", 'target_file_size = "157GiB"', "line 14, settings.target_file_size: must be at most"),
    ("\nbucket =", '\nprefix = "a*"\nbucket =', "object_store.prefix: *, ? and $ are special"),
    (f'"{SECRET}-1"', f'"{SECRET}-1', "line 2"),
    (f"{SECRET}-3", f"{SECRET}-1", "line 4, credentials.analytics_token: must differ"),
    (f"{SECRET}-2", "short", "line 3, credentials.postgres_password: needs at least 16"),
    ('"http://127', '"127', "line 7, object_store.endpoint: expected a URL"),
    ("127.0.0.1:9000", "store.invalid", "line 7, object_store.endpoint: http:// to another machine is unencrypted"),
    ("127.0.0.1:9000", "127.0.0.1.invalid:9000", "set object_store.allow_http = true"),
    ('"orders"', '"orders "', "line 9, object_store.bucket: contains whitespace"),
    ('"us-east-1"', '""', "line 8, object_store.region: is empty"),
    ('"reader"', '"writer"', "line 11, object_store.read_only.access_key_id"),
    ("read_write = {", f'read_write = "{SECRET}" # {{', 'line 10, object_store.read_write: expected "environment"'),
    ('{ access_key_id = "writer"', '{ key_id = "writer"', "line 10, object_store.read_write: unknown field"),
    ('"2 GiB"', "2", "line 22, node[0].disk_budget: 2 B is below"),
    ('"2 GiB"', '"2 gigs"', "line 22, node[0].disk_budget"),
    ('role = "pageserver"', 'role = "page-server"', "line 26, node[1].role: unknown variant"),
    ('"pageserver-0"', '"log-0"', "line 25, node[1].name: an earlier node"),
    ("127.0.0.1:7002", "127.0.0.1", "line 27, node[1].address: expected host:port"),
    ("127.0.0.1:7002", "127.0.0.1:7101", "line 27, node[1].address: 127.0.0.1:7101 is used twice"),
    ("127.0.0.1:7002", "host.example:7002", "line 27, node[1].address: host.example is not a loopback address"),
    ('"pages"', '"log/pages"', "line 29, node[1].data_directory: overlaps the data directory of log-0"),
    ('"pages"', '"./log/"', "line 29, node[1].data_directory: overlaps the data directory of log-0"),
    ('"pages"', '"pages/../log"', "line 29, node[1].data_directory: overlaps the data directory of log-0"),
    ('data_directory = "transcoder"', "", "line 31, node[2]: missing field `data_directory`"),
    ('catalog_address = "127.0.0.1:7005"', "", "line 38, node[3].catalog_address: is required"),
    ('role = "transcoder"', 'role = "compactor"', 'node: no node has the role "transcoder"'),
]


def check_config(directory, text):
    path = directory / "cluster.toml"
    path.write_bytes(text.encode())
    return run_process(WATERLINE_BINARY, "config", "check", "--config", path)


@pytest.mark.parametrize(("old_text", "new_text", "expected_message"), MISTAKES)
def test_mistake_is_located_without_revealing_secrets(tmp_path, old_text, new_text, expected_message):
    assert old_text in VALID_TEXT
    with pytest.raises(CommandError) as failure:
        check_config(tmp_path, VALID_TEXT.replace(old_text, new_text, 1))
    assert expected_message in str(failure.value)
    assert SECRET not in str(failure.value)


@pytest.mark.parametrize("endpoint", ['[::1]:9000"', 'localhost/s3"', 'store.invalid"\nallow_http = true'])
def test_http_endpoint_is_accepted_on_loopback_or_if_allowed(tmp_path, endpoint):
    output = check_config(tmp_path, VALID_TEXT.replace('127.0.0.1:9000"', endpoint))
    assert ("unencrypted" in output) == ("allow_http" in endpoint)


def test_data_directory_is_compared_across_symbolic_links_and_loopback_names(tmp_path):
    (tmp_path / "link").symlink_to(tmp_path)
    text = VALID_TEXT.replace('"pages"', f'"{tmp_path}/link/log"').replace("127.0.0.1:7002", "localhost:7002")
    with pytest.raises(CommandError, match="overlaps the data directory of log-0"):
        check_config(tmp_path, text)


def check_postgres_settings(directory, entries):
    return check_config(directory, f"{VALID_TEXT}{COMPUTE_NODE_TEXT}postgres_settings = {json.dumps(entries)}")


def test_valid_postgres_settings_are_accepted_without_writing_the_data_directory(tmp_path):
    assert "compute-0: compute at" in check_postgres_settings(tmp_path, VALID_SETTINGS)
    assert not (tmp_path / "compute").exists()


@pytest.mark.parametrize(
    ("entry", "expected_message"),
    [
        ("wrok_mem = 64MB", 'wrok_mem: unrecognized configuration parameter "wrok_mem"\n'),
        ("random_page_cost = 1,1", 'random_page_cost: syntax error near token ","\n'),
        ("work_mem = 64mb", 'work_mem: invalid value for parameter "work_mem": "64mb"\n'),
        ("work_mem", "work_mem: syntax error near end of line\n"),
        ("port = 5432", "postgres_settings cannot set port"),
        ("waterline.enable_defered_commit = off", "waterline.enable_defered_commit: unrecognized configuration"),
        (
            "waterline.enable_increments = 7",
            'waterline.enable_increments: parameter "waterline.enable_increments" requires a Boolean value',
        ),
    ],
)
def test_invalid_postgres_setting_is_refused(tmp_path, entry, expected_message):
    with pytest.raises(CommandError) as failure:
        check_postgres_settings(tmp_path, [*VALID_SETTINGS, entry])
    assert f"node[4].postgres_settings: {expected_message}" in str(failure.value)


def test_file_saved_on_windows_gives_the_same_result(tmp_path):
    expected_output = check_config(tmp_path, VALID_TEXT)
    assert expected_output.startswith("log-0: log at 127.0.0.1:7001, with 2.0 GiB of disk and 2.0 GiB of memory\n")
    assert check_config(tmp_path, "\ufeff" + VALID_TEXT.replace("\n", " \r\n\r\n")) == expected_output


def test_documented_example_is_valid(tmp_path):
    example = (
        (REPOSITORY_DIRECTORY / "docs/reference/configuration.md").read_text().split("```toml\n")[1].split("```")[0]
    )
    assert "log-0: log at" in check_config(tmp_path, example)
