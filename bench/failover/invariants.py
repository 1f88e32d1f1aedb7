"""Checks the clients' history against the stored rows and the query server's snapshots."""

import contextlib
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from bench.failover.operation import DOCUMENTED_ERROR_PREFIXES, ORDER_KINDS, UNKNOWN_OUTCOME_PREFIXES, Operation
from bench.failover.run import Run
from bench.failover.schema import CUSTOMER_COUNT, LOADED_ORDER_COUNT, TOTALS_QUERY
from bench.failover.zoned_cluster import ZONE_COUNT, ZonedCluster, list_role_nodes
from harness import CommandError


@dataclass
class AnalyticsHistory:
    # The start time, end time and result of each TOTALS_QUERY. The result of a failed query is None.
    snapshots: list[tuple[float, float, list[int] | None]] = field(default_factory=list)
    max_lag_seconds: float = 0.0


@contextlib.contextmanager
def record_analytics(cluster: ZonedCluster) -> Iterator[AnalyticsHistory]:
    history, stop_event = AnalyticsHistory(), threading.Event()

    def query_totals() -> None:
        while not stop_event.wait(3):
            start_time, totals = time.monotonic(), None
            with contextlib.suppress(CommandError):
                totals = cluster.query_analytics(TOTALS_QUERY)
            history.snapshots.append((start_time, time.monotonic(), totals))

    def sample_lag() -> None:
        while not stop_event.wait(1):
            lags = [
                cluster.fetch_metric(node, "waterline_analytics_lag_seconds") for node in list_role_nodes("metadata")
            ]
            known_lags = [lag for lag in lags if lag is not None and lag != float("inf")]
            history.max_lag_seconds = max(history.max_lag_seconds, min(known_lags, default=0))

    threads = [threading.Thread(target=function, daemon=True) for function in (query_totals, sample_lag)]
    for thread in threads:
        thread.start()
    try:
        yield history
    finally:
        stop_event.set()
    for thread in threads:
        thread.join()


def check_invariants(run: Run, operations: list[Operation], analytics: AnalyticsHistory) -> None:
    cluster = run.cluster
    with cluster.connect_postgres() as connection:
        rows = connection.execute(
            "SELECT operation_id, id FROM orders WHERE operation_id > 0 "
            "UNION ALL SELECT operation_id, amount FROM refunds"
        ).fetchall()
    stored_counts = Counter(row[0] for row in rows)
    stored_results: dict[int, int] = dict(rows)
    for operation in operations:
        stored_count = stored_counts[operation.id]
        if operation.error:
            max_count = int(operation.error.startswith(UNKNOWN_OUTCOME_PREFIXES))
            run.require(stored_count <= max_count, f"a failed write is stored {stored_count} times: {operation}")
            run.require(operation.error.startswith(DOCUMENTED_ERROR_PREFIXES), f"undocumented error: {operation}")
        elif operation.kind == "read":
            order_count = (operation.result or 0) - LOADED_ORDER_COUNT // CUSTOMER_COUNT
            run.require(
                operation.min_order_count <= order_count <= operation.max_order_count, f"wrong read: {operation}"
            )
        else:
            run.require(
                stored_count == 1 and stored_results[operation.id] == operation.result,
                f"an acknowledged write is stored {stored_count} times, or with another result: {operation}",
            )
    order_times = [
        operation.end_time for operation in operations if operation.kind in ORDER_KINDS and not operation.error
    ]
    for start_time, _, totals in analytics.snapshots:
        if totals:
            min_order_count = LOADED_ORDER_COUNT + sum(end_time < start_time for end_time in order_times)
            run.require(
                not any(totals[:-1]) and totals[-1] >= min_order_count,
                f"the query server returned {totals}, expected zeros and at least {min_order_count} orders",
            )
    cluster.run_command("tier", "--evict")
    expected_totals = cluster.query_analytics(TOTALS_QUERY)
    for node_index in range(ZONE_COUNT):
        with cluster.connect_postgres(node_index) as connection:
            totals = [int(value) for value in connection.execute(TOTALS_QUERY).fetchall()[0]]
        run.require(
            totals == expected_totals and not any(totals[:-1]),
            f"the final totals are {totals} on compute-{node_index} and {expected_totals} on the query server",
        )
