"""In Trino NaN is not greater than a number, through the catalog as on plain Parquet."""

from pathlib import Path

from harness import Cluster
from harness.parquet_control import attach_trino_with_control


def test_comparison_with_nan_equals_control(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.query("CREATE TABLE readings (id, reading) AS VALUES (1, 'NaN'::float8), (2, 1), (3, 3)")
    shared_cluster.tier()
    create_sql = "CREATE TABLE readings (id, reading) AS VALUES (1, nan()), (2, 1), (3, 3)"
    sql = "SELECT id FROM readings WHERE reading >= 2 {} ORDER BY id"
    with attach_trino_with_control(shared_cluster, tmp_path, create_sql) as engine:
        engine.assert_dialect_differs(sql.format(""))
        engine.assert_equals_postgres(sql.format("OR is_nan(reading)"), sql.format(""))
