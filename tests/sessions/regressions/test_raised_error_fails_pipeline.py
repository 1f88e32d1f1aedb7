"""An error that RAISE gives the SQLSTATE of a storage failure does not fail the rest of its pipeline."""

import pytest

from harness.wire import WireClient, build_query


@pytest.mark.parametrize("settings", [{}, {"settings.backend_pool_size": 0}], ids=["pooled", "dedicated"])
def test_statement_behind_a_raised_error_runs(start_cluster, settings):
    with WireClient(start_cluster(settings, computes=1).get_postgres_url()) as client:
        client.log_in()
        pipeline = build_query("DO $$ BEGIN RAISE SQLSTATE '58000'; END $$") + build_query("SELECT 1")
        assert b"C58000\0" in dict(client.exchange_messages(pipeline))[b"E"]
        assert dict(client.read_until()).get(b"C") == b"SELECT 1\0"
