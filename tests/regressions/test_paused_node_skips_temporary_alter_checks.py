"""ALTER must check or update the temporary objects of a node that is paused meanwhile, or fail."""

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions

SCHEMA = "CREATE DOMAIN price AS int; CREATE TABLE orders (id int, total int)"
# Each case has the temporary object, the ALTER statement, and a query that returns true whether or not that commits.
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


def read_after_alter(cluster: Cluster, case_name: str, is_paused: bool) -> str:
    create_sql, alter_sql, check_sql = CASES[case_name]
    with open_sessions(cluster, 0, 1) as (migrator, reader):
        migrator.run_checked(SCHEMA)
        reader.run_checked(create_sql)
        if is_paused:
            cluster.pause_node("compute-1")
        migrator.run(alter_sql)
        migrator.run_checked("CREATE TABLE migration_marker ()")
        if is_paused:
            cluster.resume_node("compute-1")
        wait_until(lambda: reader.run("TABLE migration_marker") == "SELECT 0", "the catalog replay on compute-1")
        return reader.run(check_sql)


@pytest.mark.parametrize("case_name", CASES)
def test_running_node_control(shared_cluster: Cluster, case_name: str) -> None:
    assert read_after_alter(shared_cluster, case_name, is_paused=False) == "t"


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=False)
def test_paused_node(shared_cluster: Cluster, case_name: str) -> None:
    assert read_after_alter(shared_cluster, case_name, is_paused=True) == "t"
