"""A stable function in a constraint must read at its statement's snapshot, also after a wait for a row."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """CREATE TABLE limits (id int PRIMARY KEY, max_total int); INSERT INTO limits VALUES (1, 500);
    CREATE FUNCTION is_within_limit(int) RETURNS bool STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN $1 <= (SELECT max_total FROM limits WHERE id = 1); END';
    CREATE DOMAIN limited_total AS int CHECK (is_within_limit(VALUE));
    CREATE TABLE orders (id int PRIMARY KEY, total {column_type}); INSERT INTO orders VALUES (1, 10)"""
COLUMN_TYPES = {"domain": "limited_total", "table": "int CHECK (is_within_limit(total))"}


def update_after_row_wait(cluster: Cluster, column_type: str, condition: str, value: str = "total * 2") -> str:
    with open_sessions(cluster, 0, 0) as (holder, waiter):
        holder.run_checked(SCHEMA.format(column_type=column_type))
        holder.run_checked("BEGIN; UPDATE orders SET total = 100; UPDATE limits SET max_total = 150")
        result = waiter.start_blocked(f"UPDATE orders SET total = {value} WHERE {condition} RETURNING total")
        holder.run_checked("COMMIT")
        return get_summary(result)


@pytest.mark.parametrize("case", COLUMN_TYPES)
def test_update_by_primary_key(shared_cluster: Cluster, case: str) -> None:
    assert update_after_row_wait(shared_cluster, COLUMN_TYPES[case], "id = 1") == "200"


@pytest.mark.parametrize("case", COLUMN_TYPES)
def test_update_by_scan_control(shared_cluster: Cluster, case: str) -> None:
    assert update_after_row_wait(shared_cluster, COLUMN_TYPES[case], "total > 0") == "200"


def test_cast_to_domain(shared_cluster: Cluster) -> None:
    assert update_after_row_wait(shared_cluster, "int", "id = 1", "(total * 2)::limited_total") == "200"
