"""If the catalog can read for no engine, because the store refuses the read-only key, `status` must say so."""

import duckdb
import pytest

from harness import Cluster, wait_until


def read_orders(cluster: Cluster) -> list[tuple]:
    with cluster.connect_duckdb() as connection:
        return connection.execute("SET http_retries = 0; FROM orders").fetchall()


def restart_with_secret_suffix(cluster: Cluster, suffix: str) -> None:
    """Changes the read-only key on the metadata node alone, because the built-in store reads the same file."""
    secret = cluster.get_config()["object_store"]["read_only"]["secret_access_key"]
    text = cluster.config_path.read_text().replace('data_directory = "', 'data_directory = "../')
    (cluster.directory / "overrides").mkdir()
    (cluster.directory / "overrides/metadata-0.toml").write_text(text.replace(secret, secret + suffix))
    cluster.restart_node("metadata-0")


def test_mistyped_read_only_key(cluster: Cluster) -> None:
    restart_with_secret_suffix(cluster, "x")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    wait_until(lambda: "object_store.read_only" in str(cluster.get_status()["problems"]), "the problem")
    with pytest.raises(duckdb.Error, match="504"):
        read_orders(cluster)
    (cluster.directory / "overrides/metadata-0.toml").unlink()
    cluster.restart_node("metadata-0")
    assert wait_until(lambda: read_orders(cluster), "the table", ignored_errors=(duckdb.Error,)) == [(1,)]
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")


def test_problem_ends_with_the_failures(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    rules = [
        {"action": "fail", "methods": ["GET"], "key_contains": "iceberg/"},
        {"action": "fail", "methods": ["HEAD"], "key_contains": "manifest/deltas/"},
    ]
    cluster.set_object_store_faults({"rules": rules})
    with pytest.raises(duckdb.Error, match="504"):
        read_orders(cluster)
    wait_until(lambda: "engines cannot read tables" in str(cluster.get_status()["problems"]), "the problem")
    cluster.set_object_store_faults({})
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")
