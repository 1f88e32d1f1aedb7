"""A token that the configuration file no longer has is revoked, also if the file's mistake is its encoding."""

import pytest

from harness import wait_until
from harness.rotation import CATALOG_PATH, accepts_token

TOKEN = "leaked-token-of-mueller"
USER = f'\n[[analytics.user]]\nname = "mueller"\ntoken = "{TOKEN}"\ngrants = [{{database = "postgres"}}]\n'
FAILURE_MESSAGE = "a reload failed"
MISTAKES = {"latin1_comment": "# Müller has left\n".encode("latin-1"), "syntax_control": "Müller has left\n".encode()}


@pytest.mark.parametrize("name", MISTAKES)
def test_removed_token_is_revoked(start_cluster, monkeypatch, name: str) -> None:
    cluster = start_cluster(computes=1, log_nodes=1, page_servers=1)
    address, text = cluster.get_node_config("metadata-0")["catalog_address"], cluster.config_path.read_text()
    # The harness reads the configuration too.
    monkeypatch.setattr(cluster, "get_ca_path", lambda: None)
    cluster.replace_config(text + USER)
    wait_until(lambda: accepts_token(cluster, address, CATALOG_PATH, TOKEN), "the new user")
    new_path = cluster.directory / "edited.toml"
    new_path.write_bytes(text.encode() + MISTAKES[name])
    try:
        new_path.replace(cluster.config_path)
        wait_until(lambda: FAILURE_MESSAGE in cluster.read_log("metadata-0"), "the failed reload")
        assert not accepts_token(cluster, address, CATALOG_PATH, TOKEN)
    finally:
        cluster.replace_config(text)
