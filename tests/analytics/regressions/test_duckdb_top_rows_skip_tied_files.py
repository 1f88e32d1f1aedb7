"""ORDER BY with two keys and LIMIT must consider every data file whose rows tie on the first key."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_with_control
from harness.readers import attach_engine

BATCH_ROW_COUNT = 20
QUERIES = {
    "newest": "SELECT id FROM {table} ORDER BY refunded_on DESC, id DESC LIMIT 3",
    "largest": "SELECT id, amount FROM {table} ORDER BY refunded_on DESC, amount DESC, id LIMIT 3",
    "offset": "SELECT id FROM {table} ORDER BY refunded_on, id DESC LIMIT 3 OFFSET 2",
    "filtered": "SELECT id FROM {table} WHERE id >= 20 ORDER BY refunded_on, id DESC LIMIT 3",
}


@pytest.fixture(scope="module")
def refund_cluster(start_shared_cluster) -> Cluster:
    """`split_refunds` has three data files and `merged_refunds` one. All rows have the same `refunded_on`."""
    cluster = start_shared_cluster(computes=1)
    cluster.kill_node("compactor-0")
    cluster.query("CREATE TABLE split_refunds (id int PRIMARY KEY, refunded_on date, amount numeric(12,2))")
    for first_id in range(0, 3 * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        cluster.query(
            f"""INSERT INTO split_refunds SELECT id, '2024-01-01', id * 37 % 100
                FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) AS id"""
        )
        cluster.tier()
    cluster.query("CREATE TABLE merged_refunds AS TABLE split_refunds")
    cluster.tier()
    # DuckDB must not be served the manifests that the catalog has cached for another library.
    with attach_engine(cluster, "pyiceberg") as reader:
        assert reader.count_rows("split_refunds") == 3 * BATCH_ROW_COUNT
    return cluster


def check_query(cluster: Cluster, table: str, query_name: str) -> None:
    with attach_with_control(cluster, "duckdb", table) as engine:
        engine.assert_equals_postgres(QUERIES[query_name].format(table=table))


@pytest.mark.parametrize("query_name", QUERIES)
def test_first_key_ties_across_files(refund_cluster: Cluster, query_name: str) -> None:
    check_query(refund_cluster, "split_refunds", query_name)


@pytest.mark.parametrize("query_name", QUERIES)
def test_first_key_ties_in_one_file_control(refund_cluster: Cluster, query_name: str) -> None:
    check_query(refund_cluster, "merged_refunds", query_name)


def test_file_without_null_counts_is_filtered(refund_cluster: Cluster) -> None:
    """The table's only file is served without null counts."""
    refund_cluster.query("CREATE TABLE credits (id int, mixed int, absent int, constant int)")
    refund_cluster.query("INSERT INTO credits VALUES (1, 5, NULL, 5), (2, NULL, NULL, 5)")
    refund_cluster.tier()
    with attach_with_control(refund_cluster, "duckdb", "credits") as engine:
        for column in ("mixed", "absent", "constant"):
            engine.assert_equals_postgres(f"SELECT count({column}), count(*), min({column}) FROM credits")
            for condition in ("IS NULL", "IS NOT NULL", "= 5", "<> 5", "IS DISTINCT FROM 5", "NOT IN (4, 6)"):
                engine.assert_equals_postgres(f"SELECT id FROM credits WHERE {column} {condition} ORDER BY id")
