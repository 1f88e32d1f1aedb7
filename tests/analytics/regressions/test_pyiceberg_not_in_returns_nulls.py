"""PyIceberg's NOT IN selects NULL and its `>` misses NaN, through the catalog as on plain Parquet."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_pyiceberg_with_control


def test_not_in_equals_control(shared_cluster: Cluster) -> None:
    shared_cluster.query(
        "CREATE TABLE orders (id, status) AS VALUES (1, 'paid'), (2, 'refunded'), (3, 'void'), (4, NULL)"
    )
    shared_cluster.tier()
    with attach_pyiceberg_with_control(shared_cluster, "orders") as compare_filter:
        assert sorted(compare_filter("status NOT IN ('refunded', 'void')")) == [(1, "paid"), (4, None)]
        assert compare_filter("status NOT IN ('refunded', 'void') AND status IS NOT NULL") == [(1, "paid")]


# Two values of each type that the filters name, and a third that they do not.
VALUES = {
    "int": ("1", "2", "3"),
    "numeric(6,2)": ("1.50", "2.50", "3.50"),
    "float4": ("1.5", "2.5", "3.5"),
    "float8": ("1.5", "2.5", "3.5"),
    "text": ("'a'", "'ab'", "'c'"),
    "date": ("'2024-01-01'", "'2024-01-02'", "'2024-01-03'"),
    "uuid": tuple(f"'00000000-0000-0000-0000-00000000000{digit}'" for digit in "123"),
}


@pytest.mark.parametrize("column_type", VALUES)
def test_negation_of_each_operator(shared_cluster: Cluster, column_type: str) -> None:
    """Folds rows without the column, only NULL, NULL and one value, and every value with a row that is then deleted."""
    table = "negated_" + column_type.partition("(")[0]
    first, second, third = VALUES[column_type]
    is_float = column_type.startswith("float")
    for sql in (
        f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)",
        f"ALTER TABLE {table} ADD value {column_type}; INSERT INTO {table} VALUES (2, NULL)",
        f"INSERT INTO {table} VALUES (3, NULL), (4, {third})",
        f"INSERT INTO {table} VALUES (5, NULL), (6, {first}), (7, {second}), (8, {third}), (9, NULL)",
        f"DELETE FROM {table} WHERE id = 9",
        *([f"INSERT INTO {table} VALUES (10, 'NaN'), (11, {second})"] if is_float else []),
    ):
        shared_cluster.query(sql)
        shared_cluster.tier()
    predicates = [f"{operator} {second}" for operator in ("=", "!=", "<", "<=", ">", ">=")]
    predicates += [f"IN ({first}, {second})", f"NOT IN ({first}, {second})", f"NOT IN ({first})"]
    predicates += [f"BETWEEN {first} AND {second}", "IS NULL", "IS NOT NULL"]
    predicates += ["LIKE 'a%'", "NOT LIKE 'a%'"] if column_type == "text" else []
    predicates += ["IS NAN", "IS NOT NAN"] if is_float else []
    templates = ("value {}", "NOT (value {})", "NOT (value {} AND id > 2)", "NOT (value {} OR id = 8) OR id = 3")
    with attach_pyiceberg_with_control(shared_cluster, table) as compare_filter:
        for condition in (template.format(predicate) for template in templates for predicate in predicates):
            assert compare_filter(condition) is not None, condition
