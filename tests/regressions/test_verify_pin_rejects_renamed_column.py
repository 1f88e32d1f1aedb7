"""`waterline verify --pin` must not report an intact pin as damaged after a later RENAME COLUMN."""

import pytest

from harness import Cluster


def check_pin_after_statement(cluster: Cluster, statement: str) -> None:
    cluster.query(
        """CREATE TABLE orders AS SELECT 1 AS id, 'new' AS status;
           CREATE FUNCTION hash_order(orders) RETURNS text IMMUTABLE LANGUAGE sql RETURN md5(to_jsonb($1)::text);
           CREATE UNIQUE INDEX by_hash ON orders (hash_order(orders))"""
    )
    cluster.run_command("pin create", "nightly")
    cluster.run_command("verify", "--pin", "nightly")
    cluster.query(statement)
    cluster.run_command("verify", "--pin", "nightly")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_renamed_column(cluster: Cluster) -> None:
    check_pin_after_statement(cluster, "ALTER TABLE orders RENAME status TO state")


def test_added_column_control(cluster: Cluster) -> None:
    check_pin_after_statement(cluster, "ALTER TABLE orders ADD note text")
