"""An index scan must return only rows that satisfy its condition, also in the second action of a rule."""

import pytest

from harness.sessions import get_summary, open_sessions


def list_logged_amounts(cluster, index_sql: str) -> str:
    with open_sessions(cluster, 0, 1) as (updater, other):
        updater.run_checked(
            f"""CREATE TABLE items (id int PRIMARY KEY, amount int); {index_sql}; INSERT INTO items VALUES (1, 1);
                CREATE TABLE low_items (amount int); CREATE VIEW item_view AS SELECT * FROM items;
                CREATE RULE restock AS ON UPDATE TO item_view DO INSTEAD (
                    UPDATE items SET amount = amount + 10 WHERE id = OLD.id;
                    INSERT INTO low_items SELECT amount FROM items WHERE amount = 1)"""
        )
        other.run_checked("BEGIN; UPDATE items SET amount = 2")
        future = updater.start_blocked("UPDATE item_view SET amount = 0 WHERE id = 1")
        other.run_checked("COMMIT")
        assert get_summary(future) == "UPDATE 1"
        return other.run("SELECT count(*) FROM low_items WHERE amount <> 1")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_index_scan_returns_only_matching_rows(shared_cluster):
    assert list_logged_amounts(shared_cluster, "CREATE INDEX ON items (amount)") == "0"


def test_table_scan_returns_only_matching_rows_control(shared_cluster):
    assert list_logged_amounts(shared_cluster, "SELECT") == "0"
