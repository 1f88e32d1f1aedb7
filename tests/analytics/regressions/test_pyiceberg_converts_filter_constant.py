"""PyIceberg rounds a filter's constant to the column's type, through the catalog as on plain Parquet."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_pyiceberg_with_control
from harness.readers import attach_engine


def test_constant_outside_column_type(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE items (quantity) AS VALUES (2), (NULL)")
    shared_cluster.tier()
    with attach_pyiceberg_with_control(shared_cluster, "items") as compare_filter:
        assert set(compare_filter("quantity < 3000000000")) == {(2,), (None,)}
        assert compare_filter("quantity > 1.5") == []
        assert compare_filter("quantity > 1") == [(2,)]


STORED_VALUES = {
    "int": "-2147483648, -2, 0, 1, 2, 2147483647",
    "bigint": "-9223372036854775808, -2, 1, 2, 9223372036854775807",
    "numeric(4,2)": "-99.99, -1.5, 0.1, 1.5, 1.51, 99.99",
    "numeric": "-1.5, 0.1, 1.505, 999999999999999999.99999999999999999999",
    "real": "-Infinity, -1.5, -0, 0, 0.1, 1.505, 16777216, Infinity, NaN",
    "float8": "-Infinity, -0, 0, 0.1, 1.505, 16777217, Infinity, NaN",
}
CONSTANTS = ["-1.5", "0.1", "1.505", "2", "2.0", "16777217", "2147483647.5", "3000000000", str(2**63), str(-(10**39))]


@pytest.mark.parametrize("column_type", STORED_VALUES)
def test_each_operator_and_its_negation(shared_cluster: Cluster, column_type: str) -> None:
    table = f"constants_{list(STORED_VALUES).index(column_type)}"
    values = f"'{{NULL, {STORED_VALUES[column_type]}}}'::{column_type}[]"
    shared_cluster.query(f"CREATE TABLE {table} (value {column_type}, id int)")
    shared_cluster.query(f"INSERT INTO {table} SELECT * FROM unnest({values}) WITH ORDINALITY")
    shared_cluster.tier()
    constants = CONSTANTS + (["'Infinity'", "'-Infinity'", "'0.1'"] if column_type in ("real", "float8") else [])
    templates = [operator + " {0}" for operator in ("=", "!=", "<", "<=", ">", ">=")] + ["IN ({0})"]
    predicates = [template.format(constant) for template in templates for constant in constants]
    predicates += [
        "IN (0.1, 1.505)",
        "IN (2.0, 0.9)",
        "IN (0, 2)",
        "IN (-0.0, 1.5)",
        "= 0",
        "< 0",
        "> -0.0",
        "NOT IN (2, 3000000000)",
        "BETWEEN -1.5 AND 1.505",
    ]
    with attach_pyiceberg_with_control(shared_cluster, table) as compare_filter:
        results = [
            compare_filter(f"{prefix}(value {predicate})") for prefix in ("", "NOT ") for predicate in predicates
        ]
    assert any(results)


@pytest.mark.parametrize("zero", ["-0", "0"])
def test_file_of_one_signed_zero(shared_cluster: Cluster, zero: str) -> None:
    table = f"zeros_{len(zero)}"
    shared_cluster.query(f"CREATE TABLE {table} AS SELECT '{zero}'::float8 AS value")
    shared_cluster.tier()
    with attach_pyiceberg_with_control(shared_cluster, table) as compare_filter:
        for predicate in ("= 0", "!= 0", "< 0", ">= 0", "<= -0.0"):
            expected = shared_cluster.query(f"SELECT * FROM {table} WHERE value {predicate}")
            assert compare_filter(f"value {predicate}") == expected, predicate
    # On plain Parquet, `IN` can miss the zero. Through the catalog it must find the one of the stored sign.
    with attach_engine(shared_cluster, "pyiceberg") as reader:
        assert reader.read_rows(table, f"value IN ({zero}.0, 2.0)") == [(0,)]
        assert reader.read_rows(table, f"value NOT IN ({zero}.0, 2.0)") == []
