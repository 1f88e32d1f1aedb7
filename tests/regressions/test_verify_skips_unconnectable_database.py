"""`waterline verify` must check the indexes of a database with ALLOW_CONNECTIONS false, or name it as skipped."""

import pytest

from harness import Cluster, CommandError
from regressions.test_verify_skips_indexed_values import FUNCTION


@pytest.mark.xfail(reason="known issue", strict=True)
def test_verify_names_database_with_outdated_index(cluster: Cluster):
    cluster.query("CREATE DATABASE archive")
    with cluster.connect_postgres(database="archive") as connection:
        connection.execute(FUNCTION.format("total"))
        connection.execute("CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))")
        connection.execute(FUNCTION.format("total + 1"))
        assert connection.execute("SELECT waterline.verify_index('by_total')").fetchall() == [(False,)]
    cluster.query("ALTER DATABASE archive ALLOW_CONNECTIONS false")
    cluster.tier()
    try:
        output = cluster.run_command("verify")
    except CommandError as error:
        output = str(error)
    assert "archive" in output
