"""After a rule's action has updated a row that changed meanwhile, PostgreSQL shows the next action two versions."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0);
    CREATE TABLE events (id int); CREATE TABLE copies (amount int);
    CREATE RULE copy_items AS ON INSERT TO events DO INSTEAD (
        UPDATE items SET amount = amount + 1; INSERT INTO copies SELECT amount FROM items
    )"""


def copy_items_behind_holder(cluster: Cluster, holder_sql: str) -> str:
    with open_sessions(cluster, 0, 1) as (inserter, holder):
        inserter.run_checked(SCHEMA)
        holder.run_checked(f"BEGIN; {holder_sql}")
        future = inserter.start_blocked("INSERT INTO events VALUES (1)")
        holder.run_checked("COMMIT")
        get_summary(future)
        return holder.run("TABLE copies ORDER BY amount")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_rule_behind_update(shared_cluster: Cluster) -> None:
    assert copy_items_behind_holder(shared_cluster, "UPDATE items SET amount = 10") == "0 11"


def test_rule_behind_lock_control(shared_cluster: Cluster) -> None:
    assert copy_items_behind_holder(shared_cluster, "SELECT FROM items FOR UPDATE") == "1"
