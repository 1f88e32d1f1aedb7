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


def test_pin_between_watermarks(start_cluster):
    check_pin(start_cluster, is_watermark=False)


def test_pin_at_a_watermark_control(start_cluster):
    check_pin(start_cluster, is_watermark=True)


def test_pin_after_each_statement_of_one_fold(start_cluster) -> None:
    token = "token-of-the-analyst-ana"
    user = f'{{name = "ana", token = "{token}", grants = [{{database = "postgres", table = "orders"}}]}}'
    cluster: Cluster = start_cluster(["settings.fold_interval_ms=3600000", f"analytics.user=[{user}]"], computes=1)
    cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, total numeric, fee numeric(6,2)) PARTITION BY RANGE (id);
           CREATE TABLE low_orders PARTITION OF orders FOR VALUES FROM (0) TO (5);
           CREATE TABLE high_orders PARTITION OF orders DEFAULT;
           INSERT INTO orders SELECT id, id, id FROM generate_series(1, 8) id"""
    )
    cluster.tier()
    states = []
    for statement in (
        "INSERT INTO orders VALUES (0, 0, 0), (9, 9, 9)",
        "UPDATE orders SET total = total + 0.5 WHERE id IN (0, 1, 6)",
        "DELETE FROM orders WHERE id IN (1, 2, 9)",
        "ALTER TABLE orders ADD status text DEFAULT 'paid', ALTER fee TYPE numeric(30,2)",
        "UPDATE orders SET status = 'void', id = id + 10 WHERE id IN (0, 7)",
        "ALTER TABLE orders DROP total",
        "TRUNCATE high_orders",
    ):
        cluster.query(statement)
        states.append((cluster.get_current_lsn(), cluster.query("SELECT * FROM orders ORDER BY id")))
    cluster.query("DROP TABLE orders")
    cluster.tier()

    def read_pin(lsn: int, reader_token: str) -> list[tuple]:
        with create_duckdb() as connection:
            namespace = f"public_pin_at{lsn}"
            attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", reader_token, namespace)
            return connection.execute("SELECT * FROM orders ORDER BY id").fetchall()

    drop_column_lsn = states[-2][0]
    for lsn, expected in states:
        cluster.run_command("pin create", f"at{lsn}", f"--at-lsn={lsn}")
        assert read_pin(lsn, cluster.get_config()["credentials"]["analytics_token"]) == expected
        if lsn < drop_column_lsn:
            assert read_pin(lsn, token) == expected
        else:
            # The pinned files still hold the dropped column, which a grant must not reveal.
            with pytest.raises(duckdb.HTTPException, match="hold the values of a dropped column"):
                read_pin(lsn, token)
