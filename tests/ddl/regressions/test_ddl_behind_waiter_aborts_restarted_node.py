"""The COMMIT of DDL from during a node's restart must not fail that node's transactions on other tables."""

import pytest

from ddl.regressions.test_short_table_lock_aborts_restarted_node import WAITER_SQL, commit_on_restarted_node

REASON = (
    "other: If DDL locks a table while a compute node restarts, and a client of that node then waits for the table,"
    " the DDL's commit fails the node's transactions on other tables with 40001."
)


@pytest.mark.xfail(reason=REASON, raises=AssertionError, strict=False)
@pytest.mark.timeout(300, func_only=True)
def test_commit_of_ddl_with_waiter(start_cluster) -> None:
    cluster = start_cluster(log_nodes=1, page_servers=1, computes=2)
    assert commit_on_restarted_node(cluster, "ALTER TABLE invoices ADD note text", WAITER_SQL) is None
