"""Observes and controls whether compute nodes send statements to a query server."""

from dataclasses import dataclass
from typing import Any

import psycopg

from harness.cluster import Cluster
from harness.polling import wait_until


@dataclass(frozen=True)
class Offload:
    """Both fields are `None` for a statement that reads too few rows. Both are set if only a subquery is offloaded."""

    node_name: str | None
    reason: str | None


def find_query_server(plan: dict[str, Any]) -> str | None:
    return plan.get("Query Server") or next(filter(None, map(find_query_server, plan.get("Plans", []))), None)


def explain_offload(connection: psycopg.Connection[Any], sql: str) -> Offload:
    [([output],)] = connection.execute(f"EXPLAIN (ANALYZE, VERBOSE, FORMAT JSON) {sql}").fetchall()
    plan = output["Plan"]
    return Offload(find_query_server(plan), plan.get("Not Offloaded") or output.get("Not Offloaded"))


def count_offloads(cluster: Cluster) -> float:
    """Returns the number of statements that query servers have completed for the first compute node."""
    return cluster.get_metrics("compute-0").get('waterline_client_offloaded_statements_total{outcome="ok"}', 0)


def disable_offload(cluster: Cluster) -> None:
    """Makes new sessions scan on their compute nodes."""
    cluster.query("ALTER ROLE ALL SET waterline.enable_offload = off")


def fetch_offloaded(cluster: Cluster, connection: psycopg.Connection[Any], sql: str) -> list[Any]:
    """Repeats `sql` if it ran locally, as it does while a starved query server misses its keep-alives."""

    def try_offload() -> psycopg.Cursor[Any] | None:
        old_count = count_offloads(cluster)
        cursor = connection.execute(sql)
        return cursor if count_offloads(cluster) > old_count else None

    cursor = wait_until(try_offload, f"the query server to run {sql}")
    return cursor.fetchall() if cursor.description else []
