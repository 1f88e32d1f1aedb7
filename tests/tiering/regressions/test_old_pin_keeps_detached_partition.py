"""At a pin that a0916a8 took during a pending detach, analytics must read the parent without that partition."""

import pytest

from harness import Cluster
from harness.engines import Engine, Row, attach_catalog, create_duckdb
from upgrade.archive import extract_archive


def read_pin(cluster: Cluster, engine: Engine, table: str) -> list[Row]:
    sql = f"SELECT id FROM {table} ORDER BY id"
    if engine != "duckdb":
        [(pinned_lsn,)] = cluster.query("TABLE pin_position")
        return cluster.query(sql, engine, at_lsn=pinned_lsn)
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, "public_pin_nightly")
        return connection.execute(sql).fetchall()


@pytest.mark.parametrize("engine", ["query-server", "duckdb"])
def test_pin_from_before_the_upgrade(engine: Engine):
    with extract_archive(2, "-pinned-detach") as directory, Cluster.create(directory) as cluster:
        cluster.tier()
        assert read_pin(cluster, engine, "orders") == [(101,)]
        assert read_pin(cluster, engine, "old_orders") == [(1,)]
        with pytest.raises(Exception, match=r"order_ids.* does not exist"):
            read_pin(cluster, engine, "order_ids")
