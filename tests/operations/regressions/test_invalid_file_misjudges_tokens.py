"""While the configuration file is invalid, a node revokes exactly the tokens that the file no longer assigns."""

import json

import pytest

from harness import Cluster, wait_until
from harness.rotation import CATALOG_PATH, accepts_token

MISTAKE = '\nmemory_budgte = "1GiB"\n'
FAILURE_MESSAGE = "a reload failed"
LEAKED_TOKEN = "leaked-token-of-ana"
# The value is the TOML text that replaces the leaked token's string.
REPLACEMENTS = {
    "trailing_comment": f'"replaced-token-of-ana" # was "{LEAKED_TOKEN}"',
    "longer_token": f'"{LEAKED_TOKEN}-7f3a9c21d4e8b605"',
}


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(computes=1, log_nodes=1, page_servers=1)


def accepts_after_edit(cluster: Cluster, token: str, new_value: str) -> bool:
    """Adds a user with `token`. Then replaces the token's TOML text with `new_value`, and makes the file invalid."""
    address, text = cluster.get_node_config("metadata-0")["catalog_address"], cluster.config_path.read_text()
    user = '\n[[analytics.user]]\nname = "ana"\ngrants = [{{database = "postgres"}}]\ntoken = {}\n'
    try:
        cluster.replace_config(text + user.format(json.dumps(token)))
        wait_until(lambda: accepts_token(cluster, address, CATALOG_PATH, token), "the new user")
        failure_count = cluster.read_log("metadata-0").count(FAILURE_MESSAGE)
        cluster.replace_config(text + MISTAKE + user.format(new_value))
        wait_until(lambda: cluster.read_log("metadata-0").count(FAILURE_MESSAGE) > failure_count, "the failed reload")
        return accepts_token(cluster, address, CATALOG_PATH, token)
    finally:
        cluster.replace_config(text)


@pytest.mark.parametrize("name", REPLACEMENTS)
def test_replaced_token_is_revoked(cluster: Cluster, name: str) -> None:
    assert not accepts_after_edit(cluster, LEAKED_TOKEN, REPLACEMENTS[name])


def test_unchanged_token_with_backslash_stays_valid(cluster: Cluster) -> None:
    token = "private\\token-of-ana"
    assert accepts_after_edit(cluster, token, json.dumps(token))
