"""An upsert of a column that only a partition's index makes unique must not deadlock with a holder of FOR KEY SHARE."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY, email text, credit int) PARTITION BY RANGE (id);
    CREATE TABLE early_users PARTITION OF users FOR VALUES FROM (0) TO (100);
    CREATE UNIQUE INDEX ON early_users (email); INSERT INTO users VALUES (1, 'old', 0)"""


def change_email_behind_holder(cluster: Cluster, table: str) -> list[str]:
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(SCHEMA)
        holder.run_checked("BEGIN; SELECT FROM users WHERE id = 1 FOR KEY SHARE")
        future = waiter.start_blocked(f"INSERT INTO {table} VALUES (1) ON CONFLICT (id) DO UPDATE SET email = 'new'")
        update_result = holder.run("UPDATE users SET credit = 1 WHERE id = 1")
        holder.run_checked("COMMIT")
        return [update_result, get_summary(future)]


def test_upsert_through_parent(shared_cluster: Cluster) -> None:
    assert change_email_behind_holder(shared_cluster, "users") == ["UPDATE 1", "INSERT 0 1"]


def test_upsert_into_partition_control(shared_cluster: Cluster) -> None:
    assert change_email_behind_holder(shared_cluster, "early_users") == ["UPDATE 1", "INSERT 0 1"]
