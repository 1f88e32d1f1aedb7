"""A PyIceberg filter must select PostgreSQL's rows when the column's type cannot hold its constant."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
@pytest.mark.parametrize(("table", "condition"), [("ranges", "quantity < 3000000000"), ("fractions", "quantity > 1.5")])
def test_constant_outside_column_type(shared_cluster: Cluster, table: str, condition: str) -> None:
    shared_cluster.query(f"CREATE TABLE {table} (quantity int); INSERT INTO {table} VALUES (2), (NULL)")
    shared_cluster.tier()
    expected = shared_cluster.query(f"SELECT * FROM {table} WHERE {condition}")
    with attach_engine(shared_cluster, "pyiceberg") as reader:
        assert reader.read_rows(table, condition) == expected
