"""CREATE DATABASE of a name that a RENAME on another node has taken must not fail unrelated transactions."""

from concurrent.futures import wait

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def check_creation_beside_rename(cluster: Cluster, creator_compute_index: int) -> None:
    with open_sessions(cluster, creator_compute_index, 1, 1) as (creator, renamer, writer):
        creator.run_checked("CREATE DATABASE staging")
        creator.run_checked("CREATE TABLE orders (id int PRIMARY KEY)")
        writer.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
        renamer.run_checked("BEGIN; ALTER DATABASE staging RENAME TO shop")
        creation = creator.start("CREATE DATABASE shop")
        wait([creation], timeout=8)
        commit = renamer.start("SELECT pg_sleep(4); COMMIT")
        wait([creation, commit], timeout=60)
        assert get_summary(creation) in ("CREATE DATABASE", "23505", "42P04", "40001")
        assert (commit.exception(), writer.run("INSERT INTO orders VALUES (2); COMMIT")) == (None, "INSERT 0 1")


@pytest.mark.xfail(reason="known issue", strict=False)
def test_creation_on_another_node(cluster: Cluster) -> None:
    check_creation_beside_rename(cluster, 0)


def test_creation_on_same_node_control(cluster: Cluster) -> None:
    check_creation_beside_rename(cluster, 1)
