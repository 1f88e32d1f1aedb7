"""A node certificate that `ca.pem` does not validate must be reported by `config check`, and kept out of service."""

import shutil
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, rotation, wait_until
from harness.cluster import run_process
from harness.paths import WATERLINE_BINARY
from operations.test_deployment import create_config


def renew_certificate(config_path: Path, kind: str) -> None:
    """Replaces `node.pem` and `node.key` by a matching pair."""
    tls_directory = config_path.parent / "tls"
    staging_directory = config_path.parent / "staging"
    staging_directory.mkdir()
    staging_path = shutil.copy(config_path, staging_directory)
    # Without `tls/`, the command creates another authority.
    if kind != "other_authority":
        shutil.copytree(tls_directory, staging_directory / "tls")
    run_process(WATERLINE_BINARY, "config", "certificates", "--config", staging_path)
    if kind == "expired":
        node_path = staging_directory / "tls/node.pem"
        authority = ["-CA", tls_directory / "ca.pem", "-CAkey", tls_directory / "ca.key"]
        request_path, key_path = node_path.with_suffix(".csr"), node_path.with_suffix(".key")
        run_process("openssl", "req", "-new", "-key", key_path, "-subj", "/CN=node", "-out", request_path)
        (extension_path := staging_directory / "extensions").write_text("extendedKeyUsage = serverAuth")
        options = ["-in", request_path, "-extfile", extension_path, "-set_serial", 1, "-days", 0]
        node_path.write_text(run_process("openssl", "x509", "-req", *authority, *options))
        wait_until(lambda: subprocess.run(["openssl", "x509", "-in", node_path, "-checkend", "0"]).returncode)
        # A certificate is valid through the whole second of its expiry.
        time.sleep(1)
    for name in ("node.pem", "node.key"):
        (staging_directory / "tls" / name).replace(tls_directory / name)


def has_check_complaint(directory: Path, kind: str) -> bool:
    path = directory / "cluster.toml"
    create_config(path, "--object-store-host", "127.0.0.2")
    renew_certificate(path, kind)
    result = subprocess.run([WATERLINE_BINARY, "config", "check", "--config", path], capture_output=True, text=True)
    return "rejects" in result.stdout + result.stderr


def log_in_after_renewal(cluster: Cluster, kind: str) -> str:
    rotation.restart_with_tls(cluster)
    renew_certificate(cluster.config_path, kind)
    time.sleep(rotation.PROPAGATION_SECONDS)
    try:
        return cluster.query("SELECT 'connected'")[0][0]
    except psycopg.OperationalError as error:
        return str(error)


@pytest.mark.parametrize("kind", ["other_authority", "expired"])
def test_check_reports_certificate(tmp_path: Path, kind: str) -> None:
    assert has_check_complaint(tmp_path, kind)


def test_check_accepts_valid_certificate_control(tmp_path: Path) -> None:
    assert not has_check_complaint(tmp_path, "valid")


def test_nodes_keep_previous_certificate(cluster: Cluster) -> None:
    assert log_in_after_renewal(cluster, "other_authority") == "connected"


def test_nodes_follow_valid_certificate_control(cluster: Cluster) -> None:
    assert log_in_after_renewal(cluster, "valid") == "connected"
