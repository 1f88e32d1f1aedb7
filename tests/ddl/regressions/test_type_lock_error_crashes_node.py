"""A timeout of the wait for a type's lock fails one statement, and leaves the node's other sessions open."""

import pytest

from harness import Cluster
from harness.oracle import run_statement

SCHEMA = """
    CREATE TYPE address AS (city text, street text);
    CREATE FUNCTION build_address(text) RETURNS address IMMUTABLE RETURN ROW($1, '')::address;
    CREATE TABLE shops (id int PRIMARY KEY, city text UNIQUE); CREATE INDEX ON shops (build_address(city))"""
STATEMENTS = ["REINDEX INDEX shops_city_key", "CREATE INDEX ON shops (city, id)"]


def run_beside_type_change(cluster: Cluster, change: str, statement: str) -> None:
    cluster.query(SCHEMA)
    with cluster.connect_postgres() as owner, cluster.connect_postgres() as waiter:
        # The cast loads the type into the backend's cache.
        waiter.execute("BEGIN; SET LOCAL lock_timeout = 300; SELECT '(a,b)'::address")
        owner.execute(f"BEGIN; {change}")
        assert run_statement(waiter, statement).sqlstate in (None, "55P03")
        waiter.execute("ROLLBACK")
        owner.execute("COMMIT")


@pytest.mark.parametrize("statement", STATEMENTS)
def test_node_survives_lock_timeout(cluster: Cluster, statement: str):
    run_beside_type_change(cluster, "ALTER TYPE address RENAME ATTRIBUTE street TO road", statement)


@pytest.mark.parametrize("statement", STATEMENTS)
def test_statement_without_type_change_control(cluster: Cluster, statement: str):
    run_beside_type_change(cluster, "SELECT", statement)
