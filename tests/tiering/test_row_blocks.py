"""A cold row takes one GET, also on an empty page server and beside deletes, and a purge erases its block."""

import json
from pathlib import Path

from harness import Cluster, wait_until
from upgrade.releases import CURRENT_RELEASE, NEXT_RELEASE, SIMULATION_VARIABLE

ROW_COUNT = 60_000
SERVER = "pageserver-0"


def get_metric(cluster: Cluster, name: str) -> float:
    return cluster.get_metrics(SERVER).get(name, 0)


def get_data_file(cluster: Cluster) -> dict:
    files = json.loads(cluster.run_command("files", "--json", "--table=orders"))["files"]
    [file] = [file for file in files if "/data/" in file["path"]]
    return file


def load_orders(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")
    cluster.query(f"INSERT INTO orders SELECT i, md5(i::text) FROM generate_series(1, {ROW_COUNT}) i")
    cluster.run_command("tier", "--compact")


def test_empty_page_server_reads_a_row_with_one_request(start_cluster) -> None:
    settings = {"settings.max_resident_table_rows": 0, "settings.retention_seconds": 2}
    cluster = start_cluster(settings, log_nodes=1, page_servers=1, computes=1)
    load_orders(cluster)
    file_id = Path(get_data_file(cluster)["path"]).stem
    cluster.kill_node("compactor-0")
    cluster.query("DELETE FROM orders WHERE id % 2000 = 1")
    cluster.tier()
    cluster.kill_node(SERVER)
    cluster.delete_node_data(SERVER)
    cluster.restart_node(SERVER, "compute-0")
    # The data file and its delete file.
    wait_until(lambda: get_metric(cluster, "waterline_column_preloaded_files") >= 2)

    order_ids = range(1, ROW_COUNT, 1000)
    with cluster.connect_postgres() as connection:
        query = "SELECT note = md5(id::text) FROM orders WHERE id = %s"
        # The first statement also reads the catalog.
        assert connection.execute(query, [500]).fetchall() == [(True,)]
        old_count = get_metric(cluster, "waterline_pageserver_cold_gets_total")
        rows = [connection.execute(query, [order_id], prepare=False).fetchall() for order_id in order_ids]
    assert rows == [[] if order_id % 2000 == 1 else [(True,)] for order_id in order_ids]
    # The margin is for reads of the catalog.
    assert 0 < get_metric(cluster, "waterline_pageserver_cold_gets_total") - old_count <= len(order_ids) + 5

    # The bucket has the blocks, and the page server's disk their index and those that were read.
    def list_copies() -> list[str]:
        cached_paths = (cluster.directory / SERVER / "column-cache").glob(f"{file_id}.*")
        return sorted(path.suffix for path in [*cluster.list_objects(f"*{file_id}*"), *cached_paths])

    assert {".block-index", ".pages", ".parquet"} <= set(list_copies())
    cluster.restart_node("compactor-0")
    cluster.run_command("purge", "orders")
    wait_until(lambda: not list_copies())
    assert cluster.query("SELECT count(*) FROM orders WHERE id BETWEEN 1990 AND 2009") == [(19,)]


def test_finalization_converts_page_copies(start_cluster, monkeypatch) -> None:
    monkeypatch.setenv(SIMULATION_VARIABLE, CURRENT_RELEASE)
    cluster = start_cluster({"settings.max_resident_table_rows": 0}, log_nodes=1, page_servers=1, computes=1)
    load_orders(cluster)
    old_path = get_data_file(cluster)["path"]
    cluster.stop()
    monkeypatch.setenv(SIMULATION_VARIABLE, NEXT_RELEASE)
    cluster.start()
    cluster.run_command("tier", "--compact", "--evict")
    assert get_data_file(cluster)["path"] == old_path
    assert cluster.query("SELECT note = md5(id::text) FROM orders WHERE id = 12345") == [(True,)]

    cluster.run_command("upgrade finalize")
    # The manifest gets the new version with the next commit.
    cluster.query("CREATE TABLE refunds (id bigint)")
    cluster.run_command("tier", "--compact", "--evict")
    assert get_data_file(cluster)["path"] != old_path
    wait_until(lambda: get_metric(cluster, "waterline_column_preloaded_files") >= 1)
    assert cluster.query("SELECT note = md5(id::text) FROM orders WHERE id = 54321") == [(True,)]
