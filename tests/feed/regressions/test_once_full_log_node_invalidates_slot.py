"""A slot within its limit must survive a full file system on one of three log nodes."""

import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psycopg
import pytest

from harness.change_feed import read_changes
from harness.cluster import Cluster
from harness.polling import wait_until

# A slot may retain a quarter of the budget, 64 MiB. The transactions log 36 MB.
SETTINGS = {"log.disk_budget": "256MiB", "settings.fold_interval_ms": 300}
TRANSACTION_COUNT = 100
STATUS_QUERY = "SELECT wal_status FROM pg_replication_slots"
INSERT = """INSERT INTO orders (note)
    SELECT string_agg(gen_random_uuid()::text, '') FROM generate_series(1, 10000) number GROUP BY number % 100"""


@contextmanager
def mount_log_disks(cluster: Cluster) -> Iterator[None]:
    """Restarts `cluster` without its data, and with each log node on a tmpfs of its own."""
    cluster.stop()
    for node_name in cluster.get_node_names():
        cluster.delete_node_data(node_name)
    with ExitStack() as stack:
        for node_name in cluster.get_node_names("log"):
            directory = cluster.directory / node_name
            directory.mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory]).returncode != 0:
                pytest.skip("mounting a tmpfs is not permitted")
            stack.callback(subprocess.run, ["umount", directory], check=True)
        stack.callback(cluster.stop)
        cluster.start()
        yield


def fill_disk(path: Path) -> None:
    with path.open("ab", buffering=0) as file, suppress(OSError):
        while file.write(bytes(1 << 20)):
            pass


def elect_node(cluster: Cluster, node_name: str) -> None:
    """Restarts each other leader, until `node_name` wins an election."""
    while (leader := wait_until(cluster.get_leader, "a log leader")) != node_name:
        cluster.restart_node(leader)
        wait_until(cluster.is_healthy, f"{leader} to rejoin")


def write_with_full_disks(cluster: Cluster, node_names: list[str]) -> None:
    """Creates a slot, and fills the file systems of `node_names` until their logs lack its records."""

    def is_truncated() -> bool:
        rows = [line.split() for line in cluster.run_command("log members").splitlines()]
        column = rows[0].index("TRUNCATED_LSN")
        positions = {row[0]: int(row[column]) for row in rows if len(row) > column and row[column].isdigit()}
        return all(positions.get(name, 0) > slot_lsn for name in node_names)

    cluster.query("CREATE TABLE orders (id bigserial PRIMARY KEY, note text); CREATE PUBLICATION shop FOR TABLE orders")
    cluster.query("SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
    [(slot_lsn,)] = cluster.query("SELECT ((confirmed_flush_lsn - '0/0') / 65536)::bigint FROM pg_replication_slots")
    for _ in range(TRANSACTION_COUNT // 2):
        cluster.query(INSERT)
    cluster.wait_for_fold(60)
    for node_name in node_names:
        fill_disk(cluster.directory / node_name / "filler")
    for _ in range(TRANSACTION_COUNT // 2):
        with suppress(psycopg.errors.DiskFull):
            cluster.query(INSERT)
    wait_until(is_truncated, "the truncation")
    for node_name in node_names:
        (cluster.directory / node_name / "filler").unlink()


def test_slot_survives_full_disk_and_failover(start_cluster) -> None:
    cluster = start_cluster(SETTINGS)
    with mount_log_disks(cluster):
        follower = next(name for name in cluster.get_node_names("log") if name != cluster.get_leader())
        write_with_full_disks(cluster, [follower])
        wait_until(cluster.is_healthy, "a healthy cluster")
        elect_node(cluster, follower)
        with cluster.connect_postgres() as connection:
            assert read_changes(connection, "consumer", "shop").count(b"C") == TRANSACTION_COUNT
        assert cluster.query(STATUS_QUERY) == [("reserved",)]


def test_slot_is_lost_once_no_member_has_its_records(start_cluster) -> None:
    cluster = start_cluster(SETTINGS, log_nodes=1)
    with mount_log_disks(cluster):
        write_with_full_disks(cluster, cluster.get_node_names("log"))
        wait_until(lambda: cluster.query(STATUS_QUERY) == [("lost",)], "the invalidation")
