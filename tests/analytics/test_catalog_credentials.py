"""The catalog's S3 endpoint: what vended credentials read, on any metadata node, and when they stop."""

import json
import os
import subprocess
import sys
import urllib.error
from typing import Any

import minio
import pytest

from harness import Cluster, wait_until
from harness.bucket import check_key_reads_only, list_bucket, open_bucket, parse_vended_key, read_column
from harness.engines import attach_catalog, create_duckdb
from harness.readers import CATALOG_ENGINES, attach_engine
from harness.rotation import restart_with_tls

TOKEN, LATER_TOKEN = "token-of-the-analyst-ana", "token-of-the-analyst-bob"
USERS = [
    f'{{name = "ana", token = "{TOKEN}", grants = [{{database = "postgres", schema = "public"}}]}}',
    f'{{name = "bob", token = "{LATER_TOKEN}", grants = [{{database = "postgres", schema = "schema_of_bob"}}]}}',
]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster([f"analytics.user=[{', '.join(USERS)}]"], computes=1, metadata_services=2)
    cluster.query("CREATE SCHEMA private; CREATE SCHEMA ledger; CREATE TABLE private.secrets AS SELECT 1 AS id")
    return cluster


def get_address(cluster: Cluster, node_name: str) -> str:
    return str(cluster.get_node_config(node_name)["catalog_address"])


def load_table(cluster: Cluster, table: str, token: str = TOKEN, namespace: str = "public") -> Any:
    """Loads `table` from `metadata-0`, at the newest watermark unless `namespace` names a pin."""
    watermark, address = int(cluster.run_command("tier").split()[-1]), get_address(cluster, "metadata-0")
    settings = json.loads(cluster.send_request(address, "/v1/config?warehouse=postgres.history", token))
    namespace += "" if "_pin_" in namespace else f"_at_{watermark}"
    path = f"/v1/{settings['overrides']['prefix']}/namespaces/{namespace}/tables/{table}"
    return json.loads(cluster.send_request(address, path, token))


def list_files(cluster: Cluster, table: str) -> set[str]:
    return {file["path"] for file in json.loads(cluster.run_command("files", "--json", f"--table={table}"))["files"]}


def grant_schema(cluster: Cluster, old_schema: str, new_schema: str) -> None:
    cluster.replace_config(cluster.config_path.read_text().replace(f'"{old_schema}"', f'"{new_schema}"'))


@pytest.mark.parametrize("node_name", ["metadata-0", "metadata-1"])
def test_credentials_read_only_the_objects_of_their_snapshot(cluster: Cluster, node_name: str) -> None:
    name = node_name.replace("-", "_")
    cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY, code int UNIQUE); INSERT INTO {name} VALUES (1, 1)")
    cluster.query(f"CREATE TABLE other_{name} AS SELECT 1 AS id")
    load_table(cluster, f"other_{name}")
    table, files = load_table(cluster, name), list_files(cluster, name)
    metadata_prefix = table["storage-credentials"][0]["prefix"].removeprefix(table["metadata"]["location"] + "/")
    cluster.query(f"ALTER TABLE {name} SET SCHEMA private; INSERT INTO private.{name} VALUES (2, 2)")
    readable_keys = files | {key for key in list_bucket(cluster) if key.startswith(metadata_prefix)}
    load_table(cluster, name, cluster.get_config()["credentials"]["analytics_token"], "private")
    assert len(files) == 1
    key = parse_vended_key(table["config"]) | {"endpoint": f"http://{get_address(cluster, node_name)}"}
    check_key_reads_only(cluster, key, readable_keys.__contains__)
    assert read_column(cluster, key | {"secret_access_key": "wrong"}, min(files), "id") == []


def test_credentials_read_other_granted_positions_of_their_table(cluster: Cluster) -> None:
    """DuckDB has one credential for each key prefix. `metadata-1` has published neither position."""
    cluster.query("CREATE TABLE positions AS SELECT 1 AS id")
    old_key, old_files = parse_vended_key(load_table(cluster, "positions")["config"]), list_files(cluster, "positions")
    cluster.run_command("pin create", "first")
    cluster.query("INSERT INTO positions VALUES (2)")
    load_table(cluster, "positions")
    [path] = list_files(cluster, "positions") - old_files
    assert read_column(cluster, old_key | {"endpoint": f"http://{get_address(cluster, 'metadata-1')}"}, path, "id") == [
        2
    ]
    cluster.run_command("pin create", "second")
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", TOKEN, "public_pin_first")
        sql = "FROM public_pin_first.positions UNION ALL FROM public_pin_second.positions ORDER BY 1"
        assert connection.execute(sql).fetchall() == [(1,), (1,), (2,)]


