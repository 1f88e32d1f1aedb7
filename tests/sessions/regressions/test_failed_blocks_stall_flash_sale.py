"""The interactive flash sale must progress under `pgbench -M prepared` with more clients than `max_backends`."""

import pytest

from harness import wait_until
from harness.workload import LoadOptions, PgbenchRun, load_history

ORDER_COUNT = 10_000
DURATION_SECONDS = 5
TIMEOUT_SECONDS = 70


@pytest.mark.timeout(180, func_only=True)
def test_flash_sale_ends_with_more_clients_than_backends(start_cluster):
    cluster = start_cluster({"settings.max_backends": 20}, computes=1)
    load_history(cluster, ORDER_COUNT)
    options = LoadOptions(ORDER_COUNT, DURATION_SECONDS, "flash-sale", "interactive", 600, None, ["--max-tries=3"])
    with PgbenchRun.start(cluster, options) as run:
        wait_until(lambda: not run.is_running(), "the end of pgbench", TIMEOUT_SECONDS)
