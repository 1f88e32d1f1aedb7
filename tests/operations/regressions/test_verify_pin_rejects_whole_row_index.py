"""`waterline verify --pin` must pass an index with a whole-row predicate after a later ADD COLUMN."""

from harness import Cluster


def test_pin_stays_consistent_after_add_column(cluster: Cluster):
    cluster.query("CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX ON orders (total) WHERE orders IS NOT NULL")
    cluster.run_command("pin create", "nightly")
    cluster.tier()
    assert "is consistent" in cluster.run_command("verify", "--pin=nightly")
    cluster.query("ALTER TABLE orders ADD note text")
    assert "is consistent" in cluster.run_command("verify", "--pin=nightly")
