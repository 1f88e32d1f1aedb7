"""Reads at every position of a random history, in PostgreSQL and the query server."""

import random

import psycopg
import pytest

from harness import wait_until
from harness.random_history import POSITION_ENGINES, RandomHistory


def test_every_position_equals_the_model_until_it_expires(start_cluster, is_full_size):
    seed, fold_count = (random.getrandbits(32), 100) if is_full_size else (1, 10)
    print(f"seed {seed}")
    cluster = start_cluster({"settings.fold_interval_ms": 3_600_000, "settings.max_scan_seconds": 1})
    history = RandomHistory(cluster, seed)
    history.run_folds(fold_count)
    cluster.run_command("tier", "--compact", "--evict")
    wait_until(cluster.count_compactions, "a compaction")
    history.run_folds(2)
    for _ in range(6):
        history.run_transaction()
    assert cluster.get_status()["watermark_lsn"] < history.lsns[-2]
    history.check_every_position()

    cluster.run_command("tier", "--compact", "--evict")
    cluster.restart_node("query-0")
    history.check_every_position()

    cluster.stop()
    cluster.start({"settings.retention_seconds": 1})
    expired_step = len(history.lsns) - 1
    history.run_folds(3)

    def is_refused(step: int) -> bool:
        try:
            assert history.read_step("postgres", history.lsns[step]) == step
        except psycopg.Error as error:
            assert "snapshot too old" in str(error)
            return True
        return False

    wait_until(lambda: is_refused(expired_step), "the end of retention")
    for engine in POSITION_ENGINES:
        for lsn in (history.lsns[0], history.lsns[expired_step]):
            with pytest.raises(Exception, match="snapshot too old"):
                history.read_step(engine, lsn)
        assert history.read_step(engine, cluster.get_current_lsn()) == len(history.lsns) - 1
