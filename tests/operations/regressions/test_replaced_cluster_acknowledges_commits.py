"""A restore in place proves that the old log can no longer commit, or it is refused and changes nothing."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.network import create_network
from harness.restore import (
    create_replacement,
    destroy_nodes,
    list_log_followers,
    list_registry_objects,
    replace_cluster,
    wait_for_confirmed_locations,
    wait_for_problem,
)
from upgrade.archive import extract_archive
from upgrade.history import PIN_NAME

REFUSAL_PATTERN = "(?s)the old log may still commit.*restore --from"
COUNT_QUERY = "SELECT count(*) FROM orders"


@pytest.fixture
def old(start_cluster) -> Cluster:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.tier()
    return cluster


@pytest.fixture
def new(old: Cluster, tmp_path: Path) -> Iterator[Cluster]:
    with create_replacement(old, tmp_path) as cluster:
        yield cluster


def check_commit_is_refused(cluster: Cluster) -> None:
    with pytest.raises(psycopg.Error):
        cluster.query("INSERT INTO orders VALUES (-1)")


@contextmanager
def spawn_restore(cluster: Cluster, *options: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([cluster.binary, "restore", "--dir", cluster.directory, *options]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_restore_beside_intact_log_keeps_acknowledged_commits(old: Cluster, new: Cluster) -> None:
    old.kill_node(*old.get_node_names("transcoder"))
    with old.connect_postgres() as connection:
        for order_id in range(500):
            connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
    with pytest.raises(CommandError, match=REFUSAL_PATTERN):
        new.run_command("restore")
    old.kill_node(*old.get_node_names("log"))
    with pytest.raises(CommandError, match=r"log-0 cannot be retired here: its data directory .* is not empty"):
        new.run_command("restore")
    old.start()
    assert old.query(COUNT_QUERY) == [(500,)]


def test_restore_with_one_of_three_nodes_retired_changes_nothing(old: Cluster, new: Cluster) -> None:
    destroy_nodes(old, "log-0")
    registry_objects = list_registry_objects(old)
    with pytest.raises(CommandError, match=REFUSAL_PATTERN):
        new.run_command("restore")
    assert list_registry_objects(old) == registry_objects
    assert not (new.directory / "log-0").exists()
    old.restart_node("log-0")
    old.query("INSERT INTO orders VALUES (1)")
    old.tier()
    assert old.query(COUNT_QUERY, "duckdb") == [(1,)]


def test_replaced_cluster_without_its_bucket_refuses_commits(old: Cluster, tmp_path: Path) -> None:
    with create_network(old) as network:
        old.query("INSERT INTO orders VALUES (0)")
        network.isolate_node("object-store")
        replace_cluster(old, tmp_path, list_log_followers(old))
        check_commit_is_refused(old)


@pytest.mark.parametrize("has_old_disks", [True, False])
def test_retired_nodes_do_not_revive_the_old_log(old: Cluster, tmp_path: Path, has_old_disks: bool) -> None:
    with create_network(old) as network:
        followers = list_log_followers(old)
        old.kill_node(*followers)
        for name in followers:
            shutil.copytree(old.directory / name, old.directory / f"{name}-backup")
        network.isolate_node("object-store")
        replace_cluster(old, tmp_path, followers)
        for name in followers if has_old_disks else []:
            (old.directory / f"{name}-backup").rename(old.directory / name)
        old.restart_node(*followers, is_waiting=False)
        wait_for_problem(old, "cannot register in the object store")
        check_commit_is_refused(old)
        network.heal()
        wait_for_problem(old, "a restore has replaced the log")
        with pytest.raises(CommandError):
            old.run_command("log accept-data-loss-risk")
        assert old.get_leader() is None


def test_concurrent_runs_retire_one_node_each(old: Cluster, new: Cluster) -> None:
    destroy_nodes(old, "log-0")
    registry_objects = list_registry_objects(old)
    with spawn_restore(new, "--log-node=log-0", "--wait=300") as first_run:
        wait_until(lambda: list_registry_objects(old) - registry_objects, "the hold of log-0")
        destroy_nodes(old, "log-1")
        new.run_command("restore", "--log-node=log-1", "--wait=300")
        assert first_run.wait() == 0
    new.run_command("restore", "--log-node=log-2")
    new.start()
    assert new.query(COUNT_QUERY) == [(0,)]
    check_commit_is_refused(old)


def test_hold_of_a_killed_run_does_not_count_later(old: Cluster, new: Cluster) -> None:
    with create_network(old) as network:
        old.kill_node("log-0")
        (old.directory / "log-0").rename(old.directory / "log-0-backup")
        registry_objects = list_registry_objects(old)
        with spawn_restore(new, "--wait=300"):
            wait_until(lambda: len(list_registry_objects(old) - registry_objects) == 2, "the hold of log-0")
        # The node rejoins without the bucket, so it cannot cancel the hold.
        network.isolate_node("object-store")
        (old.directory / "log-0-backup").rename(old.directory / "log-0")
        old.restart_node("log-0")
        destroy_nodes(old, "log-1")
        with pytest.raises(CommandError, match=REFUSAL_PATTERN):
            new.run_command("restore", "--wait=3")
        network.heal()
        old.query("INSERT INTO orders VALUES (1)")


@pytest.mark.parametrize("put_count", range(1, 6))
def test_killed_restore_can_be_repeated(old: Cluster, new: Cluster, put_count: int) -> None:
    """The puts are the holds, the successor, the new registry, the manifest's fence and its fold."""

    def list_written_objects() -> set[Path]:
        return list_registry_objects(old) | set(old.list_objects("manifest/deltas/*"))

    old.kill_node(*old.get_node_names("metadata"))
    destroy_nodes(old, "log-0", "log-1")
    old_objects = list_written_objects()
    old.set_object_store_faults({"latency": {"base_ms": 200}})
    with spawn_restore(new):
        wait_until(lambda: len(list_written_objects() - old_objects) >= put_count, f"{put_count} puts")
    old.set_object_store_faults({})
    for name in new.get_node_names("log"):
        shutil.rmtree(new.directory / name, ignore_errors=True)
    new.run_command("restore")
    new.start()
    new.query("INSERT INTO orders VALUES (1)")
    new.tier()
    assert new.query(COUNT_QUERY, "duckdb") == [(1,)]


