"""A token fails after its removal from the configuration file, even if that file has an unrelated mistake."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.rotation import CATALOG_PATH, REVOCATION_SECONDS, accepts_token

REMOVED_TOKEN, KEPT_TOKEN = "leaked-token-of-ana", "private-token-of-bob"
USERS = ", ".join(
    f'{{name = "{name}", token = "{token}", grants = [{{database = "postgres"}}]}}'
    for name, token in [("ana", REMOVED_TOKEN), ("bob", KEPT_TOKEN)]
)


@pytest.mark.parametrize("mistake", ['memory_budgte = "1GiB"', f'# token = "{REMOVED_TOKEN}"\n[unclosed'])
def test_invalid_file_revokes_absent_tokens(start_cluster, mistake: str) -> None:
    cluster: Cluster = start_cluster([f"analytics.user=[{USERS}]"], computes=1)
    address, text = cluster.get_node_config("metadata-0")["catalog_address"], cluster.config_path.read_text()
    shared_token = cluster.get_config()["credentials"]["analytics_token"]

    # The harness reads the configuration too.
    client = Cluster(cluster.directory, Path(shutil.copy(cluster.config_path, cluster.directory / "valid.toml")))

    def list_accepted_tokens() -> list[str]:
        tokens = [REMOVED_TOKEN, KEPT_TOKEN, shared_token]
        return [token for token in tokens if accepts_token(client, address, CATALOG_PATH, token)]

    assert len(list_accepted_tokens()) == 3
    new_text = text.replace(REMOVED_TOKEN, "replaced-token-of-ana").replace(shared_token, "replaced-shared-token")
    cluster.replace_config(f"{new_text}\n{mistake}\n")
    try:
        wait_until(lambda: list_accepted_tokens() == [KEPT_TOKEN], "the revocation", REVOCATION_SECONDS)
    finally:
        cluster.replace_config(text)
