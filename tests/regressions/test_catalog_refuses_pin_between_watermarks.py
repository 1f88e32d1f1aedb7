"""The catalog must serve every pin, also one that `pin create --at-lsn` has put between two watermarks."""

import duckdb
import pytest

from harness import Cluster
from harness.engines import attach_catalog, create_duckdb


def check_pin(start_cluster, is_watermark: bool) -> None:
    cluster: Cluster = start_cluster({"settings.fold_interval_ms": 3_600_000}, computes=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    if is_watermark:
        cluster.tier()
    lsn = cluster.get_status()["watermark_lsn"] if is_watermark else cluster.get_current_lsn()
    cluster.query("INSERT INTO orders VALUES (2)")
    cluster.tier()
    cluster.run_command("pin create", "before_fix", f"--at-lsn={lsn}")
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, "public_pin_before_fix")
        assert connection.execute("SELECT id FROM orders").fetchall() == [(1,)]


@pytest.mark.xfail(reason="known issue", strict=True, raises=duckdb.HTTPException)
def test_pin_between_watermarks(start_cluster):
    check_pin(start_cluster, is_watermark=False)


def test_pin_at_a_watermark_control(start_cluster):
    check_pin(start_cluster, is_watermark=True)
