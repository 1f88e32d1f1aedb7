"""A TRUNCATE that reaches a table of `information_schema` through a parent applies to every node, or is refused."""

import pytest

from harness import Cluster
from harness.oracle import run_statement

XFAIL_MARK = pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="other: After a superuser has given a built-in table of `information_schema` a parent, a TRUNCATE of the "
    "parent empties that table on one compute node only.",
)


@pytest.mark.parametrize(
    ("table_name", "scope"), [pytest.param("sql_parts", "", marks=XFAIL_MARK), ("sql_sizing", "ONLY")]
)
def test_nodes_have_equal_rows(shared_cluster: Cluster, table_name: str, scope: str) -> None:
    table, parent = f"information_schema.{table_name}", f"{table_name}_parent"
    with shared_cluster.connect_postgres(0) as writer, shared_cluster.connect_postgres(1) as reader:
        for sql in f"CREATE TABLE {parent} ()", f"ALTER TABLE {table} INHERIT {parent}", f"TRUNCATE {scope} {parent}":
            assert run_statement(writer, sql).sqlstate in (None, "0A000")
        query = f"SELECT count(*) FROM {table}".encode()
        assert writer.execute(query).fetchall() == reader.execute(query).fetchall()
