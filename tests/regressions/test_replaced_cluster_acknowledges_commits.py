"""A cluster that a restore in place has replaced must not acknowledge a commit, which the restored cluster lacks."""

import time
from pathlib import Path

import psycopg
import pytest

from harness import Cluster
from harness.network import create_network
from regressions.test_fenced_cluster_reads import restore_on_other_machines

# The documented delay is about one second.
FENCE_DELAY_SECONDS = 10


def check_commit_is_refused(old: Cluster, directory: Path, is_bucket_reachable: bool) -> None:
    with create_network(old) as network:
        old.query("CREATE TABLE orders (id int PRIMARY KEY)")
        old.tier()
        if not is_bucket_reachable:
            network.set_blocked_links((name, "object-store") for name in old.get_node_names("metadata"))
        restore_on_other_machines(old, directory)
        time.sleep(FENCE_DELAY_SECONDS)
        with pytest.raises(psycopg.Error):
            old.query("INSERT INTO orders VALUES (1)")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_replaced_cluster_without_its_bucket_refuses_commits(start_cluster, tmp_path: Path):
    check_commit_is_refused(start_cluster(computes=1), tmp_path, is_bucket_reachable=False)


def test_replaced_cluster_refuses_commits_control(start_cluster, tmp_path: Path):
    check_commit_is_refused(start_cluster(computes=1), tmp_path, is_bucket_reachable=True)
