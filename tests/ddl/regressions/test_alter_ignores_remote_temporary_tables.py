"""DDL that PostgreSQL refuses because of another session's temporary table is refused on every node."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 10);
    CREATE DOMAIN amount AS int; CREATE TYPE pair AS (first int, second int)"""
CHILD = "CREATE TEMPORARY TABLE drafts () INHERITS (orders)"
# The temporary table, the change of a permanent object, and PostgreSQL's SQLSTATE.
CASES = [
    (CHILD, "ALTER TABLE orders ADD note text", "0A000"),
    (CHILD, "ALTER TABLE orders ALTER total TYPE bigint", "0A000"),
    ("CREATE TEMPORARY TABLE drafts AS SELECT (-1)::amount", "ALTER DOMAIN amount ADD CHECK (VALUE > 0)", "0A000"),
    ("CREATE TEMPORARY TABLE drafts OF pair", "ALTER TYPE pair DROP ATTRIBUTE first", "2BP01"),
]


def check_refusal(cluster: Cluster, reader_compute_index: int, creation: str, change: str, sqlstate: str) -> None:
    with open_sessions(cluster, 0, reader_compute_index) as (owner, reader):
        owner.run_checked(SCHEMA)
        reader.run_checked(creation)
        assert (owner.run(change), reader.run("SELECT total FROM orders")) == (sqlstate, "10")


@pytest.mark.parametrize("case", CASES)
def test_change_is_refused_on_another_node(shared_cluster: Cluster, case: tuple[str, str, str]):
    check_refusal(shared_cluster, 1, *case)


@pytest.mark.parametrize("case", CASES)
def test_change_is_refused_on_same_node_control(shared_cluster: Cluster, case: tuple[str, str, str]):
    check_refusal(shared_cluster, 0, *case)
