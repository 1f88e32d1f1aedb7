"""Running nodes follow the credentials in their configuration file, and their certificate files."""

import secrets
import shutil
from pathlib import Path

import adbc_driver_manager
import pytest

from harness import ENGINES, Cluster, CommandError, rotation, wait_until

RELOAD_FAILURE_MESSAGE = "a reload failed"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster()
    rotation.restart_with_tls(cluster)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id; CREATE INDEX ON orders ((id + 1))")
    cluster.tier()
    return cluster


def count_skipped_peers(cluster: Cluster) -> int:
    return sum(cluster.read_log(name).count("skipping compute") for name in cluster.get_node_names("compute"))


def test_nodes_connect_after_rotation(cluster: Cluster) -> None:
    skipped_count = count_skipped_peers(cluster)
    with cluster.connect_postgres() as connection, connection.transaction():
        connection.execute("UPDATE orders SET id = 1")
        rotation.rotate_credential(cluster, "cluster_secret")
        rotation.rotate_certificate(cluster)
    for compute_index in (0, 1):
        cluster.query(f"CREATE TABLE added_{compute_index} ()", compute_index=compute_index)
    assert count_skipped_peers(cluster) == skipped_count
    # The other nodes must open new connections to these.
    cluster.restart_node(*cluster.get_node_names("log", "query"))
    cluster.query("INSERT INTO orders VALUES (2); DELETE FROM orders WHERE id = 2")
    cluster.tier(evict=True)
    assert [cluster.query("SELECT id FROM orders", engine) for engine in ENGINES] == [[(1,)]] * len(ENGINES)
    address, secret = (
        cluster.get_node_config("compute-0")["admin_address"],
        cluster.get_config()["credentials"]["cluster_secret"],
    )
    assert "cluster_secret" not in cluster.send_request(address, "/cluster", secret)


def test_secondary_secret_is_accepted_until_its_removal(cluster: Cluster) -> None:
    """`other_machine` is one step of the rotation ahead."""
    old_secret, new_secret = cluster.get_config()["credentials"]["cluster_secret"], secrets.token_hex()
    other_machine = Cluster(cluster.directory, Path(shutil.copy(cluster.config_path, cluster.directory / "other.toml")))
    rotation.set_credential(other_machine, "cluster_secret", new_secret, old_secret)
    rotation.set_credential(cluster, "cluster_secret", old_secret, new_secret)
    rotation.wait_for_acceptance(cluster, "cluster_secret", new_secret, expected=True)
    for client in (cluster, other_machine):
        client.tier(evict=True)
        client.run_command("verify")
    rotation.set_credential(cluster, "cluster_secret", old_secret)
    rotation.wait_for_acceptance(cluster, "cluster_secret", new_secret, expected=False)
    with pytest.raises(CommandError, match="cluster_secret does not match"):
        other_machine.run_command("pin list")


def test_revoked_token_fails_on_an_open_connection(cluster: Cluster) -> None:
    with cluster.connect_query_server() as connection:

        def is_refused() -> bool:
            try:
                with connection.cursor() as cursor:
                    cursor.execute("SELECT id FROM orders")
                    assert cursor.fetchall() == [(1,)]
            except adbc_driver_manager.Error as error:
                assert "unauthenticated" in str(error).lower()
                return True
            return False

        assert not is_refused()
        token = secrets.token_hex()
        rotation.set_credential(cluster, "analytics_token", token)
        wait_until(is_refused, "the query server to refuse the old token", rotation.REVOCATION_SECONDS)
    rotation.wait_for_acceptance(cluster, "analytics_token", token, expected=True)


def test_analytics_user_is_added_and_removed(cluster: Cluster) -> None:
    text, token = cluster.config_path.read_text(), secrets.token_hex()
    cluster.replace_config(
        f'{text}\n[[analytics.user]]\nname = "finance"\ntoken = "{token}"\ngrants = [{{ database = "postgres" }}]\n'
    )
    rotation.wait_for_acceptance(cluster, "analytics_token", token, expected=True)
    cluster.replace_config(text)
    rotation.wait_for_acceptance(cluster, "analytics_token", token, expected=False)


@pytest.mark.parametrize(
    ("file_name", "report_path", "report_text"),
    [("cluster.toml", "/cluster", "cannot reload"), ("tls/node.key", "/metrics", "waterline_config_invalid 1")],
)
def test_invalid_file_keeps_previous_values(
    cluster: Cluster, file_name: str, report_path: str, report_text: str
) -> None:
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    token = cluster.get_config()["credentials"]["analytics_token"]
    admin_address = cluster.get_node_config("metadata-0")["admin_address"]
    secret = cluster.get_config()["credentials"]["cluster_secret"]
    failure_count = cluster.read_log("metadata-0").count(RELOAD_FAILURE_MESSAGE)

    def has_logged_failure() -> bool:
        assert rotation.accepts_token(cluster, address, rotation.CATALOG_PATH, token)
        return cluster.read_log("metadata-0").count(RELOAD_FAILURE_MESSAGE) > failure_count

    def has_status_problem() -> bool:
        return report_text in cluster.send_request(admin_address, report_path, secret)

    path = cluster.directory / file_name
    content = path.read_bytes()
    other_key = (cluster.directory / "tls/ca.key").read_bytes()
    path.write_bytes(other_key if path.suffix == ".key" else content + b"\n[unknown_section]\n")
    try:
        wait_until(has_logged_failure, f"the warning about {file_name}")
        wait_until(has_status_problem, f"the status to report {file_name}")
    finally:
        path.write_bytes(content)
    wait_until(lambda: not has_status_problem(), f"the status to accept {file_name}")
