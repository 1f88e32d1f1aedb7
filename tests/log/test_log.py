"""The log's repairs, its membership changes and its backpressure, as operators and PostgreSQL clients see them."""

import itertools
import os
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.bulk import disable_bulk_loads
from harness.live_files import get_directory_size

SMALL_CLUSTER = {"computes": 1, "page_servers": 2, "compactors": 0}
CREATE_TABLE = "CREATE TABLE items (id bigint PRIMARY KEY, body bytea)"
INSERT_ITEM = "INSERT INTO items VALUES (%s, %s)"


class Writer:
    """Inserts consecutive ids, and records which were acknowledged."""

    def __init__(self, cluster: Cluster, body_size: int = 2000) -> None:
        cluster.query(CREATE_TABLE)
        self.cluster = cluster
        self.body_size = body_size
        self.ids = itertools.count()
        self.acknowledged_ids: list[int] = []
        self.errors: list[psycopg.Error] = []

    def insert_items(self, count: int) -> None:
        with self.cluster.connect_postgres() as connection:
            for _ in range(count):
                self.insert_item(connection)

    def insert_item(self, connection: psycopg.Connection) -> None:
        item_id = next(self.ids)
        connection.execute(INSERT_ITEM, (item_id, os.urandom(self.body_size)))
        self.acknowledged_ids.append(item_id)

    def wait_for_commits(self) -> None:
        expected_count = len(self.acknowledged_ids) + 50
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count, "further commits")

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def insert_until_stopped() -> None:
            with self.cluster.connect_postgres() as connection:
                while not is_stopped.wait(0.002):
                    try:
                        self.insert_item(connection)
                    except psycopg.Error as error:
                        self.errors.append(error)

        threads = [threading.Thread(target=insert_until_stopped) for _ in range(4)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()

    def check_rows(self) -> None:
        assert self.cluster.query("SELECT id FROM items ORDER BY id") == [(id,) for id in sorted(self.acknowledged_ids)]


def get_problem(cluster: Cluster, node_name: str) -> str:
    return cluster.get_node_status(node_name).get("problem") or ""


def rebuild_from_log(cluster: Cluster) -> None:
    """Makes the following reads depend on the log and the bucket alone."""
    names = cluster.get_node_names("pageserver", "compute")
    cluster.kill_node(*names)
    for name in names:
        cluster.delete_node_data(name)
    cluster.restart_node(*names)


def damage_disk(directory: Path, damage: str, backup_directory: Path) -> None:
    segment = min(directory.glob("*.segment"))
    if damage == "truncated":
        os.truncate(segment, 3000)
    elif damage == "corrupt":
        with segment.open("r+b") as file:
            file.seek(3000)
            file.write(b"corrupt")
    else:
        shutil.rmtree(directory)
        if damage == "old":
            shutil.copytree(backup_directory, directory)


@pytest.mark.parametrize("damage", ["empty", "old", "truncated", "corrupt"])
def test_a_damaged_node_cannot_elect_a_leader_that_lacks_commits(start_cluster, tmp_path, damage):
    cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_CLUSTER)
    writer = Writer(cluster)
    leader = wait_until(cluster.get_leader, "a log leader")
    damaged, lagging = (name for name in cluster.get_node_names("log") if name != leader)
    writer.insert_items(50)
    shutil.copytree(cluster.directory / damaged, tmp_path / "backup", ignore=shutil.ignore_patterns("*.spare"))
    cluster.kill_node(lagging)
    writer.insert_items(50)

    # Only the leader still has the last commits.
    cluster.kill_node(leader, damaged)
    damage_disk(cluster.directory / damaged, damage, tmp_path / "backup")
    cluster.restart_node(damaged, lagging, is_waiting=False)
    wait_until(lambda: f"start {leader}" in get_problem(cluster, damaged), "the status to name the missing node")
    assert cluster.get_leader() is None

    cluster.restart_node(leader)
    wait_until(lambda: len(get_followers(cluster)) == 2, "the repair")
    cluster.kill_node(wait_until(cluster.get_leader, "a log leader"))
    rebuild_from_log(cluster)
    writer.insert_items(10)
    writer.check_rows()


