"""`waterline verify` must check the indexes of a database with ALLOW_CONNECTIONS false."""

import psycopg
import pytest

from harness import Cluster, CommandError
from operations.regressions.test_verify_skips_indexed_values import FUNCTION


def test_verify_names_database_with_outdated_index(cluster: Cluster):
    cluster.query("CREATE DATABASE archive")
    with cluster.connect_postgres(database="archive") as connection:
        connection.execute(FUNCTION.format("total"))
        connection.execute("CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))")
        connection.execute(FUNCTION.format("total + 1"))
        assert connection.execute("SELECT waterline.verify_index('by_total')").fetchall() == [(False,)]
    cluster.query("ALTER DATABASE archive ALLOW_CONNECTIONS false")
    cluster.tier()
    with pytest.raises(CommandError, match=r"status 1:\nindex archive.public.by_total: its entries do not have"):
        cluster.run_command("verify")
    with pytest.raises(psycopg.OperationalError, match="not currently accepting connections"):
        cluster.connect_postgres(database="archive")
