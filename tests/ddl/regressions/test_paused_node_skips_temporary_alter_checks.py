"""A node that was paused during ALTER must terminate the sessions whose temporary objects forbid it, and no others."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions
from harness.skipped_node import pause_second_node, run_unless_terminated

SCHEMA = "CREATE DOMAIN price AS int; CREATE TABLE orders (id int, total int)"
# Each case has the temporary object, the ALTER statement, and a query that returns true while the object is intact.
CASES = {
    "domain_check": (
        "CREATE TEMPORARY TABLE quotes AS SELECT (-1)::price AS amount",
        "ALTER DOMAIN price ADD CHECK (VALUE > 0)",
        "SELECT pg_input_is_valid(amount::text, 'price') FROM quotes",
    ),
    "column_type": (
        "CREATE TEMPORARY VIEW totals AS SELECT total FROM orders",
        "ALTER TABLE orders ALTER total TYPE bigint",
        "SELECT count(*) = 0 FROM totals",
    ),
    "inherited_column": (
        "CREATE TEMPORARY TABLE drafts () INHERITS (orders)",
        "ALTER TABLE orders ADD code int",
        "SELECT count(*) = 0 FROM orders",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_running_node_control(shared_cluster: Cluster, case_name: str) -> None:
    create_sql, alter_sql, check_sql = CASES[case_name]
    with open_sessions(shared_cluster, 0, 1) as (migrator, reader):
        migrator.run_checked(SCHEMA)
        reader.run_checked(create_sql)
        assert migrator.run(alter_sql) == "0A000"
        assert reader.run(check_sql) == "t"


@pytest.mark.parametrize("case_name", CASES)
def test_paused_node(shared_cluster: Cluster, case_name: str) -> None:
    create_sql, alter_sql, check_sql = CASES[case_name]
    with open_sessions(shared_cluster, 0, 1, 1, 1) as (migrator, unrelated_session, *readers):
        migrator.run_checked(SCHEMA)
        unrelated_session.run_checked("CREATE TEMPORARY VIEW order_count AS SELECT count(id) FROM orders")
        for reader in readers:
            reader.run_checked(create_sql)
        with pause_second_node(shared_cluster):
            migrator.run_checked(alter_sql)
        assert [run_unless_terminated(reader, check_sql) for reader in readers] == ["57P01"] * 2
        assert unrelated_session.run("TABLE order_count") == "0"
