"""PostgreSQL leaves the id of a locker or deleter in `xmax` after it has rolled back."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions


def has_xmax(cluster: Cluster, sql: str) -> bool:
    with open_sessions(cluster, 0) as [session]:
        session.run_checked("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)")
        session.run_checked(f"BEGIN; {sql}")
        return session.run("SELECT xmax FROM items") != "0"


@pytest.mark.xfail(reason="known issue", strict=True)
@pytest.mark.parametrize("first_sql", ["SELECT", "UPDATE items SET amount = 1"], ids=["committed", "own"])
def test_rolled_back_lock(shared_cluster: Cluster, first_sql: str) -> None:
    assert has_xmax(shared_cluster, f"{first_sql}; SAVEPOINT start; SELECT FROM items FOR UPDATE; ROLLBACK TO start")


def test_held_lock_control(shared_cluster: Cluster) -> None:
    assert has_xmax(shared_cluster, "UPDATE items SET amount = 1; SAVEPOINT start; SELECT FROM items FOR UPDATE")
