"""`status` warns before the certificate authority expires, as it does for a node certificate."""

from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, reserve_ports, wait_until
from harness.cluster import run_process
from operations.test_deployment import HOSTS, create_config, move_ports, start_machine, stop_machines


@contextmanager
def deploy_cluster(directory: Path, authority_day_count: int):
    """Renews the node certificate under an authority that expires in `authority_day_count` days."""
    with ExitStack() as stack:
        cluster = Cluster(directory, directory / "cluster.toml")
        create_config(cluster.config_path, "--object-store-host", HOSTS[0])
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        ca_path = directory / "tls/ca.pem"
        # The same authority, later in its ten years.
        options = ["-in", ca_path, "-key", ca_path.with_suffix(".key"), "-days", authority_day_count]
        ca_path.write_text(run_process("openssl", "x509", *options))
        cluster.run_command("config certificates")
        stack.callback(stop_machines, [start_machine(cluster, host) for host in HOSTS])
        wait_until(cluster.is_healthy, "the deployed cluster")
        yield cluster


def test_status_warns_ten_days_before_the_authority_expires(tmp_path):
    with deploy_cluster(tmp_path, authority_day_count=10) as cluster:
        assert cluster.query("SELECT 1") == [(1,)]
        assert any("expire" in problem for problem in cluster.get_status()["problems"])


def test_status_reports_the_expired_authority(tmp_path):
    with deploy_cluster(tmp_path, authority_day_count=-1) as cluster:
        with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
            cluster.query("SELECT 1")
        assert any("expire" in problem for problem in cluster.get_status()["problems"])


def test_status_with_valid_authority_control(tmp_path):
    with deploy_cluster(tmp_path, authority_day_count=3000) as cluster:
        assert cluster.query("SELECT 1") == [(1,)]
        wait_until(lambda: cluster.get_status()["problems"] == [], "a status without problems")
