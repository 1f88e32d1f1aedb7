"""DDL that yields to another node's must not repeat the effects of its triggers that a rollback keeps."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions

SCHEMA = """
    CREATE TABLE orders (id int); CREATE SEQUENCE truncations;
    CREATE FUNCTION count_truncation() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM nextval('truncations'); RETURN NULL; END $$;
    CREATE TRIGGER counter BEFORE TRUNCATE ON orders EXECUTE FUNCTION count_truncation()"""


def count_trigger_calls(cluster: Cluster, holder_sql: str) -> str:
    with open_sessions(cluster, 0, 1) as (holder, waiter):
        holder.run_checked(SCHEMA)
        holder.run_checked("BEGIN; TABLE orders")
        future = waiter.start_blocked("TRUNCATE orders")
        holder.run_checked(f"{holder_sql}; COMMIT")
        get_summary(future)
        return waiter.run("SELECT currval('truncations')")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_holder_runs_ddl(shared_cluster: Cluster) -> None:
    assert count_trigger_calls(shared_cluster, "ALTER TABLE orders ADD code int") == "1"


def test_holder_inserts_control(shared_cluster: Cluster) -> None:
    assert count_trigger_calls(shared_cluster, "INSERT INTO orders VALUES (1)") == "1"
