"""A copy of a pin that a0916a8 took during a pending detach must show the parent without that partition."""

import re
import shutil
from collections.abc import Iterator

import pytest

from harness import Cluster, reserve_ports
from harness.engines import attach_catalog, create_duckdb
from upgrade.archive import extract_archive, extract_stopped_cluster


@pytest.fixture(scope="module")
def restored_position() -> Iterator[tuple[Cluster, int]]:
    with extract_archive(2, "-pinned-detach") as directory, reserve_ports() as base_port:
        restored = Cluster(directory / "restored")
        restored.run_local("create", f"--base-port={base_port}")
        try:
            with Cluster.create(directory) as source:
                [(pinned_lsn,)] = source.query("TABLE pin_position")
                restored.run_command("restore", "--from", source.config_path, "--pin", "nightly")
            restored.start()
            yield restored, pinned_lsn
        finally:
            restored.stop()


def test_query_server(restored_position: tuple[Cluster, int]) -> None:
    cluster, lsn = restored_position
    assert cluster.query("TABLE orders", "query-server", at_lsn=lsn) == [(101,)]


def test_catalog(restored_position: tuple[Cluster, int]) -> None:
    cluster, lsn = restored_position
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, f"public_at_{lsn}")
        assert connection.execute("TABLE orders").fetchall() == [(101,)]


def test_later_position_control(restored_position: tuple[Cluster, int]) -> None:
    cluster, _ = restored_position
    cluster.tier()
    for engine in ("postgres", "query-server", "duckdb"):
        assert cluster.query("TABLE orders", engine) == [(101,)]


def check_positions_after_restore(cluster: Cluster, first_lsn: int) -> None:
    cluster.start()
    assert cluster.query("TABLE orders") == [(101,)]
    cluster.tier()
    for lsn in range(first_lsn, cluster.get_current_lsn() + 1):
        assert cluster.query("TABLE orders", "query-server", at_lsn=lsn) == [(101,)], lsn


def test_upgrade_after_restore_in_place_by_format_3() -> None:
    with extract_stopped_cluster(3, "-restored-detach") as cluster:
        cluster.restart_node("object-store")
        [watermark] = map(int, re.findall(r"at watermark (\d+)", cluster.run_command("verify", "--bucket-only")))
        check_positions_after_restore(cluster, watermark)
        pin_name, _ = cluster.run_command("pin list").split()
        cluster.run_command("verify", f"--pin={pin_name}")


def test_upgrade_by_restore_into_another_prefix() -> None:
    with extract_archive(2, "-pinned-detach") as directory, reserve_ports() as base_port:
        cluster = Cluster(directory)
        cluster.run_local("create", f"--base-port={base_port}")
        try:
            for node_name in set(cluster.get_node_names()) - {"object-store"}:
                if (directory / node_name).exists():
                    cluster.delete_node_data(node_name)
            source_path = shutil.copy(cluster.config_path, directory / "source.toml")
            cluster.run_local("create", '--set=object_store.prefix="restored"')
            output = cluster.run_command("restore", "--from", source_path)
            [next_lsn] = map(int, re.findall(r"continues at LSN (\d+)", output))
            check_positions_after_restore(cluster, next_lsn - 1)
        finally:
            cluster.stop()
