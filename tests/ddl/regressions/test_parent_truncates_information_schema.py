"""A write that reaches a table of `information_schema` through a parent applies to every node, or is refused."""

import pytest

from harness import Cluster
from harness.oracle import run_statement

PARTITIONED_PARENT = (
    "CREATE TABLE {parent} (LIKE {table}) PARTITION BY LIST (comments)",
    "ALTER TABLE {parent} ATTACH PARTITION {table} DEFAULT",
)
PARENT = ("CREATE TABLE {parent} (LIKE {table})", "ALTER TABLE {table} INHERIT {parent}")


@pytest.mark.parametrize(
    ("table_name", "statements"),
    [
        ("sql_parts", (*PARENT, "TRUNCATE {parent}")),
        ("sql_features", (*PARENT, "DELETE FROM {parent}")),
        ("sql_sizing", (*PARENT, "TRUNCATE ONLY {parent}", "UPDATE {parent} SET comments = 'new'")),
        ("sql_implementation_info", (*PARTITIONED_PARENT, "INSERT INTO {parent} DEFAULT VALUES")),
    ],
)
def test_nodes_have_equal_rows(shared_cluster: Cluster, table_name: str, statements: tuple[str, ...]) -> None:
    table, parent = f"information_schema.{table_name}", f"{table_name}_parent"
    with shared_cluster.connect_postgres(0) as writer, shared_cluster.connect_postgres(1) as reader:
        for sql in statements:
            if sqlstate := run_statement(writer, sql.format(table=table, parent=parent)).sqlstate:
                assert (sqlstate, sql) in [("0A000", statements[-1]), ("0A000", PARTITIONED_PARENT[1])]
                break
        query = f"TABLE {table} ORDER BY 1, 2, 3".encode()
        assert writer.execute(query).fetchall() == reader.execute(query).fetchall()
