"""A procedure that uses a sequence under a lost advisory lock fails, as a query does."""

from harness import Cluster
from harness.sessions import open_sessions

SCHEMA = """
CREATE SEQUENCE invoice_numbers;
CREATE PROCEDURE allocate_number(OUT number bigint) LANGUAGE plpgsql
AS $$ BEGIN number := nextval('invoice_numbers'); END $$"""
ASSIGNMENT = "DO $$ DECLARE result text; BEGIN result := {}; END $$"
STATEMENTS = [
    "CALL allocate_number(NULL)",
    ASSIGNMENT.format("setval('invoice_numbers', 10)"),
    ASSIGNMENT.format("pg_sequence_last_value('invoice_numbers')"),
    ASSIGNMENT.format("pg_logical_emit_message(false, 'invoice', '')"),
    "SELECT nextval('invoice_numbers')",
]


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
        assert [holder.run(statement) for statement in STATEMENTS] == ["40001"] * len(STATEMENTS)
        assert holder.run(ASSIGNMENT.format("pg_advisory_unlock(0)")) == "DO"
        assert holder.run("CALL allocate_number(NULL)").isdigit()
