"""`status` must warn of the expiry of the authority that signed the node certificate, whatever else `ca.pem` holds."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import Cluster, reserve_ports, wait_until
from harness.cluster import run_process
from operations.test_deployment import HOSTS, create_config, move_ports, start_machine, stop_machines


def create_authority(cluster: Cluster) -> str:
    """Returns the certificate of a new authority."""
    directory = cluster.directory / "new-authority"
    directory.mkdir()
    run_process(cluster.binary, "config", "certificates", "--config", shutil.copy(cluster.config_path, directory))
    return (directory / "tls/ca.pem").read_text()


@contextmanager
def deploy_cluster(directory: Path, authority_day_count: int, has_new_authority: bool) -> Iterator[Cluster]:
    """The node certificate's authority expires in `authority_day_count` days."""
    with ExitStack() as stack:
        cluster = Cluster(directory, directory / "cluster.toml")
        create_config(cluster.config_path, "--object-store-host", HOSTS[0])
        move_ports(cluster.config_path, stack.enter_context(reserve_ports()))
        ca_path = directory / "tls/ca.pem"
        options = ["-in", ca_path, "-key", ca_path.with_suffix(".key"), "-days", authority_day_count]
        old_authority = run_process("openssl", "x509", *options)
        # The first step of the documented rotation.
        ca_path.write_text(old_authority + (create_authority(cluster) if has_new_authority else ""))
        stack.callback(stop_machines, [start_machine(cluster, host) for host in HOSTS])
        wait_until(cluster.is_healthy, "the deployed cluster")
        yield cluster


def has_expiry_warning(cluster: Cluster) -> bool:
    return wait_until(lambda: any("expire" in each for each in cluster.get_status()["problems"]), "the warning", 30)


def test_warning_before_expiry(tmp_path: Path) -> None:
    with deploy_cluster(tmp_path, authority_day_count=10, has_new_authority=True) as cluster:
        assert has_expiry_warning(cluster)


def test_single_authority_control(tmp_path: Path) -> None:
    with deploy_cluster(tmp_path, authority_day_count=10, has_new_authority=False) as cluster:
        assert has_expiry_warning(cluster)
