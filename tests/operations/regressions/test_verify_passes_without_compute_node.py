"""`waterline verify` must not exit with status 0 for an outdated index just because no compute node is running."""

import pytest

from harness import CommandError
from operations.regressions.test_verify_skips_indexed_values import FUNCTION


def test_verify_fails_for_outdated_index_without_compute_node(start_cluster):
    cluster = start_cluster(computes=1)
    cluster.query(FUNCTION.format("total"))
    cluster.query("CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))")
    cluster.query(FUNCTION.format("total + 1"))
    cluster.tier()
    assert cluster.query("SELECT waterline.verify_index('by_total')") == [(False,)]
    cluster.kill_node("compute-0")
    with pytest.raises(CommandError, match="status 3:"):
        cluster.run_command("verify")
    assert "is consistent" in cluster.run_command("verify", "--bucket-only")
