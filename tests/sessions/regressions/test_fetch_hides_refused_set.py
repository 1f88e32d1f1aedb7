"""A session does not continue after an outage has failed a FETCH whose row would have changed its role."""

import pytest

from harness.wire import WireClient, build_query
from sessions.regressions.test_pipeline_runs_after_refused_set_role import (
    READ,
    SCHEMA,
    SESSION_END,
    run_until_served,
    suspend_catalog_lease,
)
from sessions.test_refused_batches import run_batch

DECLARE = """DECLARE entries CURSOR FOR
    SELECT CASE number WHEN 2 THEN enter_tenant('tenant_b') END FROM generate_series(1, 2) AS number"""


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="of a"),
    reason="security: If a cursor's query changes the role or a setting, and an outage fails a FETCH after its first "
    "row or a function that fetches from it, a client that ignores the error continues under the previous ones.",
)
def test_refused_fetch_ends_session(start_cluster) -> None:
    cluster = start_cluster(computes=1)
    cluster.query(SCHEMA)
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in()
        for sql in ("SET ROLE tenant_a", "BEGIN", DECLARE, "FETCH entries", "SET statement_timeout = 500"):
            run_batch(client, build_query(sql))
        with suspend_catalog_lease(cluster):
            assert run_batch(client, build_query("FETCH entries")) == ["57014", "E"]
        run_batch(client, build_query("COMMIT"))
        reply = run_until_served(client, READ)
        assert reply == SESSION_END, str(reply)
