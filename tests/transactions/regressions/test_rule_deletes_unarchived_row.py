"""A statement and the actions of its rule must read one snapshot, also after an action has waited for a row."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
    CREATE TABLE archive (id int);
    CREATE TABLE counters (id int PRIMARY KEY, change_count int); INSERT INTO counters VALUES (1, 0);
    CREATE RULE archive_order AS ON DELETE TO orders DO ALSO (
        INSERT INTO archive VALUES (OLD.id);
        UPDATE counters SET change_count = change_count + 1 WHERE id = 1
    )"""


def delete_behind_insert(cluster: Cluster, counter_sql: str) -> str:
    """Returns the ids that are in `orders` or `archive` after a DELETE that waited for the inserter of order 2."""
    with open_sessions(cluster, 0, 1) as (deleter, inserter):
        inserter.run_checked(SCHEMA)
        inserter.run_checked(f"BEGIN; INSERT INTO orders VALUES (2); {counter_sql}")
        future = deleter.start_blocked("DELETE FROM orders")
        inserter.run_checked("COMMIT")
        assert get_summary(future).startswith("DELETE")
        return inserter.run("SELECT id FROM orders UNION ALL SELECT id FROM archive ORDER BY id")


def test_every_deleted_row_is_archived(shared_cluster: Cluster) -> None:
    assert delete_behind_insert(shared_cluster, "UPDATE counters SET change_count = change_count + 1") == "1 2"


def test_every_deleted_row_is_archived_after_a_plain_lock_control(shared_cluster: Cluster) -> None:
    assert delete_behind_insert(shared_cluster, "SELECT FROM counters FOR UPDATE") == "1 2"
