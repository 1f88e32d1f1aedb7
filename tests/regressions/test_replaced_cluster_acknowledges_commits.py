"""A cluster that a restore in place has replaced must not acknowledge a commit, which the restored cluster lacks."""

from pathlib import Path

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network
from regressions.test_fenced_cluster_reads import restore_on_other_machines


def check_commit_is_refused(old: Cluster, directory: Path, disconnected_names: set[str]) -> None:
    with create_network(old) as network:
        old.query("CREATE TABLE orders (id int PRIMARY KEY)")
        old.tier()
        old.query("INSERT INTO orders VALUES (0)")
        network.set_blocked_links((name, "object-store") for name in disconnected_names - {"object-store"})
        restore_on_other_machines(old, directory)
        with pytest.raises(psycopg.Error):
            old.query("INSERT INTO orders VALUES (1)")


def test_replaced_cluster_whose_metadata_service_lacks_the_bucket_refuses_commits(start_cluster, tmp_path: Path):
    old = start_cluster(computes=1)
    check_commit_is_refused(old, tmp_path, set(old.get_node_names("metadata")))


def test_replaced_cluster_in_which_one_node_has_the_bucket_refuses_commits(start_cluster, tmp_path: Path):
    old = start_cluster(computes=1)
    check_commit_is_refused(old, tmp_path, set(old.get_node_names()) - {"log-1"})


@pytest.mark.xfail(reason="known issue", strict=True)
def test_replaced_cluster_without_its_bucket_refuses_commits(start_cluster, tmp_path: Path):
    old = start_cluster(computes=1)
    check_commit_is_refused(old, tmp_path, set(old.get_node_names()))


def test_replaced_cluster_refuses_commits_control(start_cluster, tmp_path: Path):
    check_commit_is_refused(start_cluster(computes=1), tmp_path, set())
