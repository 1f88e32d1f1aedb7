"""The cluster id keeps the disks, buckets and processes of different histories apart."""

import shutil
import tarfile
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness import Cluster, CommandError, reserve_ports, wait_until
from harness.engines import attach_catalog, create_duckdb
from upgrade.history import get_archive_path

ORDERS_QUERY = "SELECT id FROM orders ORDER BY id"


def create_orders(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.tier()


def restore_in_place(cluster: Cluster) -> None:
    cluster.stop()
    for node_name in set(cluster.get_node_names()) - {"object-store"}:
        cluster.delete_node_data(node_name)
    cluster.run_command("restore")
    cluster.start()


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: any(text in problem for problem in cluster.get_status()["problems"]), f"the problem {text!r}")


def test_log_disk_without_an_id_is_refused(start_cluster, tmp_path: Path):
    cluster = start_cluster(computes=1)
    create_orders(cluster)
    with tarfile.open(get_archive_path(2)) as archive:
        archive.extractall(tmp_path, [member for member in archive if member.name.startswith("log-2")], filter="data")
    cluster.kill_node("log-2")
    cluster.delete_node_data("log-2")
    shutil.move(tmp_path / "log-2", cluster.directory)
    cluster.restart_node("log-2", is_waiting=False)
    wait_for_problem(cluster, "log-2: has the log of a cluster of an earlier format")
    cluster.query("INSERT INTO orders VALUES (2)")
    assert cluster.query(ORDERS_QUERY) == [(1,), (2,)]


def test_position_that_a_restore_dropped_is_not_readable(start_cluster):
    cluster = start_cluster(computes=1)
    create_orders(cluster)
    kept_lsn = cluster.get_status()["watermark_lsn"]
    cluster.kill_node("transcoder-0")
    cluster.query("INSERT INTO orders VALUES (2)")
    lost_lsn = cluster.get_current_lsn()
    for _ in range(2):
        restore_in_place(cluster)
        for engine in ("postgres", "query-server"):
            assert cluster.query(ORDERS_QUERY, engine, at_lsn=kept_lsn) == [(1,)]
            with pytest.raises(Exception, match="restore dropped"):
                cluster.query(ORDERS_QUERY, engine, at_lsn=lost_lsn)
        token = cluster.get_config()["credentials"]["analytics_token"]
        with create_duckdb() as connection, pytest.raises(duckdb.Error, match="restore dropped"):
            attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, f"public_at_{lost_lsn}")
            connection.execute(ORDERS_QUERY)
        for command in (["pin create", "lost"], ["verify"]):
            with pytest.raises(CommandError, match="restore dropped"):
                cluster.run_command(*command, "--at-lsn", lost_lsn)


def test_fenced_cluster_refuses_transactions_until_its_bucket_returns(start_cluster, tmp_path: Path):
    old = start_cluster(computes=1)
    create_orders(old)
    new = Cluster(tmp_path)
    own_config = old.config_path.read_text()
    with old.connect_postgres() as connection, reserve_ports() as base_port:
        connection.execute("BEGIN; INSERT INTO orders VALUES (2)")
        options = ["--computes=1", *old.format_bucket_options(), '--set=object_store.prefix="backup"']
        new.run_local("create", f"--base-port={base_port}", *options)
        try:
            new.run_command("restore", "--from", old.config_path)
        finally:
            new.stop()
        old.replace_config(own_config.replace("[object_store]\n", '[object_store]\nprefix = "backup"\n'))
        old.restart_node("metadata-0", is_waiting=False)
        wait_until(lambda: old.get_status()["commit_lsn"] is None, "the fence in the log")
        with pytest.raises(psycopg.Error, match="is fenced"):
            connection.execute("COMMIT")
        with pytest.raises(Exception, match="is fenced"):
            old.query(ORDERS_QUERY, "query-server")
    wait_for_problem(old, "is fenced")
    assert not any("waterline restore" in problem for problem in old.get_status()["problems"])

    old.stop()
    old.replace_config(own_config)
    old.start()
    old.query("INSERT INTO orders VALUES (3)")
    assert old.query(ORDERS_QUERY) == [(1,), (3,)]


def test_further_machine_joins_a_copy_whose_source_has_advanced(start_cluster, tmp_path: Path):
    source, other_source = start_cluster(computes=1), start_cluster(computes=1, log_nodes=1, page_servers=1)
    create_orders(source)
    create_orders(other_source)
    copy = Cluster(tmp_path)
    with reserve_ports() as base_port:
        copy.run_local("create", f"--base-port={base_port}", "--computes=1")
        try:
            first_output = copy.run_command("restore", "--from", source.config_path, "--log-node=log-0")
            source.query("INSERT INTO orders VALUES (2)")
            source.tier()
            with pytest.raises(CommandError, match="already holds a database"):
                copy.run_command("restore", "--from", other_source.config_path, "--log-node=log-1")
            for node_name in ("log-1", "log-2"):
                assert (
                    copy.run_command("restore", "--from", source.config_path, "--log-node", node_name) == first_output
                )
            copy.start()
            assert copy.query(ORDERS_QUERY) == [(1,)]
            # A restore of the copy replaces only the copy, not its source.
            restore_in_place(copy)
            source.restart_node(*source.get_node_names("log"))
            source.query("INSERT INTO orders VALUES (3)")
        finally:
            copy.stop()
