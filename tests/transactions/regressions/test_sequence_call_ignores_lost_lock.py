"""A procedure that uses a sequence under a lost advisory lock fails, as a query does."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions

XFAIL_REASON = (
    "other: A CALL or DO that only assigns the result of `nextval` or `setval` succeeds after its session has lost an "
    "advisory lock, where a query gets 40001."
)
SCHEMA = """
CREATE SEQUENCE invoice_numbers;
CREATE PROCEDURE allocate_number(OUT number bigint) LANGUAGE plpgsql
AS $$ BEGIN number := nextval('invoice_numbers'); END $$"""
STATEMENTS = ["CALL allocate_number(NULL)", "SELECT nextval('invoice_numbers')"]


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_call_fails_after_lock_loss(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.lock_recovery": False})
    with open_sessions(cluster, 0, 1) as (holder, contender):
        holder.run_checked(SCHEMA)
        holder.run_checked("SELECT pg_advisory_lock(0)")
        for node_name in cluster.get_node_names("pageserver"):
            cluster.kill_node(node_name)
            cluster.restart_node(node_name)
            cluster.run_command("status", "--wait", 60)
        assert contender.run("SELECT pg_try_advisory_lock(0)") == "t"
        assert [holder.run(statement) for statement in STATEMENTS] == ["40001", "40001"]