def test_new_grant_rewrites_dropped_column_and_its_removal_stops_reads(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE ledger.entries AS SELECT 1 AS id, 4200 AS amount")
    cluster.tier()
    cluster.query("ALTER TABLE ledger.entries DROP amount")
    cluster.tier()
    old_files = list_files(cluster, "ledger.entries")
    grant_schema(cluster, "schema_of_bob", "ledger")
    table = wait_until(
        lambda: load_table(cluster, "entries", LATER_TOKEN, "ledger"), ignored_errors=(urllib.error.HTTPError,)
    )
    key, [path] = parse_vended_key(table["config"]), list_files(cluster, "ledger.entries") - old_files
    open_file = open_bucket(cluster, key).open_input_file(path)
    assert open_file.read_at(4, 0) == b"PAR1"
    grant_schema(cluster, "ledger", "schema_of_bob")
    # PyArrow reports an error only if the read's buffer can hold its text, so each read is of the whole file.
    with pytest.raises(OSError, match="ACCESS_DENIED"):
        wait_until(lambda: not open_file.read_at(open_file.size(), 0), "the revocation")
    assert read_column(cluster, key, path, "id") == []


def test_user_reads_no_column_that_was_dropped_before_the_grant(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE private.staff AS SELECT 1 AS id, 4200 AS salary")
    cluster.tier()
    [old_path], unrestricted_token = (
        list_files(cluster, "private.staff"),
        cluster.get_config()["credentials"]["analytics_token"],
    )
    cluster.kill_node("compactor-0")
    try:
        cluster.query("ALTER TABLE private.staff DROP salary; ALTER TABLE private.staff SET SCHEMA public")
        cluster.run_command("pin create", "dropped")
        cluster.query("INSERT INTO private.secrets VALUES (2)")
        unrestricted_key = parse_vended_key(load_table(cluster, "staff", unrestricted_token)["config"])
        assert read_column(cluster, unrestricted_key, old_path, "salary") == [4200]
        for table in ("staff", "staff__partial"):
            with pytest.raises(urllib.error.HTTPError, match="403") as refusal:
                load_table(cluster, table, namespace="public_pin_dropped")
            assert "dropped column" in refusal.value.read().decode()
    finally:
        cluster.restart_node("compactor-0")
    wait_until(lambda: old_path not in list_files(cluster, "public.staff"), "the rewrite")
    key, [path] = parse_vended_key(load_table(cluster, "staff")["config"]), list_files(cluster, "public.staff")
    assert read_column(cluster, key, old_path, "salary") == []
    assert (4200).to_bytes(4, "little") not in open_bucket(cluster, key).open_input_file(path).read()
    for engine in CATALOG_ENGINES:
        with attach_engine(cluster, engine, "--user=ana") as reader:
            assert reader.read_rows("staff") == [(1,)]


def test_range_beyond_the_file_is_no_outage(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE ranges AS SELECT 1 AS id")
    key, [path] = parse_vended_key(load_table(cluster, "ranges")["config"]), list_files(cluster, "ranges")
    store, address = cluster.get_config()["object_store"], get_address(cluster, "metadata-0")
    client = minio.Minio(address, key["access_key_id"], key["secret_access_key"], region=store["region"], secure=False)
    path = f"{store.get('prefix', '')}/{path}".lstrip("/")
    size_bytes = client.stat_object(store["bucket"], path).size
    assert client.get_object(store["bucket"], path, offset=size_bytes - 4, length=8).data == b"PAR1"
    with pytest.raises(minio.S3Error, match="InvalidRange"):
        client.get_object(store["bucket"], path, offset=size_bytes)


def test_snapshot_is_evicted_after_the_longest_scan(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.max_scan_seconds": 4}, computes=1)
    cluster.query("CREATE TABLE numbers AS SELECT 7 AS value")
    cluster.tier()

    def count_snapshots() -> float | None:
        return cluster.get_metrics("metadata-0").get("waterline_catalog_cached_snapshots")

    wait_until(lambda: cluster.query("FROM numbers", "duckdb") == [(7,)] and count_snapshots(), "a cached snapshot")
    wait_until(lambda: count_snapshots() == 0, "the eviction")
    assert cluster.query("FROM numbers", "duckdb") == [(7,)]


def test_python_engines_trust_the_endpoint_with_tls(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    restart_with_tls(cluster)
    cluster.query("CREATE TABLE numbers AS SELECT 7 AS value")
    cluster.tier()
    scans = {
        "pyiceberg": "catalog.load_table('public.numbers').scan().to_arrow()['value'][0]",
        "polars": "scan_table('public.numbers').collect().item()",
    }
    # `requests` prefers these variables to the authority that the settings name.
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_CA_BUNDLE")}
    for engine, scan in scans.items():
        program = f"{cluster.run_command('connect', engine)}\nprint({scan})"
        assert subprocess.check_output([sys.executable, "-c", program], env=environment, text=True) == "7\n"
