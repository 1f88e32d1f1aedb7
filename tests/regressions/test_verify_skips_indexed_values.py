"""`waterline verify` must fail for an index whose entries do not match the rows, as PostgreSQL's `amcheck` does."""

import pytest

from harness.cluster import Cluster, CommandError

FUNCTION = (
    "CREATE OR REPLACE FUNCTION adjust(total int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
)


@pytest.mark.xfail(reason="known issue", strict=True, raises=pytest.fail.Exception)
@pytest.mark.parametrize("index_definition", ["(adjust(total))", "(total) WHERE adjust(total) = 5"])
def test_verify_reports_outdated_index_entries(start_cluster, index_definition: str):
    cluster: Cluster = start_cluster(computes=1)
    cluster.query(FUNCTION.format("total"))
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, total int)")
    cluster.query("INSERT INTO orders SELECT id, id FROM generate_series(1, 100) AS id")
    cluster.query(f"CREATE INDEX ON orders {index_definition}")
    cluster.query(FUNCTION.format("total + 1"))
    cluster.tier()
    with cluster.connect_postgres(options="-c enable_seqscan=off") as connection:
        assert connection.execute("SELECT id FROM orders WHERE adjust(total) = 5").fetchall() != [(4,)]
    with pytest.raises(CommandError):
        cluster.run_command("verify")
