"""After a rule's action has written a row that changed meanwhile, PostgreSQL shows the next action two versions.

A table that is stored by key cannot, so reading that key must fail with 40001 instead of omitting the old version.
"""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int); CREATE INDEX ON items (amount);
    INSERT INTO items VALUES (1, 0), (2, 5);
    CREATE TABLE events (id int); CREATE TABLE copies (amount int);
    CREATE RULE copy_items AS ON INSERT TO events DO INSTEAD (
        {first_action}; INSERT INTO copies SELECT amount FROM items WHERE {condition}
    );
    SET enable_seqscan = off"""
INCREMENT = "UPDATE items SET amount = amount + 1"
HOLDER_UPDATE = "UPDATE items SET amount = 10 WHERE id = 1"
# The holder's statement and the rule's first action.
CONFLICTS = {
    "update": (HOLDER_UPDATE, INCREMENT),
    "update_by_key": (HOLDER_UPDATE, f"{INCREMENT} WHERE id = 1"),
    "delete": (HOLDER_UPDATE, "DELETE FROM items WHERE id = 1"),
    "upsert": (HOLDER_UPDATE, "INSERT INTO items VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = 1"),
    "reinsert": ("DELETE FROM items WHERE id = 1", "INSERT INTO items VALUES (1, 1)"),
}


def copy_items_behind_holder(cluster: Cluster, holder_sql: str, first_action: str, condition: str) -> str:
    """Returns the SQLSTATE of the rule, or else the copied amounts."""
    with open_sessions(cluster, 0, 1) as (inserter, holder):
        inserter.run_checked(SCHEMA.format(first_action=first_action, condition=condition))
        holder.run_checked(f"BEGIN; {holder_sql}")
        future = inserter.start_blocked("INSERT INTO events VALUES (1)")
        holder.run_checked("COMMIT")
        summary = get_summary(future)
        return holder.run("TABLE copies ORDER BY amount") if summary.startswith("INSERT") else summary


@pytest.mark.parametrize("condition", ["true", "id = 1", "id < 2", "amount = 0", "id = 2 OR amount = 0"])
@pytest.mark.parametrize("conflict", CONFLICTS)
def test_rule_behind_update(shared_cluster: Cluster, conflict: str, condition: str) -> None:
    assert copy_items_behind_holder(shared_cluster, *CONFLICTS[conflict], condition) == "40001"


@pytest.mark.parametrize("condition", ["id = 2", "id > 1"])
def test_rule_reads_another_key(shared_cluster: Cluster, condition: str) -> None:
    assert copy_items_behind_holder(shared_cluster, HOLDER_UPDATE, INCREMENT, condition) == "6"


def test_rule_updates_a_row_that_its_snapshot_lacks(shared_cluster: Cluster) -> None:
    upsert = "INSERT INTO items VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET amount = 7"
    assert copy_items_behind_holder(shared_cluster, "INSERT INTO items VALUES (3, 1)", upsert, "true") == "0 5 7"


def test_rule_behind_lock_control(shared_cluster: Cluster) -> None:
    assert copy_items_behind_holder(shared_cluster, "SELECT FROM items FOR UPDATE", INCREMENT, "true") == "1 6"
