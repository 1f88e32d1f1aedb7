"""At a pin that a0916a8 took during a pending detach, analytics must read the parent without that partition."""

import pytest

from harness import Cluster
from harness.engines import Engine, Row, attach_catalog, create_duckdb
from upgrade.archive import extract_archive

QUERY = "SELECT id FROM orders ORDER BY id"


def read_pin(cluster: Cluster, engine: Engine) -> list[Row]:
    if engine != "duckdb":
        [(pinned_lsn,)] = cluster.query("TABLE pin_position")
        return cluster.query(QUERY, engine, at_lsn=pinned_lsn)
    token = cluster.get_config()["credentials"]["analytics_token"]
    with create_duckdb() as connection:
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, "public_pin_nightly")
        return connection.execute(QUERY).fetchall()


@pytest.mark.xfail(reason="known issue", strict=True)
@pytest.mark.parametrize("engine", ["query-server", "duckdb"])
def test_pin_from_before_the_upgrade(engine: Engine):
    with extract_archive(2, "-pinned-detach") as directory, Cluster.create(directory) as cluster:
        cluster.tier()
        assert read_pin(cluster, engine) == [(101,)]
