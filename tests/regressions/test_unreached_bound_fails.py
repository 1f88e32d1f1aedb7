"""A table scan must not fail in a comparison that no row reaches."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


@pytest.mark.xfail(reason="known issue", strict=True)
def test_empty_table_evaluates_no_bound(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE events (tenant int)",
            "SELECT * FROM events WHERE tenant = (SELECT 1 / count(*) FROM events)",
        )
