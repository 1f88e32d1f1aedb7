"""An analytics user must not read the rows that a table gained after it left the grant, once its storage is dropped."""

import json
import urllib.error

import pytest

from harness import Cluster
from harness.bucket import open_bucket, parse_vended_key, read_column
from harness.engines import attach_catalog, create_duckdb
from harness.polling import wait_until

TOKEN = "token-of-the-analyst-ana"
GRANTS = '[{database = "postgres", schema = "public"}]'
USER_SETTING = f'analytics.user=[{{name = "ana", token = "{TOKEN}", grants = {GRANTS}}}]'


def call_catalog(cluster: Cluster, path: str) -> dict:
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    return json.loads(cluster.send_request(address, f"/v1/{path}", TOKEN))


def read_salaries(start_cluster, last_statement: str) -> list[object]:
    """Returns the amounts, written outside the grant, that the analyst's credentials read after `last_statement`."""
    cluster: Cluster = start_cluster([USER_SETTING], computes=1)
    cluster.query("CREATE SCHEMA private; CREATE TABLE orders (id int); CREATE TABLE salaries (amount int)")
    cluster.run_command("pin create", "nightly")
    cluster.query("ALTER TABLE salaries SET SCHEMA private")
    cluster.query("INSERT INTO private.salaries VALUES (4200)")
    cluster.tier()
    files = json.loads(cluster.run_command("files", "--json"))["files"]
    [path] = [file["path"] for file in files if "/system/" not in file["path"]]
    cluster.query(last_statement)
    cluster.tier()
    return read_with_pin_credentials(cluster, path)


def read_with_pin_credentials(cluster: Cluster, path: str) -> list[object]:
    prefix = call_catalog(cluster, "config?warehouse=postgres.history")["overrides"]["prefix"]
    try:
        config = call_catalog(cluster, f"{prefix}/namespaces/public_pin_nightly/tables/salaries")["config"]
    except urllib.error.HTTPError as error:
        assert error.code in (403, 404)
        return []
    return read_column(cluster, parse_vended_key(config), path, "amount")


@pytest.mark.parametrize(
    "statement", ["ALTER TABLE private.salaries ALTER amount TYPE bigint", "DROP TABLE private.salaries"]
)
def test_credentials_do_not_read_dropped_storage_that_left_grant(start_cluster, statement: str) -> None:
    assert read_salaries(start_cluster, statement) == []


def test_table_keeps_its_storage_control(start_cluster) -> None:
    assert read_salaries(start_cluster, "ANALYZE private.salaries") == []


def read_pinned_table(cluster: Cluster, table: str) -> list[tuple]:
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", TOKEN, "public_pin_nightly")
        return connection.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall()


def test_pin_has_no_later_row_of_dropped_storage(start_cluster) -> None:
    cluster: Cluster = start_cluster([USER_SETTING], computes=1)
    cluster.query("CREATE SCHEMA private; CREATE TABLE truncated AS SELECT 1 AS id")
    for table in ("dropped", "detached"):
        cluster.query(
            f"""CREATE TABLE {table} (id int) PARTITION BY LIST (id);
                CREATE TABLE private.{table} PARTITION OF {table} DEFAULT; INSERT INTO {table} VALUES (1)""",
        )
    cluster.run_command("pin create", "nightly")
    cluster.query("ALTER TABLE detached DETACH PARTITION private.detached")
    for table in ("truncated", "dropped", "private.detached"):
        cluster.query(f"INSERT INTO {table} VALUES (2)")
    cluster.query("TRUNCATE truncated; DROP TABLE dropped, private.detached")
    cluster.tier()
    assert read_pinned_table(cluster, "truncated") == read_pinned_table(cluster, "dropped") == [(1,)]
    assert read_pinned_table(cluster, "detached") == [(1,)]


@pytest.mark.parametrize("has_later_pin", [False, True])
def test_drop_below_retention(start_cluster, has_later_pin: bool) -> None:
    """The later file outlasts its manifests, because a pin keeps it or because deleting column files fails."""
    cluster: Cluster = start_cluster([USER_SETTING, "settings.retention_seconds=1"], computes=1)
    cluster.query("CREATE SCHEMA private; CREATE TABLE salaries AS SELECT 1 AS amount")
    cluster.run_command("pin create", "nightly")
    cluster.query("ALTER TABLE salaries SET SCHEMA private; INSERT INTO private.salaries VALUES (4200)")
    cluster.tier()
    path = max(file["path"] for file in json.loads(cluster.run_command("files", "--json", "--table=salaries"))["files"])
    bucket = open_bucket(cluster, cluster.get_config()["object_store"]["read_write"])
    content = bucket.open_input_file(path).read()
    if has_later_pin:
        cluster.run_command("pin create", "later")
    cluster.query("DROP TABLE private.salaries")
    cluster.tier()
    deltas = [path for path in cluster.list_objects() if path.parent.name == "deltas"]
    cluster.query("CREATE TABLE orders (id int)")
    wait_until(lambda: not any(delta.exists() for delta in deltas), "the collection of the manifests")
    if not has_later_pin:
        bucket_name, file_name = cluster.get_config()["object_store"]["bucket"], path.rpartition("/")[2]
        # A deletion that is already in progress would bypass the rules.
        wait_until(lambda: not cluster.list_objects(file_name), "the collection of the later file")
        rules = [
            {"action": "fail", "methods": ["PUT"], "key_contains": "manifest/"},
            # The first match applies. A bulk deletion is a POST without a key, and the upload one with a key.
            {"action": "delay_reply", "methods": ["POST"], "key_contains": file_name},
            {"action": "fail", "methods": ["DELETE", "POST"], "key_contains": bucket_name},
        ]
        cluster.set_object_store_faults({"rules": rules})
        with bucket.open_output_stream(path) as output:
            output.write(content)
        assert read_pinned_table(cluster, "salaries") == [(1,)]
    assert read_with_pin_credentials(cluster, path) == []
