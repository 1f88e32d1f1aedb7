"""Vended credentials do not read the rows that a table gains after their token was removed."""

import json

import pyarrow.parquet
import pytest

from harness import Cluster, wait_until
from harness.bucket import open_bucket
from harness.rotation import CATALOG_PATH, accepts_token

TOKEN = "token-of-the-analyst-ana"
GRANTS = '[{database = "postgres", table = "salaries"}]'
USER_SETTING = f'analytics.user=[{{name = "ana", token = "{TOKEN}", grants = {GRANTS}}}]'


def read_later_amounts(cluster: Cluster, later_table: str) -> list[int]:
    """Returns what the credentials for `salaries` read of a row that `later_table` gains after the removal."""
    cluster.query("CREATE TABLE salaries (amount int); CREATE TABLE bonuses (amount int)")
    cluster.tier()
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    prefix = json.loads(cluster.send_request(address, CATALOG_PATH, TOKEN))["overrides"]["prefix"]
    table = json.loads(cluster.send_request(address, f"/v1/{prefix}/namespaces/public/tables/salaries", TOKEN))
    names = ("access_key_id", "secret_access_key", "session_token")
    bucket = open_bucket(cluster, {name: table["config"]["s3." + name.replace("_", "-")] for name in names})

    cluster.replace_config(cluster.config_path.read_text().replace(TOKEN, "token-that-nobody-has"))
    wait_until(lambda: not accepts_token(cluster, address, CATALOG_PATH, TOKEN), "the revocation")
    cluster.query(f"INSERT INTO {later_table} VALUES (4200)")
    cluster.tier()
    files = json.loads(cluster.run_command("files", "--json"))["files"]
    [path] = [file["path"] for file in files if "/system/" not in file["path"]]
    try:
        return pyarrow.parquet.read_table(bucket.open_input_file(path))["amount"].to_pylist()
    except OSError as error:
        assert "ACCESS_DENIED" in str(error)
        return []


@pytest.mark.xfail(
    strict=True,
    reason="security: A removed token's unexpired credentials read its tables' new files, given their random names.",
)
def test_later_row_of_formerly_granted_table(start_cluster):
    assert read_later_amounts(start_cluster([USER_SETTING], computes=1), "salaries") == []


def test_later_row_of_other_table_control(start_cluster):
    assert read_later_amounts(start_cluster([USER_SETTING], computes=1), "bonuses") == []
