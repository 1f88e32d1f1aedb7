"""In READ COMMITTED, a statement must skip a row that another transaction gave a new key and then deleted."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def update_behind_writer(cluster: Cluster, first_change: str) -> str:
    with open_sessions(cluster, 0, 0) as (holder, waiter):
        holder.run_checked("CREATE TABLE carts (id int PRIMARY KEY, total int); INSERT INTO carts VALUES (1, 0)")
        holder.run_checked(f"BEGIN; UPDATE carts SET {first_change}; DELETE FROM carts")
        update = waiter.start_blocked("UPDATE carts SET total = 5")
        holder.run_checked("COMMIT")
        return get_summary(update)


def test_moved_and_deleted_row_is_skipped(shared_cluster: Cluster) -> None:
    assert update_behind_writer(shared_cluster, "id = 2") == "UPDATE 0"


def test_unchanged_key_control(shared_cluster: Cluster) -> None:
    assert update_behind_writer(shared_cluster, "total = 2") == "UPDATE 0"
