"""A Trino filter must treat a float's NaN as greater than every number, as PostgreSQL does."""

import pytest

from harness import Cluster
from harness.trino_server import start_trino


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_nan_is_greater_than_number(shared_cluster: Cluster, tmp_path) -> None:
    shared_cluster.query("CREATE TABLE readings AS SELECT 1 AS id, 'NaN'::float8 AS reading")
    shared_cluster.tier()
    sql = "SELECT id FROM readings WHERE reading >= 2"
    with start_trino(tmp_path, shared_cluster.run_command("connect", "trino", "--object-store-key")) as trino:
        [(schema,)] = trino.query("SHOW SCHEMAS LIKE 'public_at_%'")
        assert trino.query(sql, schema) == shared_cluster.query(sql)
