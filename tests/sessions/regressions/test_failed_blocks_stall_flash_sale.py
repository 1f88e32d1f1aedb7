"""The interactive flash sale must progress under `pgbench -M prepared` with more clients than `max_backends`."""

import pytest

from harness import wait_until
from harness.workload import LoadOptions, PgbenchRun, load_history

XFAIL_REASON = (
    "hang: If many more clients than `max_backends` update one row in transaction blocks, and their threads each "
    "serve several connections and block while they prepare a statement, as in `pgbench -M prepared`, commits almost "
    "stop."
)
ORDER_COUNT = 10_000
DURATION_SECONDS = 10
TIMEOUT_SECONDS = 35


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_flash_sale_ends_with_more_clients_than_backends(start_cluster):
    cluster = start_cluster({"settings.max_backends": 20}, computes=1)
    load_history(cluster, ORDER_COUNT)
    options = LoadOptions(ORDER_COUNT, DURATION_SECONDS, "flash-sale", "interactive", 600, None, ["--max-tries=3"])
    with PgbenchRun.start(cluster, options) as run:
        wait_until(lambda: not run.is_running(), "the end of pgbench", TIMEOUT_SECONDS)
