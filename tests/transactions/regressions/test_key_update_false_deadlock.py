"""An UPDATE of a key column that waits for FOR KEY SHARE has not written the row, so it must not block that holder."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

HOLDER_STATEMENTS = {
    "INSERT INTO users VALUES (1, 'a') ON CONFLICT DO NOTHING": "INSERT 0 0",
    "UPDATE users SET order_count = 1 WHERE id = 1": "UPDATE 1",
}
KEY_UPDATES = {
    "UPDATE users SET email = 'z' WHERE id = 1": "UPDATE 1",
    "INSERT INTO users VALUES (1, 'z') ON CONFLICT (id) DO UPDATE SET email = 'z'": "INSERT 0 1",
}


def run_with_waiter(cluster: Cluster, holder_sql: str, waiter_sql: str) -> tuple[str, str]:
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(
            """CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, order_count int);
               CREATE TABLE orders (user_id int REFERENCES users); INSERT INTO users VALUES (1, 'a', 0)"""
        )
        holder.run_checked("BEGIN; INSERT INTO orders VALUES (1)")
        future = waiter.start_blocked(waiter_sql)
        summary = holder.run(holder_sql)
        holder.run_checked("COMMIT")
        return summary, get_summary(future)


@pytest.mark.parametrize("waiter_sql", KEY_UPDATES, ids=["update", "upsert"])
@pytest.mark.parametrize("holder_sql", HOLDER_STATEMENTS, ids=["duplicate", "update"])
def test_holder_passes_the_waiter(shared_cluster: Cluster, holder_sql: str, waiter_sql: str) -> None:
    expected = (HOLDER_STATEMENTS[holder_sql], KEY_UPDATES[waiter_sql])
    assert run_with_waiter(shared_cluster, holder_sql, waiter_sql) == expected


@pytest.mark.parametrize("holder_sql", HOLDER_STATEMENTS, ids=["duplicate", "update"])
def test_holder_passes_the_waiter_control(shared_cluster: Cluster, holder_sql: str) -> None:
    waiter_sql = "SELECT id FROM users WHERE id = 1 FOR UPDATE"
    assert run_with_waiter(shared_cluster, holder_sql, waiter_sql) == (HOLDER_STATEMENTS[holder_sql], "1")