def test_restore_follows_membership_changes(old: Cluster, new: Cluster) -> None:
    with reserve_ports() as port:
        old.add_node("log-3", "log", port)
        old.run_command("log add", "log-3")
        old.set_object_store_faults({"rules": [{"action": "fail", "methods": ["PUT"], "key_contains": "members"}]})
        with pytest.raises(CommandError, match="has not recorded the new members"):
            old.run_command("log remove", list_log_followers(old)[-1])
        destroy_nodes(old, "log-0", "log-1")
        old.set_object_store_faults({})
        with pytest.raises(CommandError, match=REFUSAL_PATTERN):
            new.run_command("restore")
        destroy_nodes(old, "log-2")
        new.run_command("restore")


def test_former_locations_of_moved_nodes_prove_nothing(old: Cluster, new: Cluster) -> None:
    for name in ("log-0", "log-1"):
        destroy_nodes(old, name)
        old.replace_config(old.config_path.read_text().replace(f'directory = "{name}"', f'directory = "moved-{name}"'))
        old.restart_node(name)
    wait_for_confirmed_locations(new)
    old.kill_node("log-0", "log-1")
    with pytest.raises(CommandError, match="moved-log-1 is not empty"):
        new.run_command("restore")


@pytest.mark.parametrize(("options", "expected_count"), [([], 4900), ([f"--pin={PIN_NAME}"], 4950)])
@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_bucket_without_a_registry_is_restored_by_a_copy(
    format_version: int, options: list[str], expected_count: int
) -> None:
    with extract_archive(format_version) as directory, reserve_ports() as base_port:
        cluster = Cluster(directory)
        cluster.run_local("create", f"--base-port={base_port}")
        try:
            for name in set(cluster.get_node_names()) - {"object-store"}:
                shutil.rmtree(directory / name, ignore_errors=True)
            with pytest.raises(CommandError, match=r"does not record the members.*restore --from"):
                cluster.run_command("restore")
            cluster.stop()
            source_path = shutil.copy(cluster.config_path, directory / "source.toml")
            cluster.run_local("create", '--set=object_store.prefix="restored"')
            cluster.run_command("restore", "--from", source_path, *options)
            cluster.start()
            assert cluster.query("SELECT id FROM orders WHERE id = 4999") == [(4999,)]
            assert cluster.query(COUNT_QUERY) == [(expected_count,)]
            cluster.run_command("verify")
        finally:
            cluster.stop()


def test_upgraded_cluster_can_be_restored_in_place(tmp_path: Path) -> None:
    with extract_archive(3) as directory, Cluster.create(directory) as old, create_replacement(old, tmp_path) as new:
        old.tier()
        expected_rows = old.query(COUNT_QUERY)
        wait_for_confirmed_locations(new)
        destroy_nodes(old, "log-0", "log-1")
        new.run_command("restore")
        new.start()
        assert new.query(COUNT_QUERY) == expected_rows