def test_a_commit_whose_sync_failed_is_on_disk_when_it_is_acknowledged(start_cluster, tmp_path):
    """The log is on a sparse image. While the tmpfs under that is full, the kernel's write-back fails."""
    cluster = start_cluster({"log.disk_budget": "16MiB"}, log_nodes=1, **SMALL_CLUSTER)
    cluster.stop()
    directory = cluster.directory / "log-0"
    image = tmp_path / "device" / "image"
    image.parent.mkdir()
    with ExitStack() as stack:
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", image.parent]).returncode != 0:
            pytest.skip("mounting a tmpfs is not permitted")
        stack.callback(subprocess.run, ["umount", "--lazy", image.parent], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-b4096", "-O^has_journal", "-d", directory, image, "32m"], check=True)
        mount_command = ["mount", "-o", "loop,errors=continue", image, directory]
        if subprocess.run(mount_command).returncode != 0:
            pytest.skip("mounting an image is not permitted")
        stack.callback(subprocess.run, ["umount", directory], check=True)
        stack.callback(cluster.stop)
        cluster.start()
        cluster.kill_node("transcoder-0")
        writer = Writer(cluster, body_size=30_000)
        writer.insert_items(1)
        cluster.pause_node("log-0")
        subprocess.run(["sync", "--file-system", directory], check=True)
        subprocess.run(["fallocate", "--dig-holes", image], check=True)
        filler = image.with_name("filler")
        filler.write_bytes(bytes(shutil.disk_usage(image.parent).free))
        with ThreadPoolExecutor() as executor:
            insert = executor.submit(writer.insert_items, 1)
            cluster.resume_node("log-0")
            wait_until(lambda: "recovering from the data directory" in cluster.read_log("log-0"), "the failed sync")
            filler.unlink()
            insert.result()
        cluster.kill_node("log-0")
        # As a power failure would, this discards the page cache.
        subprocess.run(["umount", directory], check=True)
        subprocess.run(mount_command, check=True)
        cluster.restart_node("log-0")
        rebuild_from_log(cluster)
        writer.check_rows()


def get_followers(cluster: Cluster) -> list[str]:
    rows = [line.split() for line in cluster.run_command("log members").splitlines()]
    return [row[0] for row in rows if row[1] == "confirmed"]


def test_an_empty_node_catches_up_from_a_checkpoint(start_cluster):
    cluster = start_cluster({"log.disk_budget": "8MiB", "settings.fold_interval_ms": 200}, **SMALL_CLUSTER)
    writer = Writer(cluster, body_size=20_000)
    writer.insert_items(600)
    for name in cluster.get_node_names("log"):
        assert get_directory_size(cluster.directory / name) <= 8 << 20
        cluster.kill_node(name)
        cluster.delete_node_data(name)
        cluster.restart_node(name)
        writer.insert_items(10)
    cluster.stop()
    cluster.start()
    rebuild_from_log(cluster)
    writer.check_rows()


def test_the_override_restores_service_without_the_dead_node(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    writer = Writer(cluster)
    writer.insert_items(20)
    with pytest.raises(CommandError, match="no override is needed"):
        cluster.run_command("log accept-data-loss-risk")
    cluster.kill_node("log-0", "log-1")
    cluster.restart_node("log-1", is_waiting=False)
    # If log-2 led, it refuses the override until it has noticed the loss of its majority.
    wait_until(
        lambda: all("accept-data-loss-risk" in get_problem(cluster, name) for name in ("log-1", "log-2")),
        "the status to offer the override",
    )

    def try_override() -> bool:
        try:
            cluster.run_command("log accept-data-loss-risk")
        except CommandError as error:
            # A member may still report the former leader. Any other error fails the test.
            if "no override is needed: log-2 is the leader" not in str(error):
                raise
            return False
        return True

    wait_until(try_override, "the members to stop reporting log-2 as the leader")
    writer.insert_items(20)
    cluster.restart_node("log-0")
    writer.check_rows()


def test_a_rolling_restart_fails_no_commit(start_cluster):
    cluster = start_cluster(transcoders=2, metadata_services=2, **SMALL_CLUSTER)
    writer = Writer(cluster, body_size=100)
    with writer.run_in_background():
        for name in cluster.get_node_names("log", "pageserver", "transcoder", "metadata"):
            cluster.run_command("hand-over", name)
            role = cluster.get_node_config(name)["role"]
            wait_until(lambda name=name, role=role: cluster.get_leader(role) != name, f"{name} to step down", 10)
            cluster.restart_node(name)
            writer.wait_for_commits()
    assert writer.errors == []
    writer.check_rows()


def test_the_log_grows_to_five_nodes_and_replaces_the_first_three(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    writer = Writer(cluster, body_size=100)
    with reserve_ports() as port, writer.run_in_background():
        for index in (3, 4):
            cluster.add_node(f"log-{index}", "log", port + 2 * index)
            cluster.run_command("log add", f"log-{index}")
        wait_until(lambda: len(get_followers(cluster)) == 4, "five confirmed members")
        cluster.kill_node("log-0", "log-1")
        writer.wait_for_commits()
        for name in ("log-0", "log-1"):
            cluster.run_command("log remove", name)
        cluster.add_node("log-5", "log", port + 10)
        cluster.run_command("log add", "log-5")
        cluster.run_command("log remove", "log-2")
        # The removed node keeps running, and must send its readers elsewhere.
        wait_until(lambda: cluster.get_node_status("log-2")["state"] != cluster.get_node_status("log-3")["state"])
        writer.wait_for_commits()
        cluster.tier()
        cluster.kill_node("log-2")
        assert cluster.run_command("log members").count("log-3,log-4,log-5") == 3
    assert writer.errors == []
    writer.check_rows()


def test_a_page_server_is_replaced_under_load(start_cluster):
    cluster = start_cluster({"settings.fold_interval_ms": 300}, **SMALL_CLUSTER)
    writer = Writer(cluster, body_size=100)
    with reserve_ports() as port, writer.run_in_background():
        cluster.add_node("pageserver-2", "pageserver", port)
        wait_until(lambda: cluster.count_replicas().get("pageserver-2", 0) > 150, "shards on the new server")
        process = cluster.remove_node("pageserver-0")
        wait_until(lambda: cluster.count_replicas() == {"pageserver-1": 256, "pageserver-2": 256}, "the shards to move")
        process.kill()
        writer.wait_for_commits()
    cluster.kill_node("pageserver-1")
    assert writer.errors == []
    writer.check_rows()


def test_refused_commits_take_no_space_in_the_log(start_cluster):
    cluster = start_cluster({"log.disk_budget": "16MiB"}, **SMALL_CLUSTER)
    writer = Writer(cluster, body_size=20_000)
    cluster.kill_node("transcoder-0")
    with pytest.raises(psycopg.errors.DiskFull, match=r"disk budget of log.*no transcoder is running"):
        writer.insert_items(100_000)
    leader = wait_until(cluster.get_leader, "a log leader")
    entry_count = cluster.get_metrics(leader)["waterline_log_entries_total"]
    with cluster.connect_postgres() as connection:
        for _ in range(500):
            with pytest.raises(psycopg.errors.DiskFull):
                writer.insert_item(connection)
    # Lease renewals continue.
    assert cluster.get_metrics(leader)["waterline_log_entries_total"] < entry_count + 100
    assert "writes are refused" in get_problem(cluster, leader)
    writer.check_rows()


def test_a_very_large_record_commits_unless_it_exceeds_the_budget(start_cluster):
    cluster = start_cluster({"log.disk_budget": "256MiB"}, **SMALL_CLUSTER)
    disable_bulk_loads(cluster)
    writer = Writer(cluster, body_size=200 << 20)
    with pytest.raises(psycopg.errors.DiskFull, match="too small for the writes"):
        writer.insert_items(1)
    writer.body_size = 80 << 20
    writer.insert_items(1)
    assert cluster.query("SELECT length(body) FROM items") == [(80 << 20,)]
