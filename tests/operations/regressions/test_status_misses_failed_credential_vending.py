"""If the catalog can give no engine a table, because the store refuses the read-only key, `status` must say so."""

import json
import urllib.error

import pytest

from harness import Cluster, wait_until

XFAIL_REASON = (
    "other: With a wrong `object_store.read_only` key, the catalog answers every request for a table with 503, but "
    "`waterline status` lists no problem."
)
OBSERVATION_SECONDS = 10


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


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_mistyped_read_only_key(cluster: Cluster) -> None:
    restart_with_secret_suffix(cluster, "x")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    wait_until(
        lambda: load_table(cluster) == 200 or cluster.get_status()["problems"],
        "a successful request for the table or a problem in the status",
        OBSERVATION_SECONDS,
    )
