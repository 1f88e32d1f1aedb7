"""`waterline migrate` accepts a compute certificate that the cluster's CA has signed, whatever its host names."""

import re
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, reserve_ports, wait_until
from harness.cluster import run_process
from harness.migration import fetch_rows
from harness.stock_postgres import run_stock_postgres
from operations.test_deployment import HOSTS, create_config, is_healthy, move_ports, start_machine, stop_machines


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """The certificate of its compute nodes names only a load balancer."""
    with ExitStack() as stack:
        cluster, tls_directory = Cluster(tmp_path, tmp_path / "cluster.toml"), tmp_path / "tls"
        create_config(cluster.config_path, "--object-store-host", HOSTS[0])
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        certificate_path, key_path = tls_directory / "public.pem", tls_directory / "public.key"
        run_process(
            *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", 365, "-subj", "/CN=public"),
            *("-keyout", key_path, "-out", certificate_path),
            *("-CA", tls_directory / "ca.pem", "-CAkey", tls_directory / "ca.key"),
            *("-addext=basicConstraints=CA:false", "-addext=subjectAltName=DNS:database.test"),
        )
        settings = f"""postgres_settings = ["ssl_cert_file = '{certificate_path}'", "ssl_key_file = '{key_path}'"]"""
        config_text, node_count = re.subn(r'role = "compute"', rf"\g<0>\n{settings}", cluster.config_path.read_text())
        assert node_count > 0
        cluster.config_path.write_text(config_text)
        stack.callback(stop_machines, [start_machine(cluster, host) for host in HOSTS])
        wait_until(lambda: is_healthy(cluster), "the deployed cluster")
        yield cluster


def test_migration_accepts_a_certificate_for_another_host_name(cluster: Cluster) -> None:
    with run_stock_postgres("wal_level=logical") as url:
        fetch_rows(url, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        command = cluster.binary, "migrate"
        run_process(*command, "start", "--config", cluster.config_path, "--source", url)
        run_process(*command, "cutover", "--config", cluster.config_path)
    with cluster.connect_postgres(sslmode="verify-ca") as connection:
        assert connection.execute("TABLE orders").fetchall() == [(1,)]
