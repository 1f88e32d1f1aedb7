"""`statement_timeout` must bound a statement in a batch of several that the gateway runs again after a conflict."""

import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from sessions.regressions.test_rerun_restarts_statement_timeout import TIMEOUT_SECONDS, measure_statement_seconds

pytestmark = pytest.mark.timing

BATCH = "SELECT settle(2.4); SELECT 1"
MAX_SECONDS = TIMEOUT_SECONDS + 1.5


def test_batch_ends_by_its_timeout(cluster: Cluster):
    assert measure_statement_seconds(cluster.get_postgres_url(0), cluster.get_postgres_url(1), BATCH) < MAX_SECONDS


def test_batch_ends_by_its_timeout_control():
    with run_stock_postgres() as url:
        assert measure_statement_seconds(url, url, BATCH) < MAX_SECONDS
