"""Two actions of a rule can update one row, also if a concurrent transaction has changed its primary key."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, category int, amount int, note text); INSERT INTO items VALUES (1, 5, 0);
    CREATE TABLE events (id int);
    CREATE RULE change_item AS ON INSERT TO events DO INSTEAD (
        UPDATE items SET amount = amount + 1 WHERE category = 5;
        UPDATE items SET note = 'changed' WHERE category = 5
    )"""


def run_rule_behind_update(cluster: Cluster, assignment: str) -> tuple[str, str]:
    """Returns the outcome of the rule and the rows of `items`, after a wait for an UPDATE with `assignment`."""
    with open_sessions(cluster, 0, 1) as (inserter, updater):
        inserter.run_checked(SCHEMA)
        updater.run_checked(f"BEGIN; UPDATE items SET {assignment}")
        future = inserter.start_blocked("INSERT INTO events VALUES (1)")
        updater.run_checked("COMMIT")
        return get_summary(future), updater.run("SELECT id, amount, note FROM items")


def test_rule_follows_changed_primary_key(shared_cluster: Cluster) -> None:
    assert run_rule_behind_update(shared_cluster, "id = 2") == ("INSERT 0 0", "2,1,changed")


def test_rule_follows_changed_column_control(shared_cluster: Cluster) -> None:
    assert run_rule_behind_update(shared_cluster, "amount = 10") == ("INSERT 0 0", "1,11,changed")
