"""If the catalog can give no engine a table, because the store refuses the read-only key, `status` must say so."""

import json
import urllib.error

from harness import Cluster, wait_until


def load_table(cluster: Cluster) -> int:
    """Returns the HTTP status code of an engine's request for `orders`."""
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    token = cluster.get_config()["credentials"]["analytics_token"]
    settings = json.loads(cluster.send_request(address, "/v1/config?warehouse=postgres", token))
    prefix = (settings["defaults"] | settings["overrides"])["prefix"]
    try:
        cluster.send_request(address, f"/v1/{prefix}/namespaces/public/tables/orders", token)
    except urllib.error.HTTPError as error:
        return error.code
    return 200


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
    wait_until(lambda: load_table(cluster) == 503, "the refusal", ignored_errors=(urllib.error.HTTPError,))
    (cluster.directory / "overrides/metadata-0.toml").unlink()
    cluster.restart_node("metadata-0")
    wait_until(lambda: load_table(cluster) == 200, "the table", ignored_errors=(urllib.error.HTTPError,))
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")


def test_problem_ends_with_the_failures(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    cluster.set_object_store_faults({"rules": [{"action": "fail", "methods": ["POST"]}]})
    wait_until(lambda: load_table(cluster) == 503, "the refusal", ignored_errors=(urllib.error.HTTPError,))
    wait_until(lambda: "cannot issue credentials" in str(cluster.get_status()["problems"]), "the problem")
    cluster.set_object_store_faults({})
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy status")
