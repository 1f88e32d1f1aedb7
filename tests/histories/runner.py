"""Runs one seeded history on a cluster, and reports on it."""

import functools
import itertools
import re
from collections import Counter

from harness import Cluster
from histories.generator import plan_history
from histories.model import History, Level
from histories.recorder import record_history
from histories.versions import Anomaly

CLUSTER_SETTINGS = {"settings.fold_interval_ms": 200}
CLUSTER_OPTIONS = {"computes": 3}
# The isolation levels of the clients.
MIXES = {
    "read-committed": [Level.READ_COMMITTED],
    "repeatable-read": [Level.REPEATABLE_READ],
    "serializable": [Level.SERIALIZABLE],
    "mixed": [Level.READ_COMMITTED, Level.REPEATABLE_READ, Level.READ_COMMITTED, Level.SERIALIZABLE],
}
MAX_REPORTED_ANOMALIES = 5


def run_on_cluster(cluster: Cluster, mix: str, seed: int, transaction_count: int) -> History:
    history = plan_history(seed, transaction_count)
    urls = [cluster.get_postgres_url(index) for index in range(len(cluster.get_node_names("compute")))]
    record_history(history, urls, MIXES[mix], itertools.repeat(functools.partial(cluster.tier, evict=True)))
    return history


def count_hand_overs(cluster: Cluster) -> int:
    name = 'waterline_pageserver_contended_grants_total{source="hand_over"}'
    return sum(int(cluster.get_metrics(node_name).get(name, 0)) for node_name in cluster.get_node_names("pageserver"))


def count_outcomes(history: History) -> Counter[str]:
    """Counts the commits, the planned rollbacks, and the errors by SQLSTATE."""
    return Counter(
        transaction.error[0] if transaction.error else "committed" if transaction.commit_interval else "rolled back"
        for transaction in history.transactions
    )


def format_anomalies(history: History, anomalies: list[Anomaly]) -> str:
    lines = [f"Anomalies: {dict(Counter(anomaly.name for anomaly in anomalies))}"]
    for name, description in sorted(anomalies, key=lambda anomaly: len(anomaly.description))[:MAX_REPORTED_ANOMALIES]:
        lines.append(f"{name}: {description}")
        for number in dict.fromkeys(re.findall(r"\bT(\d+)", description)):
            transaction = history.transactions[int(number)]
            outcome = transaction.commit_interval or transaction.error or "rolled back"
            lines.append(f"  T{number}: {transaction.level}, {transaction.style.name}, {outcome}")
            lines += (f"    {str(operation)[:1000]}" for operation in transaction.operations)
    return "\n".join(lines)
