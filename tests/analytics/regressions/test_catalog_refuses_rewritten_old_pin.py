"""The catalog must serve a pin of format version 1 after its table is rewritten, as it does before."""

from harness import Cluster
from harness.engines import attach_catalog, create_duckdb
from upgrade.archive import extract_archive
from upgrade.history import PIN_NAME


def test_text_column_after_vacuum_full() -> None:
    with extract_archive(1) as directory, Cluster.create(directory) as cluster, create_duckdb() as connection:
        cluster.query("VACUUM FULL orders")
        cluster.tier()
        token = cluster.get_config()["credentials"]["analytics_token"]
        attach_catalog(connection, cluster.get_catalog_uri(), "postgres.history", token, f"public_pin_{PIN_NAME}")
        assert connection.execute("SELECT max(status) FROM orders").fetchall() == [("refunded",)]
