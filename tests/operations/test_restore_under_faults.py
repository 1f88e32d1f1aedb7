"""Restores to a time after an interrupted copy, and in place beside an unreachable leader, with lost PUT replies."""

import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness import ENGINES, Cluster, CommandError, reserve_ports, wait_until
from harness.history import SMALL_TOPOLOGY
from harness.network import create_network
from harness.restore import create_replacement, destroy_nodes, list_log_followers, wait_for_confirmed_locations

CREATE_SQL = "CREATE TABLE events (id int PRIMARY KEY, amount int)"
INSERT_SQL = "INSERT INTO events SELECT id, 1 FROM generate_series({}, {}) AS id ON CONFLICT DO NOTHING"
SUMMARY_SQL = "SELECT count(*), sum(id), sum(amount) FROM events"


def format_database_time(cluster: Cluster) -> str:
    """Returns the current time with the UTC offset +05:45."""
    now = datetime.fromisoformat(cluster.query("SELECT clock_timestamp()::text")[0][0])
    return now.astimezone(timezone(timedelta(hours=5, minutes=45))).isoformat(" ")


def set_put_fault(cluster: Cluster, action: str, key_part: str, probability: float) -> None:
    rule = {"action": action, "methods": ["PUT"], "key_contains": key_part, "probability": probability}
    cluster.set_object_store_faults({"rules": [rule]})


def check_summary(cluster: Cluster, expected_rows: object) -> None:
    assert [cluster.query(SUMMARY_SQL, engine) for engine in ENGINES] == [expected_rows] * len(ENGINES)


@contextmanager
def create_copy_target(source: Cluster, directory: Path) -> Iterator[Cluster]:
    """Configures a cluster with the prefix `copy` in the bucket of `source`, and stops it on exit."""
    target = Cluster(directory)
    options = ["--computes=1", "--log-nodes=1", "--page-servers=1", "--set=object_store.prefix=copy"]
    with reserve_ports() as base_port:
        target.run_local("create", f"--base-port={base_port}", *source.format_bucket_options(), *options)
        try:
            yield target
        finally:
            target.stop()


def test_copy_resumes_at_an_earlier_time_inside_a_fold(start_cluster, tmp_path: Path) -> None:
    source: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_TOPOLOGY)
    source.query(f"{CREATE_SQL}; {INSERT_SQL.format(1, 1000)}")
    source.tier()
    source.query("UPDATE events SET amount = 2 WHERE id % 7 = 0")
    earlier_time, expected_rows = format_database_time(source), source.query(SUMMARY_SQL)
    source.query("UPDATE events SET amount = 5 WHERE id % 14 = 0; DELETE FROM events WHERE id % 3 = 0")
    source.tier()
    later_time = format_database_time(source)
    source.query("DELETE FROM events")
    source.tier()
    with create_copy_target(source, tmp_path) as target:
        options = ["--from", source.config_path, "--at-time"]
        set_put_fault(source, "hang", "copy/manifest", 1)
        with subprocess.Popen([target.binary, "restore", "--dir", tmp_path, *options, later_time]) as first_run:
            try:
                wait_until(lambda: source.list_objects("copy/tables/*/deletes/*"), "a copied delete file")
            finally:
                first_run.kill()
        set_put_fault(source, "drop_reply", "copy/", 0.2)
        target.run_command("restore", *options, earlier_time)
        source.set_object_store_faults({})
        target.run_command("verify", "--bucket-only")
        target.start()
        check_summary(target, expected_rows)


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_returning_leader_commits_nothing_after_a_restore_in_place(start_cluster, tmp_path: Path, fault: str) -> None:
    old: Cluster = start_cluster(computes=1, page_servers=1)
    tmp_path.chmod(0o711)
    with ExitStack() as stack:
        network = stack.enter_context(create_network(old)) if fault == "partition" else None
        new = stack.enter_context(create_replacement(old, tmp_path / "new"))
        old.query(CREATE_SQL)
        old.tier()
        wait_for_confirmed_locations(new)
        destroyed_name, paused_name = list_log_followers(old)
        destroy_nodes(old, destroyed_name)
        old.pause_node(paused_name)
        with pytest.raises(CommandError, match="the old log may still commit"):
            new.run_command("restore")
        old.resume_node(paused_name)
        insert_sql = INSERT_SQL.format(1, 20)
        wait_until(lambda: old.query(insert_sql) == [], "a commit", ignored_errors=(psycopg.Error,))
        old.tier()
        old_time, connection = format_database_time(old), stack.enter_context(old.connect_postgres())

        leader_name = wait_until(old.get_leader, "a log leader")
        [follower_name] = set(old.get_node_names("log")) - {leader_name, destroyed_name}
        if network:
            network.isolate_node(leader_name)
        else:
            old.pause_node(leader_name)
        old.kill_node(follower_name)
        former_disk = (old.directory / follower_name).rename(old.directory / "former-disk")
        set_put_fault(old, "drop_reply", "manifest/", 0.3)
        new.run_command("restore")
        old.set_object_store_faults({})

        former_disk.rename(old.directory / follower_name)
        if network:
            network.heal()
        else:
            old.resume_node(leader_name)
        old.restart_node(follower_name, destroyed_name, is_waiting=False)
        with ThreadPoolExecutor(1) as executor:
            insert = executor.submit(connection.execute, INSERT_SQL.format(100, 100).encode())
            try:
                new.start()
                new.query(INSERT_SQL.format(21, 30))
                new.tier()
                # Time for an election of the old log.
                time.sleep(3)
                assert old.get_leader() is None
            finally:
                old.kill_node("compute-0")
            assert isinstance(insert.exception(), psycopg.Error)
        check_summary(new, [(30, 465, 30)])
        if fault == "pause":
            with create_copy_target(old, tmp_path / "copy") as target:
                target.run_command("restore", "--from", new.config_path, "--at-time", old_time)
                target.start()
                check_summary(target, [(20, 210, 20)])
