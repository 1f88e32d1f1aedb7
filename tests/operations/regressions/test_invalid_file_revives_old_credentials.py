"""While the configuration file is invalid, a node keeps the credentials of the last valid file, and no earlier ones."""

import secrets
import shutil
import time
from pathlib import Path

import adbc_driver_manager
import pytest

from harness import Cluster, CommandError, engines, rotation

# Far above the 2 s within which a node follows its file. Any request that observed that would cause a reload itself.
SETTLING_SECONDS = 8
MISTAKE = "\n[unknown_section]\n"


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster: Cluster = start_cluster(log_nodes=1, page_servers=1, computes=1)
    cluster.query("CREATE TABLE salaries AS SELECT 1 AS id, 90000 AS amount")
    cluster.tier()
    return cluster


def accepts_query_token(address: str, token: str) -> bool:
    try:
        with (
            engines.connect_flight_sql(address, token, {"database": "postgres"}, None, 30) as connection,
            connection.cursor() as cursor,
        ):
            cursor.execute("SELECT amount FROM salaries")
            return cursor.fetchall() == [(90000,)]
    except adbc_driver_manager.Error as error:
        assert "unauthenticated" in str(error).lower()
        return False


def list_servers_with_old_token(cluster: Cluster) -> list[str]:
    """Replaces `analytics_token`, and returns the servers that later accept its old value."""
    old_token = cluster.get_config()["credentials"]["analytics_token"]
    query_address = cluster.get_node_config("query-0")["address"]
    catalog_address = cluster.get_node_config("metadata-0")["catalog_address"]
    rotation.set_credential(cluster, "analytics_token", secrets.token_hex())
    valid_text = cluster.config_path.read_text()
    time.sleep(SETTLING_SECONDS)
    cluster.replace_config(valid_text + MISTAKE)
    try:
        acceptance = {
            "query-0": accepts_query_token(query_address, old_token),
            "metadata-0": rotation.accepts_token(cluster, catalog_address, rotation.CATALOG_PATH, old_token),
        }
    finally:
        cluster.replace_config(valid_text)
    return [name for name, is_accepted in acceptance.items() if is_accepted]


def list_accepted_secrets(cluster: Cluster, directory: Path) -> list[str]:
    """Rotates `cluster_secret` in the documented steps, and returns the values with which a command later works."""
    old_secret, new_secret = cluster.get_config()["credentials"]["cluster_secret"], secrets.token_hex()
    clients = {"old": Cluster(directory, Path(shutil.copy(cluster.config_path, directory / "old.toml")))}
    for values in ([old_secret, new_secret], [new_secret, old_secret], [new_secret]):
        rotation.set_credential(cluster, "cluster_secret", *values)
        time.sleep(rotation.PROPAGATION_SECONDS)
    clients["new"] = Cluster(directory, Path(shutil.copy(cluster.config_path, directory / "new.toml")))
    valid_text = cluster.config_path.read_text()
    time.sleep(SETTLING_SECONDS)
    cluster.replace_config(valid_text + MISTAKE)
    accepted_names = []
    try:
        for name, client in clients.items():
            try:
                client.run_command("pin list")
                accepted_names.append(name)
            except CommandError as error:
                assert "cluster_secret does not match" in str(error)
    finally:
        cluster.replace_config(valid_text)
    return accepted_names


def test_revoked_token_stays_revoked_after_a_later_mistake(cluster: Cluster) -> None:
    assert list_servers_with_old_token(cluster) == []


def test_rotated_secret_stays_in_effect_after_a_later_mistake(cluster: Cluster, tmp_path: Path) -> None:
    assert list_accepted_secrets(cluster, tmp_path) == ["new"]
