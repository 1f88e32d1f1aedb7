"""Running nodes must keep their certificate if the new one does not name their host, since clients reject it."""

import shutil

from harness import Cluster, rotation, wait_until
from harness.cluster import run_process


def install_certificate(cluster: Cluster, host: str) -> None:
    """Installs a node certificate of the cluster's authority for `host`."""
    staging_directory = cluster.directory / "staging"
    shutil.copytree(cluster.directory / "tls", staging_directory / "tls")
    (staging_directory / "cluster.toml").write_text(
        cluster.config_path.read_text().replace('address = "127.0.0.1:', f'address = "{host}:')
    )
    run_process(cluster.binary, "config", "certificates", "--config", staging_directory / "cluster.toml")
    for name in ("node.pem", "node.key"):
        (staging_directory / "tls" / name).replace(cluster.directory / "tls" / name)


def test_nodes_keep_previous_certificate(cluster: Cluster) -> None:
    rotation.restart_with_tls(cluster)
    address = cluster.get_node_config("compute-0")["address"]
    certificate = rotation.fetch_certificate(cluster, address)
    install_certificate(cluster, "127.0.0.2")

    def has_reloaded() -> bool:
        is_refused = "not valid for name" in cluster.read_log("compute-0")
        return is_refused or rotation.fetch_certificate(cluster, address) != certificate

    wait_until(has_reloaded, "the reload of the certificate")
    wait_until(lambda: cluster.get_metrics("compute-0")["waterline_config_invalid"], "a report of the certificate")
    assert cluster.query("SELECT 'connected'") == [("connected",)]
    assert rotation.fetch_certificate(cluster, address) == certificate
    rotation.rotate_certificate(cluster)
    wait_until(cluster.is_healthy, "a healthy status with a valid certificate")
