"""An analytics user must not read the rows that a table gained after it left the grant, once its storage is dropped."""

import json
import urllib.error

import pyarrow.parquet
import pytest

from harness import Cluster
from harness.bucket import open_bucket

TOKEN = "token-of-the-analyst-ana"


def call_catalog(cluster: Cluster, path: str) -> dict:
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    return json.loads(cluster.send_request(address, f"/v1/{path}", TOKEN))


def read_salaries(start_cluster, last_statement: str) -> list[int]:
    """Returns the amounts, written outside the grant, that the analyst's credentials read after `last_statement`."""
    user = f'{{name = "ana", token = "{TOKEN}", grants = [{{database = "postgres", schema = "public"}}]}}'
    cluster: Cluster = start_cluster([f"analytics.user=[{user}]"], computes=1)
    cluster.query("CREATE SCHEMA private; CREATE TABLE orders (id int); CREATE TABLE salaries (amount int)")
    cluster.run_command("pin create", "nightly")
    cluster.query("ALTER TABLE salaries SET SCHEMA private")
    cluster.query("INSERT INTO private.salaries VALUES (4200)")
    cluster.tier()
    files = json.loads(cluster.run_command("files", "--json"))["files"]
    [path] = [file["path"] for file in files if "/system/" not in file["path"]]
    cluster.query(last_statement)
    cluster.tier()

    prefix = call_catalog(cluster, "config?warehouse=postgres.history")["overrides"]["prefix"]
    try:
        config = call_catalog(cluster, f"{prefix}/namespaces/public_pin_nightly/tables/salaries")["config"]
    except urllib.error.HTTPError as error:
        assert error.code in (403, 404)
        return []
    names = ("access_key_id", "secret_access_key", "session_token")
    bucket = open_bucket(cluster, {name: config["s3." + name.replace("_", "-")] for name in names})
    try:
        return pyarrow.parquet.read_table(bucket.open_input_file(path))["amount"].to_pylist()
    except OSError as error:
        assert "ACCESS_DENIED" in str(error)
        return []


@pytest.mark.parametrize(
    "statement", ["ALTER TABLE private.salaries ALTER amount TYPE bigint", "DROP TABLE private.salaries"]
)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_credentials_do_not_read_dropped_storage_that_left_grant(start_cluster, statement: str) -> None:
    assert read_salaries(start_cluster, statement) == []


def test_table_keeps_its_storage_control(start_cluster) -> None:
    assert read_salaries(start_cluster, "ANALYZE private.salaries") == []
