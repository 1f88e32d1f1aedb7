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


def test_renamed_column(cluster: Cluster) -> None:
    check_pin_after_statement(cluster, "ALTER TABLE orders RENAME status TO state")


def test_added_column_control(cluster: Cluster) -> None:
    check_pin_after_statement(cluster, "ALTER TABLE orders ADD note text")


@pytest.mark.parametrize("argument", ["orders", "shipments"])
def test_renames_in_nested_types(cluster: Cluster, argument: str) -> None:
    cluster.query(
        f"""CREATE TYPE status AS ENUM ('new');
            CREATE TYPE shipment AS (status status);
            CREATE TABLE orders AS SELECT ARRAY[ROW('new')::shipment] AS shipments;
            CREATE FUNCTION hash_value(anyelement) RETURNS text IMMUTABLE LANGUAGE sql
                AS 'SELECT md5(to_jsonb($1)::text)';
            CREATE INDEX ON orders (hash_value({argument}))"""
    )
    renames = {"attribute": "shipment RENAME ATTRIBUTE status TO state", "label": "status RENAME VALUE 'new' TO 'open'"}
    for pin_name, rename in renames.items():
        cluster.run_command("pin create", pin_name)
        cluster.query(f"ALTER TYPE {rename}")
        cluster.run_command("verify", "--pin", pin_name)
        cluster.query("REINDEX TABLE orders")
