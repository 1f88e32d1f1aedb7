"""Random concurrent transactions on several compute nodes show no anomaly that their isolation level forbids."""

import pytest

from harness import Cluster
from histories import runner
from histories.checker import check_history
from histories.model import Level

# The tables of seed 4 have no primary keys.
CASES = [*((mix, 1) for mix in runner.MIXES), ("mixed", 4)]
STRONGER_LEVELS = {
    "read-committed": (Level.REPEATABLE_READ, "G-single"),
    "repeatable-read": (Level.SERIALIZABLE, "G2"),
}


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(runner.CLUSTER_SETTINGS, **runner.CLUSTER_OPTIONS)


@pytest.mark.parametrize(("mix", "seed"), CASES)
def test_history_has_no_forbidden_anomaly(shared_cluster: Cluster, mix: str, seed: int, is_full_size: bool) -> None:
    history = runner.run_on_cluster(shared_cluster, mix, seed, 100_000 if is_full_size else 2000)
    anomalies = check_history(history)
    assert not anomalies, runner.format_anomalies(history, anomalies)
    assert runner.count_outcomes(history)["committed"] > len(history.transactions) / 10
    if mix in STRONGER_LEVELS:
        # The workload has enough conflicts to show what only a stronger level prevents.
        level, name = STRONGER_LEVELS[mix]
        assert name in {anomaly.name for anomaly in check_history(history, level)}
