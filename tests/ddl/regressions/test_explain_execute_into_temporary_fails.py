"""EXPLAIN ANALYZE EXECUTE of a prepared SELECT INTO TEMP creates the temporary table."""

import pytest

from harness import Cluster
from harness.oracle import Oracle

XFAIL_REASON = "other: EXPLAIN ANALYZE EXECUTE of a prepared SELECT INTO TEMP fails with 0A000."


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_explain_creates_temporary_table(cluster: Cluster) -> None:
    with Oracle.connect(cluster) as oracle:
        oracle.check_statements(
            "PREPARE create_totals AS SELECT 1 AS amount INTO TEMP totals",
            "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF, BUFFERS OFF) EXECUTE create_totals",
            "TABLE totals",
        )
