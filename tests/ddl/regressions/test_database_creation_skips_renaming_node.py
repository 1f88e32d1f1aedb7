"""CREATE DATABASE of a name that a RENAME on another node has taken must not fail unrelated transactions."""

from concurrent.futures import wait
from contextlib import closing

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


def test_creation_on_another_node(cluster: Cluster) -> None:
    check_creation_beside_rename(cluster, 0)


def test_creation_on_same_node_control(cluster: Cluster) -> None:
    check_creation_beside_rename(cluster, 1)


@pytest.mark.parametrize("compute_index", [0, 1])
@pytest.mark.parametrize(
    ("held_change", "waiting_change", "expected"),
    [
        ("ALTER DATABASE staging RENAME TO shop", "CREATE DATABASE shop", "42P04"),
        ("ALTER DATABASE staging RENAME TO shop", "ALTER DATABASE archive RENAME TO shop", "42P04"),
        ("ALTER DATABASE staging CONNECTION LIMIT 5", "DROP DATABASE staging", "DROP DATABASE"),
        ("ALTER DATABASE staging SET work_mem = 1000", "DROP DATABASE staging", "DROP DATABASE"),
        ("ALTER DATABASE staging IS_TEMPLATE true", "DROP DATABASE staging", "42809"),
        ("GRANT ALL ON DATABASE staging TO pg_monitor", "ALTER DATABASE staging OWNER TO pg_monitor", "ALTER DATABASE"),
    ],
)
def test_changes_of_one_name_queue(
    cluster: Cluster, compute_index: int, held_change: str, waiting_change: str, expected: str
) -> None:
    with open_sessions(cluster, 0, compute_index) as (holder, waiter):
        holder.run_checked("CREATE DATABASE staging")
        holder.run_checked("CREATE DATABASE archive")
        holder.run_checked(f"BEGIN; {held_change}")
        waiter.run_checked("CREATE DATABASE unrelated")
        future = waiter.start_blocked(waiting_change)
        holder.run_checked("COMMIT")
        assert get_summary(future) == expected
        query = "SELECT oid, datname, datdba, datacl FROM pg_database ORDER BY oid"
        assert holder.run(query) == waiter.run(query)


@pytest.mark.parametrize("compute_index", [0, 1])
def test_drop_does_not_wait_for_a_session_in_its_database(cluster: Cluster, compute_index: int) -> None:
    cluster.query("CREATE DATABASE staging")
    with open_sessions(cluster, 0) as (dropper,), closing(cluster.connect_postgres(compute_index, "staging")) as holder:
        holder.execute("BEGIN; ALTER DATABASE staging CONNECTION LIMIT 5")
        assert dropper.run("DROP DATABASE staging") == "55006"
        assert dropper.run("DROP DATABASE staging (FORCE)") == "DROP DATABASE"
