"""Branches: writable clusters over the files of a parent that keeps compacting and collecting."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pytest

from harness import Cluster, CommandError, engines, reserve_ports, wait_until
from harness.fail_points import FailPoints
from harness.restore import destroy_nodes
from harness.undo import SMALL_TOPOLOGY, check_engines, read_clock, run_load

SETTINGS = {"settings.retention_seconds": 1, "settings.max_scan_seconds": 1, "settings.fold_interval_ms": 200}
TOTALS = "SELECT count(*), sum(amount)::bigint FROM orders"
# More tables than one fold writes without a pack.
SMALL_TABLES = "; ".join(f"CREATE TABLE small_{index} AS SELECT {index} AS id" for index in range(33))
SCHEMA = f"""CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE INDEX ON orders (amount);
INSERT INTO orders SELECT n, 1 FROM generate_series(1, 1000) AS n; {SMALL_TABLES}"""


@contextmanager
def create_branch(parent: Cluster, name: str, *arguments: str) -> Iterator[Cluster]:
    with reserve_ports() as base_port:
        parent.run_command("branch create", name, f"--base-port={base_port}", *arguments)
        branch = Cluster(parent.directory / "branches" / name)
        try:
            yield branch
        finally:
            if branch.config_path.exists():
                branch.stop()


def list_order_files(cluster: Cluster) -> set[str]:
    files = json.loads(cluster.run_command("files", "--table=orders", "--json"))["files"]
    return {Path(file["path"]).name for file in files}


def list_stored_files(parent: Cluster, prefix: str = "waterline") -> set[str]:
    return {path.name for path in parent.list_objects(f"{prefix}/tables/*/*/*.parquet")}


def replace_and_collect(cluster: Cluster, root: Cluster, prefix: str = "waterline") -> None:
    """Replaces every file of `orders` twice, and waits until the files in between are collected."""
    cluster.query("UPDATE orders SET amount = amount + 100")
    cluster.run_command("purge", "orders")
    names = list_order_files(cluster)
    assert names & list_stored_files(root, prefix)
    cluster.query("UPDATE orders SET amount = amount - 100")
    cluster.run_command("purge", "orders")
    wait_until(lambda: not names & list_stored_files(root, prefix), "a collection")


def test_branch_at_a_time_is_private_and_copies_one_fold(start_cluster) -> None:
    # A compaction would replace the listed files before the branch inherits them.
    parent: Cluster = start_cluster({"settings.fold_interval_ms": 30_000}, compactors=0, **SMALL_TOPOLOGY)
    parent.query(SCHEMA)
    parent.tier()
    parent.query("DELETE FROM orders WHERE id <= 10")
    with run_load(parent):
        parent.tier()
        inherited_names = list_order_files(parent)
        parent.query("UPDATE orders SET amount = 2 WHERE id <= 20")
        time = read_clock(parent)
        parent.query("DELETE FROM orders WHERE id > 15; DROP TABLE small_7")
        for name, at_time, message in [
            ('a"; b/../c', time, "lowercase letters"),
            ("staging", "2001-01-01 00:00Z", "precedes the retained history"),
            ("staging", "2999-01-01 00:00Z", "in the future"),
        ]:
            with pytest.raises(CommandError, match=message):
                parent.run_command("branch create", name, "--at-time", at_time)
        assert parent.run_command("branch list") == "" and not (parent.directory / "branches").exists()
        # Without a transcoder the command stops after it has pinned its position.
        lsn = parent.run_psql("-c", f"SET waterline.read_time = '{time}'", "-c", "SHOW waterline.read_time").split()[
            -1
        ][:-1]
        parent.pause_node("transcoder-0")
        with subprocess.Popen(
            [parent.binary, "branch", "create", "--dir", parent.directory, "staging", "--at-lsn", lsn]
        ) as process:
            wait_until(lambda: parent.run_command("branch list") == f"staging {lsn} creating\n", "the pin")
            process.kill()
        parent.resume_node("transcoder-0")
        with create_branch(parent, "staging", "--at-time", time, "--compactors=0") as branch:
            assert parent.run_command("branch list") == f"staging {lsn} ready\n"
            with pytest.raises(CommandError, match="exists"):
                parent.run_command("branch create", "staging")
            assert inherited_names <= list_order_files(branch) - list_stored_files(parent, "branches/staging")
            check_engines(branch, TOTALS, [(990, 1000)])
            check_engines(branch, "SELECT id FROM small_7", [(7,)])
            branch.query("INSERT INTO orders VALUES (0, 50); DELETE FROM orders WHERE id BETWEEN 500 AND 509")
            check_engines(branch, TOTALS, [(981, 1040)])
            check_engines(parent, TOTALS, [(5, 10)])
            branch.run_command("verify")
            with engines.create_duckdb() as connection, pytest.raises(duckdb.Error, match=r"401|nauthorized"):
                token = parent.get_config()["credentials"]["analytics_token"]
                engines.attach_catalog(connection, branch.get_catalog_uri(), "postgres", token)


def test_branches_outlive_collection_and_the_log_of_their_parent(start_cluster) -> None:
    parent: Cluster = start_cluster(SETTINGS, **SMALL_TOPOLOGY)
    parent.query(SCHEMA)
    parent.tier()
    parent.query("DELETE FROM orders WHERE id <= 10")
    with create_branch(parent, "staging") as branch:
        lsn = int(parent.run_command("branch list").split()[1])
        assert parent.run_command("pin list") == ""
        with pytest.raises(CommandError, match="branch delete"):
            parent.run_command("pin release", "branch/staging")
        branch.query("DELETE FROM orders WHERE id <= 20")
        with create_branch(branch, "child", "--compactors=0") as child:
            inherited_names = list_order_files(child)
            destroy_nodes(parent, *(name for name in parent.get_node_names() if name != "object-store"))
            parent.run_command("restore")
            parent.start()
            replace_and_collect(parent, parent)
            with pytest.raises(Exception, match="snapshot too old"):
                parent.query(TOTALS, "query-server", at_lsn=lsn)
            parent_names = list_order_files(parent)
            replace_and_collect(branch, parent, "branches/staging")
            assert parent_names <= list_stored_files(parent)
            child.query("DELETE FROM orders WHERE id <= 30")
            child.tier(evict=True)
            for engine in ("postgres", "query-server"):
                for cluster, count in [(parent, 990), (branch, 980), (child, 970)]:
                    assert cluster.query(TOTALS, engine) == [(count, count)]
            child.run_command("verify")
            report = parent.run_command("purge", "orders")
            assert "Branch staging may hold" in report and "Branch staging/child may hold" in report
            parent.query("CREATE TABLE later (id int PRIMARY KEY)")
            assert "Branch" not in parent.run_command("purge", "later")
            assert "inherited files may hold" in branch.run_command("purge", "orders")
            with pytest.raises(CommandError, match="child; delete them first"):
                parent.run_command("branch delete", "staging")
            branch.run_command("branch delete", "child")
        parent.run_command("branch delete", "staging")
    assert parent.run_command("branch list") == "" and not branch.directory.exists()
    assert parent.list_objects("branches/**/*") == []
    wait_until(lambda: not inherited_names & list_stored_files(parent), "the collection of the inherited files")
    with pytest.raises(CommandError, match="no branch is named"):
        parent.run_command("branch delete", "staging")


@contextmanager
def pause_command(
    fail_points: FailPoints, parent: Cluster, point: str, *arguments: str
) -> Iterator[subprocess.Popen[str]]:
    """Runs `waterline branch` up to the fail point `point`, and kills it on exit."""
    fail_points.enable_point(point)
    target = ("--dir", parent.directory) if parent.is_local else ("--config", parent.config_path)
    command = [parent.binary, "branch", *arguments, *target]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            fail_points.wait_for_pause(point)
            yield process
        finally:
            process.kill()


def test_interrupted_branch_commands_continue(fail_points: FailPoints, start_cluster) -> None:
    parent: Cluster = start_cluster(**SMALL_TOPOLOGY)
    deployed_parent = Cluster(parent.directory, parent.config_path)
    parent.query("CREATE TABLE orders AS SELECT 5 AS amount")
    for step in ("pin", "record", "manifest", "directory"):
        # No node starts. A search for free ports would bind those of other tests.
        arguments = ("create", "staging", "--base-port=1024")
        with pause_command(fail_points, parent, f"branch_create_after_{step}", *arguments):
            assert parent.run_command("branch list").endswith(" creating\n")
        parent.query("INSERT INTO orders VALUES (1)")
    with create_branch(parent, "staging") as branch:
        with pytest.raises(CommandError, match="may be running"):
            deployed_parent.run_command("branch delete", "staging")
        assert branch.query(TOTALS) == [(1, 5)]
        for step in ("record", "objects", "pin"):
            with (
                pause_command(fail_points, parent, f"branch_delete_after_{step}", "delete", "staging"),
                pytest.raises(CommandError, match=r"deletion of branch .* was interrupted"),
            ):
                deployed_parent.run_command("branch create", "staging")
        parent.run_command("branch delete", "staging")
    # A branch whose pin was released during its creation would lose its files to the parent's collector.
    point = "branch_create_after_manifest"
    fail_points.resume_thread(point)
    with pause_command(fail_points, deployed_parent, point, "create", "staging") as process:
        deployed_parent.run_command("branch delete", "staging")
        fail_points.resume_thread(point)
        assert "another command has deleted" in process.communicate()[1]
    assert parent.run_command("branch list") == "" and parent.list_objects("branches/**/*") == []
